package io.sablewire.benchmarks.report;

import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.QueryLoad;
import io.sablewire.benchmarks.load.Visibility;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.monitor.Machine;
import io.sablewire.benchmarks.monitor.MonitoredNode;
import io.sablewire.benchmarks.system.HostCounters;
import io.sablewire.launcher.node.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Reports the changes' latency beside its limit, on each site, and why the last sites were last.
 */
public final class EditTables {
  /** The request, a read, a replicated commit, a second read, a replicated append and a hop. */
  private static final int ROUND_TRIP_COUNT = 7;

  /** The database's commit, and the edge log's. */
  private static final int FLUSH_COUNT = 2;

  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private final ClusterMonitor monitor;
  private final List<MonitoredNode> sites;
  private final List<ChangeStream> streams;
  private final Window window;
  private final List<Visibility> changes;
  private final List<Summary> siteSummaries;

  /** The sites' figures cover {@code streams} except bursts, whose changes would outnumber them. */
  public EditTables(ClusterMonitor monitor, List<ChangeStream> streams, Window window) {
    this.monitor = monitor;
    this.streams = streams;
    this.window = window;
    sites = monitor.listNodes(Role.EDGE);
    changes =
        streams.stream()
            .filter(stream -> !stream.isBurst())
            .flatMap(stream -> stream.listNodeVisibilities().stream())
            .filter(change -> window.contains(change.scheduledNanos()))
            .toList();
    siteSummaries =
        IntStream.range(0, sites.size())
            .mapToObj(index -> SiteBreakdown.selectNodes(changes, index).summarize(window))
            .toList();
  }

  public void addTo(Report report, boolean subtractsNetworkDelay) {
    if (changes.isEmpty()) {
      return;
    }
    report.addTable(createTotalsTable(subtractsNetworkDelay));
    report.addTable(createSiteTable());
    report.addTable(createLastSiteTable());
    report.addDetail("site_names", sites.stream().map(MonitoredNode::formatName).toList());
  }

  private Table createTotalsTable(boolean subtractsNetworkDelay) {
    double roundTripMs =
        Distribution.of(
                monitor.listNodes(Role.DATABASE),
                node -> node.machine().roundTrips.summarize(window).p50Ms())
            .getMedian();
    double flushMs =
        Distribution.of(monitor.listNodes(Role.DATABASE), node -> getFlushMs(node.machine()))
            .getMedian();
    double workMs =
        ROUND_TRIP_COUNT * roundTripMs + (Double.isNaN(flushMs) ? 0 : FLUSH_COUNT * flushMs);
    Summary echo = summarizeSlowestEcho(subtractsNetworkDelay);
    List<Double> limit = List.of(workMs + echo.p50Ms(), workMs + echo.p99Ms());
    Table table =
        new Table(
            "Changes, until the slowest site serves them",
            ("The limit is %d round trips of %s ms in the origin, %d flushes of %s ms, and %s ms (p50 / p99) until the last"
                    + " reply to an echo to the same sites, in %d rounds during the window of %s s.")
                .formatted(
                    ROUND_TRIP_COUNT,
                    Table.formatCell(roundTripMs),
                    FLUSH_COUNT,
                    Table.formatCell(flushMs),
                    Table.formatCell(List.of(echo.p50Ms(), echo.p99Ms())),
                    echo.count(),
                    Table.formatCell(window.getSeconds())),
            "Stream",
            "Timed",
            "Never visible",
            "p50 / p99, ms",
            "Limit",
            "Ratio",
            "On the roots",
            "Reply",
            "Generator's delay");
    int[] rootIndexes = listSiteIndexes(MonitoredNode.ROOT).stream().mapToInt(i -> i).toArray();
    for (ChangeStream stream : streams) {
      Summary summary = stream.getVisibility().summarize(window);
      if (summary.count() > 0) {
        table.addRow(
            stream.getName(),
            summary.count(),
            summary.infiniteCount(),
            getPercentiles(stream.getVisibility()),
            limit,
            List.of(summary.p50Ms() / limit.getFirst(), summary.p99Ms() / limit.getLast()),
            getPercentiles(SiteBreakdown.selectNodes(stream.listNodeVisibilities(), rootIndexes)),
            getPercentiles(stream.getReplies()),
            getPercentiles(stream.getSendDelays()));
      }
    }
    return table;
  }

  private List<Double> getPercentiles(LatencySeries series) {
    Summary summary = series.summarize(window);
    return List.of(summary.p50Ms(), summary.p99Ms());
  }

  private double getFlushMs(Machine machine) {
    return 1000
        * machine.counters.getIncrease(HostCounters.FLUSH_SECONDS, window)
        / machine.counters.getIncrease(HostCounters.FLUSH_COUNT, window);
  }

