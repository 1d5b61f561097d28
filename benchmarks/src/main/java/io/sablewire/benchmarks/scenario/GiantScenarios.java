package io.sablewire.benchmarks.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Futures;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.report.NodeSnapshot;
import io.sablewire.benchmarks.system.SablewireTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scenarios about large zones. */
final class GiantScenarios {
  private static final int FLIP_RATE = 20;
  private static final int PARALLEL_IMPORT_COUNT = 8;
  private static final Duration DELAY_BEFORE_FAULT = Duration.ofSeconds(5);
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
    TimedRewrite rewrite = new TimedRewrite(run, giant);
    injectFaults(run, giant.zone(), victims);
    double seconds = rewrite.waitUntilVisible().getSeconds();
    run.report.addResult("visible_s", seconds);
    run.report.addResult("records_per_s", Math.round(giant.zone().getTotalRecordCount() / seconds));
  }

  /** Times an import, a rebuild, and imports in which all, none and 1% of the records differ. */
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

    LargeZone rewritten = giant.getNextRevision();
    long imageBytes = fetchImageBytes(sablewire);
    TimedRewrite rewrite = new TimedRewrite(run, rewritten);
    injectFaults(run, zone, run.options.victims);
    run.report.addResult("rewrite_s", rewrite.waitUntilVisible().getSeconds());
    run.report.addMetric("rewrite_image_bytes", fetchImageBytes(sablewire) - imageBytes);
    rewritten.checkRevisionServed(run);

    int revision = rewritten.revision();
    int nextRevision = rewritten.getNextRevision().revision();
    timeReimport(run, zone, "identical", _ -> revision);
    timeReimport(run, zone, "one_percent", index -> index % 100 == 0 ? nextRevision : revision);
    run.endMeasurement();
    // A later run on this cluster expects one whole revision.
    rewritten.importFile(run).waitUntilVisible();
    rewritten.checkRevisionServed(run);
  }

  private static void timeReimport(
      BenchRun run, SeededZone zone, String name, LongToIntFunction revisions) throws IOException {
    SablewireTarget sablewire = run.getSablewire();
    long imageBytes = fetchImageBytes(sablewire);
    long startNanos = run.markEvent(name + " import started");
    sablewire.importFile(zone, ZoneFileStream.openRevisions(zone, revisions)).waitUntilVisible();
    run.report.addResult(name + "_s", Window.since(startNanos).getSeconds());
    run.report.addMetric(name + "_image_bytes", fetchImageBytes(sablewire) - imageBytes);
    run.report.addMetric(
        name + "_keys_written", findMaximum(fetchBuilds(sablewire, zone).limit(1), "keys_written"));
  }

  /** Returns the bytes of images and patches that all edge nodes have downloaded. */
  private static long fetchImageBytes(SablewireTarget sablewire) {
    return NodeSnapshot.captureCluster(sablewire.getController().readClusterFile(), 0)
        .values()
        .stream()
        .mapToLong(
            node ->
                node.samples()
                    .getOrDefault("sablewire_edge_image_bytes_received_total", 0.0)
                    .longValue())
        .sum();
  }

  /** Fails each of {@code victims} in turn, choosing the nodes that work on {@code zone}. */
  static void injectFaults(BenchRun run, SeededZone zone, List<String> victims)
      throws IOException, InterruptedException {
    for (String victim : victims) {
      Thread.sleep(DELAY_BEFORE_FAULT);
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
