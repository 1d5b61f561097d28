package io.sablewire.runtime;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/** Computes how long a health check may still route clients to a stopping node. Thread-safe. */
final class WithdrawalTimer {
  /** A node that has passed no health check for this long has no route that depends on one. */
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);

  private final Ticker ticker;
  private long lastSuccessNanos;
  private long firstFailureNanos;
  private boolean isFailing;

  WithdrawalTimer(Ticker ticker) {
    this.ticker = ticker;
    lastSuccessNanos = ticker.read() - MAX_CHECK_INTERVAL.toNanos();
  }

  synchronized void recordCheck(boolean isReady) {
    if (isReady) {
      lastSuccessNanos = ticker.read();
    } else if (!isFailing) {
      firstFailureNanos = ticker.read();
    }
    isFailing = !isReady;
  }

  /** Returns the rest of {@code stopDelay}, which runs from the first failed check or from now. */
  synchronized Duration getRemainingDelay(Duration stopDelay) {
    long nowNanos = ticker.read();
    if (nowNanos - lastSuccessNanos >= MAX_CHECK_INTERVAL.toNanos()) {
      return Duration.ZERO;
    }
    return isFailing
        ? Comparators.max(Duration.ZERO, stopDelay.minusNanos(nowNanos - firstFailureNanos))
        : stopDelay;
  }
}
