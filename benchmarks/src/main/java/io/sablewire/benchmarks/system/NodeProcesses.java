package io.sablewire.benchmarks.system;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the operating-system processes of a node. */
public final class NodeProcesses {
  private static final double CLOCK_TICKS_PER_SECOND = 100;

  private NodeProcesses() {}

  /** Returns all processes of {@code node}, or none if it does not run on this machine. */
  public static List<ProcessHandle> listProcesses(NodeEntry node) {
    List<ProcessHandle> roots = ClusterController.findProcess(node).stream().toList();
    if (node.role() != Role.DATABASE || roots.isEmpty()) {
      return roots;
    }
    // Patroni detaches PostgreSQL, so the server is not among its descendants.
    return Stream.concat(roots.stream(), findPostmaster(node).stream())
        .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
        .distinct()
        .toList();
  }

  /** Returns the CPU time of {@code process} and its reaped children, or 0 if it has ended. */
  public static double getCpuSeconds(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      // utime, stime, cutime and cstime are fields 14 to 17; field 3 follows the command name.
      return Splitter.on(' ')
              .splitToStream(stat.substring(stat.lastIndexOf(')') + 2))
              .skip(11)
              .limit(4)
              .mapToLong(Long::parseLong)
              .sum()
          / CLOCK_TICKS_PER_SECOND;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns how long this virtual machine's CPUs have waited for the host's, in total. */
  public static double getStealSeconds() {
    try {
      // The first line sums all CPUs. Steal time is its eighth number.
      String stat = Files.readString(Path.of("/proc/stat"));
      return Long.parseLong(Iterables.get(Splitter.on(' ').omitEmptyStrings().split(stat), 8))
          / CLOCK_TICKS_PER_SECOND;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<ProcessHandle> findPostmaster(NodeEntry node) {
    try (Stream<String> lines = Files.lines(Path.of(node.dataDirectory(), "postmaster.pid"))) {
      return lines
          .findFirst()
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
          .filter(
              process -> process.info().commandLine().orElse("").contains(node.dataDirectory()));
    } catch (IOException _) {
      return Optional.empty(); // PostgreSQL is not running.
    }
  }
}
