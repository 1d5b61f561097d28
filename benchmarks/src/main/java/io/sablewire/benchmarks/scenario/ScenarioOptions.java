package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.data.Dataset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that size a scenario. A null value selects the scenario's own default. */
public final class ScenarioOptions {
  @Option(
      names = "--seed",
      description = "Seed of the data and the load. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--zones",
      converter = CountConverter.class,
      description = "Number of small zones; 1k and 1M are accepted. Default: 10k.")
  int zoneCount = 10_000;

  @Option(
      names = "--records",
      converter = CountConverter.class,
      description =
          "Records in the large zone. Default: 1M, or 50k for many-rebuilds; seed creates it only with this option.")
  @Nullable Integer recordCount;

  @Option(
      names = "--mixed-types",
      description =
          "A third of the large zone's records are A; the others AAAA, MX, TXT, CAA, CNAME, SRV and NS.")
  boolean hasMixedTypes;

  @Option(
      names = "--query-rate",
      description =
          "Queries per second on each edge node, which include a probe's polls. Default: 2000 for headline or with --probe-port, otherwise 0.")
  @Nullable Integer queryRate;

  @Option(
      names = "--rate",
      converter = CountConverter.class,
      description =
          "Changes per second of all generators. Default: 920, or 10k for throughput, saturation, backlog and fault.")
  @Nullable Integer rate;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = CountConverter.class,
      description =
          "Length of a timed window. Default: 30, 15 for each step of saturation and load of fairness, 60 for the outage of backlog, or 10 for each fault and dns query mix. For headline, the least length; default: 120.")
  @Nullable Integer durationSeconds;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Untimed load first. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 20;

  @Option(
      names = "--burst-size",
      converter = CountConverter.class,
      description = "Requests in one burst of one second. Default: 10k.")
  int burstSize = 10_000;

  @Option(
      names = "--count",
      converter = CountConverter.class,
      description =
          "Simultaneous bursts (default 1), rebuilds (1000), most steps of saturation (20) or repetitions in width (200).")
  @Nullable Integer count;

  @Option(
      names = "--importers",
      description =
          "Zones of --import-records that mixed imports continuously. Default: ${DEFAULT-VALUE}.")
  int importerCount = 8;

  @Option(
      names = "--import-records",
      description = "Records in each zone of --importers. Default: ${DEFAULT-VALUE}.")
  int importRecordCount = 30_000;

  @Option(
      names = "--giants",
      description =
          "Zones of --records that mixed imports continuously. Default: ${DEFAULT-VALUE}.")
  int giantCount = 2;

  @Option(
      names = "--heavy-loads",
      split = ",",
      paramLabel = "LOAD",
      description = "The loads of fairness. Default: ${COMPLETION-CANDIDATES}.")
  List<FairnessScenario.HeavyLoad> heavyLoads = new ArrayList<>();

  @Option(
      names = "--generator",
      paramLabel = "NUMBER/COUNT",
      converter = GeneratorShare.Converter.class,
      description = "Sends one share of --rate, beside other generators. Only the first verifies.")
  GeneratorShare generator = GeneratorShare.SOLE;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description =
          "Start of the warm-up of throughput and saturation; the same for all generators.")
  @Nullable Long startEpochSeconds;

  @Option(
      names = "--probe-port",
      description = "Port of 'bench probe' on every host. Default: nodes are polled from here.")
  int probePort;

  @Option(
      names = "--joining-nodes",
      description =
          "The load starts without this many edge nodes at the end of cluster.json. Each is timed from its first answer.")
  int joiningNodeCount;

  @Option(
      names = "--victims",
      split = ",",
      paramLabel = "ROLE|NODE",
      description =
          "Nodes that fail in turn. Default: api,builder,edge,log,database for fault; none for headline, zone-file and full-build.")
  List<String> victims = new ArrayList<>();

  @Option(names = "--pause", description = "Pauses victims with SIGSTOP instead of killing them.")
  boolean pausesVictims;

  @Option(
      names = "--request-timeout",
      paramLabel = "MS",
      converter = CountConverter.class,
      description =
          "Time before a write is repeated on another node. Default: 10000, or 1500 with --pause.")
  @Nullable Integer requestTimeoutMillis;

  @Option(
      names = "--visibility-timeout",
      paramLabel = "SECONDS",
      converter = CountConverter.class,
      description = "Time after which latency is infinite. Default: ${DEFAULT-VALUE}.")
  int visibilityTimeoutSeconds = 60;

  @Option(
      names = "--poll-interval",
      paramLabel = "MICROSECONDS",
      converter = CountConverter.class,
      description = "Shortest time between polls of one change. Default: ${DEFAULT-VALUE}.")
  int pollIntervalMicros = 500;

  @Option(
      names = "--timed-rate",
      converter = CountConverter.class,
      description =
          "Most changes per second of one stream that are timed. Polling for more loads the edge nodes. Default: ${DEFAULT-VALUE}.")
  int maxTimedRate = 250;

  @Option(
      names = "--subtract-network-delay",
      description = "Subtracts half of each edge node's lowest round trip from its latency.")
  boolean subtractsNetworkDelay;

  @Option(
      names = "--no-verify",
      description = "Skips the final byte comparison of edge nodes and database.")
  boolean skipsVerify;

  /** Parses a positive integer with an optional suffix k or M. */
  static final class CountConverter implements ITypeConverter<Integer> {
    private static final Pattern COUNT = Pattern.compile("([1-9][0-9]{0,8})([kKmM]?)");

    @Override
    public Integer convert(String text) {
      Matcher matcher = COUNT.matcher(text);
      if (matcher.matches()) {
        long count =
            Long.parseLong(matcher.group(1))
                * switch (matcher.group(2)) {
                  case "" -> 1;
                  case "k", "K" -> 1000;
                  default -> 1_000_000;
                };
        if (count <= Integer.MAX_VALUE) {
          return (int) count;
        }
      }
      throw new TypeConversionException(
          "'%s' is not a count from 1 to 2147M, such as 920, 10k or 60M".formatted(text));
    }
  }

  public Dataset createDataset() {
    return new Dataset(seed, zoneCount);
  }

  int getRate(int defaultRate) {
    return Objects.requireNonNullElse(rate, defaultRate);
  }

  int getQueryRate(boolean isHeadline) {
    return Objects.requireNonNullElse(queryRate, isHeadline || probePort != 0 ? 2000 : 0);
  }

  int getCount(int defaultCount) {
    return Objects.requireNonNullElse(count, defaultCount);
  }

  int getRecordCount(int defaultCount) {
    return Objects.requireNonNullElse(recordCount, defaultCount);
  }

  Duration getDuration(int defaultSeconds) {
    return Duration.ofSeconds(Objects.requireNonNullElse(durationSeconds, defaultSeconds));
  }

  Duration getRequestTimeout() {
    return Duration.ofMillis(
        Objects.requireNonNullElse(requestTimeoutMillis, pausesVictims ? 1500 : 10_000));
  }
}
