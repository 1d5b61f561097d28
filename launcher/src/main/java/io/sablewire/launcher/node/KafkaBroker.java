package io.sablewire.launcher.node;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of a broker: Kafka with {@link KafkaPatches}, and the threads that watch it. */
public final class KafkaBroker {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaBroker.class);
  private static final Duration OBSERVER_TIMEOUT = Timeouts.scaleMillis(60_000);

  private KafkaBroker() {}

  /**
   * Takes the properties file and the directory of the topics. If the broker has peers, the
   * cluster's directory and the node's name follow.
   */
  public static void main(String[] arguments)
      throws IOException, IllegalAccessException, InterruptedException, ExecutionException {
    KafkaPatches.deferIndexFlushes();
    Thread.ofPlatform()
        .name("segment-truncator")
        .daemon()
        .start(new SegmentTruncator(Path.of(arguments[1]), Duration.ofSeconds(5)));
    if (arguments.length > 2) {
      ClusterLayout layout = ClusterLayout.read(Path.of(arguments[2]));
      NodeContext context =
          new NodeContext(layout, layout.findNode(arguments[3]), Path.of(arguments[2]));
      KafkaPatches.restrictUncleanElections();
      KafkaDriver driver = new KafkaDriver(context);
      // Of two controllers, every majority has both.
      if (driver.isController() && driver.findControllers().size() == 3) {
        new ControllerBarrier(driver).waitForPeers();
        new ProgressWatch(
                KafkaBroker::readJoinProgress, OBSERVER_TIMEOUT, KafkaBroker::exitWithoutQuorum)
            .startThread("observer-watch");
      }
      KafkaOptions kafka = KafkaDriver.createClientOptions(context, List.of(context.node()));
      CriticalThreads.startThread(
          "partition-recovery",
          new PartitionRecovery(
              context.node().number(), kafka.createAdminProperties("partition-recovery")));
      if (layout.hasSeveralHosts()) {
        new SlowDiskMonitor(context.getDataDirectory()).startThreads();
        new QuorumMonitor(context.node().findPort("client")).startThread();
      }
    }
    kafka.Kafka.main(new String[] {arguments[0]});
  }

  /** A voter that restarts before this node has joined can start only if this node waits too. */
  private static void exitWithoutQuorum() {
    LOG.error(
        "Exiting: the quorum stopped for timeout={} before this controller joined. Start it again",
        OBSERVER_TIMEOUT);
    Runtime.getRuntime().halt(1);
  }

  private static long readJoinProgress() {
    return BrokerMetrics.isQuorumObserver()
        ? BrokerMetrics.readQuorumHighWatermark()
        : System.nanoTime();
  }
}
