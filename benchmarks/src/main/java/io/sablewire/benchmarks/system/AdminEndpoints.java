package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Calls the admin endpoints of a cluster's builders and edge nodes. */
public final class AdminEndpoints {
  private static final Duration BACKFILL_POLL_INTERVAL = Duration.ofMillis(250);

  private final ClusterFile cluster;

  AdminEndpoints(ClusterFile cluster) {
    this.cluster = cluster;
  }

  /** Requests a backfill pass from each builder, and blocks until all have ended. */
  public void backfillStore() throws InterruptedException {
    List<NodeEntry> builders = cluster.findNodes(Role.BUILDER);
    for (NodeEntry builder : builders) {
      try (ApiClient adminClient = createAdminClient(builder)) {
        // A builder serves its metrics before it has registered the backfill route.
        ApiRequest readiness = ApiRequest.get("/ready");
        adminClient.send(readiness).join().requireSuccess(readiness);
        ApiRequest request = new ApiRequest("POST", "/v1/backfill", null);
        adminClient.send(request).join().requireSuccess(request);
      }
    }
    for (NodeEntry builder : builders) {
      try (ApiClient adminClient = createAdminClient(builder)) {
        while (isBackfillRunning(adminClient)) {
          Thread.sleep(BACKFILL_POLL_INTERVAL);
        }
      }
    }
  }

  /** Returns the number of batches that the edge store has accepted for the zone's domain. */
  public long fetchBatchCount(SeededZone zone) {
    NodeEntry edge = cluster.findNodes(Role.EDGE).getFirst();
    try (ApiClient edgeClient = createAdminClient(edge)) {
      return edgeClient
          .fetchJson(ApiRequest.get("/v1/domains/" + zone.name()))
          .join()
          .required("sequence")
          .asLong();
    }
  }

  private static boolean isBackfillRunning(ApiClient adminClient) {
    return adminClient
        .send(ApiRequest.get("/metrics"))
        .join()
        .body()
        .contains("\nsablewire_backfill_running 1");
  }

  private ApiClient createAdminClient(NodeEntry node) {
    return ApiClient.forCluster(
        cluster,
        List.of(Objects.requireNonNull(node.adminUrl())),
        ClientOptions.DEFAULT.withTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(5)));
  }
}
