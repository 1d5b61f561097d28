package io.sablewire.api.http;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Selects requests to refuse unparsed while one event loop is overloaded. That queue lies before
 * the write path's admission control, which cannot see it. Confined to its event loop.
 */
final class LoadShedder {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long SLOW_PROBE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long TARGET_LAG_NANOS = Duration.ofMillis(100).toNanos();
  private static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int REQUEST_SAMPLE_SIZE = 1000;

  /** A pause or a one-second burst delays fewer consecutive probes than this. */
  private static final int SLOW_PROBES_UNTIL_OVERLOAD = 4;

  private final Executor eventLoop;
  private final Ticker ticker;
  private Multiset<String> previousSample = HashMultiset.create();
  private Multiset<String> currentSample = HashMultiset.create();
  private boolean isProbeQueued;
  private long probeStartNanos;
  private long lastLagNanos;
  private int slowProbeCount;
  private long overloadEndNanos;

  LoadShedder(Executor eventLoop, Ticker ticker) {
    this.eventLoop = eventLoop;
    this.ticker = ticker;
    overloadEndNanos = ticker.read();
    probeStartNanos = overloadEndNanos - PROBE_INTERVAL_NANOS;
  }

  /** Counts a request, and returns true if the loop lags and {@code account} is a cause. */
  boolean shouldRefuse(String account) {
    long nowNanos = ticker.read();
    if (!isProbeQueued && nowNanos - probeStartNanos >= PROBE_INTERVAL_NANOS) {
      isProbeQueued = true;
      probeStartNanos = nowNanos;
      eventLoop.execute(this::finishProbe);
    }
    currentSample.add(account);
    if (currentSample.size() == REQUEST_SAMPLE_SIZE) {
      previousSample = currentSample;
      currentSample = HashMultiset.create();
    }
    long lagNanos = Math.max(lastLagNanos, isProbeQueued ? nowNanos - probeStartNanos : 0);
    if (nowNanos - overloadEndNanos >= 0 || lagNanos <= TARGET_LAG_NANOS || !isHeavy(account)) {
      return false;
    }
    overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    return true;
  }

  private void finishProbe() {
    long nowNanos = ticker.read();
    isProbeQueued = false;
    lastLagNanos = nowNanos - probeStartNanos;
    slowProbeCount = lastLagNanos > SLOW_PROBE_NANOS ? slowProbeCount + 1 : 0;
    if (slowProbeCount >= SLOW_PROBES_UNTIL_OVERLOAD) {
      overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }
  }

  /** Returns whether {@code account} sent at least the mean share of the recent requests. */
  private boolean isHeavy(String account) {
    Multiset<String> sample =
        currentSample.size() >= Math.min(previousSample.size(), REQUEST_SAMPLE_SIZE / 10)
            ? currentSample
            : previousSample;
    return sample.count(account) * sample.elementSet().size() >= sample.size();
  }
}
