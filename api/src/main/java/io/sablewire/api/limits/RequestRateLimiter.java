package io.sablewire.api.limits;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ticker;
import io.sablewire.zonedb.RequestCostChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits each account's requests a second across API nodes, without I/O on the request path. Every
 * node has a token bucket of the full rate, and also deducts what the other nodes report. A
 * request's cost is the time in which the bucket regains it. Thread-safe.
 */
public final class RequestRateLimiter implements RequestCostChannel.Participant {
  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

  /** An account far below its limit causes almost no reports. */
  private static final long MIN_REPORTED_NANOS = BURST_NANOS / 100;

  private static final Duration MAX_DEBT = Duration.ofMinutes(1);
  private static final int MAX_BUCKET_COUNT = 200_000;

  /** Guarded by its monitor. */
  private static final class Bucket {
    /** The time at which the bucket is full again. */
    long fullNanos;

    long unreportedNanos;

    Bucket(long nowNanos) {
      fullNanos = nowNanos;
    }

    long getDebtNanos(long nowNanos) {
      return Math.max(0, fullNanos - nowNanos);
    }
  }

  private final Ticker ticker;
  private final LoadingCache<String, Bucket> buckets;
  private final Set<String> accountsToReport = ConcurrentHashMap.newKeySet();

  public RequestRateLimiter(Ticker ticker) {
    this.ticker = ticker;
    buckets =
        Caffeine.newBuilder()
            .maximumSize(MAX_BUCKET_COUNT)
            .expireAfterAccess(MAX_DEBT)
            .build(_ -> new Bucket(ticker.read()));
  }

  /** Returns false, and deducts nothing, if {@code account} is over its rate. */
  public boolean tryAdmitRequest(String account, long requestsPerSecond) {
    long costNanos = BURST_NANOS / requestsPerSecond;
    long nowNanos = ticker.read();
    Bucket bucket = buckets.get(account);
    synchronized (bucket) {
      long debtNanos = bucket.getDebtNanos(nowNanos) + costNanos;
      if (debtNanos > BURST_NANOS) {
        return false;
      }
      bucket.fullNanos = nowNanos + debtNanos;
      bucket.unreportedNanos += costNanos;
      if (bucket.unreportedNanos >= MIN_REPORTED_NANOS) {
        accountsToReport.add(account);
      }
      return true;
    }
  }

  @Override
  public Map<String, Long> drainLocalCosts() {
    Map<String, Long> costs = new HashMap<>();
    for (String account : Set.copyOf(accountsToReport)) {
      Bucket bucket = buckets.get(account);
      synchronized (bucket) {
        accountsToReport.remove(account);
        costs.put(account, bucket.unreportedNanos);
        bucket.unreportedNanos = 0;
      }
    }
    return costs;
  }

  @Override
  public void addRemoteCost(String account, long costNanos) {
    long nowNanos = ticker.read();
    Bucket bucket = buckets.get(account);
    synchronized (bucket) {
      long maxCostNanos = MAX_DEBT.toNanos() - bucket.getDebtNanos(nowNanos);
      bucket.fullNanos =
          nowNanos + bucket.getDebtNanos(nowNanos) + Math.min(costNanos, maxCostNanos);
    }
  }
}
