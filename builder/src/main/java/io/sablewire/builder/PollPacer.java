package io.sablewire.builder;

import java.time.Duration;

/**
 * Chooses the pause between polls of the change log. A fetch costs the builder and the broker as
 * much as dozens of its events. See journal/builder-throughput.md. Not thread-safe.
 */
final class PollPacer {
  static final Duration MAX_PAUSE = Duration.ofMillis(10);
  private static final Duration PAUSE_PER_EVENT = Duration.ofNanos(40_000);
  private static final Duration WINDOW = Duration.ofSeconds(1);
  private static final double MIN_HINTED_RATIO = 0.97;

  /** A poll of this many events is efficient, and more may be waiting. */
  private static final int LARGE_POLL_EVENTS = 1000;

  private long windowStartNanos;
  private long windowStartHintCount;
  private long windowEventCount;
  private boolean isHinted;

  PollPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** {@code hintCount} is the total of the hints for owned domains so far. */
  Duration computePause(int eventCount, long hintCount, long nowNanos) {
    windowEventCount += eventCount;
    if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
      isHinted =
          windowEventCount > 0
              && hintCount - windowStartHintCount >= MIN_HINTED_RATIO * windowEventCount;
      windowStartNanos = nowNanos;
      windowStartHintCount = hintCount;
      windowEventCount = 0;
    }
    if (eventCount == 0 || eventCount >= LARGE_POLL_EVENTS) {
      return Duration.ZERO;
    }
    // While hints start the builds, an event only moves the committed offset.
    Duration pause = PAUSE_PER_EVENT.multipliedBy(eventCount - 1L);
    return isHinted || pause.compareTo(MAX_PAUSE) > 0 ? MAX_PAUSE : pause;
  }
}
