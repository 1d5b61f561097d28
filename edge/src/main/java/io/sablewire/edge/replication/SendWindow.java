package io.sablewire.edge.replication;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Limits the frames in flight to one child to what it receives in a round trip and {@link
 * #MAX_QUEUE_DELAY}. The unsent frames of a slow link then stay in the frame cache and not in
 * socket buffers, where heartbeats would wait behind it. Thread-safe.
 */
final class SendWindow {
  static final long MAX_UNAPPLIED_BYTES = 16 << 20;

  /** Longer than the period of a child's reports. */
  private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(250);

  /** Lets a burst reach a current child without waiting for its reports. */
  private static final long MIN_WINDOW_BYTES = 1 << 20;

  private static final long MIN_LAGGING_WINDOW_BYTES = 128 << 10;

  // Both map to a cumulative number of bytes: sent up to a position, and received up to a time.
  private final NavigableMap<Long, Long> sentBytesByPosition = new TreeMap<>();
  private final NavigableMap<Long, Long> receivedBytesByNanos = new TreeMap<>();
  private final long horizonNanos;
  private long sentBytes;
  private long receivedBytes;
  private long appliedBytes;

  SendWindow(Duration roundTrip) {
    horizonNanos = roundTrip.plus(MAX_QUEUE_DELAY).toNanos();
  }

  synchronized void recordFrame(long position, int byteCount) {
    sentBytes += byteCount;
    sentBytesByPosition.put(position, sentBytes);
  }

  synchronized void recordReport(long receivedPosition, long appliedPosition, long nowNanos) {
    receivedBytes = getFloorValue(sentBytesByPosition, receivedPosition, receivedBytes);
    appliedBytes = getFloorValue(sentBytesByPosition, appliedPosition, appliedBytes);
    // A child that also streams from another parent can apply frames that are still in flight.
    sentBytesByPosition.headMap(Math.min(receivedPosition, appliedPosition)).clear();
    receivedBytesByNanos.put(nowNanos, receivedBytes);
    Long oldestNanos = receivedBytesByNanos.floorKey(nowNanos - horizonNanos);
    if (oldestNanos != null) {
      receivedBytesByNanos.headMap(oldestNanos).clear();
    }
  }

  synchronized boolean hasRoom(boolean isChildLagging) {
    long recentBytes =
        receivedBytesByNanos.isEmpty()
            ? 0
            : receivedBytes - receivedBytesByNanos.firstEntry().getValue();
    long minBytes = isChildLagging ? MIN_LAGGING_WINDOW_BYTES : MIN_WINDOW_BYTES;
    return sentBytes - receivedBytes < Math.max(minBytes, recentBytes)
        && sentBytes - appliedBytes < MAX_UNAPPLIED_BYTES;
  }

  private static long getFloorValue(NavigableMap<Long, Long> map, long key, long defaultValue) {
    Map.Entry<Long, Long> entry = map.floorEntry(key);
    return entry == null ? defaultValue : entry.getValue();
  }
}
