package io.sablewire.api.operations;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.WindowedWriter;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.runtime.LatencyHistogram;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures, for a sample of this node's edits and zone updates, the time from submission until
 * every reachable edge node serves the change. The same samples inform the {@link OverloadPolicy}.
 * Thread-safe.
 */
public final class PropagationSampler implements ZoneWriter {
  private static final Duration SAMPLE_INTERVAL = Timeouts.scaleMillis(50);
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final int MAX_SAMPLES = (int) WINDOW.dividedBy(SAMPLE_INTERVAL);

  /** A change that is not visible by then is recorded with at least this latency. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /**
   * Percentiles of the last {@code windowSeconds}; null without samples.
   *
   * @param lastSampleAgeMs the time since a sampled change last became visible
   */
  record Summary(
      long windowSeconds,
      int sampleCount,
      @Nullable Double p50Ms,
      @Nullable Double p90Ms,
      @Nullable Double p99Ms,
      @Nullable Double maxMs,
      @Nullable Long lastSampleAgeMs) {}

  private record Sample(long endNanos, double latencyMillis) {}

  private final ZoneWriter delegate;
  private final StoreClient store;
  private final LatencyHistogram.Stage histogram;
  private final OverloadPolicy overload;
  private final WaitingWrites waitingWrites = new WaitingWrites(Ticker.systemTicker());
  private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
  // Guarded by this.
  private final Queue<Sample> samples = EvictingQueue.create(MAX_SAMPLES);

  public PropagationSampler(
      ZoneWriter delegate, StoreClient store, PrometheusRegistry metrics, OverloadPolicy overload) {
    this.overload = overload;
    this.delegate = delegate;
    this.store = store;
    histogram =
        new LatencyHistogram(
                metrics,
                "sablewire_propagation_seconds",
                "Time from the submission of a sampled write until all reachable edge nodes serve it")
            .getStage("total");
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    if (!WindowedWriter.isTargeted(request)) {
      return delegate.submit(request);
    }
    String account = overload.findPayingAccount(request.getFlow());
    if (overload.shouldRefuseChange(account)) {
      return CompletableFuture.failedFuture(
          new WriteException(
              WriteException.Reason.OVERLOADED,
              "This account saves changes faster than they reach the edge; retry after a second"));
    }
    long startNanos = System.nanoTime();
    WaitingWrites.Entry entry = claimSample(startNanos) ? waitingWrites.addWrite() : null;
    CompletableFuture<WriteResult> result = delegate.submit(request);
    var _ =
        result.whenComplete(
            (saved, error) -> {
              if (error == null) {
                recordSavedChange(account, saved, startNanos, entry);
              } else if (entry != null && isOutage(error)) {
                waitingWrites.removeFailedWrite(entry);
              } else if (entry != null) {
                waitingWrites.removeWrite(entry);
              }
            });
    return result;
  }

  WaitingWrites getWaitingWrites() {
    return waitingWrites;
  }

  Summary getSummary() {
    long nowNanos = System.nanoTime();
    List<Sample> recent;
    synchronized (this) {
      recent =
          samples.stream()
              .filter(sample -> nowNanos - sample.endNanos() <= WINDOW.toNanos())
              .toList();
    }
    // A change that still waits counts with its age, or a stall would leave only good samples.
    List<Double> latencies =
        Stream.concat(
                recent.stream().map(Sample::latencyMillis),
                waitingWrites.listSavedAges().stream().map(age -> age.toNanos() / 1e6))
            .toList();
    Map<Integer, Double> values =
        latencies.isEmpty()
            ? Map.of()
            : Quantiles.percentiles().indexes(50, 90, 99, 100).compute(latencies);
    return new Summary(
        WINDOW.toSeconds(),
        latencies.size(),
        values.get(50),
        values.get(90),
        values.get(99),
        values.get(100),
        recent.isEmpty() ? null : Math.max(0, nowNanos - recent.getLast().endNanos()) / 1_000_000);
  }

  private static boolean isOutage(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(
            cause ->
                cause instanceof WriteException failure
                    && (failure.getReason() == WriteException.Reason.UNAVAILABLE
                        || failure.getReason() == WriteException.Reason.OUTCOME_UNKNOWN));
  }

  private boolean claimSample(long nowNanos) {
    long nextNanos = nextSampleNanos.get();
    return nowNanos - nextNanos >= 0
        && nextSampleNanos.compareAndSet(nextNanos, nowNanos + SAMPLE_INTERVAL.toNanos());
  }

  /** {@code entry} is null unless the change's latency is measured. */
  private void recordSavedChange(
      String account, WriteResult saved, long startNanos, WaitingWrites.@Nullable Entry entry) {
    Change change = saved.change();
    OverloadPolicy.Completion sample =
        overload.recordSavedChange(account, change.zoneId(), saved.charge(), entry != null);
    if (sample == null) {
      return;
    }
    long version = change.version().number();
    CompletableFuture<StoreReader.Result> applied =
        store
            .awaitVersion(change.domain(), version, TIMEOUT)
            .whenComplete(
                (result, error) ->
                    sample.reportOutcome(
                        error == null && result.states().getFirst().version().number() >= version));
    if (entry != null) {
      waitingWrites.markSaved(entry);
      measureChange(change, applied, startNanos, entry);
    }
  }

  private void measureChange(
      Change change,
      CompletableFuture<StoreReader.Result> applied,
      long startNanos,
      WaitingWrites.Entry entry) {
    var _ =
        applied
            .thenCompose(
                result ->
                    switch (result.states().getFirst().getProgress(change)) {
                      case IN_SYNC ->
                          store
                              .awaitPosition(change.domain(), result.position(), TIMEOUT)
                              .thenApply(_ -> true);
                      case PENDING -> CompletableFuture.completedFuture(true);
                      // These have their own gauges, and no latency yet.
                      case DELAYED, FAILED -> CompletableFuture.completedFuture(false);
                    })
            .exceptionally(_ -> true)
            .thenAccept(
                isMeasured -> {
                  waitingWrites.removeWrite(entry);
                  if (isMeasured) {
                    recordSample(startNanos);
                  }
                });
  }

  private synchronized void recordSample(long startNanos) {
    long endNanos = histogram.recordSince(startNanos);
    samples.add(new Sample(endNanos, (endNanos - startNanos) / 1e6));
  }
}
