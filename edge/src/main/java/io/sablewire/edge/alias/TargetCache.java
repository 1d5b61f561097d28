package io.sablewire.edge.alias;

import static io.sablewire.runtime.Counters.registerCounter;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import io.sablewire.runtime.dns.AddressPolicy;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Type;

/**
 * The addresses of targets that are not hosted. Queries start the lookups, which run on virtual
 * threads, so a target that nobody asks for costs nothing. Thread-safe.
 */
final class TargetCache implements TargetSource {
  private static final Logger LOG = LoggerFactory.getLogger(TargetCache.class);
  private static final int MAX_WAITING_QUERY_COUNT_PER_ZONE = 2048;
  private static final int MAX_WAITING_QUERY_COUNT = 16_384;
  private static final Duration SLOW_LOOKUP_DURATION = Duration.ofSeconds(1);

  /** The saved time of an unchanged answer is at most this old. */
  private static final long SAVE_PERIOD_SECONDS = 3600;

  /** Blocks until a target is resolved. */
  @FunctionalInterface
  interface Lookup {
    Resolution resolveTarget(TargetKey key) throws LookupException;
  }

  private final Lookup lookup;
  private final AddressPolicy policy;
  private final TargetTable table;
  private final InstantSource clock;
  private final Counter lookupCounter;
  private final AtomicBoolean hasUnsavedAnswers = new AtomicBoolean();
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private final ScheduledThreadPoolExecutor dispatcher =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("alias-dispatcher").daemon().factory());

  /** Each queued or running lookup, with the end of the wait for it. Modified under the lock. */
  private final Map<TargetKey, CompletableFuture<@Nullable Void>> waitEnds =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final LookupQueue queue = new LookupQueue();
  private final ZoneQuota waitingQueries =
      new ZoneQuota(MAX_WAITING_QUERY_COUNT_PER_ZONE, MAX_WAITING_QUERY_COUNT);

  TargetCache(
      Lookup lookup,
      AddressPolicy policy,
      TargetTable table,
      InstantSource clock,
      PrometheusRegistry metrics) {
    this.lookup = lookup;
    this.policy = policy;
    this.table = table;
    this.clock = clock;
    lookupCounter =
        registerCounter(
            metrics,
            "sablewire_dns_alias_lookups_total",
            "Lookups of ALIAS targets, by result: ok, filtered (an address was not public), failed or rejected (a queue was full)",
            "result");
    List.of("ok", "filtered", "failed", "rejected").forEach(lookupCounter::initLabelValues);
    dispatcher.setRemoveOnCancelPolicy(true);
    // Threads that a UDP thread starts would inherit its priority and affinity.
    dispatcher.prestartAllCoreThreads();
  }

  @Override
  public TargetAnswer findAnswer(TargetKey key, boolean mayWait) {
    TargetEntry entry = table.getEntry(key);
    long nowMillis = clock.millis();
    if (!entry.needsLookup(nowMillis)) {
      return entry.createAnswer(key.type(), nowMillis);
    }
    CompletableFuture<?> waitEnd = waitEnds.get(key);
    if (waitEnd == null) {
      waitEnd = requestLookup(key);
    }
    if (mayWait && waitEnd != null && !waitEnd.isDone() && !entry.isFresh(nowMillis)) {
      addWaitingQuery(key.zoneId(), waitEnd);
    }
    // The lookup may have ended since the first read.
    return table.getEntry(key).createAnswer(key.type(), clock.millis());
  }

  /** Returns normally only if too many queries wait. */
  private void addWaitingQuery(long zoneId, CompletableFuture<?> waitEnd) {
    synchronized (this) {
      if (!waitingQueries.tryAcquire(zoneId)) {
        return;
      }
    }
    throw new PendingLookupException(
        waitEnd.thenRun(
            () -> {
              synchronized (this) {
                waitingQueries.release(zoneId);
              }
            }));
  }

  private synchronized @Nullable CompletableFuture<?> requestLookup(TargetKey key) {
    TargetEntry entry = table.getEntry(key);
    long nowMillis = clock.millis();
    if (waitEnds.containsKey(key) || !entry.needsLookup(nowMillis)) {
      return waitEnds.get(key);
    }
    if (!queue.tryAdd(key)) {
      lookupCounter.labelValues("rejected").inc();
      return null;
    }
    CompletableFuture<@Nullable Void> waitEnd = new CompletableFuture<>();
    Duration timeout = entry.getWaitTimeout(nowMillis);
    if (timeout.isZero()) {
      waitEnd.complete(null);
    } else {
      var timer =
          dispatcher.schedule(
              () -> waitEnd.complete(null), timeout.toNanos(), TimeUnit.NANOSECONDS);
      var _ = waitEnd.thenRun(() -> timer.cancel(false));
    }
    waitEnds.put(key, waitEnd);
    dispatcher.execute(this::startLookups);
    return waitEnd;
  }

  private void startLookups() {
    while (true) {
      TargetKey key;
      synchronized (this) {
        key = queue.startNext();
      }
      if (key == null) {
        return;
      }
      Thread.ofVirtual().name("alias-lookup").start(() -> runLookup(key));
    }
  }

  private void runLookup(TargetKey key) {
    long startNanos = System.nanoTime();
    try {
      boolean isFiltered = storeResolution(key, lookup.resolveTarget(key));
      lookupCounter.labelValues(isFiltered ? "filtered" : "ok").inc();
    } catch (LookupException e) {
      storeFailure(key, String.valueOf(e.getMessage()), e.getCause());
    } catch (RuntimeException e) {
      storeFailure(key, "The resolver's answer is malformed", e);
    }
    CompletableFuture<@Nullable Void> waitEnd;
    synchronized (this) {
      queue.completeLookup(key, System.nanoTime() - startNanos >= SLOW_LOOKUP_DURATION.toNanos());
      waitEnd = requireNonNull(waitEnds.remove(key));
    }
    waitEnd.complete(null);
    startLookups();
  }

  /**
   * Stores the allowed addresses, and returns whether there were others. A name with only private
   * addresses then looks like one that does not exist.
   */
  boolean storeResolution(TargetKey key, Resolution resolution) {
    RRset rrset = resolution.createRRset(key.type(), 0);
    List<Bytes> allowed =
        rrset == null
            ? List.of()
            : rrset.rdata().stream().filter(rdata -> allowsAddress(key.type(), rdata)).toList();
    Bytes encoded =
        allowed.isEmpty() ? Bytes.EMPTY : new RRset(key.type(), 0, allowed).encodedRdata();
    Resolution stored = new Resolution(encoded, resolution.ttl(), resolution.resolvedAt());
    Resolution previous = table.getEntry(key).resolution();
    table.putEntry(key, new TargetEntry(stored, null));
    if (previous == null
        || !previous.encodedAddresses().equals(encoded)
        || computeSavePeriod(previous) != computeSavePeriod(stored)) {
      hasUnsavedAnswers.set(true);
    }
    return !encoded.equals(resolution.encodedAddresses());
  }

  private boolean allowsAddress(int type, Bytes rdata) {
    return rdata.length() == (type == Type.A ? 4 : 16) && policy.allowsRdata(rdata.array());
  }

  private static long computeSavePeriod(Resolution resolution) {
    return resolution.resolvedAt().getEpochSecond() / SAVE_PERIOD_SECONDS;
  }

  private void storeFailure(TargetKey key, String error, @Nullable Throwable cause) {
    lookupCounter.labelValues("failed").inc();
    TargetEntry previous = table.getEntry(key);
    table.putEntry(key, previous.addFailure(error, clock.instant()));
    if (previous.failure() == null && logLimiter.tryAcquire()) {
      LOG.warn(
          "Cannot resolve the ALIAS target={} type={} of zoneId={}: {}{}",
          key.target(),
          Type.string(key.type()),
          key.zoneId(),
          error,
          cause == null ? "" : " (" + cause + ")");
    }
  }

  /** Returns whether an answer has changed since the last call. */
  boolean takeUnsavedFlag() {
    return hasUnsavedAnswers.getAndSet(false);
  }
}
