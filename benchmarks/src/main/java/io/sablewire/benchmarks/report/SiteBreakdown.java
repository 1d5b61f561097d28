package io.sablewire.benchmarks.report;

import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.Visibility;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Reports on which edge nodes, and when in {@code window}, changes were slow. */
public record SiteBreakdown(Report report, Window window) {
  private static final Duration TIMELINE_INTERVAL = Duration.ofSeconds(15);

  /** Reports the latency of all streams on each node, and ranks the nodes by their p99. */
  public void reportNodes(List<ChangeStream> streams, int nodeCount) {
    List<Visibility> changes = listChanges(streams);
    List<Summary> summaries =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> selectNodes(changes, index).summarize(window))
            .toList();
    report.addDetail("node_latencies", summaries);
    List<Summary> ranking =
        summaries.stream()
            .filter(summary -> summary.count() > 0)
            .sorted(Comparator.comparingDouble(Summary::p99Ms))
            .toList();
    if (!ranking.isEmpty()) {
      report.addLatency("all, on the fastest node", ranking.getFirst());
      report.addLatency("all, on the median node", ranking.get(ranking.size() / 2));
      report.addLatency("all, on the slowest node", ranking.getLast());
    }
  }

  /** Reports each stream on the roots alone, and its timeline on the roots and on all sites. */
  public void reportTimeline(List<ChangeStream> streams, ClusterFile cluster) {
    List<NodeEntry> nodes = cluster.findNodes(Role.EDGE);
    int[] rootIndexes =
        IntStream.range(0, nodes.size())
            .filter(index -> cluster.storeAddresses().contains(nodes.get(index).storeAddress()))
            .toArray();
    List<List<Summary>> columns = new ArrayList<>();
    StringBuilder header = new StringBuilder("second");
    for (ChangeStream stream : streams) {
      LatencySeries roots = selectNodes(stream.listNodeVisibilities(), rootIndexes);
      report.addLatency(stream.getName() + ", on the roots", roots, window);
      columns.add(roots.summarizeIntervals(window, TIMELINE_INTERVAL));
      columns.add(stream.getVisibility().summarizeIntervals(window, TIMELINE_INTERVAL));
      header.append(" %21s".formatted(stream.getName()));
    }
    report.addLine("p50/p99 (ms) of each stream on the slowest root, then on the slowest site");
    report.addLine(header.toString());
    for (int row = 0; row < columns.getFirst().size(); row++) {
      StringBuilder line = new StringBuilder("%6s".formatted(row * TIMELINE_INTERVAL.toSeconds()));
      for (List<Summary> column : columns) {
        Summary summary = column.get(row);
        line.append(
            " %10s"
                .formatted(
                    String.format(Locale.ROOT, "%.0f/%.0f", summary.p50Ms(), summary.p99Ms())));
      }
      report.addLine(line.toString());
    }
  }

  private List<Visibility> listChanges(List<ChangeStream> streams) {
    return streams.stream()
        .flatMap(stream -> stream.listNodeVisibilities().stream())
        .filter(change -> window.contains(change.scheduledNanos()))
        .toList();
  }

  /** Returns the latency of each change on the slowest of {@code nodeIndexes}. */
  static LatencySeries selectNodes(List<Visibility> changes, int... nodeIndexes) {
    LatencySeries series = new LatencySeries();
    for (Visibility change : changes) {
      change
          .findMaxLatencyNanos(IntStream.of(nodeIndexes))
          .ifPresent(latencyNanos -> series.addSample(change.scheduledNanos(), latencyNanos));
    }
    return series;
  }
}
