package io.sablewire.benchmarks.scenario;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiException;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.launcher.local.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Zones outside the data set, and an untimed closed-loop load on them that obeys Retry-After. */
final class HeavyAccount implements AutoCloseable {
  private static final int MAX_CONNECTIONS_PER_NODE = 8192;

  /** Each request scans its loop's connections, so fewer loops would limit a flood. */
  private static final int EVENT_LOOP_COUNT = 16;

  private final SablewireTarget sablewire;
  private final List<SeededZone> zones;
  private final ApiClient client;
  private final Map<SeededZone, Long> savedVersions = new ConcurrentHashMap<>();

  /** Sends one write to a zone, and returns its version. */
  @FunctionalInterface
  interface Write {
    long sendWrite(ApiClient client, String zoneId, String domain) throws IOException;
  }

  record Counts(long savedCount, long refusedCount) {}

  /** With several accounts, the requests carry the operator's token. */
  HeavyAccount(BenchRun run, String label, int zoneCount, int accountCount) {
    sablewire = run.getSablewire();
    zones =
        IntStream.range(0, zoneCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    256,
                    index -> {
                      SeededZone zone =
                          new SeededZone(
                              run.dataset.defineZone(label + index, 0).name(),
                              "bench-%s-%d".formatted(label, index % accountCount),
                              -1,
                              0,
                              0);
                      sablewire.createZone(zone);
                      return zone;
                    }))
            .toList();
    ClusterFile cluster = sablewire.getController().readClusterFile();
    client =
        new ApiClient(
            cluster.apiUrls(),
            accountCount > 1 ? cluster.operatorToken() : createToken(zones.getFirst().account()),
            ClientOptions.DEFAULT
                .withRetries(true, false)
                .withConcurrency(EVENT_LOOP_COUNT, MAX_CONNECTIONS_PER_NODE)
                .withCaFile(cluster.tlsCa() == null ? null : Path.of(cluster.tlsCa())));
  }

  private String createToken(String account) {
    return sablewire
        .getClient()
        .fetchJson(new ApiRequest("POST", "/v1/accounts/" + account + "/tokens", Map.of()))
        .join()
        .required("token")
        .asText();
  }

  /** Saves one write in each zone, and waits until the edge has them. */
  void prepareZones(Write write, int concurrency) {
    var _ =
        sendWrites(write, concurrency, Double.MAX_VALUE, BenchRun.SEEDING_TIMEOUT, zones.size());
    waitUntilInSync();
  }

  /** Writes to the zones in turn, at most {@code rate} times a second. */
  Counts sendWrites(Write write, int concurrency, double rate, Duration duration) {
    return sendWrites(write, concurrency, rate, duration, Long.MAX_VALUE);
  }

  private Counts sendWrites(
      Write write, int concurrency, double rate, Duration duration, long maxCount) {
    long endNanos = System.nanoTime() + duration.toNanos();
    RateLimiter limiter = RateLimiter.create(rate);
    AtomicLong nextIndex = new AtomicLong();
    LongAdder savedCount = new LongAdder();
    LongAdder refusedCount = new LongAdder();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> senders =
          IntStream.range(0, concurrency)
              .mapToObj(
                  _ ->
                      executor.submit(
                          () -> {
                            long index = nextIndex.getAndIncrement();
                            while (index < maxCount && System.nanoTime() - endNanos < 0) {
                              var _ = limiter.acquire();
                              if (trySave(write, zones.get((int) (index % zones.size())))) {
                                savedCount.increment();
                                index = nextIndex.getAndIncrement();
                              } else {
                                refusedCount.increment();
                                Thread.sleep(ThreadLocalRandom.current().nextLong(1000, 1500));
                              }
                            }
                            return true;
                          }))
              .toList();
      senders.forEach(Futures::getUnchecked);
    }
    return new Counts(savedCount.sum(), refusedCount.sum());
  }

  /** Returns false after a 429, or the 409 of a zone that another sender still imports. */
  private boolean trySave(Write write, SeededZone zone) throws IOException {
    try {
      long version = write.sendWrite(client, sablewire.getZoneId(zone), zone.name());
      savedVersions.merge(zone, version, Math::max);
      return true;
    } catch (CompletionException | ApiException e) {
      if ((e instanceof ApiException ? e : e.getCause()) instanceof ApiException refusal
          && (refusal.getStatus() == 429 || refusal.getStatus() == 409)) {
        return false;
      }
      throw e;
    }
  }

  /** Waits for the last write of up to 200 of the zones. */
  void waitUntilInSync() {
    savedVersions.entrySet().stream()
        .limit(200)
        .forEach(saved -> sablewire.waitUntilInSync(saved.getKey(), saved.getValue()));
    savedVersions.clear();
  }

  @Override
  public void close() {
    client.close();
  }
}
