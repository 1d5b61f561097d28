package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a member's log that its replica may apply. Thread-safe. */
public final class CommittedLog {
  // Null while the storage is closed.
  private @Nullable LogStorage storage;
  private long position;
  private long currentNanos = System.nanoTime();
  private boolean hasBeenCurrent;

  /** {@code ageNanos} is that of {@link LogMember#getCommitAgeNanos}. */
  synchronized void publishCommit(@Nullable LogStorage source, long newPosition, long ageNanos) {
    storage = source;
    if (newPosition != position) {
      position = newPosition;
      notifyAll();
    }
    if (ageNanos >= 0) {
      currentNanos = System.nanoTime() - ageNanos;
      hasBeenCurrent = true;
    }
  }

  /** Returns the commit position once it exceeds {@code after}, or at the timeout. */
  public synchronized long awaitCommit(long after, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (position <= after && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return position;
  }

  /** Returns the time since the commit position was last about the end of the log, if it was. */
  public synchronized @Nullable Duration getAge() {
    return hasBeenCurrent ? Duration.ofNanos(System.nanoTime() - currentNanos) : null;
  }

  /** Returns the position after which the committed frames are retained. */
  public long findStartPosition() {
    LogStorage source = getStorage(0);
    return source == null ? 0 : source.findStart().getPosition();
  }

  /** Returns the frame that ends at {@code framePosition}, if it is committed and retained. */
  public byte @Nullable [] findFrame(long framePosition) {
    LogStorage source = getStorage(framePosition);
    TermEntry entry = source == null ? null : source.findEntry(framePosition);
    return entry == null ? null : entry.getFrame().toByteArray();
  }

  private synchronized @Nullable LogStorage getStorage(long minPosition) {
    return position >= minPosition ? storage : null;
  }
}
