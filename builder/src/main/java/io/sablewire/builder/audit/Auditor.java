package io.sablewire.builder.audit;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.sablewire.builder.BuildScheduler;
import io.sablewire.builder.BuilderMetrics;
import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.audit.RangeComparer;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LogHead;
import io.sablewire.runtime.Node;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the owned domains with a full rebuild at a steady rate, and reports and repairs drift.
 * It only finds keys: an ordinary guarded build re-reads and writes them.
 */
public final class Auditor implements Node.Task, AuditListener {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  // Small reads, so that the audit adds no bursts to the latency of edits.
  private static final int GROUP_DOMAINS = 64;
  private static final int STEP_ROWS = 1024;
  private static final int MAX_QUEUED_REPAIRS = 16;

  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(10);

  private final DatabaseScan scan;
  private final StoreClient store;
  private final BuildScheduler scheduler;
  private final Duration interval;
  private final RateLimiter keyRate;
  private final RateLimiter logRate = RateLimiter.create(10);
  private final Semaphore repairPermits = new Semaphore(MAX_QUEUED_REPAIRS);
  private final Counter comparedKeys;
  private final Counter driftedKeys;
  private final Counter invalidDomains;
  private final Counter passes;

  private Auditor(
      DatabaseScan scan,
      StoreClient store,
      BuildScheduler scheduler,
      BuilderMetrics metrics,
      AuditOptions options) {
    this.scan = scan;
    this.store = store;
    this.scheduler = scheduler;
    interval = Duration.ofSeconds(options.intervalSeconds);
    keyRate = RateLimiter.create(options.keysPerSecond);
    comparedKeys =
        metrics.createCounter("sablewire_audit_keys_total", "Edge keys that the auditor read.");
    driftedKeys =
        metrics.createCounter(
            "sablewire_audit_drift_keys_total", "Edge keys that differed from a full rebuild.");
    invalidDomains =
        metrics.createCounter(
            "sablewire_audit_invalid_domains_total", "Audits of domains whose rows are malformed.");
    passes =
        metrics.createCounter("sablewire_audit_passes_total", "Completed passes of the auditor.");
  }

