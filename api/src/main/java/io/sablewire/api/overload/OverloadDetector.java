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

  /** After a stall, a new primary has this long to warm up before the backlog must shrink. */
  private static final long WARM_UP_NANOS = Duration.ofSeconds(4).toNanos();

  /** As a fraction of the backlog at the stall's end. */
  private static final double MIN_DRAIN_PER_SECOND = 0.06;

  private long eventLimit = UNLIMITED;
  private int congestedWindowCount;

  private long windowStartNanos;
  private long windowStartPendingCount;
  private long savedEventCount;
  private long slowEventCount;
  private long fastEventCount;
  private boolean hasRefused;

  private long lastFinishNanos;
  private boolean wasLastWindowSlow;
  private long stallEndNanos;
  private long stallBacklogCount;

  OverloadDetector(long nowNanos) {
    windowStartNanos = nowNanos;
    lastFinishNanos = nowNanos;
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
    boolean endsStall =
        !wasLastWindowSlow
            && Math.min(nowNanos - lastFinishNanos, nowNanos - startNanos) >= WINDOW_NANOS;
    lastFinishNanos = nowNanos;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(nowNanos, pendingCount);
    }
    if (endsStall) {
      stallEndNanos = nowNanos;
      stallBacklogCount = pendingCount;
    }
    savedEventCount += isSaved ? eventCount : 0;
    if (nowNanos - startNanos > SLOW_WRITE_NANOS) {
      slowEventCount += eventCount;
    } else {
      fastEventCount += eventCount;
    }
  }

  /** A stall's backlog may grow by half during the warm-up, and must then keep shrinking. */
  private boolean isRecovering(long nowNanos, long pendingCount) {
    double overdueSeconds = Math.max(0, nowNanos - stallEndNanos - WARM_UP_NANOS) / 1e9;
    return pendingCount < stallBacklogCount * (1.5 - MIN_DRAIN_PER_SECOND * overdueSeconds);
  }

  private void closeWindow(long nowNanos, long pendingCount) {
    long lengthNanos = nowNanos - windowStartNanos;
    boolean hasStalled = lengthNanos > 3 * WINDOW_NANOS;
    boolean isDraining = pendingCount < windowStartPendingCount * 0.9;
    wasLastWindowSlow = slowEventCount > fastEventCount;
    boolean isCongested =
        wasLastWindowSlow && !hasStalled && !isDraining && !isRecovering(nowNanos, pendingCount);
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
