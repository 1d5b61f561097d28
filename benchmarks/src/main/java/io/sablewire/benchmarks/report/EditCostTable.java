package io.sablewire.benchmarks.report;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.monitor.MonitoredNode;
import io.sablewire.launcher.node.Role;
import java.util.List;
import java.util.function.Predicate;

/** Reports the edge nodes' CPU time for each change in {@code period}, which has no rewrite. */
public record EditCostTable(ClusterMonitor monitor, Window period) {
  public void addTo(Report report) {
    double changeCount =
        monitor.listNodes(Role.API).stream()
            .mapToDouble(node -> node.metrics().getIncrease(MonitoredNode.SAVED_CHANGES, period))
            .sum();
    if (changeCount <= 0) {
      return;
    }
    Table table =
        new Table(
            "An edge node's CPU time for each change, µs",
            "%.0f changes in %.0f s without a rewrite. The node's idle cost is included."
                .formatted(changeCount, period.getSeconds()),
            "",
            "Half of the nodes",
            "90%",
            "The highest");
    for (String role : List.of(MonitoredNode.ROOT, MonitoredNode.RELAY)) {
      List<MonitoredNode> nodes =
          monitor.listNodes().stream().filter(node -> node.roleName().equals(role)).toList();
      if (!nodes.isEmpty()) {
        addRow(table, role + ", whole process", nodes, _ -> false, changeCount);
        addRow(
            table,
            role + ", without the DNS and compiler threads",
            nodes,
            name -> name.startsWith("dns") || name.contains("CompilerThre"),
            changeCount);
      }
    }
    report.addTable(table);
  }

  private void addRow(
      Table table,
      String label,
      List<MonitoredNode> nodes,
      Predicate<String> isExcludedThread,
      double changeCount) {
    Distribution.of(nodes, node -> 1e6 * getCpuSeconds(node, isExcludedThread) / changeCount)
        .addRow(table, label);
  }

  private double getCpuSeconds(MonitoredNode node, Predicate<String> isExcludedThread) {
    return node.getCpuSeconds(period)
        - node.getThreadSeconds(period).entrySet().stream()
            .filter(entry -> isExcludedThread.test(entry.getKey()))
            .mapToDouble(entry -> entry.getValue())
            .sum();
  }
}
