package io.sablewire.edge.replication;

import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What a relay has received and not yet applied. Frames reach the children on arrival, so a slow
 * replica delays no descendant. Several sources may deliver the same frames. Thread-safe.
 */
final class FrameInbox {
  private static final long MAX_BYTES = 2 * SendWindow.MAX_UNAPPLIED_BYTES;

  /** The replication thread maintains the links between polls, so one must not take seconds. */
  private static final int MAX_POLL_BYTES = 2 << 20;

  private final FrameCache frameCache;
  private final Deque<GuardedFrame> frames = new ArrayDeque<>();
  // The cursors before the first and after the last of frames.
  private LogCursor start = LogCursor.START;
  private LogCursor end = LogCursor.START;
  private long byteCount;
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
    byteCount = 0;
    start = cursor;
    end = cursor;
    return true;
  }

  /**
   * Adds those of the frames after {@code first} that are new, and returns the cursor after the
   * last.
   *
   * @throws IOException if the inbox is full, or another source has delivered a different frame
   */
  synchronized LogCursor offerFrames(LogCursor first, List<GuardedFrame> offered)
      throws IOException {
    LogCursor cursor = first;
    for (GuardedFrame frame : offered) {
      if (cursor.position() == end.position()) {
        if (!cursor.equals(end)) {
          throw new IOException(
              "another source has a different frame at position=" + end.position());
        }
        if (byteCount > MAX_BYTES) {
          throw new IOException("the inbox is full at position=" + end.position());
        }
        frameCache.publishFrames(end.position(), List.of(frame));
        frames.add(frame);
        byteCount += frame.bytes().length;
        end = end.advance(frame.bytes());
        notifyAll();
      }
      cursor = cursor.advance(frame.bytes());
    }
    return cursor;
  }

  /** Ends the current or the next wait in {@link #poll}. */
  synchronized void wakeReader() {
    isWakeUpPending = true;
    notifyAll();
  }

  synchronized Upstream.Poll poll(Duration timeout) throws InterruptedException {
    if (frames.isEmpty() && !isWakeUpPending) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    }
    isWakeUpPending = false;
    List<GuardedFrame> polledFrames = new ArrayList<>();
    long remainingByteCount = byteCount - MAX_POLL_BYTES;
    while (!frames.isEmpty() && byteCount > remainingByteCount) {
      GuardedFrame frame = frames.remove();
      polledFrames.add(frame);
      byteCount -= frame.bytes().length;
      start = start.advance(frame.bytes());
    }
    return new Upstream.Poll(polledFrames, null, null);
  }
}
