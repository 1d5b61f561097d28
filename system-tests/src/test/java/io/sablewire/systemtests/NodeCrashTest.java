package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiRequest;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills nodes under load on a cluster with two shards, and checks that no saved edit is lost. */
class NodeCrashTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--small", "--tls", "--apis=2", "--builders=2", "--shards=2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"builder-1", "api-1"})
  void keepsSavedEditsWhileNodeIsDead(String node) throws Exception {
    long oldPid = cluster.readFile().findNode(node).pid();
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      cluster.killNode(node);
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    } finally {
      cluster.runSablewire("local", "start", node).requireOutput();
    }
    assertThat(cluster.readFile().findNode(node).pid()).isNotEqualTo(oldPid);
    cluster.assertVerified();
  }

  @Test
  void shortensWarmUpWhenThePeerBeganToServeAfterThisNodeStarted() throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      load.waitForMoreSavedEdits();
      cluster.killNode("api-1");
      cluster.killNode("api-2");
      int logLength = cluster.readLog("api-2").length();

      cluster.startNodeWithoutWaiting("api-2");
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.readLog("api-2").indexOf("Database server=", logLength) >= 0);
      cluster.pauseNode("api-2");
      cluster.startNode("api-1");
      cluster.resumeNode("api-2");
      cluster.startNode("api-2");

      assertThat(cluster.readLog("api-2").substring(logLength))
          .containsPattern("round_count=[0-5] ");
      assertThat(cluster.sendAdminRequest("api-1", ApiRequest.get("/ready-for/1")).isSuccess())
          .isTrue();
    }
  }

  @Test
  void keepsSavedEditsWhenAllNodesAreKilled() throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      cluster.killAll();
      cluster.runSablewire("local", "up").requireOutput();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
    cluster.assertVerified();
  }
}
