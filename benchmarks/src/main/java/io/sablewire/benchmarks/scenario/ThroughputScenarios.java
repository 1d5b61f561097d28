package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.report.ClusterUsage;
import io.sablewire.benchmarks.report.NodeSnapshot;
import io.sablewire.benchmarks.report.Report;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Scenarios in which every change creates a name, so that several generators can share them. */
final class ThroughputScenarios {
  static final int DEFAULT_RATE = 10_000;

  private static final double STEP_FACTOR = 1.25;
  private static final double MAX_P99_MILLIS = 1000;

  /** A step counts only if the cluster saved this fraction of all generators' rate. */
  private static final double MIN_SAVED_FRACTION = 0.97;

  private record Step(double rate, Window window, ClusterUsage usage) {}

  private ThroughputScenarios() {}

  static void runThroughput(BenchRun run) throws IOException, InterruptedException {
    LoadScenarios.measureConstantLoad(run, List.of(startLoad(run, prepareDriver(run))));
  }

  /** Raises the rate in steps until more than a second's changes are outstanding. */
  static void runSaturation(BenchRun run) throws IOException, InterruptedException {
    LoadDriver driver = prepareDriver(run);
    ChangeStream stream = startLoad(run, driver);
    run.waitForWarmup();
    long stepStartNanos = run.startMeasurement();
    long stepNanos = run.options.getDuration(15).toNanos();
    Map<String, NodeSnapshot> snapshots = run.captureSnapshots();
    List<Step> steps = new ArrayList<>();
    for (double rate = run.options.getRate(DEFAULT_RATE);
        steps.size() < run.options.getCount(20);
        rate *= STEP_FACTOR) {
      double ownRate = rate / run.options.generator.count();
      stream.setRate(ownRate);
      Window window = new Window(stepStartNanos, stepStartNanos + stepNanos);
      TimeUnit.NANOSECONDS.sleep(window.endNanos() - System.nanoTime());
      boolean isOverloaded =
          driver.getOutstandingCount() > ownRate
              || stream.getVisibility().summarize(window).p99Ms() > 2 * MAX_P99_MILLIS;
      Map<String, NodeSnapshot> endSnapshots = run.captureSnapshots();
      steps.add(new Step(rate, window, new ClusterUsage(snapshots, endSnapshots)));
      if (isOverloaded) {
        break;
      }
      snapshots = endSnapshots;
      stepStartNanos = window.endNanos();
    }
    run.endMeasurement();
    reportSteps(run, stream, steps);
  }

  private static void reportSteps(BenchRun run, ChangeStream stream, List<Step> steps) {
    Map<String, Number> best = Map.of("cluster_saved_per_s", 0);
    for (Step step : steps) {
      Summary summary = stream.getVisibility().summarize(step.window());
      Map<String, Number> figures = new LinkedHashMap<>();
      figures.put("rate", Math.round(step.rate()));
      figures.put("p50_ms", summary.p50Ms());
      figures.put("p99_ms", summary.p99Ms());
      figures.put("reply_p99_ms", stream.getReplies().summarize(step.window()).p99Ms());
      figures.put("generator_p99_ms", stream.getSendDelays().summarize(step.window()).p99Ms());
      figures.putAll(step.usage().summarizeCpu());
      run.logProgress("step %s", Report.formatValues(figures));
      if (summary.p99Ms() < MAX_P99_MILLIS
          && step.usage().getSavedRate() >= MIN_SAVED_FRACTION * step.rate()) {
        best = figures;
      }
    }
    best.forEach(run.report::addResult);
  }

  /** Returns at {@code --start-at}, so that all generators warm up and measure together. */
  static LoadDriver prepareDriver(BenchRun run) throws IOException, InterruptedException {
    run.seedDataset();
    LoadDriver driver = run.createDriver();
    if (run.options.startEpochSeconds != null) {
      Instant start = Instant.ofEpochSecond(run.options.startEpochSeconds);
      Duration delay = Duration.between(Instant.now(), start);
      if (delay.isNegative()) {
        throw new UsageException(
            "--start-at passed %s before this generator was ready", delay.abs());
      }
      Thread.sleep(delay);
    }
    return driver;
  }

  /** Starts this generator's share of the rate, which it reaches halfway through the warm-up. */
  static ChangeStream startLoad(BenchRun run, LoadDriver driver) {
    GeneratorShare share = run.options.generator;
    return driver.startStream(
        "edits",
        (double) run.options.getRate(DEFAULT_RATE) / share.count(),
        Duration.ofSeconds(run.options.warmupSeconds).dividedBy(2),
        Workload.createRecords(run.dataset::sampleZone, share.index(), share.count()));
  }
}
