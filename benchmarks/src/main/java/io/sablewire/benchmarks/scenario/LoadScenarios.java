package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.system.SablewireTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Scenarios with load on small zones only. */
final class LoadScenarios {
  static final int STEADY_RATE = 920;

  private static final double SETTINGS_FRACTION = 120.0 / STEADY_RATE;
  private static final int BURST_ZONE_RECORD_COUNT = 100;
  private static final List<String> ALL_ROLES =
      List.of("api", "builder", "edge", "log", "database");

  private LoadScenarios() {}

  static void runSteady(BenchRun run) throws IOException, InterruptedException {
    run.seedDataset();
    measureConstantLoad(run, startSteadyStreams(run));
  }

  static List<ChangeStream> startSteadyStreams(BenchRun run) throws IOException {
    return startSteadyStreams(run, run.createDriver());
  }

  static List<ChangeStream> startSteadyStreams(BenchRun run, LoadDriver driver) {
    int rate = run.options.getRate(STEADY_RATE);
    return List.of(
        driver.startStream(
            "edits", rate * (1 - SETTINGS_FRACTION), Workload.editRecords(run.dataset::sampleZone)),
        driver.startStream(
            run.target.supportsSettings() ? "settings" : "edits_for_settings",
            rate * SETTINGS_FRACTION,
            run.createSettingsWorkload(run.dataset::sampleZone)));
  }

  static void measureConstantLoad(BenchRun run, List<ChangeStream> streams)
      throws InterruptedException {
    run.waitForWarmup();
    run.startMeasurement();
    Thread.sleep(run.options.getDuration(30));
    Window window = run.endMeasurement();
    Summary summary = run.reportStreams(streams, window);
    long savedCount =
        BenchRun.mergeSeries(streams, ChangeStream::getReplies).countCompletions(window);
    run.report.addResult("saved_per_s", savedCount / window.getSeconds());
    run.report.addResult("p50_ms", summary.p50Ms());
    run.report.addResult("p99_ms", summary.p99Ms());
    run.report.addResult("max_ms", summary.maxMs());
  }

  static void runFault(BenchRun run) throws IOException, InterruptedException {
    FaultInjector injector = new FaultInjector(run, run.dataset.getZone(0));
    ChangeStream stream =
        ThroughputScenarios.startLoad(run, ThroughputScenarios.prepareDriver(run));
    run.waitForWarmup();
    run.startMeasurement();
    Duration duration = run.options.getDuration(10);
    Map<String, Window> faultWindows = new LinkedHashMap<>();
    for (String victim : run.options.victims.isEmpty() ? ALL_ROLES : run.options.victims) {
      Window downtime = injector.injectFault(victim, duration);
      faultWindows.put(victim, downtime);
      Thread.sleep(duration);
      // A restarted node takes work before it reports that it is ready.
      faultWindows.put(victim + "_rejoin", Window.since(downtime.endNanos()));
    }
    run.reportStreams(List.of(stream), run.endMeasurement());
    faultWindows.forEach(
        (victim, window) ->
            run.report.addResult(
                victim + "_p99_ms",
                run.report.addLatency("fault " + victim, stream.getVisibility(), window).p99Ms()));
  }

  /** Sends {@code --count} bursts at once, each to its own zone, after untimed ones. */
  static void runBurst(BenchRun run) throws IOException, InterruptedException {
    List<SeededZone> zones = new ArrayList<>();
    for (int i = 0; i < run.options.getCount(1); i++) {
      zones.add(
          LargeZone.load(
                  run,
                  run.dataset.defineZone(
                      "burst" + i, run.options.getRecordCount(BURST_ZONE_RECORD_COUNT)))
              .zone());
    }
    List<Workload> workloads =
        zones.stream().map(zone -> Workload.createRecords(_ -> zone)).toList();
    LoadDriver driver = run.createDriver();
    warmUpBursts(run, driver, workloads.getFirst());
    long[] initialBatchCounts = fetchBatchCounts(run, zones);
    long startNanos = run.startMeasurement();
    List<ChangeStream> bursts =
        IntStream.range(0, zones.size())
            .mapToObj(i -> driver.startBurst("burst" + i, run.options.burstSize, workloads.get(i)))
            .toList();
    bursts.forEach(ChangeStream::waitUntilSent);
    Window window = run.endMeasurement();
    Summary summary =
        run.report.addLatency(
            "burst", BenchRun.mergeSeries(bursts, ChangeStream::getVisibility), window);
    LatencySeries replies = BenchRun.mergeSeries(bursts, ChangeStream::getReplies);
    run.report.addResult(
        "refused", run.report.addLatency("(reply)", replies, window).infiniteCount());
    run.report.addLatency(
        "(generator delay)", BenchRun.mergeSeries(bursts, ChangeStream::getSendDelays), window);
    run.report.addResult("last_reply_ms", (replies.getLastEndNanos(startNanos) - startNanos) / 1e6);
    run.report.addResult(
        "visible_after_last_reply_ms",
        bursts.stream()
            .mapToDouble(burst -> getMillisAfterLastReply(burst, window))
            .max()
            .orElseThrow());
    run.report.addResult("p99_ms", summary.p99Ms());
    long[] batchCounts = fetchBatchCounts(run, zones);
    IntStream.range(0, batchCounts.length)
        .mapToLong(i -> batchCounts[i] - initialBatchCounts[i])
        .max()
        .ifPresent(buildCount -> run.report.addResult("max_builds_per_zone", buildCount));
  }

  /** Sends one untimed burst for every five seconds of {@code --warmup}. */
  static void warmUpBursts(BenchRun run, LoadDriver driver, Workload workload)
      throws InterruptedException {
    // A peer has no JIT compiler, and could begin the window with a backlog of these bursts.
    if (!(run.target instanceof SablewireTarget)) {
      return;
    }
    for (int seconds = 0; seconds < run.options.warmupSeconds; seconds += 5) {
      driver.startBurst("burst_warmup", run.options.burstSize, workload).waitUntilSent();
      driver.drainStreams();
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private static double getMillisAfterLastReply(ChangeStream burst, Window window) {
    if (burst.getVisibility().summarize(window).infiniteCount() > 0) {
      return Double.POSITIVE_INFINITY;
    }
    long lastReplyNanos = burst.getReplies().getLastEndNanos(window.startNanos());
    return (burst.getVisibility().getLastEndNanos(lastReplyNanos) - lastReplyNanos) / 1e6;
  }

  private static long[] fetchBatchCounts(BenchRun run, List<SeededZone> zones) {
    return run.target instanceof SablewireTarget sablewire
        ? zones.stream().mapToLong(sablewire.getAdminEndpoints()::fetchBatchCount).toArray()
        : new long[0];
  }
}
