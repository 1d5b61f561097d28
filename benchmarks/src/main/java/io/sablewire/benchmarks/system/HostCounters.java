package io.sablewire.benchmarks.system;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Reads the cumulative counters of this machine and its nodes from /proc. Times are seconds. */
public final class HostCounters {
  public static final String COMPUTING = "computing";
  public static final String INTERRUPTS = "interrupts";
  public static final String IO_WAIT = "io_wait";
  public static final String STEAL = "steal";
  public static final String IDLE = "idle";
  public static final String BENCH_CPU = "bench_cpu";
  public static final String DISK_READ_BYTES = "disk_read_bytes";
  public static final String DISK_WRITTEN_BYTES = "disk_written_bytes";
  public static final String FLUSH_COUNT = "flush_count";
  public static final String FLUSH_SECONDS = "flush_seconds";
  public static final String RECEIVED_BYTES = "received_bytes";
  public static final String SENT_BYTES = "sent_bytes";

  private static final double SECONDS_PER_TICK = 0.01;
  private static final int SECTOR_BYTES = 512;
  private static final double MIN_THREAD_SECONDS = 0.1;
  private static final Splitter COLUMNS = Splitter.on(CharMatcher.anyOf(" :\n")).omitEmptyStrings();
  private static final Pattern DISK = Pattern.compile("(vd|sd|xvd)[a-z]+|nvme\\d+n\\d+");
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-# ]*\\d+|-$");

  private HostCounters() {}

  public static String getCpuKey(NodeEntry node) {
    return node.name() + "/cpu";
  }

  /** Returns the prefix of the keys that hold the CPU time of the node's threads, by name. */
  public static String getThreadKeyPrefix(NodeEntry node) {
    return node.name() + "/thread/";
  }

  /** Returns the counters of the machine, of this process and of the running {@code nodes}. */
  public static Map<String, Double> readCounters(List<NodeEntry> nodes) {
    Map<String, Double> counters = new HashMap<>();
    List<String> cpu = readRows("/proc/stat").getFirst();
    counters.put(COMPUTING, sumColumns(cpu, 1, 2, 3) * SECONDS_PER_TICK);
    counters.put(IDLE, sumColumns(cpu, 4) * SECONDS_PER_TICK);
    counters.put(IO_WAIT, sumColumns(cpu, 5) * SECONDS_PER_TICK);
    counters.put(INTERRUPTS, sumColumns(cpu, 6, 7) * SECONDS_PER_TICK);
    counters.put(STEAL, sumColumns(cpu, 8) * SECONDS_PER_TICK);
    counters.put(BENCH_CPU, NodeProcesses.getCpuSeconds(ProcessHandle.current()));
    // The columns are described in the kernel's Documentation/admin-guide/iostats.rst.
    for (List<String> disk : readRows("/proc/diskstats")) {
      if (DISK.matcher(disk.get(2)).matches()) {
        counters.merge(DISK_READ_BYTES, sumColumns(disk, 5) * SECTOR_BYTES, Double::sum);
        counters.merge(DISK_WRITTEN_BYTES, sumColumns(disk, 9) * SECTOR_BYTES, Double::sum);
        counters.merge(FLUSH_COUNT, sumColumns(disk, 18), Double::sum);
        counters.merge(FLUSH_SECONDS, sumColumns(disk, 19) / 1000, Double::sum);
      }
    }
    for (List<String> link : readRows("/proc/net/dev")) {
      if (link.getFirst().startsWith("eth") || link.getFirst().startsWith("en")) {
        counters.merge(SENT_BYTES, sumColumns(link, 9), Double::sum);
      } else if (link.getFirst().equals("lo")) {
        counters.put(RECEIVED_BYTES, readReceivedIpBytes() - sumColumns(link, 1));
      }
    }
    nodes.forEach(node -> addNodeCounters(node, counters));
    return counters;
  }

  /**
   * Some virtual devices do not count the bytes that they receive. Loopback traffic is included.
   */
  private static double readReceivedIpBytes() {
    List<List<String>> rows =
        readRows("/proc/net/netstat").stream().filter(row -> row.contains("IpExt")).toList();
    return rows.isEmpty() ? 0 : sumColumns(rows.getLast(), rows.getFirst().indexOf("InOctets"));
  }

  private static void addNodeCounters(NodeEntry node, Map<String, Double> counters) {
    // Listing descendants reads all of /proc, and Sablewire's own programs have none.
    List<ProcessHandle> processes =
        node.role().isApplication()
            ? ClusterController.findProcess(node).stream().toList()
            : NodeProcesses.listProcesses(node);
    for (ProcessHandle process : processes) {
      counters.merge(getCpuKey(node), NodeProcesses.getCpuSeconds(process), Double::sum);
      if (node.role().isApplication()) {
        readThreadSeconds(process)
            .forEach((name, seconds) -> counters.put(getThreadKeyPrefix(node) + name, seconds));
      }
    }
  }

  private static Map<String, Double> readThreadSeconds(ProcessHandle process) {
    Map<String, Double> seconds = new HashMap<>();
    File[] tasks = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File task : Objects.requireNonNullElse(tasks, new File[0])) {
      String name = THREAD_NUMBER.matcher(readText(task + "/comm").strip()).replaceAll("");
      for (List<String> row : readRows(task + "/schedstat")) {
        seconds.merge(name, sumColumns(row, 0) / 1e9, Double::sum);
      }
    }
    seconds.values().removeIf(value -> value < MIN_THREAD_SECONDS);
    return seconds;
  }

  /** A column that an older kernel lacks counts as 0. */
  private static double sumColumns(List<String> row, int... indexes) {
    double sum = 0;
    for (int index : indexes) {
      sum += index < row.size() ? Long.parseLong(row.get(index)) : 0;
    }
    return sum;
  }

  private static List<List<String>> readRows(String path) {
    return readText(path).lines().map(COLUMNS::splitToList).toList();
  }

  private static String readText(String path) {
    try {
      return Files.readString(Path.of(path));
    } catch (IOException _) {
      return ""; // The thread has ended.
    }
  }
}
