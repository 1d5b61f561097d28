package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The root through which builders append to the edge log fails. Any one root must suffice. */
@ExtendWith(InTestNetwork.class)
class AppendFailoverTest {
  private static final String PROBE_MESSAGE = "another root appended sooner";

  private interface Fault {
    void inject() throws Exception;
  }

  @Test
  void appendsThroughTheOtherRoot() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--tls", "--edges=2")) {
      TestPartitions partitions = new TestPartitions(cluster);
      // A root's short stall also moves the appends, so both cuts can miss the root that appends.
      Stopwatch stopwatch = Stopwatch.createStarted();
      do {
        assertEditsReach(cluster, "edge-2", () -> partitions.cutLinks("edge-1", List.of("log-1")));
        partitions.healLinks();
        assertEditsReach(cluster, "edge-1", () -> partitions.cutLinks("edge-2", List.of("log-1")));
        partitions.healLinks();
      } while (!cluster.readLog("builder-1").contains(PROBE_MESSAGE)
          && stopwatch.elapsed().compareTo(TestCluster.TIMEOUT) < 0);
      assertThat(cluster.readLog("builder-1")).contains(PROBE_MESSAGE);

      assertEditsReach(cluster, "edge-2", () -> cluster.pauseNode("edge-1"));
      cluster.resumeNode("edge-1");
      assertEditsReach(cluster, "edge-1", () -> cluster.killNode("edge-2"));
      cluster.startNode("edge-2");
      cluster.assertVerified();
    }
  }

  private static void assertEditsReach(TestCluster cluster, String edge, Fault fault)
      throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      fault.inject();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible(List.of(cluster.readFile().findNode(edge)));
    }
  }
}
