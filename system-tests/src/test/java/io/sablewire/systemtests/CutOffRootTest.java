package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A root that has lost Kafka, but not the other root. */
@ExtendWith(InTestNetwork.class)
class CutOffRootTest {
  private static final String CHILD_COUNT = "sablewire_edge_children";

  @Test
  void readsAnotherRootAndLosesItsRelayUntilKafkaReturns() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--small", "--tls", "--edges=3", "--root-edges=2")) {
      List<String> roots = List.of("edge-1", "edge-2");
      roots = cluster.readMetric(CHILD_COUNT, "edge-1") == 1 ? roots : roots.reversed();
      String root = roots.getFirst();
      TestPartitions partitions = new TestPartitions(cluster);
      try (EditLoad load = new EditLoad(cluster.readFile())) {
        partitions.cutLinks(root, List.of("log-1"));
        await().atMost(TIMEOUT).until(() -> cluster.readMetric(CHILD_COUNT, root) == 0);
        load.waitForMoreSavedEdits();
        load.assertSavedEditsVisible();
      }

      partitions.healLinks();
      cluster.killNode(roots.getLast());
      try (EditLoad load = new EditLoad(cluster.readFile())) {
        load.assertSavedEditsVisible(
            List.of(cluster.readFile().findNode(root), cluster.readFile().findNode("edge-3")));
      }
    }
  }
}
