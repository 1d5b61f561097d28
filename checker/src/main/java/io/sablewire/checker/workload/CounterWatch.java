package io.sablewire.checker.workload;

import com.google.common.base.Splitter;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Records the increases of nodes' counters. Digests and the auditor repair wrong keys, which could
 * hide a bug from every read, so their findings are violations. The other counters show which
 * recovery paths the run reached.
 */
record CounterWatch(Clients clients) {
  private static final String DIGEST_MISMATCHES = "sablewire_edge_digest_mismatches_total";
  private static final String DRIFTED_KEYS = "sablewire_audit_drift_keys_total";
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Map<String, List<String>> COUNTERS_BY_ROLE =
      Map.of(
          "api",
          List.of("sablewire_write_forwarded_total", "sablewire_write_forward_failures_total"),
          "builder",
          List.of(
              DRIFTED_KEYS,
              "sablewire_builder_standby_builds_total",
              "sablewire_builder_lagging_reads_total",
              "sablewire_builder_confirmation_reads_total"),
          "edge",
          Splitter.on(' ')
              .splitToStream(
                  "digests digest_mismatches quarantines parent_connections"
                      + " checkpoints_installed image_bytes_received")
              .map(name -> "sablewire_edge_" + name + "_total")
              .toList());

  void startWatching(Tasks tasks) {
    COUNTERS_BY_ROLE.forEach(
        (role, names) ->
            clients.cluster().findNodes(role).stream()
                // A single API node has no forwarding counters.
                .filter(_ -> !role.equals("api") || clients.cluster().apiUrls().size() > 1)
                .forEach(node -> tasks.startTask(() -> watchNode(node, names, tasks))));
  }

  private void watchNode(Node node, List<String> names, Tasks tasks)
      throws IOException, InterruptedException {
    Map<String, Long> previous =
        Retries.callUntilSuccess(() -> clients.http().fetchCounters(node, names));
    while (!tasks.isStopping()) {
      Thread.sleep(INTERVAL);
      try {
        Map<String, Long> current = clients.http().fetchCounters(node, names);
        for (Map.Entry<String, Long> counter : current.entrySet()) {
          long difference = counter.getValue() - previous.getOrDefault(counter.getKey(), 0L);
          // A counter falls only when its node has restarted.
          recordIncrease(node, counter.getKey(), difference < 0 ? counter.getValue() : difference);
        }
        previous = current;
      } catch (IOException e) {
        // A node may refuse to answer at any time.
      }
    }
  }

  private void recordIncrease(Node node, String name, long increase) {
    if (increase == 0) {
      return;
    }
    clients.history().appendEvent(new Count(name.replace("sablewire_", ""), increase));
    if (name.equals(DIGEST_MISMATCHES) || name.equals(DRIFTED_KEYS)) {
      clients
          .history()
          .appendViolation(
              Promise.NO_DRIFT, "node=%s: %s rose by %d".formatted(node.name(), name, increase));
    }
  }
}
