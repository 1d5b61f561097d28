package io.sablewire.benchmarks.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.GroupCommitWriter;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.zonedb.ZoneDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.xbill.DNS.Type;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the API nodes' writers inside this process, on a local cluster's database and Kafka. */
@Command(
    name = "write-path",
    description = "Measures group commit and publishing alone, open loop and without HTTP.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class WritePathCommand implements Callable<Integer> {
  private static final int WARM_UP_RATE = 20_000;

  @Option(names = "--dir", description = "The cluster directory.")
  private Path directory = Path.of(ClusterFile.DEFAULT_DIRECTORY);

  @Option(names = "--rates", split = ",", description = "Edits per second, one run each.")
  private List<Integer> rates = List.of(920, 10_000, 50_000);

  @Option(names = "--seconds", description = "The length of each run.")
  private int runSeconds = 10;

  @Option(names = "--warm-up-seconds", description = "The length of a first run at 20,000/s.")
  private int warmUpSeconds = 10;

  @Option(names = "--zones", description = "Zones to create, chosen with Zipf frequencies.")
  private int zoneCount = 50_000;

  @Option(names = "--names", description = "Names in each zone among which an edit chooses.")
  private int nameCount = 1000;

  @Option(names = "--writers", description = "Writers, each like one API node, used round robin.")
  private int writerCount = 2;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final List<ZoneWriter> writers = new ArrayList<>();
  private final List<Zone> zones = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Override
  public Integer call() throws Exception {
    ClusterFile cluster = ClusterFile.read(directory);
    try (Closer closer = Closer.create()) {
      for (int i = 0; i < writerCount; i++) {
        ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls());
        closer.register(database::close);
        database.awaitSchema();
        ChangeLogProducer log = ChangeLogProducer.open(cluster.createKafkaOptions(), "bench-" + i);
        closer.register(log::close);
        GroupCommitWriter writer =
            new GroupCommitWriter(
                database,
                log,
                i == 0 ? registry : new PrometheusRegistry(),
                new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
                GroupCommitWriter.Limits.createDefault(database.getShards().size()));
        closer.register(writer::close);
        writers.add(writer);
      }
      createZones();
      System.out.println("warm-up " + runLoad(WARM_UP_RATE, warmUpSeconds));
      for (int rate : rates) {
        System.out.println(runLoad(rate, runSeconds));
      }
    }
    return 0;
  }

  private void createZones() {
    String suffix = ".w" + System.currentTimeMillis() + ".test";
    List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
    for (int i = 0; i < zoneCount; i++) {
      replies.add(
          writers
              .getLast()
              .submit(
                  new WriteRequest.CreateZone(
                      DnsName.parse("z" + i + suffix),
                      "bench",
                      ZoneStatus.ACTIVE,
                      JsonNodeFactory.instance.objectNode())));
      if (replies.size() == 2000 || i == zoneCount - 1) {
        replies.forEach(reply -> zones.add(reply.join().zone()));
        replies.clear();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback counts each outcome.
  private String runLoad(int rate, int seconds) throws InterruptedException {
    Map<String, Double> before = readMetrics();
    int count = rate * seconds;
    double[] latenciesMs = new double[count];
    CountDownLatch finished = new CountDownLatch(count);
    long startNanos = System.nanoTime();
    for (int i = 0; i < count; i++) {
      int index = i;
      WriteRequest request = createEdit();
      long scheduledNanos = startNanos + i * SECONDS.toNanos(1) / rate;
      while (scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      writers
          .get(i % writerCount)
          .submit(request)
          .whenComplete(
              (_, error) -> {
                latenciesMs[index] =
                    error == null
                        ? (System.nanoTime() - scheduledNanos) / 1e6
                        : Double.POSITIVE_INFINITY;
                finished.countDown();
              });
    }
    finished.await();
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long savedCount = Arrays.stream(latenciesMs).filter(Double::isFinite).count();
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 99, 100).compute(latenciesMs);
    return "rate=%d failed=%d saved/s=%.0f ms: p50=%.2f p99=%.2f max=%.0f | %s"
        .formatted(
            rate,
            count - savedCount,
            savedCount / elapsedSeconds,
            percentiles.get(50),
            percentiles.get(99),
            percentiles.get(100),
            describeStages(before));
  }

  private WriteRequest createEdit() {
    Zone zone = zones.get((int) Randomness.sampleZipf(random, zoneCount));
    NameKey label = DnsName.parse("n" + random.nextInt(nameCount)).key();
    RRset rrset = new RRset(Type.A, 60, List.of(Bytes.wrap(Ints.toByteArray(random.nextInt()))));
    return new WriteRequest.PatchRRsets(
        new ZoneTarget(zone.id(), null)
            .withGuard(new RetryGuard(RetryGuard.generateRequestId(), RetryGuard.NO_DEADLINE)),
        List.of(new WriteRequest.RRsetPatch(zone.domain().resolve(label), Type.A, rrset)));
  }

  /** Returns the first writer's mean stage times and counters since {@code before}. */
  private String describeStages(Map<String, Double> before) {
    Map<String, Double> delta = readMetrics();
    delta.replaceAll((name, value) -> value - before.getOrDefault(name, 0.0));
    StringBuilder text = new StringBuilder("mean ms:");
    for (String stage : List.of("queue", "lock", "read", "validate", "commit", "publish")) {
      double mean = delta.getOrDefault(stage, 0.0) / delta.getOrDefault(stage + "_count", 0.0);
      text.append(" %s=%.2f".formatted(stage, mean * 1e3));
    }
    for (String counter : List.of("changes", "transactions", "lock_skips", "retries")) {
      text.append(" %s=%.0f".formatted(counter, delta.get("sablewire_write_" + counter)));
    }
    return text.toString();
  }

  private Map<String, Double> readMetrics() {
    Map<String, Double> values = new TreeMap<>();
    for (MetricSnapshot metric : registry.scrape()) {
      if (metric instanceof HistogramSnapshot histogram) {
        for (var point : histogram.getDataPoints()) {
          String stage = point.getLabels().getValue(0);
          values.put(stage, point.getSum());
          values.put(stage + "_count", (double) point.getCount());
        }
      } else if (metric instanceof CounterSnapshot counter) {
        values.put(
            counter.getMetadata().getName(),
            counter.getDataPoints().stream().mapToDouble(point -> point.getValue()).sum());
      }
    }
    return values;
  }
}
