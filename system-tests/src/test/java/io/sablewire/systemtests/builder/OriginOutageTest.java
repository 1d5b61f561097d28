package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Two roots and three relays restart during one long outage of the origin. */
final class OriginOutageTest {
  private static final List<String> ROOTS = List.of("edge-1", "edge-2");
  private static final List<String> RELAYS = List.of("edge-3", "edge-4", "edge-5");
  private static final String OLD_ADDRESS = "192.0.2.1";
  private static final String NEW_ADDRESS = "192.0.2.2";
  private static final String IMAGE_ADDRESS = "192.0.2.9";

  private static final BuilderFixture FIXTURE =
      new BuilderFixture("--small", "--edges=5", "--root-edges=2");

  private final TestCluster cluster = FIXTURE.cluster;
  private final TestZone zone = FIXTURE.createZone();

  @AfterAll
  static void stopCluster() {
    FIXTURE.close();
  }

  @Test
  void answersWithoutTheOriginAndNeverMovesBack() throws Exception {
    FIXTURE.importHosts(zone, 25_000, IMAGE_ADDRESS);
    setAddress(OLD_ADDRESS);
    for (String relay : RELAYS) {
      // The change's status ignores a relay that seems unreachable.
      waitUntilAddress(relay, OLD_ADDRESS);
    }

    waitsForRecordsThatOnlyTheRootsHave();
    restartsRootsWithoutBrokers();
    for (String root : ROOTS) {
      cluster.killNode(root);
    }
    rebootsWithAnEmptyDisk();
    waitsForTheOperatorAfterAllRelaysHaveRebooted();
    waitsForTheOperatorIfTheOriginReturnsWithoutTheWitnesses();

    cluster.startAll();
    for (String relay : RELAYS) {
      assertFirstAnswer(relay, NEW_ADDRESS);
    }
    setAddressOnAllEdges("192.0.2.3");
    for (String relay : RELAYS) {
      assertFirstAnswer(relay, "192.0.2.3");
      awaitCondition()
          .until(() -> cluster.readMetric("sablewire_edge_data_age_seconds", relay) < 5);
    }
  }

  /** All relays restart at once. The only one that has served the last edit has an old disk. */
  private void waitsForRecordsThatOnlyTheRootsHave() throws Exception {
    cluster.killNode("edge-3");
    cluster.killNode("edge-4");
    cluster.pauseNode("edge-5");
    Path oldDisk = cluster.copyDataDirectory("edge-5");
    cluster.resumeNode("edge-5");
    setAddress(NEW_ADDRESS);
    waitUntilAddress("edge-5", NEW_ADDRESS);
    for (String name : List.of("api-1", "builder-1", "log-1", "database-1")) {
      cluster.killNode(name);
    }
    // Only edge-1 keeps its disk, so it needs the last record that the others have served.
    List<String> runningEdges = List.of("edge-1", "edge-2", "edge-5");
    waitUntilPositionsAreEqual(runningEdges);
    for (String name : runningEdges) {
      cluster.killNode(name);
    }
    cluster.replaceDataDirectory("edge-5", oldDisk);
    // An override that is part of a disk has no effect.
    Files.createFile(cluster.getDataDirectory("edge-5").resolve("disk-is-current"));

    for (String relay : RELAYS) {
      cluster.startNodeWithoutWaiting(relay);
    }

    assertFirstAnswer("edge-3", OLD_ADDRESS);
    assertFirstAnswer("edge-4", OLD_ADDRESS);
    assertWaiting("edge-5", "which the node may have served");
  }

  private void restartsRootsWithoutBrokers() throws Exception {
    cluster.emptyDataDirectory("edge-2");
    for (String root : ROOTS) {
      cluster.startNodeWithoutWaiting(root);
    }
    for (String name : List.of("edge-1", "edge-2", "edge-5")) {
      assertFirstAnswer(name, NEW_ADDRESS);
    }
    assertThat(cluster.readMetric("sablewire_edge_witnessed", "edge-1")).isZero();
    for (String relay : RELAYS) {
      waitUntilAddress(relay, NEW_ADDRESS);
    }
    waitUntilPositionsAreEqual(List.of("edge-1", "edge-3", "edge-4", "edge-5"));
  }

