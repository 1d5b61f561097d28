package io.sablewire.benchmarks.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import com.google.common.io.ByteSource;
import com.google.common.net.InetAddresses;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.scenario.HeavyAccount.Write;
import io.sablewire.cli.client.RRsetEdit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steady load beside one heavy load after another, each from accounts of its own. */
final class FairnessScenario {
  private static final double UNLIMITED_RATE = 1e9;
  private static final int STRING_LENGTH = 248;
  private static final int RECORDS_PER_LARGE_RRSET = 240;

  /** A heavy load. Its zone count is for the default of {@code --zones}, and follows that. */
  enum HeavyLoad {
    /** A-record edits at names that hold 240 KB. */
    LARGE_NAMES(2000, 1, 128, 2000),
    /** The same at names that hold 60 KB which do not compress. */
    RANDOM_BYTES(1000, 1, 128, 2000),
    /** Like {@link #LARGE_NAMES}, from 500 accounts. */
    MANY_ACCOUNTS(2000, 500, 128, 2000),
    MANY_ZONES(50_000, 1, 14_000, UNLIMITED_RATE),
    /** Edits of 500 names. */
    MANY_NAMES(1000, 1, 64, UNLIMITED_RATE),
    HOT_NAME(1, 1, 2048, UNLIMITED_RATE),
    /** Imports that replace {@code --import-records} records. */
    IMPORTS(80, 1, 8, UNLIMITED_RATE),
    REBUILDS(80, 1, 8, 80);

    private final int zoneCount;
    private final int accountCount;
    private final int concurrency;
    private final double rate;

    HeavyLoad(int zoneCount, int accountCount, int concurrency, double rate) {
      this.zoneCount = zoneCount;
      this.accountCount = accountCount;
      this.concurrency = concurrency;
      this.rate = rate;
    }

    @Override
    public String toString() {
      return Ascii.toLowerCase(name()).replace('_', '-');
    }
  }

  private final BenchRun run;

  FairnessScenario(BenchRun run) {
    this.run = run;
  }

  void runFairness() throws IOException, InterruptedException {
    run.seedDataset();
    List<ChangeStream> streams = LoadScenarios.startSteadyStreams(run);
    run.waitForWarmup();
    run.startMeasurement();
    Map<HeavyLoad, Window> windows = new LinkedHashMap<>();
    for (HeavyLoad load :
        run.options.heavyLoads.isEmpty() ? List.of(HeavyLoad.values()) : run.options.heavyLoads) {
      windows.put(load, runLoad(load));
    }
    run.reportStreams(streams, run.endMeasurement());
    LatencySeries latencies = BenchRun.mergeSeries(streams, ChangeStream::getVisibility);
    List<Double> percentiles = new ArrayList<>();
    windows.forEach(
        (load, window) -> {
          percentiles.add(run.report.addLatency("beside " + load, latencies, window).p99Ms());
          run.report.addResult(formatMetric(load, "p99_ms"), percentiles.getLast());
        });
    run.report.addResult("p99_ms", percentiles.stream().reduce(0.0, Math::max));
  }

  /** Returns the window from the load's first write until its last ones are in sync. */
  private Window runLoad(HeavyLoad load) {
    run.logProgress("preparing %s", load);
    int zoneCount =
        Math.clamp(load.zoneCount * (long) run.dataset.zoneCount() / 10_000, 1, 2 * load.zoneCount);
    try (HeavyAccount account =
        new HeavyAccount(run, load.toString(), zoneCount, load.accountCount)) {
      listPreparations(load).forEach(write -> account.prepareZones(write, 6));
      long startNanos = run.markEvent(load.toString());
      HeavyAccount.Counts counts =
          account.sendWrites(
              createWrite(load),
              Math.min(load.concurrency, 2 * run.dataset.zoneCount()),
              load.rate,
              run.options.getDuration(15));
      account.waitUntilInSync();
      Window window = Window.since(startNanos);
      run.report.addResult(
          formatMetric(load, "served_per_s"), counts.savedCount() / window.getSeconds());
      run.report.addMetric(formatMetric(load, "refused"), counts.refusedCount());
      return window;
    }
  }

  private static String formatMetric(HeavyLoad load, String suffix) {
    return Ascii.toLowerCase(load.name()) + "_" + suffix;
  }

  private List<Write> listPreparations(HeavyLoad load) {
    return switch (load) {
      case LARGE_NAMES, MANY_ACCOUNTS ->
          Stream.of("TXT", "SPF", "RESINFO", "WALLET")
              .map(type -> createTextWrite(type, 12))
              .toList();
      case RANDOM_BYTES -> List.of(createTextWrite("TXT", STRING_LENGTH));
      case REBUILDS -> List.of(createWrite(HeavyLoad.IMPORTS));
      case MANY_ZONES, MANY_NAMES, HOT_NAME, IMPORTS -> List.of();
    };
  }

  private Write createWrite(HeavyLoad load) {
    return switch (load) {
      case LARGE_NAMES, RANDOM_BYTES, MANY_ACCOUNTS, MANY_ZONES, HOT_NAME -> createAddressWrite(1);
      case MANY_NAMES -> createAddressWrite(500);
      case REBUILDS -> (client, zoneId, _) -> client.rebuildZone(zoneId).join();
      case IMPORTS ->
          (client, zoneId, _) ->
              client
                  .importZoneFile(zoneId, createZoneFile(), Map.of("allow_mass_deletion", "true"))
                  .required("version")
                  .asLong();
    };
  }

  private ByteSource createZoneFile() {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < run.options.importRecordCount; index++) {
      text.append('n').append(index).append(" 300 A ").append(generateAddress()).append('\n');
    }
    return ByteSource.wrap(text.toString().getBytes(US_ASCII));
  }

  /** Gives the names n0, n1 and so on new addresses. */
  static Write createAddressWrite(int nameCount) {
    return (client, zoneId, domain) ->
        client
            .editRRsets(
                zoneId,
                IntStream.range(0, nameCount)
                    .mapToObj(
                        i -> RRsetEdit.replace("n" + i + "." + domain, "A", 300, generateAddress()))
                    .toList())
            .join();
  }

  /** Writes 60 KB to n0, in strings that begin with {@code randomLength} random characters. */
  private static Write createTextWrite(String type, int randomLength) {
    return (client, zoneId, domain) -> {
      String[] records = new String[RECORDS_PER_LARGE_RRSET];
      byte[] bytes = new byte[randomLength / 4 * 3];
      for (int index = 0; index < records.length; index++) {
        ThreadLocalRandom.current().nextBytes(bytes);
        records[index] =
            '"'
                + BaseEncoding.base64().encode(bytes)
                + "x".repeat(STRING_LENGTH - randomLength)
                + '"';
      }
      return client
          .editRRsets(zoneId, List.of(RRsetEdit.replace("n0." + domain, type, 300, records)))
          .join();
    };
  }

  private static String generateAddress() {
    return InetAddresses.toAddrString(
        InetAddresses.fromInteger(ThreadLocalRandom.current().nextInt()));
  }
}
