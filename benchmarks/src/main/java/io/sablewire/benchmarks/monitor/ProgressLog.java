package io.sablewire.benchmarks.monitor;

import static java.util.stream.Collectors.joining;

import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.system.HostCounters;
import io.sablewire.launcher.node.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Logs the recent latency and the lagging edge nodes while a run goes on. */
public final class ProgressLog implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final double MIN_LAG_SECONDS = 1;
  private static final int MAX_LISTED_NODES = 5;

  private record Lag(MonitoredNode node, double seconds) {}

  private final List<MonitoredNode> edgeNodes;
  private final List<MonitoredNode> builders;
  private final List<LoadDriver> drivers;
  private final Consumer<String> log;
  private final Thread thread;

  /** {@code drivers} must be a thread-safe list. */
  public ProgressLog(ClusterMonitor monitor, List<LoadDriver> drivers, Consumer<String> log) {
    edgeNodes = monitor.listNodes(Role.EDGE);
    builders = monitor.listNodes(Role.BUILDER);
    this.drivers = drivers;
    this.log = log;
    thread = Thread.ofPlatform().daemon().name("progress").unstarted(this::logPeriodically);
    thread.start();
  }

  private void logPeriodically() {
    try {
      for (int count = 1; ; count++) {
        Thread.sleep(INTERVAL);
        logLaggingNodes(Window.since(System.nanoTime() - INTERVAL.toNanos()));
        if (count % 3 == 0) {
          Window window = Window.since(System.nanoTime() - 3 * INTERVAL.toNanos());
          logLatency(window);
          logBackfill(window);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void logLatency(Window window) {
    List<ChangeStream> streams =
        drivers.stream().flatMap(driver -> driver.getStreams().stream()).toList();
    Summary summary =
        LatencySeries.merge(streams.stream().map(ChangeStream::getVisibility).toList())
            .summarize(window);
    if (!streams.isEmpty()) {
      log.accept(
          String.format(
              Locale.ROOT,
              "last %.0f s: completed=%d p50_ms=%.0f p99_ms=%.0f outstanding=%d",
              window.getSeconds(),
              summary.count(),
              summary.p50Ms(),
              summary.p99Ms(),
              drivers.stream().mapToInt(LoadDriver::getOutstandingCount).sum()));
    }
  }

  private void logBackfill(Window window) {
    List<Long> rates =
        builders.stream()
            .map(node -> node.metrics().getRate(MonitoredNode.BACKFILLED_DOMAINS, window))
            .map(Math::round)
            .toList();
    if (rates.stream().anyMatch(rate -> rate > 0)) {
      log.accept(
          "backfill: domains=%.0f, per second on each builder: %s"
              .formatted(
                  builders.stream()
                      .mapToDouble(
                          node -> node.metrics().getLastValue(MonitoredNode.BACKFILLED_DOMAINS))
                      .sum(),
                  rates));
    }
  }

  private void logLaggingNodes(Window window) {
    List<Lag> lags =
        IntStream.range(0, edgeNodes.size())
            .mapToObj(this::measureLag)
            .filter(lag -> lag.seconds() >= MIN_LAG_SECONDS)
            .sorted(Comparator.comparingDouble(Lag::seconds).reversed())
            .toList();
    if (!lags.isEmpty()) {
      log.accept(
          "%d lagging: %s"
              .formatted(
                  lags.size(),
                  lags.stream()
                      .limit(MAX_LISTED_NODES)
                      .map(lag -> formatLag(lag, window))
                      .collect(joining("; "))));
    }
    List<String> unreachable =
        edgeNodes.stream()
            .filter(node -> node.metrics().getIncrease(MonitoredNode.FAILED_SCRAPES, window) > 0)
            .map(MonitoredNode::formatName)
            .toList();
    if (!unreachable.isEmpty()) {
      log.accept(
          "%d unreachable: %s"
              .formatted(
                  unreachable.size(),
                  unreachable.stream().limit(MAX_LISTED_NODES).collect(joining(", "))));
    }
  }

  /** Returns the higher of the lag that the node reports and the lag that the polls observe. */
  private Lag measureLag(int nodeIndex) {
    MonitoredNode node = edgeNodes.get(nodeIndex);
    double reportedSeconds = node.metrics().getLastValue(MonitoredNode.LAG_SECONDS);
    return new Lag(
        node,
        drivers.stream()
            .mapToDouble(driver -> driver.takeNodeLag(nodeIndex).toMillis() / 1e3)
            .reduce(Double.isNaN(reportedSeconds) ? 0 : reportedSeconds, Math::max));
  }

  private static String formatLag(Lag lag, Window window) {
    Machine machine = lag.node().machine();
    return String.format(
        Locale.ROOT,
        "%s by %.1f s, idle=%.0f%% io_wait=%.0f%% steal=%.0f%%",
        lag.node().formatName(),
        lag.seconds(),
        machine.getPercent(window, HostCounters.IDLE),
        machine.getPercent(window, HostCounters.IO_WAIT),
        machine.getPercent(window, HostCounters.STEAL));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
