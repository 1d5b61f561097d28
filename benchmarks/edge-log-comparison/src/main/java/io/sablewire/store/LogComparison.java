package io.sablewire.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Times batches from their scheduled append until three root processes have the committed frame.
 * Roots apply nothing, so the figures are the log's alone. See run.sh.
 *
 * <p>A design is LOG:DEPTH, the requests that a builder may have in flight. LOG is kafka, kafka-K
 * (K partitions), connections (one for each request), acks1, unflushed, ratis, ratis-commits (which
 * logs each new commit index) jraft, jraft-unsafe (without the rule for old disks) or root-N
 * (group commit on a root, with an interval of N ms).
 */
final class LogComparison {
  private static final int BASE_PORT = 23000;
  private static final double WINDOW_SECONDS = Double.parseDouble(System.getenv("WINDOW_SECONDS"));
  private static final List<ProcessHandle> BROKERS =
      Arrays.stream(System.getenv("BROKER_PIDS").trim().split("\\s+"))
          .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
          .toList();

  private final String design;
  private final String logName;
  private final int depth;
  private final RootSettings settings;
  private final ArrivalTimes times;
  private final List<ProcessHandle> roots = new ArrayList<>();
  private final List<EdgeLogWriter> writers = new ArrayList<>();
  private int failedRootIndex = -1;

  /**
   * Arguments: an empty directory; a generated node's directory; designs; scenarios. A scenario is
   * BUILDERS:RATE, optionally with :sweep, :KILL or :STOP, which signal the leader,
   * :ROOT_KILL or :ROOT_STOP, which signal the first root, or :OLD for jraft.
   */
  public static void main(String[] arguments) throws Exception {
    List<LogComparison> logs = new ArrayList<>();
    for (String design : arguments[2].split(",")) {
      int basePort = BASE_PORT + 10 * logs.size();
      Path directory = Files.createDirectories(Path.of(arguments[0], "" + basePort));
      logs.add(
          new LogComparison(
              design, new RootSettings(0, basePort, directory, Path.of(arguments[1]))));
    }
    List<Thread> warmUps = new ArrayList<>();
    for (LogComparison log : logs) {
      List<EdgeLogWriter> writers = log.openWriters(4);
      double seconds = Double.parseDouble(System.getenv("WARM_UP_SECONDS"));
      warmUps.add(Thread.ofPlatform().start(() -> new Traffic(writers, 4000, false, seconds)));
    }
    for (Thread warmUp : warmUps) {
      warmUp.join();
    }
    for (String scenario : arguments[3].split(",")) {
      System.out.println(scenario + " p50/p99/max ms, cores");
      for (LogComparison log : logs) {
        System.out.println(" " + log.design + " " + log.runScenario(scenario.split(":")));
      }
      Collections.rotate(logs, 1);
    }
    System.exit(0);
  }

  private LogComparison(String design, RootSettings settings) throws Exception {
    this.design = design;
    this.settings = settings;
    logName = design.split(":")[0];
    depth = Integer.parseInt(design.split(":")[1]);
    times = settings.openTimes();
    Path.of("/dev/shm/edge-log-comparison-" + settings.basePort()).toFile().deleteOnExit();
    if (!isRaft()) {
      KafkaLog.createTopic(settings, getPartitionCount(), !logName.equals("unflushed"));
    }
    for (int index = 0; index < ArrivalTimes.ROOT_COUNT; index++) {
      startRoot(index);
    }
  }

  private boolean isRaft() {
    return logName.startsWith("ratis") || logName.startsWith("jraft");
  }

  private int getPartitionCount() {
    return logName.startsWith("kafka-") ? Integer.parseInt(logName.substring(6)) : 1;
  }

  private String getRootClassName() {
    return switch (logName.replaceFirst("-.*", "")) {
      case "jraft" -> "JraftRoot";
      case "ratis" -> "RatisLog";
      case "root" -> "GroupCommitLog";
      default -> "KafkaLog";
    };
  }

