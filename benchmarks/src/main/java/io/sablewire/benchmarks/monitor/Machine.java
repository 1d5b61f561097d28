package io.sablewire.benchmarks.monitor;

import static java.util.stream.Collectors.joining;

import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.HostCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One host of the cluster, and what has been measured on it. */
public final class Machine {
  private static final List<String> CPU_STATES =
      List.of(
          HostCounters.COMPUTING,
          HostCounters.INTERRUPTS,
          HostCounters.IO_WAIT,
          HostCounters.STEAL,
          HostCounters.IDLE);

  public final String host;
  public final List<MonitoredNode> nodes = new ArrayList<>();

  /** The samples of {@link HostCounters} and of the query load. */
  public final CounterSeries counters = new CounterSeries();

  /** The round trips of the echo. */
  public final LatencySeries roundTrips = new LatencySeries();

  Machine(String host) {
    this.host = host;
  }

  /** Returns the roles of the host's nodes, such as "log+coordinator". */
  public String formatRoles() {
    return nodes.stream().map(MonitoredNode::roleName).distinct().collect(joining("+"));
  }

  /** Returns the number of CPUs, or 0 if the host has no samples in {@code window}. */
  public double countCores(Window window) {
    return CPU_STATES.stream().mapToDouble(state -> counters.getRate(state, window)).sum();
  }

  /** Returns the sum of the CPU times {@code keys}, in percent of all CPUs, or NaN. */
  public double getPercent(Window window, String... keys) {
    return 100
        * Stream.of(keys).mapToDouble(key -> counters.getRate(key, window)).sum()
        / countCores(window);
  }

  public double getNodePercent(Window window) {
    return getPercent(
        window,
        nodes.stream().map(node -> HostCounters.getCpuKey(node.entry())).toArray(String[]::new));
  }
}
