package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static io.sablewire.systemtests.builder.BuilderFixture.formatHost;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.DnsProbe;
import io.sablewire.core.store.DomainState;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Saved zones are served whatever their size, their rebuilds and the state of the store. */
class StoreAvailabilityTest {
  private static final String ADDRESS = "192.0.2.1";
  private static BuilderFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture = new BuilderFixture("--small");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void servesTwoZonesOfOneDomainThatExceedOneBatch() throws Exception {
    TestZone active = fixture.createZone();
    TestZone pending = fixture.createZone(active.domain(), "second", "pending");
    fixture.cluster.stopNode("builder-1");
    String prefix = ("." + "p".repeat(50)).repeat(3);
    String text = (" \"" + "x".repeat(242) + "\"").repeat(7);
    byte[] zoneFile =
        IntStream.range(0, 19_000)
            .mapToObj(i -> "n" + i + prefix + " 60 IN TXT" + text + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    for (TestZone zone : List.of(active, pending)) {
      fixture.api.importZoneFile(zone.id(), new ByteArrayInputStream(zoneFile), false);
    }
    fixture.cluster.startNode("builder-1");

    fixture.waitUntilInSync(active, fixture.setAddress(active, "new", ADDRESS).join());
    assertThat(fixture.queryAddresses(active, "new")).containsExactly(ADDRESS);
    awaitCondition().until(() -> !fixture.readState(active).hasOpenWork());
    fixture.assertIdentical();
    assertThat(
            fixture.cluster.readMetric(
                "sablewire_builder_batches_total{outcome=\"unknown\"}", "builder-1"))
        .isZero();
  }

  @Test
  void activatesACompleteZoneWhileRebuildsKeepItUnverified() throws Exception {
    TestZone zone = fixture.createZone(TestCluster.createDomainName(), "first", "pending");
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, 25_000, ADDRESS));
    fixture.cluster.stopNode("builder-1");
    fixture.api.rebuildZone(zone.id()).join();
    long activation =
        fixture
            .api
            .updateZone(zone.id(), Map.of("status", "active"))
            .join()
            .get("version")
            .asLong();
    fixture.cluster.startNodeWithoutWaiting("builder-1");

    DomainState state =
        awaitCondition()
            .until(
                () -> {
                  fixture.api.rebuildZone(zone.id()).join();
                  return fixture.readState(zone);
                },
                current -> current.version().number() >= activation && !current.isSettled());
    assertThat(state.withheldZoneId()).isZero();
    assertThat(fixture.queryAddresses(zone, formatHost(24_999))).containsExactly(ADDRESS);
  }

  @Test
  void answersServfailUntilARefilledStoreHoldsEverySavedZone() throws Exception {
    TestZone large = fixture.createZone();
    fixture.waitUntilInSync(large, fixture.importHosts(large, 25_000, ADDRESS));
    for (String name : List.of("builder-1", "edge-1")) {
      fixture.cluster.stopNode(name);
    }
    fixture.cluster.emptyDataDirectory("edge-1");
    ClusterFile file = fixture.cluster.readFile();
    try (Admin admin = Admin.create(file.createKafkaOptions().createAdminProperties("test"))) {
      admin.deleteTopics(List.of(KafkaTopics.EDGE_LOG)).all().get();
    }
    fixture.cluster.startNodeWithoutWaiting("edge-1");
    awaitCondition().ignoreExceptions().until(() -> fixture.readState(large).batchId() == 0);
    DnsProbe probe = new DnsProbe(file.findNode("edge-1").dnsAddress());
    Callable<Integer> queryRcode =
        () -> DnsQueries.sendQuery(probe, large.qualify(formatHost(24_999)), Type.A).getRcode();
    assertThat(queryRcode.call()).isEqualTo(Rcode.SERVFAIL);
    assertThat(fixture.cluster.isNodeReady("edge-1")).isFalse();

    fixture.cluster.startNodeWithoutWaiting("builder-1");
    assertThat(awaitCondition().until(queryRcode, rcode -> rcode != Rcode.SERVFAIL))
        .isEqualTo(Rcode.NOERROR);
    assertThat(fixture.cluster.isNodeReady("edge-1")).isTrue();
  }
}
