package io.sablewire.runtime;

import java.time.Duration;

/** Measures a rate over windows of 100 ms. Thread-safe. */
public final class RateMeter {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private long windowStartNanos;
  private long eventCount;
  private double eventsPerSecond;

  public RateMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts events, and returns the events per second of the last complete window. */
  public synchronized double recordEvents(long count, long nowNanos) {
    eventCount += count;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      eventsPerSecond = eventCount * 1e9 / elapsedNanos;
      eventCount = 0;
      windowStartNanos = nowNanos;
    }
    return eventsPerSecond;
  }
}
