package io.sablewire.store;

import com.google.common.base.Ticker;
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

  private final Ticker ticker;
  // Maps the highest position of each interval to the start of that interval.
  private final NavigableMap<Long, Long> firstSeenNanos = new TreeMap<>();

  public LagTracker(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Records that the log has reached {@code position}. */
  public synchronized void recordHead(long position) {
    if (position <= getHeadPosition()) {
      return;
    }
    long seenNanos = ticker.read();
    Map.Entry<Long, Long> last = firstSeenNanos.lastEntry();
    if (last != null && seenNanos - last.getValue() < RESOLUTION_NANOS) {
      seenNanos = firstSeenNanos.pollLastEntry().getValue();
    }
    firstSeenNanos.put(position, seenNanos);
    if (firstSeenNanos.size() > MAX_SAMPLE_COUNT) {
      // Merging the two oldest intervals can overstate a long lag, but never understates it.
      long oldestNanos = firstSeenNanos.pollFirstEntry().getValue();
      firstSeenNanos.put(firstSeenNanos.firstKey(), oldestNanos);
    }
  }

  /** Forgets the positions of a previous log. */
  public synchronized void clear() {
    firstSeenNanos.clear();
  }

  public synchronized long getHeadPosition() {
    return firstSeenNanos.isEmpty() ? 0 : firstSeenNanos.lastKey();
  }

  public synchronized Duration getLag(long position) {
    Map.Entry<Long, Long> next = firstSeenNanos.higherEntry(position);
    return next == null ? Duration.ZERO : Duration.ofNanos(ticker.read() - next.getValue());
  }
}
