package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RetireSiteTest {
  @Test
  void retiresOnlyAStoppedRelay() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--edges=2", "--root-edges=1");
        ApiClient api = cluster.createApiClient()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listServingSites(cluster).equals(List.of(1.0, 1.0)));
      assertThat(cluster.runSablewire("sites", "list").requireOutput())
          .contains("edge-1", "edge-2");
      Map.of("edge-1", 409, "edge-2", 409, "edge-3", 404)
          .forEach(
              (name, status) ->
                  assertThat(
                          api.send(new ApiRequest("DELETE", "/v1/sites/" + name, null))
                              .join()
                              .status())
                      .isEqualTo(status));

      cluster.killNode("edge-2");
      await().atMost(TestCluster.TIMEOUT).until(() -> listServingSites(cluster).contains(0.0));
      cluster.stopNode("edge-1");
      cluster.startNode("edge-1");
      assertThat(
              await()
                  .atMost(TestCluster.TIMEOUT)
                  .until(() -> listServingSites(cluster), sites -> sites.contains(1.0)))
          .containsExactly(1.0, 0.0);
      cluster.runSablewire("sites", "retire", "edge-2").requireOutput();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listServingSites(cluster).equals(List.of(1.0)));

      cluster.startNode("edge-2");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listServingSites(cluster).equals(List.of(1.0, 1.0)));
    }
  }

  @Test
  void countsALostRelayAfterItsParentHasLostItsDisk() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--edges=3", "--root-edges=2")) {
      // Only one of the roots is the relay's parent.
      for (String root : List.of("edge-1", "edge-2")) {
        await().atMost(TestCluster.TIMEOUT).until(() -> hasStoredSite(cluster, root, "edge-3"));
      }
      cluster.killNode("edge-3");
      for (String root : List.of("edge-1", "edge-2")) {
        cluster.killNode(root);
        cluster.emptyDataDirectory(root);
        cluster.startNode(root);
        await().atMost(TestCluster.TIMEOUT).until(() -> hasStoredSite(cluster, root, "edge-3"));
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listServingSites(cluster).equals(List.of(1.0, 1.0, 0.0)));

      try (ApiClient api = cluster.createApiClient()) {
        assertThat(api.send(new ApiRequest("DELETE", "/v1/sites/edge-3", null)).join().status())
            .isEqualTo(200);
        for (String root : List.of("edge-1", "edge-2")) {
          assertThat(hasStoredSite(cluster, root, "edge-3")).as("stored on %s", root).isFalse();
        }
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listServingSites(cluster).equals(List.of(1.0, 1.0)));

      for (String node : List.of("edge-1", "edge-2", "api-1")) {
        cluster.killNode(node);
      }
      cluster.startNode("edge-1");
      cluster.startNode("api-1");
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () -> assertThat(listServingSites(cluster)).containsExactlyInAnyOrder(1.0, 0.0));
    }
  }

  private static boolean hasStoredSite(TestCluster cluster, String root, String siteName)
      throws IOException {
    Path file = cluster.getDataDirectory(root).resolve("sites");
    return Files.exists(file)
        && Files.readString(file, StandardCharsets.ISO_8859_1).contains(siteName);
  }

  private static List<Double> listServingSites(TestCluster cluster) {
    return cluster.listSamples("sablewire_site_serving{", "api-1");
  }
}
