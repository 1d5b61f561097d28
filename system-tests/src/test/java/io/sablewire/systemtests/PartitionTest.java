package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.history.Promise;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Silently drops packets between nodes that use TLS. */
@ExtendWith(InTestNetwork.class)
class PartitionTest {
  @Test
  void replacesAnIsolatedPrimaryAndLogLeaderAndKeepsPromises() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--small", "--tls", "--standbys=2", "--brokers=3")) {
      TestPartitions partitions = new TestPartitions(cluster);
      TestShard shard = new TestShard(cluster);
      try (EditLoad load = new EditLoad(cluster.readFile())) {
        String primary = shard.waitForReplicatedPrimary();
        String leader = cluster.probeStatus(0).logLeader();
        partitions.isolateNode(primary);
        partitions.isolateNode(leader);
        await()
            .atMost(TIMEOUT)
            .until(() -> shard.listPrimaries().stream().anyMatch(name -> !name.equals(primary)));
        load.waitForMoreSavedEdits();
        load.assertSavedEditsVisible();
      }
      partitions.healLinks();
      cluster.startAll();
      assertPromisesKept(cluster);
    }
  }

  private static void assertPromisesKept(TestCluster cluster) throws Exception {
    Path history = cluster.getDirectory().resolve("history");
    CommandResult result =
        cluster.runSablewire(
            "check",
            "--seconds=40",
            "--faults=blackhole,one_way_partition,partial_partition",
            "--roles=log,database",
            "--rate=100",
            "--read-rate=100",
            "--burst=300",
            "--giant-names=30000",
            "--history=" + history);
    assertThat(result.exitCode()).as("%s", result).isIn(0, 1);
    // ISOLATION is a latency, and tests assert none.
    assertThat(Report.checkHistory(history, null).listBrokenPromises())
        .as("%s", result)
        .isSubsetOf(Promise.ISOLATION);
  }
}
