package io.sablewire.systemtests;

import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;

/**
 * Runs each subclass under load on its own replicated cluster, so that they can run in parallel.
 * After each test, every saved edit must be served.
 */
@TestInstance(Lifecycle.PER_CLASS)
abstract class AbstractFailoverTest {

  @AutoClose TestCluster cluster;
  TestShard shard;
  EditLoad load;

  @BeforeAll
  void startCluster() {
    cluster = TestCluster.start("--small", "--tls", "--standbys=2", "--brokers=3");
    shard = new TestShard(cluster);
  }

  @BeforeEach
  void startLoad() throws Exception {
    shard.waitForReplicatedPrimary();
    shard.waitUntilEtcdStartTimesAreRecorded();
    load = new EditLoad(cluster.readFile());
  }

  @AfterEach
  void checkSavedEdits() throws Exception {
    try (EditLoad finishedLoad = load) {
      cluster.startAll();
      finishedLoad.waitForMoreSavedEdits();
      finishedLoad.assertSavedEditsVisible();
    }
  }

  @AfterAll
  void verifyEdgeKeys() {
    cluster.assertVerified();
  }
}
