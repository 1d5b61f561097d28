package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Ends the transfer of a client that stalls or trickles while it holds a slot. */
final class TransferTimeout {
  private static final Duration MAX_STALL = Duration.ofSeconds(90);
  private static final int MIN_BYTES_PER_SECOND = 10_000;

  /** A blocking call that returns null after a timeout. */
  interface TimedWait<T> {
    @Nullable T await(long timeout, TimeUnit unit) throws InterruptedException;
  }

  private long remainingNanos = MAX_STALL.toNanos();

  <T> T awaitClient(TimedWait<T> wait) throws InterruptedIOException {
    long startNanos = System.nanoTime();
    T result;
    try {
      result = wait.await(remainingNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The transfer was interrupted");
    }
    remainingNanos -= System.nanoTime() - startNanos;
    if (result == null) {
      throw new ApiException(
          408,
          "The transfer stalled for %d seconds or stayed below %d bytes per second"
              .formatted(MAX_STALL.toSeconds(), MIN_BYTES_PER_SECOND));
    }
    return result;
  }

  void addTransferredBytes(int byteCount) {
    long earnedNanos = TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
    remainingNanos = Math.min(MAX_STALL.toNanos(), remainingNanos + earnedNanos);
  }
}
