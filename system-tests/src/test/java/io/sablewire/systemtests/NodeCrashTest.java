package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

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
