package io.sablewire.api.zonefile;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/** A permit of a fair semaphore, which a long task shares with the tasks that wait for one. */
final class TimeSlicedPermit implements AutoCloseable {
  private static final Duration TIME_SLICE = Duration.ofMillis(50);

  private final Semaphore semaphore;
  private long sliceStartNanos;

  TimeSlicedPermit(Semaphore semaphore) throws InterruptedException {
    this.semaphore = semaphore;
    semaphore.acquire();
    sliceStartNanos = System.nanoTime();
  }

  /** Moves to the end of the semaphore's queue if the time slice has ended. */
  void yieldIfExpired() {
    if (System.nanoTime() - sliceStartNanos > TIME_SLICE.toNanos()) {
      semaphore.release();
      semaphore.acquireUninterruptibly();
      sliceStartNanos = System.nanoTime();
    }
  }

  @Override
  public void close() {
    semaphore.release();
  }
}
