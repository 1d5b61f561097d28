package io.sablewire.benchmarks.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.sablewire.benchmarks.system.ProcessUsage;
import io.sablewire.launcher.node.Role;
import java.util.LinkedHashMap;
import java.util.List;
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
        Sets.intersection(end.keySet(), start.keySet()).stream()
            .map(
                name ->
                    requireNonNull(end.get(name)).subtractStart(requireNonNull(start.get(name))))
            .toList();
  }

  /** Adds each stage's mean and percentiles over all nodes to {@code report}. */
  public void reportStages(Report report) {
    Map<String, StageSummary> stages =
        StageSummary.summarizeStages(increases.stream().map(NodeSnapshot::samples).toList());
    report.addDetail("stages", stages);
    Table table =
        new Table(
            "Stages",
            "The nodes' own histograms, summed over all nodes.",
            "Stage",
            "Count",
            "Mean, ms",
            "p50",
            "p99");
    stages.forEach(
        (stage, summary) ->
            table.addRow(
                stage, summary.count(), summary.meanMs(), summary.p50Ms(), summary.p99Ms()));
    report.addTable(table);
  }

  /** Returns the changes per second that all API nodes together have saved. */
  public double getSavedRate() {
    return sumRates("sablewire_write_changes_total");
  }

  private double sumRates(String sampleName) {
    return increases.stream()
        .mapToDouble(
            increase -> increase.computeRate(increase.samples().getOrDefault(sampleName, 0.0)))
        .sum();
  }

  /**
   * Returns the cluster's rate, and for each role its cores, its CPU time for each change and the
   * utilization of its busiest host.
   */
  public Map<String, Number> summarizeCpu() {
    Map<Role, Double> cores = new TreeMap<>();
    Map<Role, Double> hostUtilizations = new TreeMap<>();
    for (NodeSnapshot increase : increases) {
      if (increase.usage().pid() != 0) {
        Role role = increase.node().role();
        cores.merge(role, increase.computeRate(increase.usage().cpuSeconds()), Double::sum);
        hostUtilizations.merge(
            role, increase.computeRate(increase.usage().hostBusySeconds()), Math::max);
      }
    }
    Map<String, Number> figures = new LinkedHashMap<>();
    double totalCores = cores.values().stream().mapToDouble(Double::doubleValue).sum();
    cores.forEach((role, roleCores) -> figures.put(role + "_cores", roleCores));
    if (!cores.isEmpty()) {
      figures.put("total_cores", totalCores);
    }
    double savedRate = getSavedRate();
    if (savedRate > 0) {
      figures.put("cluster_saved_per_s", Math.round(savedRate));
      figures.put(
          "changes_per_transaction", savedRate / sumRates("sablewire_write_transactions_total"));
      cores.forEach(
          (role, roleCores) ->
              figures.put(role + "_us_per_change", Math.round(1e6 * roleCores / savedRate)));
      figures.put("total_us_per_change", Math.round(1e6 * totalCores / savedRate));
    }
    hostUtilizations.forEach(
        (role, utilization) -> figures.put(role + "_host_percent", Math.round(100 * utilization)));
    return figures;
  }

  public void addToReport(Report report) {
    Map<String, NodeUsage> nodes = new LinkedHashMap<>();
    Map<Role, Long> peakRssBytes = new TreeMap<>();
    for (NodeSnapshot increase : increases) {
      ProcessUsage usage = increase.usage();
      nodes.put(
          increase.node().name(),
          new NodeUsage(usage.cpuSeconds(), usage.peakRssBytes(), increase.samples()));
      if (usage.peakRssBytes() > 0) {
        peakRssBytes.merge(increase.node().role(), usage.peakRssBytes(), Math::max);
      }
    }
    report.addDetail("nodes", nodes);
    summarizeCpu().forEach(report::addMetric);
    for (Role role : List.of(Role.API, Role.BUILDER, Role.EDGE)) {
      Optional.ofNullable(peakRssBytes.get(role))
          .ifPresent(bytes -> report.addMetric(role + "_peak_rss_mib", bytes / MEBIBYTE));
    }
  }
}
