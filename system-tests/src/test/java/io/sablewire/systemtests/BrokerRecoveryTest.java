package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.LeaderHandover;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * After a crash of all brokers, Kafka would elect the last known leader whatever its disk holds.
 */
class BrokerRecoveryTest {
  private static final List<String> BROKERS = List.of("log-1", "log-2", "log-3");

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--small", "--tls", "--brokers=3");
  }

  @Test
  void keepsTheLogsWhenTheLastKnownLeaderReturnsEmpty() throws Exception {
    assertEditsReplicate();
    cluster.emptyDataDirectory(restartAllButLastKnownLeader());
    assertEditsReplicate();
  }

  @Test
  void keepsTheLogsWhenTheLastKnownLeaderReturnsWithAnOldDisk() throws Exception {
    Path copies = createOldDisks();
    String broker = restartAllButLastKnownLeader();
    cluster.replaceDataDirectory(broker, copies.resolve(broker));
    assertEditsReplicate();
  }

  @Test
  void keepsTheLogsWhenALeaderWithoutAppendsReturnsWithAnOldDisk() throws Exception {
    Path copies = createOldDisks();
    int oldLeaderId = describeEdgeLog().leader().id();
    int newLeaderId = oldLeaderId % BROKERS.size() + 1;
    new LeaderHandover(
            cluster.readFile().createKafkaOptions(), oldLeaderId, List.of(newLeaderId), "of a test")
        .moveLeaderships();
    await().atMost(TIMEOUT).until(() -> describeEdgeLog().leader().id() == newLeaderId);
    crashBrokers(cluster);
    String broker = "log-" + newLeaderId;
    cluster.replaceDataDirectory(broker, copies.resolve(broker));
    assertEditsReplicate();
  }

  @Test
  void keepsTheLogsWhenAnOldDiskStartsBesideOnlyALaggingController() throws Exception {
    Path copies = createOldDisks();
    cluster.pauseNode("log-1");
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      load.assertSavedEditsVisible();
      cluster.killNode("log-2");
      cluster.killNode("log-3");
    } finally {
      cluster.resumeNode("log-1");
    }
    cluster.replaceDataDirectory("log-2", copies.resolve("log-2"));
    int logLength = cluster.readLog("log-2").length();
    cluster.startNodeWithoutWaiting("log-2");

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster.isNodeReady("log-2")
                    || cluster.readLog("log-2").indexOf("Waiting for both", logLength) >= 0);
    assertThat(cluster.isNodeReady("log-2")).as("quorum without the current log").isFalse();
    assertEditsReplicate();
    cluster.assertVerified();
  }

  /** The copies are from the brokers' current runs, so no broker epoch reveals their age. */
  private static Path createOldDisks() throws Exception {
    assertEditsReplicate();
    Path copies = Files.createTempDirectory(cluster.getDirectory(), "copies-");
    for (String broker : BROKERS) {
      cluster.pauseNode(broker);
      String source = cluster.getDataDirectory(broker).toString();
      CommandResult.runProgram(List.of("cp", "-a", source, copies.resolve(broker).toString()), "")
          .requireOutput();
      cluster.resumeNode(broker);
    }
    assertEditsReplicate();
    return copies;
  }

  /** A root would restart a log that has lost records, and then serve the edits too. */
  private static void assertEditsReplicate() throws Exception {
    cluster.startAll();
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      load.assertSavedEditsVisible();
    }
    assertThat(cluster.readLog("edge-1")).doesNotContain("has lost records");
    await().atMost(TIMEOUT).until(() -> describeEdgeLog().isr().size() == BROKERS.size());
  }

  static void crashBrokers(TestCluster cluster) throws Exception {
    for (String broker : BROKERS) {
      cluster.pauseNode(broker);
    }
    for (String broker : BROKERS) {
      cluster.killNode(broker);
    }
  }

  /** Returns that leader: the broker that the controller fenced last, which may be any. */
  private static String restartAllButLastKnownLeader() throws Exception {
    crashBrokers(cluster);
    startWithConfirmedDisk("log-1");
    startWithConfirmedDisk("log-2");
    cluster.startNode("log-2");
    String lastLeader =
        "log-"
            + await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> describeEdgeLog().lastKnownElr(), nodes -> !nodes.isEmpty())
                .getFirst()
                .id();
    if (!lastLeader.equals("log-3")) {
      cluster.killNode(lastLeader);
      startWithConfirmedDisk("log-3");
      cluster.startNode("log-3");
    }
    return lastLeader;
  }

  private static void startWithConfirmedDisk(String broker) throws Exception {
    cluster.startNodeWithoutWaiting(broker);
    Files.createFile(cluster.getContext(broker).resolveFile("disk-is-current"));
  }

  private static TopicPartitionInfo describeEdgeLog() throws Exception {
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      return KafkaTopics.describePartitions(admin, KafkaTopics.EDGE_LOG).getFirst();
    }
  }
}
