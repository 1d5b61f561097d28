package io.sablewire.benchmarks.report;

import static io.sablewire.benchmarks.system.HostCounters.BENCH_CPU;
import static io.sablewire.benchmarks.system.HostCounters.IDLE;
import static io.sablewire.benchmarks.system.HostCounters.IO_WAIT;
import static io.sablewire.benchmarks.system.HostCounters.SENT_BYTES;
import static io.sablewire.benchmarks.system.HostCounters.STEAL;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.monitor.MonitoredNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Compares sites that were last with the median site in the same period, and names the causes. */
final class LastSiteTable {
  static final int LISTED_SITE_COUNT = 6;

  private static final double MIN_EXCESS_PERCENT = 10;
  private static final double MIN_IDLE_PERCENT = 10;
  private static final double SLOWER_MACHINE_RATIO = 1.4;
  private static final double MORE_WORK_RATIO = 2;
  private static final double MIN_ECHO_EXCESS_MS = 50;

  private final List<MonitoredNode> sites;
  private final Table table;

  LastSiteTable(String title, String figureName, String period, List<MonitoredNode> sites) {
    this.sites = sites;
    table =
        new Table(
            title,
            "Each pair is the site / the median site, %s. The probe does the same work everywhere, so"
                    .formatted(period)
                + " its CPU time shows a machine's speed. The causes are inferred from the columns.",
            "Site",
            figureName,
            "Depth",
            "Idle %",
            "Waiting for disk %",
            "Steal %",
            "Probe %",
            "Sent MB/s",
            "Slowest echo, ms",
            "Cores of its busiest threads",
            "Cause");
  }

  void addSite(MonitoredNode site, Object figure, Window period) {
    List<Double> idle = comparePercent(site, period, IDLE);
    List<Double> ioWait = comparePercent(site, period, IO_WAIT);
    List<Double> steal = comparePercent(site, period, STEAL);
    List<Double> probe = comparePercent(site, period, BENCH_CPU);
    List<Double> sent =
        compareSite(site, node -> node.machine().counters.getRate(SENT_BYTES, period) / 1e6);
    List<Double> echo = compareSite(site, node -> computeEchoExcessMs(node, period));
    List<String> causes = new ArrayList<>();
    if (site.metrics().getIncrease(MonitoredNode.FAILED_SCRAPES, period) > 0) {
      causes.add("a fault: unreachable");
    }
    if (steal.getFirst() - steal.getLast() > MIN_EXCESS_PERCENT) {
      causes.add("steal");
    }
    if (ioWait.getFirst() - ioWait.getLast() > MIN_EXCESS_PERCENT) {
      causes.add("disk");
    }
    if (probe.getFirst() > SLOWER_MACHINE_RATIO * probe.getLast()) {
      causes.add("a slower machine");
    }
    if (sent.getFirst() > MORE_WORK_RATIO * sent.getLast()) {
      causes.add("more work: sending");
    }
    if (idle.getFirst() < MIN_IDLE_PERCENT) {
      causes.add("no idle CPU");
    }
    if (echo.getFirst() - echo.getLast() > MIN_ECHO_EXCESS_MS) {
      causes.add("its echo was late too");
    }
    table.addRow(
        site.formatName(),
        figure,
        Math.round(site.metrics().getLastValue(MonitoredNode.TREE_DEPTH)),
        idle,
        ioWait,
        steal,
        probe,
        sent,
        echo,
        MachineTables.formatThreads(List.of(site), period),
        causes.isEmpty() ? "none on its machine: it waited" : String.join(", ", causes));
  }

  private static double computeEchoExcessMs(MonitoredNode site, Window period) {
    return site.machine().roundTrips.summarize(period).maxMs()
        - site.machine().roundTrips.getMinimumNanos() / 1e6;
  }

  private List<Double> comparePercent(MonitoredNode site, Window period, String key) {
    return compareSite(site, node -> node.machine().getPercent(period, key));
  }

  private List<Double> compareSite(MonitoredNode site, ToDoubleFunction<MonitoredNode> figure) {
    return List.of(figure.applyAsDouble(site), Distribution.of(sites, figure).getMedian());
  }

  Table getTable() {
    return table;
  }
}
