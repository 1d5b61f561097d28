package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.report.SiteBreakdown;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Steady load beside the rewrite of a giant zone and a burst. The timed window runs from the
 * upload's first byte until every node serves the rewrite, and for at least {@code --duration}.
 */
final class HeadlineScenario {
  private static final Duration BURST_DELAY = Duration.ofSeconds(1);
  private static final int MIN_WINDOW_SECONDS = 120;

  private HeadlineScenario() {}

  static void runHeadline(BenchRun run) throws IOException, InterruptedException {
    run.seedDataset();
    LargeZone loaded = LargeZone.load(run, LargeZone.defineGiant(run));
    SeededZone giant = loaded.zone();
    int partition = giant.getChangeLogPartition();
    SeededZone burstZone =
        LargeZone.load(run, run.dataset.defineZone("burst", 100, partition)).zone();
    int[] neighborIndexes =
        IntStream.range(0, run.dataset.zoneCount())
            .parallel()
            .filter(i -> run.dataset.getZone(i).getChangeLogPartition() == partition)
            .toArray();
    if (neighborIndexes.length == 0) {
      throw new UsageException("No small zone is on the giant's partition: raise --zones");
    }

    // The rates sum to 800 edits and 120 setting changes per second, times this factor.
    double factor =
        (double) run.options.getRate(LoadScenarios.STEADY_RATE) / LoadScenarios.STEADY_RATE;
    run.startMonitor(run.options.getQueryRate(/* isHeadline= */ true));
    LoadDriver driver = run.createDriver();
    driver.startStream("edits", 600 * factor, Workload.editRecords(run.dataset::sampleZone));
    driver.startStream(
        "settings", 90 * factor, run.createSettingsWorkload(run.dataset::sampleZone));
    List<ChangeStream> headlineStreams = new ArrayList<>();
    headlineStreams.add(
        driver.startStream(
            "neighbor_edits",
            100 * factor,
            Workload.editRecords(
                random ->
                    run.dataset.getZone(
                        neighborIndexes[
                            (int) Randomness.sampleZipf(random, neighborIndexes.length)]))));
    if (run.target.supportsSettings()) {
      headlineStreams.add(
          driver.startStream("giant_settings", 30 * factor, Workload.flipSettingsOfZone(giant)));
    }
    LoadDriver burstDriver = run.createDriver();
    Workload burstWorkload = Workload.createRecords(_ -> burstZone);
    LoadScenarios.warmUpBursts(run, burstDriver, burstWorkload);
    run.waitForWarmup();

    long startNanos = run.startMeasurement();
    TimedRewrite rewrite = new TimedRewrite(run, loaded.getNextRevision());
    run.setReportedRewrite(rewrite);
    // A peer's reload would discard them.
    if (run.target instanceof SablewireTarget) {
      rewrite.waitForImportJob();
      run.markEvent("edits to the giant started");
      headlineStreams.add(
          driver.startStream("giant_edits", 100 * factor, Workload.editRecords(_ -> giant)));
    }
    Thread.sleep(BURST_DELAY);
    long burstStartNanos = run.markEvent("burst started");
    ChangeStream burst = burstDriver.startBurst("burst", run.options.burstSize, burstWorkload);
    burst.waitUntilSent();
    burstDriver.drainStreams();
    rewrite.recordBurstEnd();
    Window burstWindow = Window.since(burstStartNanos);
    GiantScenarios.injectFaults(run, giant, run.options.victims);
    Window rewriteWindow = rewrite.waitUntilVisible();
    run.report.addMetric("rewrite_s", rewriteWindow.getSeconds());
    Thread.sleep(
        run.options.getDuration(MIN_WINDOW_SECONDS).minusNanos(System.nanoTime() - startNanos));
    Window window = Window.since(startNanos);
    run.endMeasurement();

    run.reportStreams(driver.getStreams(), window);
    LatencySeries all = BenchRun.mergeSeries(driver.getStreams(), ChangeStream::getVisibility);
    run.report.addLatency("all, during the burst", all, burstWindow);
    run.report.addLatency("all, during the rewrite", all, rewriteWindow);
    run.report.addLatency("burst", burst.getVisibility(), window);
    SiteBreakdown breakdown = new SiteBreakdown(run.report, window);
    breakdown.reportNodes(driver.getStreams(), run.target.getDnsAddresses().size());
    if (run.target instanceof SablewireTarget sablewire) {
      ClusterFile cluster = sablewire.getController().readClusterFile();
      breakdown.reportTimeline(headlineStreams, cluster);
    }
    headlineStreams.forEach(
        stream ->
            run.report.addLatency(
                "(reply, " + stream.getName() + ")", stream.getReplies(), window));
    run.report.addDetail(
        "samples",
        headlineStreams.stream()
            .collect(
                Collectors.toMap(
                    ChangeStream::getName, stream -> stream.getVisibility().listSamples(window))));
    List<Summary> summaries =
        headlineStreams.stream().map(stream -> stream.getVisibility().summarize(window)).toList();
    run.report.addResult(
        "p99_ms", summaries.stream().mapToDouble(Summary::p99Ms).max().orElseThrow());
    run.report.addResult(
        "rewrite_p99_ms",
        headlineStreams.stream()
            .mapToDouble(stream -> stream.getVisibility().summarize(rewriteWindow).p99Ms())
            .max()
            .orElseThrow());
    run.report.addResult(
        "p999_ms", summaries.stream().mapToDouble(Summary::p999Ms).max().orElseThrow());
    run.report.addResult(
        "max_ms", summaries.stream().mapToDouble(Summary::maxMs).max().orElseThrow());
  }
}
