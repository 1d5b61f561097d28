package io.sablewire.api.overload;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Selects requests to refuse unparsed while one event loop is overloaded. That queue lies before
 * the write path's admission control, which cannot see it. Confined to its event loop.
 */
final class LoadShedder {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long SLOW_PROBE_NANOS = Duration.ofMillis(400).toNanos();

  /** A pause or a one-second burst delays fewer consecutive probes than this. */
  private static final int SLOW_PROBES_UNTIL_OVERLOAD = 4;

  private final Executor eventLoop;
  private final Ticker ticker;
  private final int slowProbeLimit;
  private final SenderFilter<String> senders;
  private boolean isProbeQueued;
  private long probeStartNanos;
  private long lastLagNanos;
  private int slowProbeCount;

  LoadShedder(Executor eventLoop, Ticker ticker) {
    this(eventLoop, ticker, SLOW_PROBES_UNTIL_OVERLOAD);
  }

  LoadShedder(Executor eventLoop, Ticker ticker, int slowProbeLimit) {
    this.slowProbeLimit = slowProbeLimit;
    this.eventLoop = eventLoop;
    this.ticker = ticker;
    senders = new SenderFilter<>(ticker.read());
    probeStartNanos = ticker.read() - PROBE_INTERVAL_NANOS;
  }

  /** Counts a request, and returns true if the loop lags and {@code sender} is a cause. */
  boolean shouldRefuse(String sender) {
    long nowNanos = ticker.read();
    if (!isProbeQueued && nowNanos - probeStartNanos >= PROBE_INTERVAL_NANOS) {
      isProbeQueued = true;
      probeStartNanos = nowNanos;
      eventLoop.execute(this::finishProbe);
    }
    long lagNanos = Math.max(lastLagNanos, isProbeQueued ? nowNanos - probeStartNanos : 0);
    return senders.shouldRefuse(sender, lagNanos, nowNanos);
  }

  private void finishProbe() {
    long nowNanos = ticker.read();
    isProbeQueued = false;
    lastLagNanos = nowNanos - probeStartNanos;
    slowProbeCount = lastLagNanos > SLOW_PROBE_NANOS ? slowProbeCount + 1 : 0;
    if (slowProbeCount >= slowProbeLimit) {
      senders.recordOverload(nowNanos);
    }
  }
}
