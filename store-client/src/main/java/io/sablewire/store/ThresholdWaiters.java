package io.sablewire.store;

import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Futures that wait for a counter, such as a log position, to reach a threshold. Thread-safe. */
public final class ThresholdWaiters {
  private record Key(long threshold, long id) {}

  private final AtomicLong nextId = new AtomicLong();
  private final ConcurrentNavigableMap<Key, CompletableFuture<Boolean>> waiters =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(Key::threshold).thenComparingLong(Key::id));

  /**
   * Returns a future that is true on release and false after {@code timeout}. The caller reads the
   * counter again afterward, because an earlier release is not remembered.
   */
  public CompletableFuture<Boolean> addWaiter(long threshold, Duration timeout) {
    Key key = new Key(threshold, nextId.getAndIncrement());
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    waiters.put(key, waiter);
    return waiter
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> waiters.remove(key));
  }

  /** Completes, on this thread, the waiters whose threshold is at most {@code value}. */
  public void releaseWaiters(long value) {
    waiters
        .headMap(new Key(value, Long.MAX_VALUE))
        .values()
        .forEach(waiter -> waiter.complete(true));
  }

  public boolean isEmpty() {
    return waiters.isEmpty();
  }
}
