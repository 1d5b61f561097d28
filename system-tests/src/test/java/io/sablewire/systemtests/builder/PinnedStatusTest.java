package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static io.sablewire.systemtests.builder.BuilderFixture.formatHost;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.BlockedImages;
import io.sablewire.systemtests.harness.DnsQueries;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** The API's change status while one relay answers an imported zone from its pin. */
final class PinnedStatusTest {
  private static final int HOST_COUNT = 30_000;
  private static final String RELAY = "edge-3";

  @Test
  void keepsTheImportPendingUntilTheRelayAnswersWithIt() throws Exception {
    try (BuilderFixture fixture = new BuilderFixture("--small", "--edges=3", "--root-edges=1")) {
      TestZone giant = fixture.createZone();
      TestZone neighbor = fixture.createZone();
      fixture.waitUntilInSync(giant, fixture.importHosts(giant, HOST_COUNT, "192.0.2.1"));
      long version;

      try (var _ = new BlockedImages(fixture.cluster, RELAY)) {
        version = fixture.importHosts(giant, HOST_COUNT, "192.0.2.2");
        awaitCondition()
            .until(
                () -> fixture.queryAddresses(giant, formatHost(1)), List.of("192.0.2.2")::equals);
        fixture.waitUntilInSync(neighbor, fixture.setAddress(neighbor, "www", "192.0.2.3").join());

        JsonNode change = fixture.api.getChangeStatus(giant.id(), version, 1000).join();
        assertThat(change.get("status").asText()).isEqualTo("pending");
        assertThat(queryRelay(fixture, giant)).containsExactly("192.0.2.1");
      }

      fixture.waitUntilInSync(giant, version);
      assertThat(queryRelay(fixture, giant)).containsExactly("192.0.2.2");
    }
  }

  private static List<String> queryRelay(BuilderFixture fixture, TestZone zone) {
    DnsProbe probe = new DnsProbe(fixture.cluster.readFile().findNode(RELAY).dnsAddress());
    return DnsQueries.queryRdata(probe, zone.qualify(formatHost(1)), Type.A);
  }
}
