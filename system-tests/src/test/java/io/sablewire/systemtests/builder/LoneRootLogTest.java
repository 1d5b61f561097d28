package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** The only root keeps the edge log, so nothing but the database shows that its disk is old. */
class LoneRootLogTest {
  private static final String ROOT = "edge-1";
  private static final List<String> SERVED_ADDRESSES = List.of("192.0.2.2");

  @Test
  void servesNoOlderAnswerFromAnOldDiskWithoutAWitness() throws Exception {
    try (BuilderFixture fixture = new BuilderFixture("--small", "--set=edge:edge-log=roots")) {
      TestCluster cluster = fixture.cluster;
      TestZone zone = fixture.createZone();
      fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.1").join());
      cluster.pauseNode(ROOT);
      Path oldDisk = cluster.copyDataDirectory(ROOT);
      cluster.resumeNode(ROOT);
      fixture.waitUntilInSync(
          zone, fixture.setAddress(zone, "www", SERVED_ADDRESSES.getFirst()).join());
      for (String name : List.of("api-1", "builder-1", ROOT)) {
        cluster.killNode(name);
      }
      cluster.replaceDataDirectory(ROOT, oldDisk);
      int logLength = cluster.readLog(ROOT).length();

      cluster.startNodeWithoutWaiting(ROOT);

      awaitCondition().until(() -> cluster.readLog(ROOT).indexOf("Serving at", logLength) >= 0);
      assertThat(sendQuery(cluster, zone).getRcode()).isEqualTo(Rcode.SERVFAIL);
      cluster.startAll();
      assertThat(DnsProbe.getAnswerRdata(sendQuery(cluster, zone))).isEqualTo(SERVED_ADDRESSES);
    }
  }

  private static Message sendQuery(TestCluster cluster, TestZone zone) {
    return DnsQueries.sendQuery(
        new DnsProbe(cluster.readFile().findNode(ROOT).dnsAddress()), zone.qualify("www"), Type.A);
  }
}