  /** Starts the auditor and the backfill, and serves {@code POST /v1/backfill}. */
  public static void startThreads(
      Node node,
      ZoneDatabase database,
      StoreClient store,
      StoreReader monotonicStore,
      BatchBuilder batchBuilder,
      EdgeLogWriter log,
      BuildScheduler scheduler,
      BuilderMetrics metrics,
      AuditOptions options) {
    SnapshotSource snapshots = new SnapshotSource("audit", 3, READ_TIMEOUT);
    DatabaseScan scan = new DatabaseScan(database, snapshots, snapshots::openPreferringStandby);
    // A standby's listing could lack a saved domain, whose partition would then count as filled.
    DatabaseScan primaryScan = new DatabaseScan(database, snapshots, snapshots::openOnPrimary);
    StoreFill fill = new StoreFill(monotonicStore, log);
    Counter builtDomains =
        metrics.createCounter(
            "sablewire_backfill_domains_total", "Domains that the backfill built.");
    Prefill prefill =
        new Prefill(
            scan,
            store,
            monotonicStore,
            new FirstBuilder(batchBuilder),
            new FillAppender(fill, store::getLoad, metrics::getEventCount),
            builtDomains::inc);
    Backfill backfill =
        new Backfill(primaryScan, store, fill, prefill, scheduler, builtDomains, metrics);
    node.getAdminRouter()
        .post("/v1/backfill")
        .handler(node.createOperatorTokenCheck())
        .handler(
            context -> {
              backfill.requestPass();
              context.response().setStatusCode(202).end();
            });
    node.startThread("backfill", backfill);
    Auditor auditor = new Auditor(scan, store, scheduler, metrics, options);
    node.startThread("auditor", auditor);
    node.startThread("orphan-scanner", auditor::scanOrphans);
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      Thread.sleep(interval);
      // Two roots that differ have no majority. The repair's reads follow to the same root.
      store.rotateRoot();
      for (Shard shard : scan.getDatabase().getShards()) {
        if (scheduler.ownsPartitionOf(shard.getIndex())) {
          runOrSkip(() -> auditShard(shard));
        }
      }
      passes.inc();
    }
  }

  /**
   * The order of keys is unrelated to partitions, so one builder finds the orphans of all of them:
   * the owner of the root's partition.
   */
  private void scanOrphans() throws InterruptedException {
    StoreReader reader =
        query -> {
          if (!scheduler.isOwned(DnsName.ROOT)) {
            throw new CancellationException("No longer the builder that scans for orphan keys");
          }
          return readPaced(query);
        };
    OrphanScanner orphans = new OrphanScanner(scan, reader, this, (_, _) -> {});
    while (true) {
      Thread.sleep(interval);
      if (scheduler.isOwned(DnsName.ROOT)) {
        runOrSkip(() -> orphans.scanDomainKeys(Runnable::run));
        runOrSkip(() -> orphans.scanZoneKeys(Runnable::run));
      }
    }
  }

  /** Starts at a random domain and wraps around, so that restarts leave no domain unaudited. */
  private void auditShard(Shard shard) throws InterruptedException {
    LogHead startHead = store.confirmHead(LogHead.NONE);
    // The partitions that this builder owns throughout.
    List<Integer> audited = new ArrayList<>(scheduler.listOwnedLogicalPartitions(shard.getIndex()));
    String start =
        scan.readSnapshot(shard, snapshot -> snapshot.sampleDomains(1)).stream()
            .map(domain -> domain.name().toString())
            .findFirst()
            .orElse("");
    auditNames(shard, start, _ -> true, audited);
    auditNames(shard, "", name -> name.toString().compareTo(start) <= 0, audited);
    if (repairPermits.tryAcquire(
        MAX_QUEUED_REPAIRS, REPAIR_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      repairPermits.release(MAX_QUEUED_REPAIRS);
      store.reportAudit(startHead, audited);
    }
  }

  /** Removes from {@code audited} the partitions of which it may have left out a domain. */
  private void auditNames(
      Shard shard, String afterName, Predicate<DnsName> isInRange, List<Integer> audited)
      throws InterruptedException {
    String cursor = afterName;
    while (true) {
      String after = cursor;
      List<Integer> partitions = scheduler.listOwnedLogicalPartitions(shard.getIndex());
      audited.retainAll(partitions);
      if (partitions.isEmpty()) {
        return;
      }
      List<DnsName> page =
          scan
              .readSnapshot(
                  shard, snapshot -> snapshot.listDomains(after, GROUP_DOMAINS, partitions))
              .stream()
              .map(PostgresSnapshot.ListedDomain::name)
              .takeWhile(isInRange)
              .toList();
      if (page.isEmpty()) {
        return;
      }
      keyRate.acquire(page.size());
      if (!runOrSkip(() -> auditDomains(shard, page))) {
        audited.clear();
      }
      cursor = page.getLast().toString();
    }
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  /**
   * Returns whether {@code step} succeeded. The next pass covers what a failure skips, so no domain
   * can stop the auditor.
   */
  private static boolean runOrSkip(Step step) throws InterruptedException {
    try {
      step.run();
      return true;
    } catch (RuntimeException e) {
      LOG.warn("The auditor skips a step: {}", e.toString());
      Thread.sleep(RETRY_INTERVAL);
      return false;
    }
  }

  private void auditDomains(Shard shard, List<DnsName> owned) {
    List<DnsName> settled =
        store.read(StoreReader.Query.ofDomains(0, owned)).states().stream()
            .filter(DomainState::isSettled)
            .map(DomainState::domain)
            .toList();
    FullRebuild.Result rebuild =
        scan.readSnapshot(
            shard, snapshot -> FullRebuild.rebuildDomains(snapshot, settled, _ -> true));
    rebuild.invalidDomains().forEach(this::reportInvalidDomain);
    scan.createComparer(shard, this::readPaced, this).compareRanges(rebuild.ranges());
    for (Zone zone : rebuild.largeZones()) {
      CatchUpLimiter listener = new CatchUpLimiter(this, Ticker.systemTicker());
      RangeComparer comparer = scan.createComparer(shard, this::readPaced, listener);
      try {
        scan.rebuildNames(
            zone,
            ImageKeys.NAMES,
            STEP_ROWS,
            range -> {
              if (!scheduler.isOwned(zone.domain())) {
                throw new CancellationException("No longer the owner of domain=" + zone.domain());
              }
              comparer.compareRanges(List.of(range));
            });
      } catch (InvalidInputException e) {
        reportInvalidDomain(zone.domain(), String.valueOf(e.getMessage()));
      }
      listener.flushPendingCall();
    }
  }

  /** Charges a read for its keys or its seeks, whichever are more. */
  private StoreReader.Result readPaced(StoreReader.Query query) {
    StoreReader.Result result = store.read(query);
    int keyCount = result.pages().stream().mapToInt(page -> page.entries().size()).sum();
    comparedKeys.inc(keyCount);
    keyRate.acquire(Math.max(GROUP_DOMAINS, Math.max(keyCount, query.ranges().size())));
    return result;
  }

  private void reportInvalidDomain(DnsName domain, String reason) {
    invalidDomains.inc();
    LOG.atError()
        .addKeyValue("domain", domain)
        .log("The database holds a malformed row: {}", reason);
  }

  @Override
  public void onDifferences(List<Difference> differences) {
    DnsName domain = differences.getFirst().domain();
    driftedKeys.inc(differences.size());
    if (logRate.tryAcquire()) {
      LOG.atError()
          .addKeyValue("domain", domain)
          .log(
              "Drift in {} edge keys; the first is {}", differences.size(), differences.getFirst());
    }
    // Keys of a zone that the database never had may be all that a restore from backup left of it.
    if (domain != null) {
      queueRepair(domain, Difference.computeRepairScopes(differences));
    }
  }

  /** A build catches up on a lost event or flags a fork; normally it finds nothing to do. */
  @Override
  public void onChanging(DnsName domain) {
    queueRepair(domain, Map.of());
  }

  private void queueRepair(DnsName domain, Map<Long, BuildScope> scopes) {
    try {
      repairPermits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("The builder is stopping");
    }
    var _ =
        scheduler
            .addRepairOfAnyDomain(domain, scopes)
            .whenComplete((_, _) -> repairPermits.release());
  }
}
