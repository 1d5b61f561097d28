package io.sablewire.benchmarks.report;

import io.sablewire.launcher.node.Role;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the nodes did between two snapshots: stage histograms, counters, CPU time and peak RSS. */
public final class ClusterUsage {
  private static final long MEBIBYTE = 1 << 20;

  private record NodeUsage(
      double cpuSeconds, long peakRssBytes, Map<String, Double> sampleIncreases) {}

  private final List<NodeSnapshot> increases;

  public ClusterUsage(Map<String, NodeSnapshot> start, Map<String, NodeSnapshot> end) {
    increases =
        end.values().stream()
            .map(
                snapshot ->
                    Optional.ofNullable(start.get(snapshot.node().name()))
                        .map(snapshot::subtractStart)
                        .orElse(snapshot))
            .toList();
  }

  /** Prints each stage's mean and percentiles over all nodes, and adds them to {@code report}. */
  public void reportStages(Report report, PrintWriter output) {
    Map<String, StageSummary> stages =
        StageSummary.summarizeStages(increases.stream().map(NodeSnapshot::samples).toList());
    report.addDetail("stages", stages);
    stages.forEach(
        (stage, summary) ->
            output.printf(
                Locale.ROOT,
                "stage %-32s count=%-8d mean=%-8.2f p50=%-8.2f p99=%.2f ms%n",
                stage,
                summary.count(),
                summary.meanMs(),
                summary.p50Ms(),
                summary.p99Ms()));
  }

  public void addToReport(Report report, double seconds) {
    Map<String, NodeUsage> nodes = new LinkedHashMap<>();
    Map<Role, Double> cpuSeconds = new TreeMap<>();
    Map<Role, Long> peakRssBytes = new TreeMap<>();
    for (NodeSnapshot increase : increases) {
      nodes.put(
          increase.node().name(),
          new NodeUsage(increase.cpuSeconds(), increase.peakRssBytes(), increase.samples()));
      if (increase.peakRssBytes() > 0) {
        cpuSeconds.merge(increase.node().role(), increase.cpuSeconds(), Double::sum);
        peakRssBytes.merge(increase.node().role(), increase.peakRssBytes(), Math::max);
      }
    }
    report.addDetail("nodes", nodes);
    cpuSeconds.forEach((role, total) -> report.addMetric(role + "_cores", total / seconds));
    for (Role role : List.of(Role.API, Role.BUILDER, Role.EDGE)) {
      Optional.ofNullable(peakRssBytes.get(role))
          .ifPresent(bytes -> report.addMetric(role + "_peak_rss_mib", bytes / MEBIBYTE));
    }
  }
}
