package io.sablewire.benchmarks.edge;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.common.net.HostAndPort;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times one relay below a root without an origin, in an open loop (docs/benchmarks.md). */
@Command(
    name = "relay",
    description =
        "Measures the latency and CPU time of one relay, which may be short of CPU and memory.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class RelayCommand implements Callable<Integer> {
  private static final Duration TICK = Duration.ofNanos(200_000);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  /** The load continues this long after the last timed edit, unless all are visible. */
  private static final Duration VISIBILITY_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_FRAME_EDITS = 1000;

  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, description = "Keeps the seeded store between runs.")
  private Path directory;

  @Option(names = "--zones")
  private int zoneCount = 2_000_000;

  @Option(names = "--rate", description = "Edits per second.")
  private int editRate = 920;

  @Option(names = "--frame-rate", description = "Frames of edits per second.")
  private int frameRate = 300;

  @Option(names = "--timed-rate", description = "Edits per second that DNS queries time.")
  private int timedRate = 20;

  @Option(names = "--query-rate", description = "Other queries per second.")
  private int queryRate;

  @Option(names = "--import-names", description = "Names of one further batch in each second.")
  private int importNameCount;

  @Option(names = "--cpus", description = "The relay's CPUs, as for taskset.")
  private String cpus = "0,1";

  @Option(names = "--competitors", description = "Busy loops on those CPUs, after the warm-up.")
  private int competitorCount;

  @Option(names = "--cache-megabytes", description = "The relay's flag.")
  private int cacheMegabytes = 64;

  @Option(names = "--evict", description = "Keep the relay's store out of the page cache.")
  private boolean evictsPages;

  @Option(names = "--warmup", description = "Seconds.")
  private int warmupSeconds = 30;

  @Option(names = "--duration", description = "Seconds.")
  private int durationSeconds = 30;

  @Option(names = "--base-port", description = "The first of four ports.")
  private int basePort = 8400;

  @Override
  public Integer call() throws IOException {
    if (zoneCount < 1 || editRate < 1 || frameRate < 1 || durationSeconds < 1 || timedRate < 1) {
      throw new UsageException(
          "--zones, --rate, --frame-rate, --timed-rate and --duration must be positive");
    }
    Dataset dataset = new Dataset(1, zoneCount);
    SyntheticEdits edits = new SyntheticEdits(dataset);
    Path seed = ensureSeeded(edits);
    Token token = Token.generate();
    HostAndPort rootAddress = HostAndPort.fromParts("127.0.0.1", basePort);
    try (SyntheticRoot root = new SyntheticRoot(copyReplica(seed, "root"), rootAddress, token);
        RelayProcess relay =
            new RelayProcess(
                copyReplica(seed, "relay"),
                rootAddress,
                token,
                basePort + 1,
                cpus,
                cacheMegabytes);
        RelayQueries queries = new RelayQueries(dataset, relay.dnsAddress)) {
      Thread cleanup = new Thread(relay::close);
      Runtime.getRuntime().addShutdownHook(cleanup);
      awaitServing(dataset, queries);
      if (evictsPages) {
        relay.startEviction();
      }
      runLoad(root, edits, queries, Duration.ofSeconds(warmupSeconds), true);
      var _ = queries.takeLatenciesMillis();
      var _ = root.takeConfirmationMillis();
      relay.startCompetitors(competitorCount, cpus);
      Multiset<String> startMicros = relay.measureThreadMicros();
      long startAnswerCount = queries.getAnsweredCount();
      runLoad(root, edits, queries, Duration.ofSeconds(durationSeconds), true);
      Multiset<String> micros =
          Multisets.copyHighestCountFirst(
              Multisets.difference(relay.measureThreadMicros(), startMicros));
      long answerCount = queries.getAnsweredCount() - startAnswerCount;
      runLoad(root, edits, queries, VISIBILITY_TIMEOUT, false);
      printResult(
          queries.takeLatenciesMillis(), root.takeConfirmationMillis(), micros, answerCount);
    } finally {
      Directories.deleteDirectory(directory.resolve("root"));
      Directories.deleteDirectory(directory.resolve("relay/replica"));
    }
    return 0;
  }

  private Path ensureSeeded(SyntheticEdits edits) throws IOException {
    Path seed = directory.resolve("seed-" + zoneCount);
    if (!Files.exists(seed)) {
      Path partial = Files.createDirectories(directory).resolve("seed-partial");
      Directories.deleteDirectory(partial);
      try (EdgeStore store = new EdgeStore(partial, new RocksSettings(1L << 30, 1L << 30, false))) {
        store.ensureOpen();
        edits.seedStore(store);
      }
      Files.move(partial, seed);
    }
    return seed;
  }

  /** Returns the new data directory of the node {@code name}. */
  private Path copyReplica(Path seed, String name) throws IOException {
    Directories.deleteDirectory(directory.resolve(name));
    Path replica = Files.createDirectories(directory.resolve(name).resolve("replica"));
    for (Path file : MoreFiles.listFiles(seed)) {
      Files.copy(file, replica.resolve(file.getFileName()));
    }
    return directory.resolve(name);
  }

  private void awaitServing(Dataset dataset, RelayQueries queries) throws IOException {
    long startNanos = System.nanoTime();
    queries.startProbe(dataset.getZone(0).getOwnerName(0), startNanos);
    while (queries.hasOpenProbes()) {
      if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new IOException(
            "The relay does not answer: see " + directory.resolve("relay/output.log"));
      }
      queries.pollProbes();
      LockSupport.parkNanos(TICK.toNanos());
    }
  }

  /** Unless {@code isTimed}, it starts no probes and returns once none is open. */
  private void runLoad(
      SyntheticRoot root,
      SyntheticEdits edits,
      RelayQueries queries,
      Duration duration,
      boolean isTimed)
      throws IOException {
    long startNanos = System.nanoTime();
    long frameCount = 0;
    long editCount = 0;
    long queryCount = 0;
    long importCount = 0;
    for (double seconds = 0;
        seconds < duration.toSeconds() && (isTimed || queries.hasOpenProbes());
        seconds = (System.nanoTime() - startNanos) / 1e9) {
      for (; frameCount < seconds * frameRate; frameCount++) {
        List<EdgeBatch> batches = new ArrayList<>();
        for (;
            editCount < frameCount * editRate / frameRate && batches.size() < MAX_FRAME_EDITS;
            editCount++) {
          SyntheticEdits.Edit edit = edits.createEdit();
          batches.add(edit.batch());
          if (isTimed && editCount % Math.ceilDiv(editRate, timedRate) == 0) {
            queries.startProbe(
                edit.zone().getOwnerName(edit.nameIndex()),
                startNanos + frameCount * 1_000_000_000 / frameRate);
          }
        }
        root.appendFrame(SyntheticEdits.encodeFrame(batches));
      }
      if (importNameCount > 0 && importCount < seconds) {
        byte[] payload = StoreCodec.encodeRecord(edits.createImport(importNameCount));
        Frames.encodeFrames(payload, startNanos + importCount++).forEach(root::appendFrame);
      }
      for (; queryCount < seconds * queryRate; queryCount++) {
        queries.sendLoadQuery();
      }
      queries.pollProbes();
      LockSupport.parkNanos(TICK.toNanos());
    }
  }

  private void printResult(
      List<Double> latenciesMillis,
      List<Double> confirmationMillis,
      Multiset<String> micros,
      long answerCount) {
    double editCount = (double) editRate * durationSeconds;
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "CPU per edit by thread, in us: %s%n"
                + "RESULT scenario=relay p50_ms=%.1f p99_ms=%.1f confirmed_p50_ms=%.1f confirmed_p99_ms=%.1f"
                + " answers_per_s=%d cores=%.3f cpu_us_per_edit=%.1f%n",
            micros.entrySet().stream()
                .limit(10)
                .map(
                    entry ->
                        String.format(
                            Locale.ROOT,
                            "%s %.1f",
                            entry.getElement(),
                            entry.getCount() / editCount))
                .collect(joining(", ")),
            Quantiles.median().compute(latenciesMillis),
            Quantiles.percentiles().index(99).compute(latenciesMillis),
            Quantiles.median().compute(confirmationMillis),
            Quantiles.percentiles().index(99).compute(confirmationMillis),
            answerCount / durationSeconds,
            micros.size() / 1e6 / durationSeconds,
            micros.size() / editCount);
  }
}