  private void rebootsWithAnEmptyDisk() throws Exception {
    awaitCondition().until(() -> cluster.readMetric("sablewire_edge_witnessed", "edge-3") == 1);
    long ageSeconds =
        Math.min(
            cluster.readMetric("sablewire_edge_data_age_seconds", "edge-4"),
            cluster.readMetric("sablewire_edge_data_age_seconds", "edge-5"));
    powerOff("edge-3");
    cluster.emptyDataDirectory("edge-3");

    cluster.startNode("edge-3");

    assertFirstAnswer("edge-3", NEW_ADDRESS);
    assertThat(DnsProbe.getAnswerRdata(sendQuery("edge-3", BuilderFixture.formatHost(7))))
        .containsExactly(IMAGE_ADDRESS);
    assertThat(cluster.readMetric("sablewire_edge_data_age_seconds", "edge-3"))
        .isGreaterThanOrEqualTo(ageSeconds);
    // Three relays form one tree.
    awaitCondition()
        .until(
            () ->
                cluster.readMetric("sablewire_edge_children", RELAYS.toArray(String[]::new)) == 2);
  }

  private void waitsForTheOperatorAfterAllRelaysHaveRebooted() throws Exception {
    for (String relay : RELAYS) {
      powerOff(relay);
    }
    for (String relay : RELAYS) {
      cluster.startNodeWithoutWaiting(relay);
    }
    assertWaiting("edge-4", "0 of its 2 witnesses have one");

    Files.createFile(cluster.getDataDirectory("edge-4").resolve("disk-is-current"));

    assertFirstAnswer("edge-4", NEW_ADDRESS);
    assertWaiting("edge-5", "disk-is-current");
  }

  private void waitsForTheOperatorIfTheOriginReturnsWithoutTheWitnesses() throws Exception {
    cluster.killNode("edge-4");
    cluster.killNode("edge-5");
    powerOff("edge-3");
    Path overrideFile = cluster.getDataDirectory("edge-3").resolve("witnesses-are-down");
    // An override that is part of a disk has no effect.
    Files.createFile(overrideFile);
    for (String name : List.of("log-1", "edge-1", "edge-2", "edge-3")) {
      cluster.startNodeWithoutWaiting(name);
    }
    assertWaiting("edge-3", "witnesses must learn");

    Files.createFile(overrideFile);

    assertFirstAnswer("edge-3", NEW_ADDRESS);
    assertThat(overrideFile).doesNotExist();
  }

  private void waitUntilPositionsAreEqual(List<String> names) {
    awaitCondition()
        .until(
            () -> {
              Set<Long> positions = new HashSet<>();
              for (String name : names) {
                positions.add(cluster.readMetric("sablewire_edge_position", name));
              }
              return positions.size() == 1;
            });
  }

  private void setAddress(String address) {
    FIXTURE.waitUntilInSync(zone, FIXTURE.setAddress(zone, "www", address).join());
  }

  /** Returns once the change's status counts every edge node as in sync. */
  private void setAddressOnAllEdges(String address) {
    long version = FIXTURE.setAddress(zone, "www", address).join();
    awaitCondition()
        .until(
            () -> FIXTURE.api.waitUntilInSync(zone.id(), version, TestCluster.TIMEOUT),
            status -> status.get("edges_in_sync").asInt() == ROOTS.size() + RELAYS.size());
  }

  private void powerOff(String name) throws Exception {
    cluster.killNode(name);
    cluster.clearEdgeMemory(name);
  }

  private void assertWaiting(String name, String reason) {
    awaitCondition()
        .ignoreExceptions()
        .until(
            () -> cluster.sendAdminRequest(name, ApiRequest.get("/ready")).body(),
            body -> body.contains(reason));
    assertThat(sendQuery(name, "www").getRcode()).as(name).isEqualTo(Rcode.SERVFAIL);
  }

  /** Waits for the first reply other than SERVFAIL, which must have {@code address}. */
  private void assertFirstAnswer(String name, String address) {
    Message reply =
        awaitCondition()
            .ignoreExceptions()
            .until(() -> sendQuery(name, "www"), next -> next.getRcode() != Rcode.SERVFAIL);
    assertThat(DnsProbe.getAnswerRdata(reply)).as(name).containsExactly(address);
  }

  private void waitUntilAddress(String name, String address) {
    createProbe(name)
        .waitUntilAnswer(zone.qualify("www"), Type.A, List.of(address), TestCluster.TIMEOUT);
  }

  private Message sendQuery(String name, String label) {
    return DnsQueries.sendQuery(createProbe(name), zone.qualify(label), Type.A);
  }

  private DnsProbe createProbe(String name) {
    return new DnsProbe(cluster.readFile().findNode(name).dnsAddress());
  }
}
