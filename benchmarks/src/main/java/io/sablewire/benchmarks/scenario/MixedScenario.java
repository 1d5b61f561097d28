package io.sablewire.benchmarks.scenario;

import com.google.common.util.concurrent.Futures;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.Field;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Register;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Many kinds of change at once, beside continuous imports of medium and giant zones. */
final class MixedScenario {
  private static final int HOT_ZONE_COUNT = 3;
  private static final Duration TRANSIENT_LIFETIME = Duration.ofSeconds(10);

  private final BenchRun run;
  private final List<ChangeStream> streams = new ArrayList<>();
  private final AtomicBoolean isStopped = new AtomicBoolean();

  MixedScenario(BenchRun run) {
    this.run = run;
  }

  void runMixed() throws IOException, InterruptedException {
    if (!run.target.supportsSettings()) {
      throw new UsageException("This scenario needs --target sablewire");
    }
    run.seedDataset();
    List<SeededZone> hotZones = new ArrayList<>();
    for (int i = 0; i < HOT_ZONE_COUNT; i++) {
      hotZones.add(LargeZone.load(run, run.dataset.defineZone("hot" + i, 1000)).zone());
    }
    List<LargeZone> importedZones = new ArrayList<>();
    for (int i = 0; i < run.options.importerCount; i++) {
      importedZones.add(
          LargeZone.open(
              run, run.dataset.defineZone("imported" + i, run.options.importRecordCount)));
    }
    for (int i = 0; i < run.options.giantCount; i++) {
      importedZones.add(LargeZone.open(run, LargeZone.defineGiant(run, "giant" + i)));
    }
    startStreams(run.createDriver(), hotZones);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> importedRecordCounts =
          importedZones.stream()
              .map(zone -> executor.submit(() -> importRepeatedly(zone)))
              .toList();
      try {
        LoadScenarios.measureConstantLoad(run, streams);
      } finally {
        isStopped.set(true);
      }
      run.report.addResult(
          "imported_records", importedRecordCounts.stream().mapToLong(Futures::getUnchecked).sum());
    }
  }

  private void startStreams(LoadDriver driver, List<SeededZone> hotZones) {
    Function<RandomGenerator, SeededZone> anyZone = run.dataset::sampleZone;
    double rate = run.options.getRate(LoadScenarios.STEADY_RATE);
    // Names that an earlier run created and did not delete must not recur.
    long firstIndex = ThreadLocalRandom.current().nextLong(1L << 40);
    streams.add(driver.startStream("addresses", 0.25 * rate, Workload.editRecords(anyZone)));
    streams.add(driver.startStream("other_types", 0.2 * rate, Workload.editOtherTypes(anyZone)));
    streams.add(driver.startStream("batches", 0.03 * rate, Workload.editBatches(anyZone)));
    streams.add(driver.startStream("settings", 0.1 * rate, Workload.flipSettings(anyZone)));
    streams.add(
        driver.startStream(
            "hot_zones",
            0.25 * rate,
            Workload.editRecords(random -> hotZones.get(random.nextInt(HOT_ZONE_COUNT)))));
    startTransients(
        driver,
        "challenges",
        0.15 * rate,
        index ->
            new Register(
                anyZone.apply(new SplittableRandom(index)), Field.CHALLENGE, firstIndex + index));
    startTransients(
        driver,
        "zones",
        0.02 * rate,
        index ->
            Register.ofSetting(
                run.dataset.defineZone("new" + (firstIndex + index), 0), Field.ZONE));
  }

  private void startTransients(
      LoadDriver driver, String name, double rate, LongFunction<Register> registers) {
    long liveCount = (long) Math.ceil(rate / 2 * TRANSIENT_LIFETIME.toSeconds());
    streams.add(driver.startStream(name, rate, Workload.createAndDelete(registers, liveCount)));
  }

  /** Replaces every record of the zone until the run ends, and returns how many it imported. */
  private long importRepeatedly(LargeZone initial) throws IOException, InterruptedException {
    LargeZone current = initial;
    long recordCount = 0;
    do {
      current = current.getNextRevision();
      current.importFile(run).waitUntilVisible();
      recordCount += current.zone().recordCount();
    } while (!isStopped.get());
    current.checkRevisionServed(run);
    return recordCount;
  }
}
