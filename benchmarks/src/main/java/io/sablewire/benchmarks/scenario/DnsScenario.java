package io.sablewire.benchmarks.scenario;

import static io.sablewire.benchmarks.scenario.Dnsperf.LOST_COUNT;
import static io.sablewire.benchmarks.scenario.Dnsperf.QUERY_RATE;
import static io.sablewire.benchmarks.scenario.Dnsperf.RESPONSE_CODES;
import static io.sablewire.benchmarks.scenario.Dnsperf.findValue;

import com.google.common.util.concurrent.Futures;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.cli.client.RRsetEdit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Measures the first replica with dnsperf: idle, during a rewrite, and after heavy deletes. */
final class DnsScenario {
  private static final int DEFAULT_RATE = 100_000;
  private static final int LATENCY_PROBE_RATE = 2000;
  private static final Pattern VERBOSE_LATENCY =
      Pattern.compile("(?m)^> (?:T .*|\\S+ \\S+ \\S+ ([0-9.]+))$");

  private record QueryMix(
      String name, String expectedRcode, Function<RandomGenerator, String> names) {}

  private final BenchRun run;
  private final Dnsperf dnsperf;

  private DnsScenario(BenchRun run, Dnsperf dnsperf) {
    this.run = run;
    this.dnsperf = dnsperf;
  }

  static void runDns(BenchRun run) throws IOException, InterruptedException {
    try (Dnsperf dnsperf = new Dnsperf()) {
      new DnsScenario(run, dnsperf).measureMixes();
    }
  }

  private void measureMixes() throws IOException, InterruptedException {
    run.seedDataset();
    LargeZone loaded = LargeZone.load(run, LargeZone.defineGiant(run));
    SeededZone giant = loaded.zone();
    QueryMix smallHits =
        new QueryMix(
            "small_hit",
            "NOERROR",
            random -> run.dataset.sampleZone(random).getOwnerName(random.nextInt(3)));
    QueryMix giantHits =
        new QueryMix(
            "giant_hit",
            "NOERROR",
            random -> giant.getOwnerName(random.nextLong(giant.recordCount())));
    writeQueries(giantHits);
    runDnsperf(Duration.ofSeconds(Math.max(1, run.options.warmupSeconds)), List.of());
    run.startMeasurement();
    measureMaximumRate(smallHits);
    measureMaximumRate(
        new QueryMix(
            "uniform_zone_hit",
            "NOERROR",
            random ->
                run.dataset
                    .getZone(random.nextInt(run.dataset.zoneCount()))
                    .getOwnerName(random.nextInt(3))));
    measureMaximumRate(giantHits);
    measureMaximumRate(
        new QueryMix(
            "giant_nxdomain",
            "NXDOMAIN",
            random ->
                giant.getOwnerName(
                    giant.recordCount() + random.nextInt(1 << 30, Integer.MAX_VALUE))));
    if (run.target instanceof SablewireTarget sablewire) {
      String wildcardParent = "wild." + giant.name();
      sablewire.waitUntilInSync(
          giant,
          sablewire
              .getClient()
              .editRRsets(
                  sablewire.getZoneId(giant),
                  List.of(RRsetEdit.replace("*." + wildcardParent, "A", 60, "192.0.2.1")))
              .join());
      measureMaximumRate(
          new QueryMix(
              "giant_wildcard",
              "NOERROR",
              random -> giant.getLabel(random.nextInt()) + "." + wildcardParent));
    }
    measureDuringRewrite(loaded.getNextRevision(), giantHits);

    SeededZone emptied =
        new SeededZone(giant.name(), giant.account(), giant.index(), giant.salt(), 1);
    run.target.importZone(emptied, 0).waitUntilVisible();
    measureMaximumRate(
        new QueryMix(
            "after_deletes",
            "NXDOMAIN",
            random -> giant.getOwnerName(1 + random.nextLong(giant.recordCount()))));
    run.endMeasurement();
  }

  private void measureMaximumRate(QueryMix mix) throws IOException, InterruptedException {
    run.markEvent(mix.name());
    writeQueries(mix);
    reportRun(
        mix.name(),
        mix,
        runDnsperf(run.options.getDuration(10), List.of("-c", "32", "-T", "4", "-q", "500")));
  }

  /** dnsperf reports no percentiles, so a second, slower instance prints each query's latency. */
  private void measureDuringRewrite(LargeZone revision, QueryMix mix)
      throws IOException, InterruptedException {
    writeQueries(mix);
    TimedRewrite rewrite = new TimedRewrite(run, revision);
    Duration duration = run.options.getDuration(10);
    FutureTask<String> probe =
        new FutureTask<>(
            () -> runDnsperf(duration, List.of("-v", "-Q", Integer.toString(LATENCY_PROBE_RATE))));
    Thread.startVirtualThread(probe);
    String output =
        runDnsperf(
            duration,
            List.of(
                "-c",
                "32",
                "-T",
                "4",
                "-q",
                "5000",
                "-Q",
                Integer.toString(run.options.getRate(DEFAULT_RATE))));
    reportRun("rewrite", mix, output);
    run.report.addResult("rewrite_lost", Long.parseLong(findValue(LOST_COUNT, output)));
    LatencySeries latencies = new LatencySeries();
    VERBOSE_LATENCY
        .matcher(Futures.getUnchecked(probe))
        .results()
        .forEach(
            line ->
                latencies.addSample(
                    0,
                    line.group(1) == null
                        ? LatencySeries.INFINITE
                        : (long) (1e9 * Double.parseDouble(line.group(1)))));
    run.report.addResult(
        "rewrite_p99_ms",
        run.report.addLatency("query during the rewrite", latencies, new Window(0, 1)).p99Ms());
    double rewriteSeconds = rewrite.waitUntilVisible().getSeconds();
    run.report.addMetric("rewrite_s", rewriteSeconds);
    run.report.addResult("rewrite_overlap", Math.min(1, rewriteSeconds / duration.toSeconds()));
    revision.checkRevisionServed(run);
  }

  private void reportRun(String name, QueryMix mix, String output) {
    run.report.addResult(
        name + "_qps", Math.round(Double.parseDouble(findValue(QUERY_RATE, output))));
    run.report.addMetric(name + "_lost", Long.parseLong(findValue(LOST_COUNT, output)));
    String responseCodes = findValue(RESPONSE_CODES, output);
    if (!responseCodes.startsWith(mix.expectedRcode()) || responseCodes.contains(",")) {
      run.findings.add(
          Kind.WRONG_ANSWER,
          "mix=%s expectedRcode=%s responseCodes=%s"
              .formatted(name, mix.expectedRcode(), responseCodes));
    }
  }

  private void writeQueries(QueryMix mix) throws IOException {
    SplittableRandom random = new SplittableRandom(run.options.seed);
    dnsperf.writeQueries(() -> mix.names().apply(random));
  }

  private String runDnsperf(Duration duration, List<String> arguments)
      throws IOException, InterruptedException {
    return dnsperf.sendQueries(run.target.getDnsAddresses().getFirst(), duration, arguments);
  }
}
