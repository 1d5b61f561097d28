package io.sablewire.benchmarks.monitor;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.HostCounters;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One node of the cluster, and what has been measured on it.
 *
 * @param roleName the node's role, or "root" or "relay" for an edge node
 * @param metrics the samples of {@link #METRIC_NAMES}, and {@link #FAILED_SCRAPES}
 */
public record MonitoredNode(
    NodeEntry entry, String roleName, Machine machine, CounterSeries metrics) {
  public static final String ROOT = "root";
  public static final String RELAY = "relay";

  public static final String IMAGE_BYTES_RECEIVED = "sablewire_edge_image_bytes_received_total";
  public static final String IMAGE_BYTES_SENT = "sablewire_edge_image_bytes_sent_total";
  public static final String LAG_SECONDS = "sablewire_edge_lag_seconds";
  public static final String TREE_DEPTH = "sablewire_edge_tree_depth";
  public static final String SAVED_CHANGES = "sablewire_write_changes_total";
  public static final String BACKFILLED_DOMAINS = "sablewire_backfill_domains_total";
  public static final String FAILED_SCRAPES = "failed_scrapes";

  static final List<String> METRIC_NAMES =
      List.of(
          IMAGE_BYTES_RECEIVED,
          IMAGE_BYTES_SENT,
          LAG_SECONDS,
          TREE_DEPTH,
          SAVED_CHANGES,
          BACKFILLED_DOMAINS);

  public String formatName() {
    return "%s (%s)".formatted(entry.name(), machine.host);
  }

  public double getCpuSeconds(Window window) {
    return machine.counters.getIncrease(HostCounters.getCpuKey(entry), window);
  }

  /** Returns the CPU time of the node's threads by their names, without numbers. */
  public Map<String, Double> getThreadSeconds(Window window) {
    String prefix = HostCounters.getThreadKeyPrefix(entry);
    Map<String, Double> seconds = new TreeMap<>();
    for (String key : machine.counters.listKeys(prefix)) {
      seconds.put(key.substring(prefix.length()), machine.counters.getIncrease(key, window));
    }
    return seconds;
  }
}
