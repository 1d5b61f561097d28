package io.sablewire.launcher.node;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTimeouts;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of a broker: Kafka with {@link KafkaPatches}, and the threads that watch it. */
public final class KafkaBroker {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaBroker.class);
  private static final Duration OBSERVER_TIMEOUT = Timeouts.scaleMillis(60_000);

  private KafkaBroker() {}

  /**
   * Takes the properties file, the directory of the topics, the cluster's directory and the node's
   * name.
   */
  public static void main(String[] arguments)
      throws IOException, ReflectiveOperationException, InterruptedException, ExecutionException {
    Path topicDirectory = Path.of(arguments[1]);
    FullDiskRestart restart = new FullDiskRestart(topicDirectory);
    restart.waitForFreeSpace();
    restart.installExitProcedures();
    KafkaTimeouts.patchBroker();
    KafkaPatches.deferIndexFlushes();
    KafkaPatches.checkBatchHeaders();
    CriticalThreads.startThread(
        "segment-truncator", new SegmentTruncator(topicDirectory, Duration.ofSeconds(5)));
    ClusterLayout layout = ClusterLayout.read(Path.of(arguments[2]));
    NodeContext context =
        new NodeContext(layout, layout.findNode(arguments[3]), Path.of(arguments[2]));
    KafkaDriver driver = new KafkaDriver(context);
    KafkaOptions options = KafkaDriver.createClientOptions(context, List.of(context.node()));
    CriticalThreads.startThread(
        "change-log-retention",
        new ChangeLogRetention(
            topicDirectory,
            Utils.loadProps(arguments[0]),
            options.createAdminProperties("change-log-retention")));
    if (driver.findControllers().size() > 1) {
      KafkaPatches.restrictUncleanElections();
      KafkaPatches.followWithLastRecordEpoch();
      KafkaPatches.ignoreStaleCoordinatorLoads();
      // Of two controllers, every majority has both.
      if (driver.isController() && driver.findControllers().size() == 3) {
        ControllerBarrier barrier = new ControllerBarrier(driver);
        barrier.waitForPeers();
        JoinProgress progress =
            new JoinProgress(
                barrier.isVoter(),
                BrokerMetrics::readQuorumState,
                BrokerMetrics::readQuorumHighWatermark);
        new ProgressWatch(progress, OBSERVER_TIMEOUT, KafkaBroker::exitWithoutQuorum)
            .startThread("observer-watch");
      } else if (driver.isController()) {
        BrokerPair.refuseReplacedMachine(driver);
      } else {
        BrokerRegistration.refuseReplacedMachine(driver);
      }
      CriticalThreads.startThread(
          "partition-recovery",
          new PartitionRecovery(
              context.node().number(), options.createAdminProperties("partition-recovery")));
      CriticalThreads.startThread(
          "damaged-batches",
          () -> BatchHeaders.moveDamagedPartitions(options, context.node().number()));
      if (layout.hasSeveralHosts()) {
        new SlowDiskMonitor(context.getDataDirectory())
            .startThreads(
                context.node(),
                KafkaDriver.createClientOptions(context, layout.findNodes(Role.LOG))
                    .createDiskPoller());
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
}
