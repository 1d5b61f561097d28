package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DataAgeTest {
  private static final String AGE = "sablewire_edge_data_age_seconds";
  private static final List<String> RELAYS = List.of("edge-2", "edge-3");

  @AutoClose
  private final TestCluster cluster = TestCluster.start("--small", "--edges=3", "--root-edges=1");

  @Test
  void reportsTheAgeWhileTheRootOrTheLogIsDown() throws Exception {
    waitForAges(RELAYS, age -> age < 2);

    cluster.stopNode("edge-1");
    waitForAges(RELAYS, age -> age > 8);
    for (String relay : RELAYS) {
      assertThat(cluster.listSamples("sablewire_edge_lag_seconds", relay).getFirst())
          .isGreaterThan(4);
    }
    assertThat(
            RawClient.createOperator(cluster, 0).get("/v1/cluster").expectStatus(200).get("edges"))
        .hasSize(3)
        .allSatisfy(
            edge -> {
              assertThat(edge.get("serving").asBoolean()).isFalse();
              assertThat(edge.get("data_age_ms").asLong()).isGreaterThan(7000);
            });
    assertThat(cluster.runSablewire("sites", "list").requireOutput())
        .containsIgnoringCase("data_age_ms");

    cluster.killNode("edge-3");
    cluster.startNodeWithoutWaiting("edge-3");
    List<Double> firstSamples =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(() -> cluster.listSamples(AGE, "edge-3"), samples -> !samples.isEmpty());
    assertThat(firstSamples.getFirst()).isGreaterThan(8);

    cluster.startNode("edge-1");
    waitForAges(List.of("edge-1", "edge-2", "edge-3"), age -> age < 2);
    cluster.killNode("log-1");
    waitForAges(List.of("edge-1", "edge-2", "edge-3"), age -> age > 5);
  }

  private void waitForAges(List<String> nodes, Predicate<Double> condition) {
    for (String node : nodes) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.listSamples(AGE, node).getFirst(), condition);
    }
  }
}