  /** Subtracts the network delay from each reply as from the changes. Lost replies do not count. */
  private Summary summarizeSlowestEcho(boolean subtractsNetworkDelay) {
    Map<Long, Long> slowestByRound = new HashMap<>();
    for (MonitoredNode site : sites) {
      LatencySeries roundTrips = site.machine().roundTrips;
      long delayNanos = roundTrips.getMinimumNanos() / (subtractsNetworkDelay ? 1 : 2);
      roundTrips
          .streamSamples(window)
          .forEach(
              sample ->
                  slowestByRound.merge(
                      sample.scheduledNanos(), sample.latencyNanos() - delayNanos, Math::max));
    }
    LatencySeries slowest = new LatencySeries();
    slowestByRound.forEach(slowest::addSample);
    return slowest.summarize(window);
  }

  private List<Integer> listSiteIndexes(String roleName) {
    return IntStream.range(0, sites.size())
        .filter(index -> sites.get(index).roleName().equals(roleName))
        .boxed()
        .toList();
  }

  private Table createSiteTable() {
    Table table =
        new Table(
            "Changes on each site",
            "%d timed changes on %d sites, of which %d timed none. Queries are those of a site's machine."
                .formatted(
                    changes.size(),
                    sites.size(),
                    siteSummaries.stream().filter(summary -> summary.count() == 0).count()),
            "",
            "Slowest root",
            "Half of the sites",
            "90%",
            "The last");
    addSiteRow(table, "Each site's p50, ms", index -> siteSummaries.get(index).p50Ms());
    addSiteRow(table, "Each site's p99, ms", index -> siteSummaries.get(index).p99Ms());
    addSiteRow(table, "Each site's maximum, ms", index -> siteSummaries.get(index).maxMs());
    addSiteRow(
        table,
        "Changes not timed there, while it did not answer",
        index -> changes.size() - siteSummaries.get(index).count());
    addSiteRow(table, "Its echo's p99 beyond the lowest, ms", this::getEchoExcessMs);
    addSiteRow(table, "Its probe's polls/s", index -> getRate(index, QueryLoad.POLL_COUNT));
    addSiteRow(table, "Other queries/s", index -> getRate(index, QueryLoad.QUERY_COUNT));
    addSiteRow(
        table,
        "Those without an answer, per second",
        index ->
            Math.max(
                0, getRate(index, QueryLoad.QUERY_COUNT) - getRate(index, QueryLoad.ANSWER_COUNT)));
    return table;
  }

  private double getEchoExcessMs(int siteIndex) {
    LatencySeries roundTrips = sites.get(siteIndex).machine().roundTrips;
    return roundTrips.summarize(window).p99Ms() - roundTrips.getMinimumNanos() / 1e6;
  }

  private double getRate(int siteIndex, String key) {
    return sites.get(siteIndex).machine().counters.getRate(key, window);
  }

  private void addSiteRow(Table table, String label, ToDoubleFunction<Integer> figure) {
    Distribution all = Distribution.of(IntStream.range(0, sites.size()).boxed().toList(), figure);
    table.addRow(
        label,
        Distribution.of(listSiteIndexes(MonitoredNode.ROOT), figure).getMaximum(),
        all.getMedian(),
        all.getPercentile(90),
        all.getMaximum());
  }

  private Table createLastSiteTable() {
    LastSiteTable table =
        new LastSiteTable(
            "Why the last sites were last for changes",
            "p50 / p99 / maximum, ms / % of changes for which it was last",
            "in the 10 s around the change for which it was furthest behind the median site",
            sites);
    List<Long> medians = changes.stream().map(EditTables::findMedianLatencyNanos).toList();
    List<Integer> lastIndexes = new ArrayList<>();
    changes.forEach(change -> lastIndexes.add(change.findLastNodeIndex()));
    IntStream.range(0, sites.size())
        .filter(index -> siteSummaries.get(index).count() > 0)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -siteSummaries.get(index).p99Ms()))
        .limit(LastSiteTable.LISTED_SITE_COUNT)
        .forEach(
            index -> {
              Summary summary = siteSummaries.get(index);
              double lastPercent =
                  100.0 * lastIndexes.stream().filter(index::equals).count() / changes.size();
              table.addSite(
                  sites.get(index),
                  List.of(summary.p50Ms(), summary.p99Ms(), summary.maxMs(), lastPercent),
                  findWorstPeriod(index, medians));
            });
    return table.getTable();
  }

  private static long findMedianLatencyNanos(Visibility change) {
    long[] latencies = change.nodeLatencyNanos().stream().filter(x -> x >= 0).sorted().toArray();
    return latencies.length == 0 ? 0 : latencies[(latencies.length - 1) / 2];
  }

  private Window findWorstPeriod(int siteIndex, List<Long> medians) {
    int changeIndex =
        IntStream.range(0, changes.size())
            .boxed()
            .max(
                Comparator.comparingLong(
                    i -> changes.get(i).nodeLatencyNanos().get(siteIndex) - medians.get(i)))
            .orElseThrow();
    long startNanos =
        Math.max(
            window.startNanos(),
            Math.min(
                changes.get(changeIndex).scheduledNanos() - PERIOD_NANOS / 2,
                window.endNanos() - PERIOD_NANOS));
    return new Window(startNanos, Math.min(startNanos + PERIOD_NANOS, window.endNanos()));
  }
}
