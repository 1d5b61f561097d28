package io.sablewire.builder.audit;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.PostgresSnapshot.ListedDomain;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds long runs of domains that the store lacks, in the order of their zone ids. That is the
 * order of their rows and of their edge keys. It may leave any domain out: a {@link Backfill} pass
 * follows, and only that marks partitions as filled.
 *
 * <p>A run starts where the last one reached the shard's end, or at a random absent domain, and
 * ends at a page that is mostly built. Builders thus share a shard without coordination. See
 * journal/fill-speed.md.
 */
final class Prefill {
  private static final Logger LOG = LoggerFactory.getLogger(Prefill.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final int WORKERS_PER_SHARD = 6;
  private static final int LISTED_ZONES = 8 * FirstBuilder.PAGE_DOMAINS;
  private static final long HEAP_BYTES_PER_PAGE = 128 << 20;

  /** This many samples in a row miss a tenth of a shard with a probability of 3%. */
  private static final int MAX_FAILED_SAMPLES = 32;

  private final DatabaseScan scan;
  private final SnapshotSource snapshots =
      new SnapshotSource("prefill", WORKERS_PER_SHARD, READ_TIMEOUT);
  private final StoreClient client;
  private final StoreReader store;
  private final FirstBuilder builder;
  private final FillAppender appender;
  private final IntConsumer progressListener;
  private final Semaphore pagePermits =
      new Semaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PAGE, 2, 12), true);
  // By shard index: the last zone of the latest run that reached the shard's end.
  private final Map<Integer, Long> endZoneIds = new ConcurrentHashMap<>();
  private long logId;

  /** {@code scan} may read standbys. {@code progressListener} gets counts of appended batches. */
  Prefill(
      DatabaseScan scan,
      StoreClient client,
      StoreReader store,
      FirstBuilder builder,
      FillAppender appender,
      IntConsumer progressListener) {
    this.scan = scan;
    this.client = client;
    this.store = store;
    this.builder = builder;
    this.appender = appender;
    this.progressListener = progressListener;
  }

  /** Fills {@code shards} side by side, and returns the number of batches that it appended. */
  long fillShards(List<Shard> shards, StoreFill.Progress progress, boolean isOwner)
      throws InterruptedException {
    if (logId != progress.logId()) {
      logId = progress.logId();
      endZoneIds.clear();
    }
    boolean isServing = progress.unfilled().isEmpty();
    return sumResults(Lists.transform(shards, shard -> () -> fillShard(shard, isServing, isOwner)));
  }

  private long fillShard(Shard shard, boolean isServing, boolean isOwner)
      throws InterruptedException {
    long batchCount = 0;
    try {
      // If the database knows an earlier log, the roots restart this one, so that sequences rise.
      var _ = client.confirmHead(scan.readPrimary(shard, PostgresSnapshot::readLogHead));
      if (isOwner) {
        batchCount = fillRun(shard, endZoneIds.getOrDefault(shard.getIndex(), 0L), isServing);
      }
      for (int failureCount = 0; failureCount < MAX_FAILED_SAMPLES; ) {
        OptionalLong zoneId = sampleAbsentZone(shard);
        long runCount = zoneId.isEmpty() ? 0 : fillRun(shard, zoneId.getAsLong() - 1, isServing);
        batchCount += runCount;
        failureCount = runCount >= FirstBuilder.PAGE_DOMAINS ? 0 : failureCount + 1;
      }
    } catch (RuntimeException e) {
      LOG.warn("The prefill of shard={} ends early: {}", shard.getIndex(), e.toString());
    }
    if (batchCount > 0) {
      LOG.info(
          "Prefilled shard={} domain_count={} is_owner={}", shard.getIndex(), batchCount, isOwner);
    }
    return batchCount;
  }

  private OptionalLong sampleAbsentZone(Shard shard) {
    List<ListedDomain> sample = scan.readSnapshot(shard, snapshot -> snapshot.sampleDomains(1));
    if (sample.isEmpty()) {
      return OptionalLong.empty();
    }
    ListedDomain domain = sample.getFirst();
    DomainState state =
        store.read(StoreReader.Query.ofDomains(0, List.of(domain.name()))).states().getFirst();
    if (state.batchId() != 0) {
      return OptionalLong.empty();
    }
    List<ZoneSnapshot.ChangeQuery> queries =
        List.of(new ZoneSnapshot.ChangeQuery(domain.name(), domain.version()));
    return scan
        .readSnapshot(shard, snapshot -> snapshot.readDomains(queries, Map.of()))
        .getFirst()
        .zones()
        .stream()
        .mapToLong(Zone::id)
        .min();
  }

  private long fillRun(Shard shard, long afterZoneId, boolean isServing)
      throws InterruptedException {
    ZoneCursor cursor = new ZoneCursor(afterZoneId, id -> listZones(shard, id));
    // One page suffices to find that a run is built.
    long batchCount = fillPage(shard, cursor, isServing);
    if (batchCount > 0) {
      batchCount +=
          sumResults(
              Collections.nCopies(WORKERS_PER_SHARD, () -> fillPages(shard, cursor, isServing)));
    }
    if (cursor.hasReachedEnd()) {
      endZoneIds.merge(shard.getIndex(), cursor.getLastZoneId(), Math::max);
    }
    return batchCount;
  }

  private NavigableMap<Long, DnsName> listZones(Shard shard, long afterZoneId) {
    return scan.readSnapshot(
        shard,
        snapshot ->
            new TreeMap<>(
                snapshot.findZoneDomains(snapshot.listZoneIds(afterZoneId, LISTED_ZONES))));
  }

  private long fillPages(Shard shard, ZoneCursor cursor, boolean isServing)
      throws InterruptedException {
    long batchCount = 0;
    for (int count; (count = fillPage(shard, cursor, isServing)) > 0; ) {
      batchCount += count;
    }
    return batchCount;
  }

  /** Stops {@code cursor} after a failure, or if less than half of the page was absent. */
  private int fillPage(Shard shard, ZoneCursor cursor, boolean isServing)
      throws InterruptedException {
    pagePermits.acquire();
    boolean continuesRun = false;
    try {
      List<DnsName> page = cursor.takePage();
      List<EdgeBatch> batches = builder.buildDomains(page, () -> snapshots.openOnPrimary(shard));
      appender.appendBatches(batches, isServing);
      progressListener.accept(batches.size());
      continuesRun = 2 * batches.size() >= page.size();
      return batches.size();
    } finally {
      if (!continuesRun) {
        cursor.stop();
      }
      pagePermits.release();
    }
  }

  private static long sumResults(List<Callable<Long>> tasks) throws InterruptedException {
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("prefill").factory())) {
      long sum = 0;
      for (Future<Long> result : executor.invokeAll(tasks)) {
        sum += result.get();
      }
      return sum;
    } catch (ExecutionException e) {
      throw new UncheckedExecutionException(e.getCause());
    }
  }
}
