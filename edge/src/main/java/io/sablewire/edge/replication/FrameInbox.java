package io.sablewire.edge.replication;

import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.PriorityBatches;
import io.sablewire.store.proto.LogFormat.Batch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What a relay has received and not yet applied. Frames reach the children on arrival, so a slow
 * replica delays no descendant. Two links may deliver the same frames. Thread-safe.
 */
final class FrameInbox {
  private static final long MAX_BYTES = 2 * SendWindow.MAX_UNAPPLIED_BYTES;
  private static final int MAX_PRIORITY_POSITIONS = 8192;
  private static final int MAX_PRIORITY_BYTES = 4 << 20;

  /** Priority batches wait for at most this much other work. */
  private static final int MAX_POLL_BYTES = 256 << 10;

  private final FrameCache frameCache;
  private final Deque<byte[]> frames = new ArrayDeque<>();
  private final List<PriorityBatches> priorityBatches = new ArrayList<>();
  // The cursors before the first and after the last of frames.
  private LogCursor start = LogCursor.START;
  private LogCursor end = LogCursor.START;
  private long byteCount;
  private long priorityByteCount;
  private boolean isWakeUpPending;

  FrameInbox(FrameCache frameCache) {
    this.frameCache = frameCache;
  }

  synchronized LogCursor getEnd() {
    return end;
  }

  /** Empties the inbox and returns true, unless its frames follow {@code cursor}. */
  synchronized boolean resetIfMoved(LogCursor cursor) {
    if (cursor.equals(start)) {
      return false;
    }
    frames.clear();
    priorityBatches.clear();
    byteCount = 0;
    priorityByteCount = 0;
    start = cursor;
    end = cursor;
    return true;
  }

  /** Adds the frame after {@code cursor} unless it is known. Returns false if the inbox is full. */
  synchronized boolean offerFrame(LogCursor cursor, byte[] frame) {
    if (!cursor.equals(end)) {
      return true;
    }
    if (byteCount > MAX_BYTES) {
      return false;
    }
    frameCache.publishFrames(end.position(), List.of(frame));
    frames.add(frame);
    byteCount += frame.length;
    end = end.advance(frame);
    notifyAll();
    return true;
  }

  /** Dropping {@code batches} at the limit is safe: their frame has them too. */
  synchronized void offerPriorityBatches(PriorityBatches batches) {
    if (priorityBatches.size() < MAX_PRIORITY_POSITIONS && priorityByteCount < MAX_PRIORITY_BYTES) {
      priorityByteCount += batches.batches().stream().mapToLong(Batch::getSerializedSize).sum();
      priorityBatches.add(batches);
      notifyAll();
    }
  }

  /** Ends the current or the next wait in {@link #poll}. */
  synchronized void wakeReader() {
    isWakeUpPending = true;
    notifyAll();
  }

  synchronized Upstream.Poll poll(Duration timeout) throws InterruptedException {
    if (frames.isEmpty() && priorityBatches.isEmpty() && !isWakeUpPending) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    }
    isWakeUpPending = false;
    List<byte[]> polledFrames = new ArrayList<>();
    long remainingByteCount = byteCount - MAX_POLL_BYTES;
    while (!frames.isEmpty() && byteCount > remainingByteCount) {
      byte[] frame = frames.remove();
      polledFrames.add(frame);
      byteCount -= frame.length;
      start = start.advance(frame);
    }
    Upstream.Poll poll = new Upstream.Poll(polledFrames, List.copyOf(priorityBatches), null, null);
    priorityBatches.clear();
    priorityByteCount = 0;
    return poll;
  }
}
