package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

/**
 * After a crash of all brokers, Kafka would elect the last known leader whatever its disk holds.
 */
class BrokerRecoveryTest {
  private static final List<String> BROKERS = List.of("log-1", "log-2", "log-3");

  @Test
  void keepsTheLogsWhenTheLastKnownLeaderReturnsOldOrEmpty() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--tls", "--brokers=3");
        EditLoad load = new EditLoad(cluster.readFile())) {
      // Copies from the brokers' current runs, which no epoch distinguishes from the real disks.
      Path copies = Files.createDirectory(cluster.getDirectory().resolve("copies"));
      for (String broker : BROKERS) {
        cluster.pauseNode(broker);
        String source = cluster.getDataDirectory(broker).toString();
        CommandResult.runProgram(List.of("cp", "-a", source, copies.resolve(broker).toString()), "")
            .requireOutput();
        cluster.resumeNode(broker);
      }
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();

      String lastLeader = crashBrokers(cluster);
      cluster.replaceDataDirectory(lastLeader, copies.resolve(lastLeader));
      assertRecovery(cluster);

      cluster.emptyDataDirectory(crashBrokers(cluster));
      assertRecovery(cluster);
    }
  }

  /** An edge node applies nothing from a log that has lost one of its records. */
  private static void assertRecovery(TestCluster cluster) throws Exception {
    cluster.startAll();
    try (EditLoad load = new EditLoad(cluster.readFile());
        Admin admin = createAdmin(cluster)) {
      load.assertSavedEditsVisible();
      await().atMost(TIMEOUT).until(() -> describeEdgeLog(admin).isr().size() == BROKERS.size());
    }
  }

  /** Returns the edge log's last known leader, which is the only broker that stays down. */
  private static String crashBrokers(TestCluster cluster) throws Exception {
    for (String broker : BROKERS) {
      cluster.pauseNode(broker);
    }
    for (String broker : BROKERS) {
      cluster.killNode(broker);
    }
    cluster.startNodeWithoutWaiting("log-1");
    cluster.startNode("log-2");
    String lastLeader = waitForLastKnownLeader(cluster);
    if (!lastLeader.equals("log-3")) {
      cluster.killNode(lastLeader);
      cluster.startNode("log-3");
    }
    return lastLeader;
  }

  /** That is the broker that the controller fenced last, which may be any. */
  private static String waitForLastKnownLeader(TestCluster cluster) {
    try (Admin admin = createAdmin(cluster)) {
      return "log-"
          + await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .until(() -> describeEdgeLog(admin).lastKnownElr(), nodes -> !nodes.isEmpty())
              .getFirst()
              .id();
    }
  }

  private static Admin createAdmin(TestCluster cluster) {
    return Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"));
  }

  private static TopicPartitionInfo describeEdgeLog(Admin admin) throws Exception {
    return KafkaTopics.describePartitions(admin, KafkaTopics.EDGE_LOG).getFirst();
  }
}
