package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

/**
 * After a crash of all brokers, Kafka would elect the last known leader whatever its disk holds.
 */
class EmptiedBrokerTest {
  private static final List<String> BROKERS = List.of("log-1", "log-2", "log-3");

  @Test
  void keepsTheLogsWhenTheLastKnownLeaderReturnsEmpty() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--brokers=3");
        EditLoad load = new EditLoad(cluster.readFile())) {
      for (String broker : BROKERS) {
        cluster.killNode(broker);
      }
      cluster.startNodeWithoutWaiting("log-1");
      cluster.startNode("log-2");
      String lastLeader = waitForLastKnownLeader(cluster);
      cluster.killNode(lastLeader);
      cluster.emptyDataDirectory(lastLeader);

      cluster.startAll();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
  }

  /** That is the broker that the controller fenced last, which may be any. */
  private static String waitForLastKnownLeader(TestCluster cluster) {
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      return "log-"
          + await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .until(
                  () ->
                      KafkaTopics.describePartitions(admin, KafkaTopics.EDGE_LOG)
                          .getFirst()
                          .lastKnownElr(),
                  nodes -> !nodes.isEmpty())
              .getFirst()
              .id();
    }
  }
}
