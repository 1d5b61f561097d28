package io.sablewire.edge.transfer;

import java.time.Duration;

/**
 * Limits the rate of uploads. Guava's limiters either allow a burst of a whole second, or never
 * regain the time for which the sender was preempted. Not thread-safe.
 */
final class UploadPacer {
  private static final long MAX_BURST_NANOS = Duration.ofMillis(50).toNanos();
  private static final int LAGGING_RATE_DIVISOR = 8;

  private final double nanosPerByte;
  private long freeNanos;

  UploadPacer(long bytesPerSecond, long nowNanos) {
    nanosPerByte = 1e9 / bytesPerSecond;
    freeNanos = nowNanos;
  }

  /** Returns how long to wait before sending. {@code isLagging} leaves room for late frames. */
  Duration reserveBytes(int byteCount, boolean isLagging, long nowNanos) {
    long waitNanos = Math.max(freeNanos - nowNanos, -MAX_BURST_NANOS);
    freeNanos =
        nowNanos
            + waitNanos
            + (long) (nanosPerByte * byteCount * (isLagging ? LAGGING_RATE_DIVISOR : 1));
    return Duration.ofNanos(Math.max(0, waitNanos));
  }
}
