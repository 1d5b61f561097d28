package io.sablewire.launcher.node;

import io.sablewire.runtime.KafkaOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The main class of a broker: Kafka with {@link KafkaPatches}, and the threads that watch it. */
public final class KafkaBroker {
  private KafkaBroker() {}

  /**
   * Takes the properties file and the directory of the topics. If the broker has peers, the
   * cluster's directory and the node's name follow.
   */
  public static void main(String[] arguments)
      throws IOException, IllegalAccessException, InterruptedException {
    KafkaPatches.deferIndexFlushes();
    Thread.ofPlatform()
        .name("segment-truncator")
        .daemon()
        .start(new SegmentTruncator(Path.of(arguments[1]), Duration.ofSeconds(5)));
    if (arguments.length > 2) {
      ClusterLayout layout = ClusterLayout.read(Path.of(arguments[2]));
      NodeContext context =
          new NodeContext(layout, layout.findNode(arguments[3]), Path.of(arguments[2]));
      KafkaPatches.disableLastKnownLeaderElection();
      KafkaOptions kafka = KafkaDriver.createClientOptions(context, List.of(context.node()));
      Thread.ofPlatform()
          .name("partition-recovery")
          .daemon()
          .start(
              new PartitionRecovery(
                  context.node().number(), kafka.createAdminProperties("partition-recovery")));
      if (layout.hasSeveralHosts()) {
        new SlowDiskMonitor(context.getDataDirectory()).startThreads();
        new QuorumMonitor(context.node().findPort("client")).startThread();
      }
    }
    kafka.Kafka.main(new String[] {arguments[0]});
  }
}
