package io.sablewire.benchmarks.report;

import static io.sablewire.benchmarks.system.HostCounters.BENCH_CPU;
import static io.sablewire.benchmarks.system.HostCounters.COMPUTING;
import static io.sablewire.benchmarks.system.HostCounters.DISK_READ_BYTES;
import static io.sablewire.benchmarks.system.HostCounters.DISK_WRITTEN_BYTES;
import static io.sablewire.benchmarks.system.HostCounters.IDLE;
import static io.sablewire.benchmarks.system.HostCounters.INTERRUPTS;
import static io.sablewire.benchmarks.system.HostCounters.IO_WAIT;
import static io.sablewire.benchmarks.system.HostCounters.RECEIVED_BYTES;
import static io.sablewire.benchmarks.system.HostCounters.SENT_BYTES;
import static io.sablewire.benchmarks.system.HostCounters.STEAL;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.monitor.Machine;
import io.sablewire.benchmarks.monitor.MonitoredNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reports what the machines and the nodes' threads did in each of the named {@code phases}. */
public record MachineTables(ClusterMonitor monitor, Map<String, Window> phases) {
  private static final int LISTED_THREAD_COUNT = 6;

  public void addTo(Report report) {
    report.addTable(createMachineTable());
    report.addTable(createNodeTable());
  }

  private Table createMachineTable() {
    Table table =
        new Table(
            "What the machines did",
            "Percent of a machine's cores, from `/proc`: the median machine / the highest. Sending is"
                + " interrupts; other processes include network tunnels. Rates are MB/s.",
            "Phase",
            "Role",
            "Sampled",
            "Nodes computing",
            "Benchmark",
            "Other processes",
            "Sending",
            "Waiting for disk",
            "Steal",
            "Idle (median)",
            "Disk read",
            "Disk written",
            "Received",
            "Sent");
    Map<String, List<Machine>> machinesByRole =
        monitor.listMachines().stream()
            .collect(
                groupingBy(
                    machine -> monitor.listMachines().size() == 1 ? "all" : machine.formatRoles(),
                    TreeMap::new,
                    toList()));
    phases.forEach(
        (phase, window) ->
            machinesByRole.forEach(
                (role, machines) -> addMachineRow(table, phase, role, machines, window)));
    return table;
  }

  private static void addMachineRow(
      Table table, String phase, String role, List<Machine> allMachines, Window window) {
    List<Machine> machines =
        allMachines.stream().filter(machine -> machine.countCores(window) > 0).toList();
    table.addRow(
        phase,
        role,
        "%d of %d".formatted(machines.size(), allMachines.size()),
        Distribution.of(machines, machine -> machine.getNodePercent(window)).getMedianAndMaximum(),
        summarizePercent(machines, window, BENCH_CPU).getMedianAndMaximum(),
        Distribution.of(machines, machine -> getOtherPercent(machine, window))
            .getMedianAndMaximum(),
        summarizePercent(machines, window, INTERRUPTS).getMedianAndMaximum(),
        summarizePercent(machines, window, IO_WAIT).getMedianAndMaximum(),
        summarizePercent(machines, window, STEAL).getMedianAndMaximum(),
        summarizePercent(machines, window, IDLE).getMedian(),
        summarizeMegabytes(machines, window, DISK_READ_BYTES),
        summarizeMegabytes(machines, window, DISK_WRITTEN_BYTES),
        summarizeMegabytes(machines, window, RECEIVED_BYTES),
        summarizeMegabytes(machines, window, SENT_BYTES));
  }

  private static double getOtherPercent(Machine machine, Window window) {
    return Math.max(
        0,
        machine.getPercent(window, COMPUTING)
            - machine.getPercent(window, BENCH_CPU)
            - machine.getNodePercent(window));
  }

  private static Distribution summarizePercent(List<Machine> machines, Window window, String key) {
    return Distribution.of(machines, machine -> machine.getPercent(window, key));
  }

  private static List<Double> summarizeMegabytes(
      List<Machine> machines, Window window, String key) {
    return Distribution.of(machines, machine -> machine.counters.getRate(key, window) / 1e6)
        .getMedianAndMaximum();
  }

  private Table createNodeTable() {
    Table table =
        new Table(
            "What the nodes computed",
            "Threads are means over the role's nodes. One that ran for under a second can be missing.",
            "Phase",
            "Role",
            "Cores, median node / highest",
            "Cores of the busiest threads");
    Map<String, List<MonitoredNode>> nodesByRole =
        monitor.listNodes().stream()
            .collect(groupingBy(MonitoredNode::roleName, LinkedHashMap::new, toList()));
    nodesByRole.remove("coordinator");
    phases.forEach(
        (phase, window) ->
            nodesByRole.forEach(
                (role, nodes) ->
                    table.addRow(
                        phase,
                        role,
                        Distribution.of(
                                nodes, node -> node.getCpuSeconds(window) / window.getSeconds())
                            .getMedianAndMaximum(),
                        formatThreads(nodes, window))));
    return table;
  }

  static String formatThreads(List<MonitoredNode> nodes, Window window) {
    Map<String, Double> cores = new HashMap<>();
    for (MonitoredNode node : nodes) {
      node.getThreadSeconds(window)
          .forEach(
              (name, seconds) ->
                  cores.merge(name, seconds / window.getSeconds() / nodes.size(), Double::sum));
    }
    return cores.entrySet().stream()
        .filter(entry -> entry.getValue() >= 0.005)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(LISTED_THREAD_COUNT)
        .map(entry -> entry.getKey() + " " + Table.formatCell(entry.getValue()))
        .collect(joining(", "));
  }
}
