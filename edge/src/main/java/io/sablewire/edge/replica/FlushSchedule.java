package io.sablewire.edge.replica;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Bounds how much of the log a crashed node applies again. Not thread-safe. */
final class FlushSchedule {
  private static final Duration PERIOD = Duration.ofSeconds(30);

  /** Applies after {@link #BUSY_WRITE_COUNT} writes. Each flush adds to the work of compaction. */
  private static final Duration BUSY_PERIOD = Duration.ofSeconds(10);

  private static final long BUSY_WRITE_COUNT = 200_000;

  private final LongSupplier unflushedWriteCount;
  private long lastFlushNanos;
  private long lastFlushSequenceNumber;

  FlushSchedule(long nowNanos, long sequenceNumber, LongSupplier unflushedWriteCount) {
    this.unflushedWriteCount = unflushedWriteCount;
    lastFlushNanos = nowNanos;
    lastFlushSequenceNumber = sequenceNumber;
  }

  /** Returns true if the caller must flush now. {@code sequenceNumber} counts all writes. */
  boolean tryStartFlush(long nowNanos, long sequenceNumber) {
    if (!isDue(nowNanos, sequenceNumber)) {
      return false;
    }
    // RocksDB flushes a full memtable itself. The time of that flush is interpolated.
    long writeCount = sequenceNumber - lastFlushSequenceNumber;
    long flushedCount = writeCount - unflushedWriteCount.getAsLong();
    if (flushedCount > 0) {
      lastFlushNanos += (long) ((double) flushedCount / writeCount * (nowNanos - lastFlushNanos));
      lastFlushSequenceNumber += flushedCount;
      return false;
    }
    lastFlushNanos = nowNanos;
    lastFlushSequenceNumber = sequenceNumber;
    return true;
  }

  private boolean isDue(long nowNanos, long sequenceNumber) {
    boolean isBusy = sequenceNumber - lastFlushSequenceNumber > BUSY_WRITE_COUNT;
    return nowNanos - lastFlushNanos > (isBusy ? BUSY_PERIOD : PERIOD).toNanos();
  }
}
