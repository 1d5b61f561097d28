package io.sablewire.systemtests.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.checker.CheckCommand;
import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.history.Promise;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    // The rate keeps a sweep open for 10 s, so that readers see it even on a saturated machine.
    cluster = TestCluster.start("--small", "--set", "builder:sweep-rate=3000");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsEachPlantedBugAndNothingWithoutOne() throws Exception {
    Map<PlantedBug, Future<Set<Promise>>> results = new EnumMap<>(PlantedBug.class);
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_RUN_COUNT)) {
      Future<Set<Promise>> control = executor.submit(() -> runChecker(null, 4, new StringWriter()));
      for (PlantedBug bug : List.of(PlantedBug.values()).reversed()) {
        results.put(bug, executor.submit(() -> runChecker(bug, 4, new StringWriter())));
      }
      // A saturated machine may exceed the latency limit.
      assertThat(control.get()).isSubsetOf(Promise.ISOLATION);
    }
    assertThat(results)
        .allSatisfy((bug, result) -> assertThat(result.resultNow()).contains(bug.brokenPromise));
  }

  @Test
  void findsBuilderReplacementThatItDidNotCause() throws Exception {
    StringWriter output = new StringWriter();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Set<Promise>> result = executor.submit(() -> runChecker(null, 10, output));
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> output.toString().contains("load started"));
      Thread.sleep(Duration.ofSeconds(3));
      cluster.stopNode("builder-1");
      cluster.startNode("builder-1");
      assertThat(result.get()).contains(Promise.NO_FALSE_FAILOVER);
    }
  }

  private Set<Promise> runChecker(@Nullable PlantedBug bug, int seconds, StringWriter output)
      throws Exception {
    Path runDirectory = Files.createTempDirectory(directory, "run");
    Path history = runDirectory.resolve("history");
    try (var _ = new CorruptingProxy(bug, cluster.getDirectory(), runDirectory)) {
      new CommandLine(new CheckCommand())
          .setOut(new PrintWriter(output, true))
          .execute(
              "--dir=" + runDirectory,
              "--history=" + history,
              "--seconds=" + seconds,
              "--rate=40",
              "--read-rate=150",
              "--domains=2",
              "--burst=20",
              "--giant-names=" + (bug == PlantedBug.REPORT_SWEEP_AS_IN_SYNC ? 30_000 : 40));
    }
    System.out.println(
        bug
            + ": "
            + output.toString().lines().filter(line -> line.contains("violations")).toList());
    return Report.checkHistory(history, null).listBrokenPromises();
  }
}
