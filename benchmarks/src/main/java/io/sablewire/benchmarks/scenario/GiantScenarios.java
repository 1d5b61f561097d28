package io.sablewire.benchmarks.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Futures;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.benchmarks.system.Target.AcceptedImport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scenarios about large zones. */
final class GiantScenarios {
  private static final int FLIP_RATE = 20;
  private static final int PARALLEL_IMPORT_COUNT = 8;
  private static final int SECONDS_BEFORE_FAULT = 5;
  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);

  private GiantScenarios() {}

  static void runZoneFile(BenchRun run) throws IOException, InterruptedException {
    LargeZone giant = LargeZone.open(run, LargeZone.defineGiant(run)).getNextRevision();
    run.startMeasurement();
    timeImport(run, giant, run.options.victims);
    if (run.target instanceof SablewireTarget sablewire) {
      for (String field : List.of("keys_written", "rows_read")) {
        run.report.addMetric(
            field, findMaximum(fetchBuilds(sablewire, giant.zone()).limit(1), field));
      }
    }
    run.endMeasurement();
    giant.checkRevisionServed(run);
  }

  private static void timeImport(BenchRun run, LargeZone giant, List<String> victims)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    AcceptedImport accepted = giant.importFile(run);
    run.report.addMetric("upload_s", Window.since(startNanos).getSeconds());
    run.markEvent("upload accepted");
    CompletableFuture<Window> window = timeRewrite(accepted, startNanos);
    injectFaults(run, giant.zone(), victims);
    double seconds = window.join().getSeconds();
    run.report.addResult("visible_s", seconds);
    run.report.addResult("records_per_s", Math.round(giant.zone().recordCount() / seconds));
  }

  /** Times an import, a full build in which nothing differs, and one in which everything does. */
  static void runFullBuild(BenchRun run) throws IOException, InterruptedException {
    SablewireTarget sablewire = run.getSablewire();
    LargeZone giant = LargeZone.open(run, LargeZone.defineGiant(run)).getNextRevision();
    SeededZone zone = giant.zone();
    run.startMeasurement();
    timeImport(run, giant, List.of());

    long startNanos = run.markEvent("unchanged build started");
    sablewire.waitUntilInSync(
        zone, sablewire.getClient().rebuildZone(sablewire.getZoneId(zone)).join());
    run.report.addResult("unchanged_s", Window.since(startNanos).getSeconds());
    run.report.addResult(
        "unchanged_keys_written",
        findMaximum(fetchBuilds(sablewire, zone).limit(1), "keys_written"));

    run.markEvent("rewrite upload started");
    AcceptedImport rewrite = giant.getNextRevision().importFile(run);
    CompletableFuture<Window> rewriteWindow =
        timeRewrite(rewrite, run.markEvent("rewrite started"));
    injectFaults(run, zone, run.options.victims);
    run.report.addResult("rewrite_s", rewriteWindow.join().getSeconds());
    run.report.addMetric(
        "rewrite_keys_written", findMaximum(fetchBuilds(sablewire, zone).limit(1), "keys_written"));
    run.endMeasurement();
    giant.getNextRevision().checkRevisionServed(run);
  }

  static CompletableFuture<Window> timeRewrite(AcceptedImport rewrite, long startNanos) {
    return CompletableFuture.supplyAsync(
        () -> {
          rewrite.waitUntilVisible();
          return Window.since(startNanos);
        },
        Thread::startVirtualThread);
  }

  /** Fails each of {@code victims} in turn, choosing the nodes that work on {@code zone}. */
  static void injectFaults(BenchRun run, SeededZone zone, List<String> victims)
      throws IOException, InterruptedException {
    for (String victim : victims) {
      Thread.sleep(run.options.getDuration(SECONDS_BEFORE_FAULT));
      // On a zone that takes edits, the sweep may no longer be among the recent builds.
      fetchBuilds(run.getSablewire(), zone)
          .filter(build -> build.required("scope").asText().equals("full"))
          .findFirst()
          .ifPresent(
              sweep ->
                  run.report.addMetric(
                      "rows_read_before_" + victim + "_fault",
                      sweep.required("rows_read").asLong()));
      new FaultInjector(run, zone).injectFault(victim, FAULT_DURATION);
    }
  }

  static void runSettingFlip(BenchRun run) throws IOException, InterruptedException {
    SablewireTarget sablewire = run.getSablewire();
    Map<String, SeededZone> zones =
        ImmutableMap.of(
            "giant", LargeZone.load(run, LargeZone.defineGiant(run)).zone(),
            "tiny", LargeZone.load(run, run.dataset.defineZone("tiny", 5)).zone());
    LoadDriver driver = run.createDriver();
    zones.forEach(
        (name, zone) ->
            driver.startStream(
                name, run.options.getRate(FLIP_RATE), Workload.flipSettingsOfZone(zone)));
    run.waitForWarmup();
    run.startMeasurement();
    Thread.sleep(run.options.getDuration(30));
    Window window = run.endMeasurement();
    run.reportStreams(driver.getStreams(), window);
    for (ChangeStream stream : driver.getStreams()) {
      run.report.addResult(
          stream.getName() + "_p50_ms", stream.getVisibility().summarize(window).p50Ms());
    }
    int flipCount =
        driver.getStreams().stream()
            .mapToInt(stream -> stream.getReplies().summarize(window).count())
            .min()
            .orElseThrow();
    zones.forEach(
        (name, zone) -> {
          // Builds merge flips, so a quarter as many builds as flips excludes the initial import.
          List<JsonNode> builds =
              fetchBuilds(sablewire, zone).limit(Math.max(1, flipCount / 4)).toList();
          run.report.addResult(
              name + "_max_keys_written", findMaximum(builds.stream(), "keys_written"));
          run.report.addResult(name + "_max_rows_read", findMaximum(builds.stream(), "rows_read"));
        });
  }

  /** Requests {@code --count} rebuilds at once, beside the steady load. */
  static void runManyRebuilds(BenchRun run) throws IOException, InterruptedException {
    SablewireTarget sablewire = run.getSablewire();
    run.seedDataset();
    List<SeededZone> zones =
        IntStream.range(0, run.options.getCount(1000))
            .mapToObj(i -> run.dataset.defineZone("medium" + i, run.options.getRecordCount(50_000)))
            .toList();
    run.logProgress("loading %d zones", zones.size());
    List<Callable<LargeZone>> loads =
        zones.stream().<Callable<LargeZone>>map(zone -> () -> LargeZone.load(run, zone)).toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_IMPORT_COUNT)) {
      executor.invokeAll(loads).forEach(Futures::getUnchecked);
    }
    List<ChangeStream> streams = LoadScenarios.startSteadyStreams(run);
    run.waitForWarmup();
    run.startMeasurement();
    List<CompletableFuture<Long>> versions =
        zones.stream()
            .map(zone -> sablewire.getClient().rebuildZone(sablewire.getZoneId(zone)))
            .toList();
    for (int i = 0; i < zones.size(); i++) {
      sablewire.waitUntilInSync(zones.get(i), versions.get(i).join());
    }
    Window window = run.endMeasurement();
    run.report.addResult("rebuilds_s", window.getSeconds());
    run.report.addResult("p99_ms", run.reportStreams(streams, window).p99Ms());
  }

  private static Stream<JsonNode> fetchBuilds(SablewireTarget sablewire, SeededZone zone) {
    return sablewire.getClient().listBuilds(sablewire.getZoneId(zone)).join().valueStream();
  }

  private static long findMaximum(Stream<JsonNode> builds, String field) {
    return builds.mapToLong(build -> build.required(field).asLong()).max().orElseThrow();
  }
}
