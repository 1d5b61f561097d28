package io.sablewire.benchmarks.system;

import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.util.List;
import java.util.Objects;

/**
 * What one node's processes have used so far.
 *
 * @param pid identifies the node's run, or is 0 if the node does not run
 * @param hostBusySeconds the mean time for which the host's CPUs were not idle
 */
public record ProcessUsage(long pid, double cpuSeconds, long peakRssBytes, double hostBusySeconds) {
  public static final ProcessUsage UNKNOWN = new ProcessUsage(0, 0, 0, 0);

  /** Returns the usage of a node on this machine, or {@link #UNKNOWN}. */
  public static ProcessUsage measureNode(NodeEntry node) {
    List<ProcessHandle> processes = NodeProcesses.listProcesses(node);
    return processes.isEmpty()
        ? UNKNOWN
        : new ProcessUsage(
            Objects.requireNonNull(node.pid()),
            processes.stream().mapToDouble(NodeProcesses::getCpuSeconds).sum(),
            processes.stream().mapToLong(NodeProcesses::readPeakRss).max().orElse(0),
            NodeProcesses.getHostBusySeconds());
  }

  public ProcessUsage subtractStart(ProcessUsage start) {
    return new ProcessUsage(
        pid, cpuSeconds - start.cpuSeconds, peakRssBytes, hostBusySeconds - start.hostBusySeconds);
  }
}
