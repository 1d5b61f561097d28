package io.sablewire.store;

import io.sablewire.store.AppendQueue.Entry;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A root's writer, which packs the entries of all builders into requests to the log. It never
 * blocks its callers.
 *
 * <p>Each request costs a flush on every copy of the log and wakes every edge node, so their rate
 * is limited. Below that rate an entry waits for no timer. Small batches go first and share frames;
 * bulk frames fill the rest.
 */
public abstract class GroupingLogWriter extends EdgeLogWriter {
  /** Builders limit what they send, so only a stalled log with dozens of builders reaches this. */
  private static final int MAX_QUEUED_BYTES = 96 << 20;

  private static final int MAX_REQUEST_BULK_BYTES = 5 << 18;
  private static final int MAX_REQUEST_SMALL_FRAMES = 3;

  /** How many requests may follow each other at once, after a pause. */
  private static final int MAX_BURST_REQUESTS = 3;

  /**
   * Beside small batches, bulk payload is limited to less than an edge node can apply, so that the
   * next small frame does not wait for it.
   */
  private static final int SHARED_BULK_BYTES_PER_MICROSECOND = 48;

  /** The entries of one frame. */
  public static final class PendingFrame {
    private final List<Entry> entries;

    private PendingFrame(List<Entry> entries) {
      this.entries = entries;
    }

    public byte[] encodeFrame() {
      LogEntry first = entries.getFirst().content();
      if (first.hasFrame()) {
        return first.getFrame().toByteArray();
      }
      ByteBuffer payload =
          ByteBuffer.allocate(entries.stream().mapToInt(Entry::getPayloadBytes).sum());
      entries.forEach(entry -> entry.content().getPayload().copyTo(payload));
      return Frames.encodeFrame(payload.array());
    }

    public void acknowledge(long position) {
      AppendQueue.acknowledgeEntries(entries, position);
    }

    void fail(Exception error) {
      AppendQueue.failEntries(entries, error);
    }

    IntStream listOrderKeys() {
      return entries.stream().mapToInt(Entry::getOrderKey).filter(key -> key != 0);
    }
  }

  private final long intervalNanos;
  // The fields below are guarded by this.
  private final AppendQueue queue = new AppendQueue();
  private long nextRequestNanos = System.nanoTime();
  private long lastBulkNanos = System.nanoTime();
  private boolean isClosed;

  /** {@code meanInterval} is the least mean time between two requests. */
  protected GroupingLogWriter(Duration meanInterval) {
    intervalNanos = meanInterval.toNanos();
  }

  /**
   * Notifies the threads that wait on this writer. Cancelling the result discards the entries that
   * have not been sent.
   */
  @Override
  public CompletableFuture<Long> appendEntries(List<LogEntry> entries) {
    if (entries.isEmpty() || !entries.stream().allMatch(GroupingLogWriter::hasValidSize)) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("An append has no entries, or an entry of an invalid size"));
    }
    synchronized (this) {
      if (queue.getHeapBytes() >= MAX_QUEUED_BYTES) {
        queue.discardFailedEntries();
      }
      if (isClosed || queue.getHeapBytes() >= MAX_QUEUED_BYTES) {
        return CompletableFuture.failedFuture(
            new IllegalStateException(
                "Cannot append to the edge log: isClosed=%s queuedBytes=%d"
                    .formatted(isClosed, queue.getHeapBytes())));
      }
      notifyAll();
      return queue.addEntries(entries).position;
    }
  }

  private static boolean hasValidSize(LogEntry entry) {
    return entry.getPayload().size() <= MAX_SMALL_BATCH_BYTES
        && entry.getFrame().size() <= Frames.MAX_FRAME_BYTES
        && entry.getFramePayloadBytes() >= 0;
  }

  protected final synchronized boolean hasQueuedEntries() {
    return queue.getHeapBytes() > 0;
  }

  /** Returns the time until the next request is allowed, which may be negative. */
  protected final synchronized long computeDelayNanos() {
    return nextRequestNanos - System.nanoTime();
  }

  /** Removes the frames of the next request, without the entries whose order key is blocked. */
  protected final synchronized List<PendingFrame> composeFrames(IntPredicate isBlocked) {
    List<PendingFrame> frames = new ArrayList<>();
    while (frames.size() < MAX_REQUEST_SMALL_FRAMES) {
      List<Entry> entries = queue.removeSmallEntries(Frames.MAX_PAYLOAD_BYTES, isBlocked);
      if (entries.isEmpty()) {
        break;
      }
      frames.add(new PendingFrame(entries));
    }
    long nowNanos = System.nanoTime();
    long sharedBulkBytes =
        TimeUnit.NANOSECONDS.toMicros(nowNanos - lastBulkNanos) * SHARED_BULK_BYTES_PER_MICROSECOND;
    // An edit that follows bulk frames of its domain would wait for a whole further request.
    int maxBulkBytes =
        frames.isEmpty() || queue.hasSmallBulkEntry()
            ? MAX_REQUEST_BULK_BYTES
            : Math.clamp(sharedBulkBytes, 0, MAX_REQUEST_BULK_BYTES);
    for (Entry entry : queue.removeBulkEntries(maxBulkBytes, isBlocked)) {
      frames.add(new PendingFrame(List.of(entry)));
      lastBulkNanos = nowNanos;
    }
    if (!frames.isEmpty()) {
      long creditNanos =
          Math.min(nowNanos - nextRequestNanos, (MAX_BURST_REQUESTS - 1) * intervalNanos);
      nextRequestNanos = nowNanos - creditNanos + intervalNanos;
    }
    return frames;
  }

  @Override
  public void close() {
    List<Entry> unsentEntries;
    synchronized (this) {
      isClosed = true;
      unsentEntries = queue.removeAllEntries();
    }
    AppendQueue.failEntries(
        unsentEntries, new IllegalStateException("The edge-log writer was closed"));
  }
}
