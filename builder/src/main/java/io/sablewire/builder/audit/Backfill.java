package io.sablewire.builder.audit;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.prometheus.metrics.core.metrics.Counter;
import io.sablewire.builder.BuildScheduler;
import io.sablewire.builder.BuilderMetrics;
import io.sablewire.builder.BulkPacer;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.Node;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.PostgresSnapshot.ListedDomain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the owned domains that the store lacks or holds at another version, as fast as the store
 * accepts them. A pass starts on request, while an owned partition of a new store is unfilled, or
 * when a random sample finds domains that stay absent. A pass that finds many stale domains starts
 * again after a {@link Prefill}.
 */
final class Backfill implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FILL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PREFILL_INTERVAL = Duration.ofSeconds(1);
  private static final int CONCURRENT_PAGE_READS = 3;
  private static final int SAMPLE_DOMAINS = 64;
  private static final int PAGE_DOMAINS = 2048;

  /** The pacer counts keys, which are unknown until a domain is built. */
  private static final int TYPICAL_DOMAIN_KEYS = 16;

  /** Enough to keep the bulk workers busy; other bulk work waits behind these. */
  private static final int MAX_QUEUED_BUILDS = 8192;

  private final DatabaseScan scan;
  private final StoreClient store;
  private final StoreFill fill;
  private final Prefill prefill;
  private final BuildScheduler scheduler;
  private final BulkPacer pacer;
  private final Counter builtDomains;
  private final BlockingQueue<Boolean> requests = new ArrayBlockingQueue<>(1);
  // The logical partitions in which the current pass has left no domain unserved.
  private final Set<Integer> completePartitions = ConcurrentHashMap.newKeySet();
  private volatile boolean isRunning;

  Backfill(
      DatabaseScan scan,
      StoreClient store,
      StoreFill fill,
      Prefill prefill,
      BuildScheduler scheduler,
      Counter builtDomains,
      BuilderMetrics metrics) {
    this.fill = fill;
    this.scan = scan;
    this.store = store;
    this.scheduler = scheduler;
    pacer = new BulkPacer(store::getLoad);
    this.prefill = prefill;
    this.builtDomains = builtDomains;
    metrics.registerGauge(
        "sablewire_backfill_running",
        "1 while a backfill pass runs or is requested.",
        gauge -> gauge.call(isRunning || !requests.isEmpty() ? 1 : 0));
  }

  /** Requests a pass that starts after this call. */
  void requestPass() {
    requests.offer(true);
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      try {
        StoreFill.Progress progress = fill.readProgress();
        if (!progress.unfilled().isEmpty()) {
          fillPartitions(progress.logId(), progress.unfilled());
          continue;
        }
        List<ListedDomain> absent = findAbsent(sampleDomains());
        // A new zone is absent too, but only until its event is built.
        if (requests.poll(SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS) != null
            || (!findAbsent(absent).isEmpty() && scheduler.getDomainCount() < MAX_QUEUED_BUILDS)) {
          runPass();
        }
      } catch (RuntimeException e) {
        LOG.warn("The backfill failed and will start again: {}", e.toString());
        if (isRunning) {
          requestPass();
        }
        Thread.sleep(SAMPLE_INTERVAL);
      } finally {
        isRunning = false;
      }
    }
  }

  private void fillPartitions(long logId, BitSet unfilled) throws InterruptedException {
    if (scheduler.listOwnedLogicalPartitions().stream().noneMatch(unfilled::get)) {
      Thread.sleep(FILL_INTERVAL);
      return;
    }
    for (Shard shard : listOwnedShards()) {
      // If the database knows an earlier log, the roots restart this one, so that sequences rise.
      var _ = store.confirmHead(scan.readPrimary(shard, PostgresSnapshot::readLogHead));
    }
    runPass();
    List<Integer> filled = completePartitions.stream().filter(unfilled::get).toList();
    if (filled.isEmpty()) {
      Thread.sleep(SAMPLE_INTERVAL);
    } else {
      fill.markFilled(logId, filled);
    }
  }

  private List<Shard> listOwnedShards() {
    return scan.getDatabase().getShards().stream()
        .filter(shard -> scheduler.ownsPartitionOf(shard.getIndex()))
        .toList();
  }

  private List<ListedDomain> sampleDomains() {
    return listOwnedShards().stream()
        .flatMap(
            shard ->
                scan
                    .readSnapshot(shard, snapshot -> snapshot.sampleDomains(SAMPLE_DOMAINS))
                    .stream())
        .toList();
  }

  private List<ListedDomain> findAbsent(List<ListedDomain> domains) {
    return selectOwned(domains, (domain, state) -> domain.version() > 0 && state.batchId() == 0);
  }

  private List<ListedDomain> selectOwned(
      List<ListedDomain> domains, BiPredicate<ListedDomain, DomainState> filter) {
    List<ListedDomain> owned = new ArrayList<>();
    for (ListedDomain domain : domains) {
      if (scheduler.isOwned(domain.name())) {
        owned.add(domain);
      } else {
        markIncomplete(domain);
      }
    }
    if (owned.isEmpty()) {
      return owned;
    }
    List<DomainState> states =
        fill.store()
            .read(StoreReader.Query.ofDomains(0, Lists.transform(owned, ListedDomain::name)))
            .states();
    return IntStream.range(0, owned.size())
        .filter(i -> filter.test(owned.get(i), states.get(i)))
        .mapToObj(owned::get)
        .toList();
  }

  /**
   * Repeats the prefill while it finds work, as when the database is still being loaded. Returns
   * whether it found any.
   */
  private boolean runPrefill() throws InterruptedException {
    boolean hasBuiltRuns = false;
    while (prefill.fillShards(listOwnedShards(), fill.readProgress(), /* isOwner= */ true)
        >= FirstBuilder.PAGE_DOMAINS) {
      hasBuiltRuns = true;
      Thread.sleep(PREFILL_INTERVAL);
    }
    // The other builders probably had as much to do, and may be slower.
    if (hasBuiltRuns) {
      List<Shard> otherShards = new ArrayList<>(scan.getDatabase().getShards());
      otherShards.removeAll(listOwnedShards());
      var _ = prefill.fillShards(otherShards, fill.readProgress(), /* isOwner= */ false);
    }
    return hasBuiltRuns;
  }

  private void runPass() throws InterruptedException {
    isRunning = true;
    boolean prefersPrefill = true;
    while (!tryRunPass(prefersPrefill)) {
      prefersPrefill = runPrefill();
    }
  }

  /** Returns false if {@code prefersPrefill} and the pass has stopped at many stale domains. */
  private boolean tryRunPass(boolean prefersPrefill) throws InterruptedException {
    // The listing starts after every request so far.
    requests.clear();
    List<Integer> partitions = scheduler.listOwnedLogicalPartitions();
    long mapVersion = scan.getDatabase().getPartitionMap().getVersion();
    completePartitions.clear();
    completePartitions.addAll(partitions);
    LOG.info("Starting a backfill of partition_count={}", partitions.size());
    Semaphore permits = new Semaphore(MAX_QUEUED_BUILDS, true);
    AtomicBoolean isStopped = new AtomicBoolean();
    Predicate<List<ListedDomain>> stopsPass =
        stale -> {
          if (prefersPrefill && stale.size() >= FirstBuilder.PAGE_DOMAINS) {
            isStopped.set(true);
          }
          return isStopped.get();
        };
    // Listing a page takes three round trips, and each shard has its own workers.
    List<Callable<Boolean>> tasks =
        Lists.transform(
            scan.getDatabase().getShards(),
            shard -> () -> buildShard(shard, partitions, permits, stopsPass));
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("backfill-", 0).factory())) {
      for (Future<Boolean> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new UncheckedExecutionException(e.getCause());
    }
    permits.acquire(MAX_QUEUED_BUILDS);
    if (isStopped.get()) {
      return false;
    }
    LOG.info("Finished the backfill of partition_count={}", partitions.size());
    if (mapVersion != scan.getDatabase().getPartitionMap().getVersion()) {
      // The listings of both shards can miss a partition that moved between them.
      completePartitions.clear();
      requestPass();
    } else if (!partitions.containsAll(scheduler.listOwnedLogicalPartitions())) {
      requestPass();
    }
    return true;
  }

  private boolean buildShard(
      Shard shard,
      List<Integer> partitions,
      Semaphore permits,
      Predicate<List<ListedDomain>> stopsPass)
      throws InterruptedException {
    List<Integer> listed =
        scan.getDatabase().getPartitionMap().listPartitions(shard.getIndex()).stream()
            .filter(partitions::contains)
            .toList();
    // The store reads of some pages overlap the listing of the next.
    try (Stream<List<ListedDomain>> stalePages =
        Streams.stream(scan.listDomains(shard, listed, PAGE_DOMAINS))
            .gather(Gatherers.mapConcurrent(CONCURRENT_PAGE_READS, this::selectStale))
            .takeWhile(stopsPass.negate())) {
      for (Iterator<List<ListedDomain>> pages = stalePages.iterator(); pages.hasNext(); ) {
        buildDomains(pages.next(), permits);
      }
    }
    return true;
  }

  private List<ListedDomain> selectStale(List<ListedDomain> page) {
    return selectOwned(
        page,
        (domain, state) ->
            state.failure() == null
                && (state.version().number() != domain.version() || isWithheld(state)));
  }

  private void buildDomains(List<ListedDomain> stale, Semaphore permits)
      throws InterruptedException {
    pacer.acquireKeys(TYPICAL_DOMAIN_KEYS * stale.size());
    permits.acquire(stale.size());
    for (ListedDomain domain : stale) {
      var _ =
          scheduler
              .addRepair(domain.name(), Map.of())
              .whenComplete(
                  (state, error) -> {
                    if (error != null || isWithheld(state)) {
                      markIncomplete(domain);
                    }
                    builtDomains.inc(error == null ? 1 : 0);
                    permits.release();
                  });
    }
  }

  /** A failed domain is flagged, and must not keep all others from being served. */
  private static boolean isWithheld(DomainState state) {
    return state.withheldZoneId() != 0 && state.failure() == null;
  }

  private void markIncomplete(ListedDomain domain) {
    completePartitions.remove(Partitions.getPartition(domain.name()));
  }
}
