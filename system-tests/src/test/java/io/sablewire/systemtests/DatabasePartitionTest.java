package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.sablewire.failover.rules.Run;
import io.sablewire.runtime.ReachabilityReports;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Drops packets of a primary. */
@ExtendWith(InTestNetwork.class)
class DatabasePartitionTest {
  @Test
  void replacesPrimaryOnlyWhenCutOffFromBothStandbysOrAWholeRole() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--tls", "--standbys=2", "--apis=2");
        EditLoad load = new EditLoad(cluster.readFile())) {
      TestPartitions partitions = new TestPartitions(cluster);
      TestShard shard = new TestShard(cluster);

      String firstPrimary = shard.waitForReplicatedPrimary();
      Run run = shard.readState().primary();
      String standby = shard.listOtherDatabases(firstPrimary).getFirst();
      partitions.cutLinks(firstPrimary, List.of(standby));
      shard.waitForState(state -> !state.standbys().containsKey(standby));
      load.waitForMoreSavedEdits();
      partitions.healLinks();
      shard.waitForReplicatedPrimary();
      partitions.cutLinks(firstPrimary, List.of("api-1"));
      await().atMost(TestCluster.TIMEOUT).until(() -> !cluster.isNodeReady("api-1"));
      load.waitForMoreSavedEdits();
      assertThat(shard.readState().primary()).isEqualTo(run);
      partitions.healLinks();

      for (String fault : List.of("both", "outgoing", "incoming", "apis", "builders")) {
        String primary = shard.waitForReplicatedPrimary();
        List<String> standbys = shard.listOtherDatabases(primary);
        switch (fault) {
          case "outgoing" -> partitions.dropPackets(List.of(primary), standbys);
          case "incoming" -> partitions.dropPackets(standbys, List.of(primary));
          case "apis" -> partitions.cutLinks(primary, List.of("api-1", "api-2"));
          case "builders" -> partitions.cutLinks(primary, List.of("builder-1"));
          default -> partitions.cutLinks(primary, standbys);
        }
        shard.waitForState(state -> !state.primary().node().equals(primary));
        load.waitForMoreSavedEdits();
        partitions.healLinks();
      }

      String lostByApis = shard.waitForReplicatedPrimary();
      List<String> successors = shard.listOtherDatabases(lostByApis);
      waitForBuilderReport(shard, lostByApis, List.of());
      partitions.cutLinks(successors.getFirst(), List.of("builder-1"));
      String address = cluster.getContext(successors.getFirst()).node().formatAddress("client");
      waitForBuilderReport(shard, lostByApis, List.of(HostAndPort.fromString(address)));
      partitions.cutLinks(lostByApis, List.of("api-1", "api-2"));
      assertThat(
              shard
                  .waitForState(state -> !state.primary().node().equals(lostByApis))
                  .primary()
                  .node())
          .isEqualTo(successors.getLast());
      partitions.healLinks();
      load.assertSavedEditsVisible();
    }
  }

  @Test
  void revertsForcedPromotionBesideAPairThatKeptSaving() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--standbys=2");
        EditLoad load = new EditLoad(cluster.readFile())) {
      TestPartitions partitions = new TestPartitions(cluster);
      TestShard shard = new TestShard(cluster);
      String forced = shard.listOtherDatabases(shard.waitForReplicatedPrimary()).getFirst();
      Run primary = shard.readState().primary();
      for (String node : shard.listOtherDatabases(forced)) {
        partitions.cutLinks(node, List.of("coordinator-1", "coordinator-2", "coordinator-3"));
        partitions.cutLinks(node, List.of(forced));
      }
      load.waitForMoreSavedEdits();
      Files.createFile(cluster.getContext(forced).resolveFile("force-promotion"));
      shard.waitUntilTrue(forced, "SELECT NOT pg_is_in_recovery()");

      partitions.healLinks();

      shard.waitForState(state -> state.standbys().size() == 2);
      assertThat(shard.readState().primary()).isEqualTo(primary);
      shard.waitForReplicatedPrimary();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
  }

  /** Returns once the standbys' agents have probed {@code primary} after that report. */
  private static void waitForBuilderReport(
      TestShard shard, String primary, List<HostAndPort> lostServers) throws Exception {
    String report = ReachabilityReports.formatReport("builder", lostServers);
    shard.waitUntilTrue(
        primary, "SELECT bool_or(application_name = '%s') FROM pg_stat_activity".formatted(report));
    String time = shard.runSql(primary, "SELECT now() + interval '1 second'");
    shard.waitUntilTrue(
        primary,
        "SELECT count(*) >= 2 FROM pg_stat_activity WHERE application_name = 'failover-agent' AND query_start > '%s'"
            .formatted(time));
  }
}
