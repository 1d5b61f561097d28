package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.SecondaryZone.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.SecondaryServer.Software;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Secondary zones while API nodes and the database's primary fail. */
class SecondaryFaultTest {
  private static final String RUNNING_METRIC = "sablewire_secondary_running_refreshes";

  @Test
  void survivesAPausedLeaseHolderAndAFailover(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--apis=2", "--standbys=2");
        ScriptedPrimary primary = new ScriptedPrimary()) {
      TestShard shard = new TestShard(cluster);
      String database = shard.waitForReplicatedPrimary();
      primary.serveZone(1, "a 60 A 192.0.2.1");
      SecondaryZone secondary =
          SecondaryZone.create(cluster, TestCluster.createDomainName(), primary.formatPrimary());
      secondary.waitForSerial(1);

      primary.serveTransfer(
          2,
          primary.formatStart(2, "a 60 A 192.0.2.2"),
          ScriptedPrimary.PAUSE,
          primary.formatSoa(2));
      secondary.requestTransfer(false);
      awaitCondition().until(() -> primary.getPausedCount() > 0);
      String holder = cluster.readMetric(RUNNING_METRIC, "api-1") > 0 ? "api-1" : "api-2";
      cluster.pauseNode(holder);
      primary.serveZone(3, "a 60 A 192.0.2.3");
      secondary.waitForServedSerial(3);
      primary.resumeResponses();
      cluster.resumeNode(holder);
      awaitCondition().until(() -> cluster.readMetric(RUNNING_METRIC, holder) == 0);
      awaitCondition()
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(secondary.readHistory()).hasSize(3));
      secondary.waitForSerial(3);

      String name = TestCluster.createDomainName();
      int notifyPort =
          DnsProbe.parseAddress(
                  cluster.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress())
              .getPort();
      String zoneFile =
          "@ 60 SOA ns.primary.test. noc.primary.test. 1 2 1 86400 60\n@ 60 NS ns.primary.test.\n";
      try (PrimaryServer bind =
          new PrimaryServer(Software.BIND, directory, name, zoneFile, notifyPort)) {
        SecondaryZone followed =
            SecondaryZone.create(cluster, name, bind.formatPrimary(PrimaryServer.SECRET));
        followed.waitForSerial(1);
        shard.killNodes(List.of(database));
        UpdateTarget source = bind.createClient();
        source.runNsupdate("zone ~;add after.~ A 192.0.2.7", source.formatKey()).requireOutput();
        followed.waitForServedSerial(2);
        assertThat(followed.queryRdata("after.~", Type.A)).containsExactly("192.0.2.7");
      }
    }
  }
}
