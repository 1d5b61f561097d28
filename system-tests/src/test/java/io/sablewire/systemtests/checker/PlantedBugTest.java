package io.sablewire.systemtests.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.checker.CheckCommand;
import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.history.Promise;
import io.sablewire.systemtests.harness.BlockedImages;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Shows that each check of the history checker can fail. */
class PlantedBugTest {
  /** The runs and their proxies share this process, which must not be what times them out. */
  private static final int PARALLEL_RUN_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private static TestCluster cluster;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    // The checker must not depend on a deployment's defaults.
    cluster = TestCluster.start("--small", "--set=api:default-nameservers=ns.example.net");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsEachPlantedBugAndNothingWithoutOne() throws Exception {
    Map<PlantedBug, Future<Report>> results = new EnumMap<>(PlantedBug.class);
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_RUN_COUNT)) {
      Future<Report> control = executor.submit(() -> runWithBug(null));
      for (PlantedBug bug : List.of(PlantedBug.values()).reversed()) {
        if (bug != PlantedBug.REPORT_HELD_ZONE_AS_IN_SYNC) {
          results.put(bug, executor.submit(() -> runWithBug(bug)));
        }
      }
      // A saturated machine may exceed the latency limit.
      assertThat(control.get().listBrokenPromises()).isSubsetOf(Promise.ISOLATION);
    }
    assertThat(results)
        .allSatisfy(
            (bug, result) ->
                assertThat(Futures.getUnchecked(result).listBrokenPromises())
                    .contains(bug.brokenPromise));
  }

  @Test
  void acceptsHeldZoneUnlessItIsReportedAsInSync() throws Exception {
    PlantedBug bug = PlantedBug.REPORT_HELD_ZONE_AS_IN_SYNC;
    // A staged import would fail instead of holding its zone.
    restartApi("--set=api:import-staging-timeout=PT0S");
    try (CheckerRun control = new CheckerRun(null, true, List.of());
        CheckerRun planted = new CheckerRun(bug, true, List.of())) {
      try (var _ = new BlockedImages(cluster, "edge-1")) {
        control.start();
        planted.start();
        waitUntil(
            () ->
                control.proxy.getDelayedChangeCount() >= bug.minOccurrenceCount
                    && planted.proxy.getOccurrenceCount() >= bug.minOccurrenceCount);
      }
      Report controlReport = control.stopAndAnalyze();
      assertThat(controlReport.listBrokenPromises()).isSubsetOf(Promise.ISOLATION);
      assertThat(controlReport.getCount("held_zone_reads")).isPositive();
      assertThat(planted.stopAndAnalyze().listBrokenPromises()).contains(bug.brokenPromise);
    } finally {
      restartApi("--set=api:import-staging-timeout=PT15S");
    }
  }

  private static void restartApi(String flag) throws Exception {
    cluster.stopNode("api-1");
    cluster.startAll(flag);
  }

  @Test
  void findsBuilderReplacementThatItDidNotCause() throws Exception {
    try (CheckerRun run = new CheckerRun(null, false, List.of("--seconds=10"))) {
      run.start();
      waitUntil(() -> run.output.toString().contains("load started"));
      Thread.sleep(Duration.ofSeconds(3));
      cluster.stopNode("builder-1");
      cluster.startNode("builder-1");
      assertThat(run.stopAndAnalyze().listBrokenPromises()).contains(Promise.NO_FALSE_FAILOVER);
    }
  }

  private Report runWithBug(@Nullable PlantedBug bug) throws Exception {
    int minOccurrenceCount = bug == null ? 0 : bug.minOccurrenceCount;
    List<String> flags = minOccurrenceCount == 0 ? List.of("--seconds=4") : List.of();
    try (CheckerRun run = new CheckerRun(bug, bug != null && bug.needsImages, flags)) {
      run.start();
      waitUntil(() -> run.proxy.getOccurrenceCount() >= minOccurrenceCount);
      return run.stopAndAnalyze();
    }
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(TestCluster.TIMEOUT).until(condition);
  }

  /** One run of the checker through a proxy. */
  private final class CheckerRun implements AutoCloseable {
    final StringWriter output = new StringWriter();
    final CorruptingProxy proxy;

    private final @Nullable PlantedBug bug;
    private final Path history;
    private final Path stopFile;
    private final Thread thread;

    /** Without {@code durationFlags}, the load continues until {@link #stopAndAnalyze}. */
    CheckerRun(@Nullable PlantedBug bug, boolean needsImages, List<String> durationFlags)
        throws Exception {
      this.bug = bug;
      Path runDirectory = Files.createTempDirectory(directory, "run");
      history = runDirectory.resolve("history");
      stopFile = runDirectory.resolve("stop");
      proxy = new CorruptingProxy(bug, cluster.getDirectory(), runDirectory);
      List<String> flags = new ArrayList<>(durationFlags);
      if (flags.isEmpty()) {
        flags.add("--fault-log=" + Files.createFile(runDirectory.resolve("faults")));
        flags.add("--stop-file=" + stopFile);
      }
      flags.addAll(
          List.of(
              "--dir=" + runDirectory,
              "--history=" + history,
              "--rate=40",
              "--read-rate=150",
              "--domains=2",
              "--burst=20",
              "--giant-names=" + (needsImages ? 30_000 : 40)));
      CommandLine command =
          new CommandLine(new CheckCommand()).setOut(new PrintWriter(output, true));
      thread = new Thread(() -> command.execute(flags.toArray(String[]::new)));
    }

    void start() {
      thread.start();
    }

    Report stopAndAnalyze() throws IOException {
      stopLoad();
      System.out.println(
          bug
              + ": "
              + output.toString().lines().filter(line -> line.contains("violations")).toList());
      return Report.checkHistory(history, null);
    }

    private void stopLoad() throws IOException {
      Files.writeString(stopFile, "");
      Uninterruptibles.joinUninterruptibly(thread);
    }

    @Override
    public void close() throws IOException {
      try (proxy) {
        stopLoad();
      }
    }
  }
}
