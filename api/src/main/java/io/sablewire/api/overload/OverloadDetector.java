package io.sablewire.api.overload;

import java.time.Duration;

/**
 * Limits the events in progress while writes arrive faster than they finish. Overload is a delay
 * that persists although writes finish. A short burst, a failover in which nothing finishes, and a
 * queue that is shrinking are not overload. Not thread-safe.
 */
final class OverloadDetector {
  static final long UNLIMITED = Long.MAX_VALUE;

  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SLOW_WRITE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long IDLE_RESET_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int WINDOWS_UNTIL_LIMIT = 3;
  private static final long MIN_EVENT_LIMIT = 64;

  /** The limit is what finishes in this time. One account gets half of it. */
  private static final long LIMIT_NANOS = Duration.ofSeconds(1).toNanos();

  private long eventLimit = UNLIMITED;
  private int congestedWindowCount;

  private long windowStartNanos;
  private long windowStartPendingCount;
  private long savedEventCount;
  private long slowEventCount;
  private long fastEventCount;
  private boolean hasRefused;

  OverloadDetector(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Returns the current limit, which lapses if no write has finished for a while. */
  long getEventLimit(long nowNanos) {
    if (nowNanos - windowStartNanos > IDLE_RESET_NANOS) {
      eventLimit = UNLIMITED;
      hasRefused = false;
    }
    return eventLimit;
  }

  void recordRefusal() {
    hasRefused = true;
  }

  /** Records a finished write. {@code pendingCount} is the number of events still in progress. */
  void recordWrite(
      long eventCount, boolean isSaved, long startNanos, long nowNanos, long pendingCount) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(nowNanos, pendingCount);
    }
    savedEventCount += isSaved ? eventCount : 0;
    if (nowNanos - startNanos > SLOW_WRITE_NANOS) {
      slowEventCount += eventCount;
    } else {
      fastEventCount += eventCount;
    }
  }

  private void closeWindow(long nowNanos, long pendingCount) {
    long lengthNanos = nowNanos - windowStartNanos;
    boolean hasStalled = lengthNanos > 3 * WINDOW_NANOS;
    boolean isDraining = pendingCount < windowStartPendingCount * 0.9;
    boolean isCongested = slowEventCount > fastEventCount && !hasStalled && !isDraining;
    congestedWindowCount = isCongested ? congestedWindowCount + 1 : 0;
    if (hasRefused || congestedWindowCount >= WINDOWS_UNTIL_LIMIT) {
      // By Little's law, this limit rises while writes are fast and falls while they are slow.
      long measured = Math.max(MIN_EVENT_LIMIT, savedEventCount * LIMIT_NANOS / lengthNanos);
      eventLimit = eventLimit == UNLIMITED ? measured : (eventLimit + measured) / 2;
    } else if (eventLimit != UNLIMITED) {
      // Refused clients return after Retry-After, so the limit is lifted gradually.
      eventLimit = eventLimit > 1_000_000 ? UNLIMITED : eventLimit * 3 / 2;
    }
    windowStartNanos = nowNanos;
    windowStartPendingCount = pendingCount;
    savedEventCount = 0;
    slowEventCount = 0;
    fastEventCount = 0;
    hasRefused = false;
  }
}
