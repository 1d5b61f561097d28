package io.sablewire.benchmarks.system;

import com.google.common.base.Splitter;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the operating-system processes of a node. */
public final class NodeProcesses {
  private static final double CLOCK_TICKS_PER_SECOND = 100;
  private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s+(\\d+) kB");
  private static final List<Integer> STEAL_COLUMN = List.of(8);
  // User, nice, system, interrupt, soft interrupt and steal time.
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7, 8);

  private NodeProcesses() {}

  /** Returns all processes of {@code node}, or none if it does not run on this machine. */
  public static List<ProcessHandle> listProcesses(NodeEntry node) {
    return ClusterController.findProcess(node).stream()
        .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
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

  static long readPeakRss(ProcessHandle process) {
    try {
      Matcher matcher =
          PEAK_RSS.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
      return matcher.find() ? 1024 * Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException _) {
      return 0; // The process has ended.
    }
  }

  /** Returns how long this virtual machine's CPUs have waited for the host's, in total. */
  public static double getStealSeconds() {
    return sumHostSeconds(STEAL_COLUMN);
  }

  /** Returns the mean time for which this machine's CPUs were not idle. */
  static double getHostBusySeconds() {
    return sumHostSeconds(BUSY_COLUMNS) / Runtime.getRuntime().availableProcessors();
  }

  /** Sums {@code columns} of the first line of /proc/stat, which covers all CPUs. */
  private static double sumHostSeconds(List<Integer> columns) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      List<String> values =
          Splitter.on(' ').omitEmptyStrings().splitToList(lines.findFirst().orElseThrow());
      return columns.stream().map(values::get).mapToLong(Long::parseLong).sum()
          / CLOCK_TICKS_PER_SECOND;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
