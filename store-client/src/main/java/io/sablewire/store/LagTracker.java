package io.sablewire.store;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Converts a log position to a lag: how long ago this process learned of a later position. It needs
 * no clock synchronization. Thread-safe.
 */
public final class LagTracker {
  private static final long RESOLUTION_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MAX_SAMPLE_COUNT = 4096;

  /** A lag is overstated by at most one part in this many, or by the resolution. */
  private static final int PRECISION_DIVISOR = 64;

  private record Interval(long startNanos, long endNanos) {}

  private final Ticker ticker;
  // By the highest position that became known in each interval.
  private final NavigableMap<Long, Interval> intervals = new TreeMap<>();

  public LagTracker(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Records that the log has reached {@code position}. */
  public synchronized void recordHead(long position) {
    if (position <= getHeadPosition()) {
      return;
    }
    long nowNanos = ticker.read();
    long startNanos = nowNanos;
    Map.Entry<Long, Interval> last = intervals.lastEntry();
    if (last != null && nowNanos - last.getValue().startNanos() < RESOLUTION_NANOS) {
      startNanos = intervals.pollLastEntry().getValue().startNanos();
    }
    intervals.put(position, new Interval(startNanos, nowNanos));
    if (intervals.size() > MAX_SAMPLE_COUNT) {
      mergeIntervals(nowNanos);
    }
  }

  /** Merges neighbors that are short for their age. About 3,000 remain of a year's samples. */
  private void mergeIntervals(long nowNanos) {
    Map.Entry<Long, Interval> previous = null;
    for (Map.Entry<Long, Interval> entry : ImmutableMap.copyOf(intervals).entrySet()) {
      long endNanos = entry.getValue().endNanos();
      if (previous != null
          && endNanos - previous.getValue().startNanos()
              <= (nowNanos - endNanos) / PRECISION_DIVISOR) {
        intervals.remove(previous.getKey());
        previous =
            Map.entry(entry.getKey(), new Interval(previous.getValue().startNanos(), endNanos));
        intervals.put(previous.getKey(), previous.getValue());
      } else {
        previous = entry;
      }
    }
  }

  /** Forgets the positions of a previous log. */
  public synchronized void clear() {
    intervals.clear();
  }

  public synchronized long getHeadPosition() {
    return intervals.isEmpty() ? 0 : intervals.lastKey();
  }

  public synchronized Duration getLag(long position) {
    Map.Entry<Long, Interval> next = intervals.higherEntry(position);
    return next == null
        ? Duration.ZERO
        : Duration.ofNanos(ticker.read() - next.getValue().startNanos());
  }
}
