package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two answering nodes have no majority, and damage on either is still repaired. */
class DigestTieTest {
  @AutoClose
  private final BuilderFixture fixture =
      new BuilderFixture(
          "--small",
          "--edges=3",
          "--root-edges=2",
          "--set=builder:audit-interval-seconds=1",
          "--set=edge:digest-interval-seconds=1");

  private final TestCluster cluster = fixture.cluster;

  @Test
  void repairsARelayBesideOneRootAndThenEachOfTwoRoots() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.1").join());
    cluster.stopNode("edge-2");
    addWrongKey("edge-3", zone);
    waitUntilIdentical("edge-3");

    cluster.stopNode("edge-3");
    addWrongKey("edge-1", zone);
    addWrongKey("edge-2", zone);
    waitUntilIdentical("edge-1,edge-2");
  }

  @Test
  void keepsTheRelayOfALoneRootThatIsDamaged() throws Exception {
    TestZone zone = fixture.createZone();
    cluster.stopNode("edge-2");
    cluster.stopNode("builder-1");
    addWrongKey("edge-1", zone);
    awaitCondition()
        .until(() -> cluster.readMetric("sablewire_edge_digest_mismatches_total", "edge-1") >= 3);
    cluster.startNode("builder-1");
    waitUntilIdentical("edge-1,edge-3");

    assertThat(cluster.readMetric("sablewire_edge_quarantines_total", "edge-3")).isZero();
  }

  @Test
  void reconcilesTwoRootsWhoseDomainStatesDiffer() throws Exception {
    TestZone zone = fixture.createZone();
    DomainState state = fixture.readState(zone);
    cluster.stopNode("edge-3");
    cluster.stopNode("edge-2");
    AuditTest.writeKeys(
        cluster,
        "edge-2",
        Bytes.wrap(
            StoreCodec.encodeState(state).toBuilder()
                .setBatchId(state.batchId() + 2)
                .build()
                .toByteArray()),
        Bytes.parseHex("81").concat(state.domain().key().bytes()));
    cluster.startNode("edge-2");
    // Only one of the roots can accept this edit's batch.
    fixture.setAddress(zone, "www", "192.0.2.1").join();

    awaitCondition()
        .until(
            () -> cluster.readMetric("sablewire_edge_quarantines_total", "edge-1", "edge-2") > 0);
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.2").join());
    waitUntilIdentical("edge-1,edge-2");
  }

  private void addWrongKey(String nodeName, TestZone zone) throws Exception {
    cluster.stopNode(nodeName);
    AuditTest.writeKeys(
        cluster,
        nodeName,
        Bytes.parseHex("00"),
        EdgeKeys.getNameKey(Long.parseLong(zone.id()), DnsName.parse(nodeName).key()));
    cluster.startNode(nodeName);
  }

  private void waitUntilIdentical(String nodeNames) {
    awaitCondition()
        .until(() -> cluster.runSablewire("verify", "--nodes=" + nodeNames).exitCode() == 0);
  }
}