  private void startRoot(int index) throws IOException {
    boolean isJraft = logName.startsWith("jraft");
    Process root =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "--sun-misc-unsafe-memory-access=allow",
                "-DlogsCommits=" + logName.equals("ratis-commits"),
                "-Ddepth=" + depth,
                "-Dvariant=" + logName.replaceFirst(".*-", ""),
                "-Drejoins=" + (roots.size() >= ArrivalTimes.ROOT_COUNT && logName.equals("jraft")),
                "-Xms1g",
                "-Xmx1g",
                "-XX:+UseShenandoahGC",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:ShenandoahControlIntervalMin=10",
                "-XX:ParallelGCThreads=2",
                "-XX:ConcGCThreads=2",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "-cp",
                isJraft ? System.getenv("JRAFT_CLASS_PATH") : System.getProperty("java.class.path"),
                "io.sablewire.store." + getRootClassName(),
                "" + index,
                "" + settings.basePort(),
                settings.directory().toString(),
                settings.nodeDirectory().toString())
            .redirectErrorStream(true)
            .redirectOutput(settings.directory().resolve(index + ".log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(root::destroyForcibly));
    roots.add(root.toHandle());
  }

  private List<EdgeLogWriter> openWriters(int count) throws Exception {
    for (int i = 0; i < 600 && times.getLeaderIndex() < 0; i++) {
      Thread.sleep(100);
    }
    List<CompletableFuture<Long>> barriers = new ArrayList<>();
    while (writers.size() < count) {
      if (logName.startsWith("root-")) {
        writers.add(GroupCommitLog.openWriter(settings));
        barriers.add(writers.getLast().appendBarrier());
        continue;
      }
      FrameLog log =
          switch (logName) {
            case "ratis", "ratis-commits" -> new RatisLog(settings);
            case "jraft", "jraft-unsafe" -> new JraftLog(settings, times);
            case "connections" -> new KafkaLog(settings, 0, depth, "all", depth);
            case "acks1" -> new KafkaLog(settings, 0, 1, "1", depth);
            default ->
                new KafkaLog(settings, writers.size() % getPartitionCount(), 1, "all", depth);
          };
      writers.add(new KafkaLogWriter(List.of(new PipelinedProducer(log, depth)), Duration.ZERO));
      barriers.add(writers.getLast().appendBarrier());
    }
    for (CompletableFuture<Long> barrier : barriers) {
      barrier.get(60, TimeUnit.SECONDS);
    }
    return writers.subList(0, count);
  }

  private String runScenario(String[] fields) throws Exception {
    List<EdgeLogWriter> activeWriters = openWriters(Integer.parseInt(fields[0]));
    int rate = Integer.parseInt(fields[1]);
    String option = fields.length > 2 ? fields[2] : "";
    boolean hasSweep = option.equals("sweep");
    new Traffic(activeWriters, rate, hasSweep, 0.4);
    if (option.equals("OLD")) {
      return restoreOldDisk(activeWriters, rate);
    }
    if (!hasSweep && !option.isEmpty()) {
      return runFault(activeWriters, rate, option);
    }
    long startNanos = System.nanoTime();
    long startCpuNanos = sumCpuNanos();
    Traffic traffic = new Traffic(activeWriters, rate, hasSweep, WINDOW_SECONDS);
    double cores = (sumCpuNanos() - startCpuNanos) / (double) (System.nanoTime() - startNanos);
    return summarizeLatency(traffic)
        + " %.1f".formatted(cores)
        + (hasSweep ? " %.0fk".formatted(traffic.sweptKeyCount.get() / WINDOW_SECONDS / 1e3) : "");
  }

  /** A killed node stays down, so KILL must be the last scenario, with one Kafka design. */
  private String runFault(List<EdgeLogWriter> activeWriters, int rate, String fault)
      throws Exception {
    boolean failsRoot = isRaft() || fault.startsWith("ROOT_");
    String signal = fault.replace("ROOT_", "");
    int leaderIndex =
        isRaft() ? times.getLeaderIndex() : failsRoot ? 0 : KafkaLog.findLeaderIndex(settings);
    failedRootIndex = failsRoot ? leaderIndex : -1;
    long pid = (failsRoot ? roots : BROKERS).get(leaderIndex).pid();
    new ProcessBuilder("bash", "-c", "sleep 0.3; kill -%s %d".formatted(signal, pid)).start();
    String summary = summarizeLatency(new Traffic(activeWriters, rate, false, 2));
    if (signal.equals("STOP")) {
      runShell("kill -CONT " + pid);
      new Traffic(activeWriters, 1000, false, 3);
      failedRootIndex = -1;
    }
    return summary;
  }

  /**
   * Commits entries on the leader and one follower, pauses the leader, and restarts that follower
   * on a copy of its disk from before those entries.
   */
  private String restoreOldDisk(List<EdgeLogWriter> activeWriters, int rate) throws Exception {
    int leaderIndex = times.getLeaderIndex();
    int restoredIndex = (leaderIndex + 1) % ArrivalTimes.ROOT_COUNT;
    long leaderPid = roots.get(leaderIndex).pid();
    long restoredPid = roots.get(restoredIndex).pid();
    long laggingPid = roots.get((leaderIndex + 2) % ArrivalTimes.ROOT_COUNT).pid();
    Path disk = settings.directory().resolve("root-" + restoredIndex);
    Thread.sleep(500);
    runShell("cp -a %1$s %1$s.old; kill -STOP %2$d".formatted(disk, laggingPid));
    // The sweep exceeds what the socket buffers of the paused follower can hold.
    new Traffic(activeWriters, rate, true, 3);
    long committedPosition = activeWriters.getFirst().appendBarrier().get(10, TimeUnit.SECONDS);
    runShell(
        "kill -STOP %d; kill -KILL %d; sleep 1; rm -r %3$s; mv %3$s.old %3$s; kill -CONT %4$d"
            .formatted(leaderPid, restoredPid, disk, laggingPid));
    startRoot(restoredIndex);
    CompletableFuture<Long> barrier = activeWriters.getFirst().appendBarrier();
    Thread.sleep(8_000);
    boolean waitedForLeader = !barrier.isDone();
    runShell("kill -CONT " + leaderPid);
    long nextPosition = barrier.get(30, TimeUnit.SECONDS);
    Thread.sleep(4000);
    return "lostEntries=%d waitedForLeader=%s restoredRootHasBarrier=%s"
        .formatted(
            Math.max(0, committedPosition + 1 - nextPosition),
            waitedForLeader,
            times.getNanos(restoredIndex, nextPosition - 1) != Long.MAX_VALUE);
  }

  private static void runShell(String command) throws Exception {
    new ProcessBuilder("bash", "-c", command).start().waitFor();
  }

  private String summarizeLatency(Traffic traffic) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + 10_000_000_000L;
    List<Double> millis = new ArrayList<>();
    for (Traffic.Group group : traffic.groups) {
      while (findArrivalNanos(group) == Long.MAX_VALUE && System.nanoTime() < deadlineNanos) {
        Thread.sleep(10);
      }
      long nanos = findArrivalNanos(group);
      millis.add(
          nanos == Long.MAX_VALUE
              ? Double.POSITIVE_INFINITY
              : (nanos - group.scheduledNanos()) / 1e6);
    }
    Collections.sort(millis);
    return "%.1f/%.0f/%.0f"
        .formatted(
            millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100), millis.getLast());
  }

  private long findArrivalNanos(Traffic.Group group) {
    if (group.position().state() != CompletableFuture.State.SUCCESS) {
      return Long.MAX_VALUE;
    }
    return IntStream.range(0, ArrivalTimes.ROOT_COUNT)
        .filter(index -> index != failedRootIndex)
        .mapToLong(index -> times.getNanos(index, group.position().join() - 1))
        .max()
        .orElseThrow();
  }

  /** Sums the writers, the roots and any brokers, without the JIT compilers' threads. */
  private long sumCpuNanos() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>(roots);
    processes.add(ProcessHandle.current());
    processes.addAll(isRaft() ? List.of() : BROKERS);
    long nanos = 0;
    for (ProcessHandle process : processes) {
      nanos += process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
      try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
        for (Path thread : threads) {
          try {
            if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
              nanos -= Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
            }
          } catch (IOException e) {
            // The thread has ended.
          }
        }
      }
    }
    return nanos;
  }
}
