package io.sablewire.api.secondary;

import static io.sablewire.runtime.Counters.registerCounter;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.transfer.RefreshQueue;
import io.sablewire.zonedb.transfer.RefreshQueue.Claim;
import io.sablewire.zonedb.transfer.RefreshQueue.Lease;
import io.sablewire.zonedb.transfer.RefreshQueue.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims the due secondary zones of each shard, and refreshes each on a virtual thread. */
final class RefreshScheduler {
  static final int MAX_RUNNING_COUNT = 2048;
  static final int MAX_ACCOUNT_RUNNING_COUNT = 32;

  private static final Logger LOG = LoggerFactory.getLogger(RefreshScheduler.class);
  private static final int MAX_CLAIM_COUNT = 256;
  private static final int MAX_REQUESTED_REFRESHES_PER_SECOND = 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RENEWAL_INTERVAL = RefreshQueue.LEASE_TIME.dividedBy(4);

  private final RefreshQueue queue;
  private final ZoneRefresh.Services services;
  private final Counter resultCounter;
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private final Map<Integer, Semaphore> wakeUpsByShard = new ConcurrentHashMap<>();
  private final Multiset<String> runningAccounts = HashMultiset.create(); // Guarded by this.

  /** Anybody can forge the source address of a NOTIFY, and each refresh connects to a primary. */
  private final LoadingCache<Long, RateLimiter> limitersByZone =
      Caffeine.newBuilder()
          .maximumSize(10_000)
          .build(_ -> RateLimiter.create(MAX_REQUESTED_REFRESHES_PER_SECOND));

  RefreshScheduler(RefreshQueue queue, ZoneRefresh.Services services, PrometheusRegistry metrics) {
    this.queue = queue;
    this.services = services;
    resultCounter =
        registerCounter(
            metrics,
            "sablewire_secondary_refreshes_total",
            "Refreshes of secondary zones: ok, failed, or deferred because their account runs too many",
            "result");
    GaugeWithCallback.builder()
        .name("sablewire_secondary_running_refreshes")
        .help("Refreshes of secondary zones that this node runs")
        .callback(callback -> callback.call(getRunningCount()))
        .register(metrics);
  }

  /** Makes this node claim the due zones of {@code shard} now. */
  void wakeUpShard(Shard shard) {
    getWakeUps(shard).release();
  }

  private Semaphore getWakeUps(Shard shard) {
    return wakeUpsByShard.computeIfAbsent(shard.getIndex(), _ -> new Semaphore(0));
  }

  /** Runs until the thread is interrupted. Other nodes then claim its zones when the leases end. */
  void runRefreshes(Shard shard) throws InterruptedException {
    // A refresh is cancelled by the removal of its lease.
    Set<Lease> leases = ConcurrentHashMap.newKeySet();
    Semaphore wakeUps = getWakeUps(shard);
    Stopwatch sinceRenewal = Stopwatch.createStarted();
    try {
      while (true) {
        int claimCount = 0;
        try {
          if (!leases.isEmpty() && sinceRenewal.elapsed().compareTo(RENEWAL_INTERVAL) >= 0) {
            queue.renewLeases(shard, List.copyOf(leases)).forEach(leases::remove);
            sinceRenewal.reset().start();
          }
          claimCount = startDueRefreshes(shard, leases);
        } catch (SQLException e) {
          if (logLimiter.tryAcquire()) {
            LOG.warn("Cannot read the refreshes of shard={}: {}", shard.getIndex(), e.toString());
          }
        }
        if (claimCount < MAX_CLAIM_COUNT) {
          var _ = wakeUps.tryAcquire(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
          wakeUps.drainPermits();
        }
      }
    } finally {
      leases.clear();
    }
  }

  private int startDueRefreshes(Shard shard, Set<Lease> leases) throws SQLException {
    List<Claim> claims =
        queue.claimDue(
            shard, Math.clamp(MAX_RUNNING_COUNT - getRunningCount(), 0, MAX_CLAIM_COUNT));
    List<Lease> deferred = new ArrayList<>();
    for (Claim claim : claims) {
      if (!claim.isOwned()) {
        continue;
      }
      if (tryAdmitAccount(claim.account())) {
        leases.add(claim.lease());
        Thread.ofVirtual().name("zone-refresh").start(() -> runRefresh(shard, claim, leases));
      } else {
        deferred.add(claim.lease());
      }
    }
    if (!deferred.isEmpty()) {
      resultCounter.labelValues("deferred").inc(deferred.size());
      queue.deferClaims(shard, deferred);
    }
    return claims.size();
  }

  /** An account's share shrinks as the node fills, so it takes hundreds of accounts to fill it. */
  private synchronized boolean tryAdmitAccount(String account) {
    int share =
        Math.min(
            MAX_ACCOUNT_RUNNING_COUNT,
            Math.ceilDiv(MAX_RUNNING_COUNT - runningAccounts.size(), 64));
    return runningAccounts.count(account) < share && runningAccounts.add(account);
  }

  private synchronized void releaseAccount(String account) {
    runningAccounts.remove(account);
  }

  private synchronized int getRunningCount() {
    return runningAccounts.size();
  }

  private void runRefresh(Shard shard, Claim claim, Set<Lease> leases) {
    boolean isDueAgain = false;
    try {
      if (claim.notifiedMask() != 0) {
        limitersByZone.get(claim.lease().zoneId()).acquire();
      }
      Outcome outcome =
          ZoneRefresh.runRefresh(
              services,
              claim,
              () -> !leases.contains(claim.lease()),
              () -> queue.renewLeases(shard, List.of(claim.lease())).isEmpty());
      resultCounter.labelValues(outcome.error() == null ? "ok" : "failed").inc();
      isDueAgain = queue.storeOutcome(shard, claim.lease(), outcome);
    } catch (SQLException | RuntimeException e) {
      resultCounter.labelValues("failed").inc();
      if (logLimiter.tryAcquire()) {
        LOG.warn(
            "Cannot refresh zoneId={}; it is due again when its lease ends: {}",
            claim.lease().zoneId(),
            Throwables.getRootCause(e).toString());
      }
    } finally {
      leases.remove(claim.lease());
      releaseAccount(claim.account());
    }
    if (isDueAgain) {
      wakeUpShard(shard);
    }
  }
}
