package io.sablewire.builder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Hands items to one consumer in groups. An item waits up to a linger time for others, unless one
 * is urgent. The producers bound the items. Thread-safe.
 */
final class CombiningQueue<T> {
  private final long lingerNanos;
  // The fields below are guarded by this.
  private List<T> items = new ArrayList<>();
  private long dueNanos;

  CombiningQueue(Duration lingerTime) {
    lingerNanos = lingerTime.toNanos();
  }

  synchronized void addItem(T item, boolean isUrgent) {
    if (isUrgent || items.isEmpty()) {
      dueNanos = System.nanoTime() + (isUrgent ? 0 : lingerNanos);
      notifyAll();
    }
    items.add(item);
  }

  /** Waits until the items are due, and removes all of them, oldest first. */
  synchronized List<T> takeItems() throws InterruptedException {
    while (items.isEmpty()) {
      wait();
    }
    while (dueNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, dueNanos - System.nanoTime());
    }
    List<T> taken = items;
    items = new ArrayList<>();
    return taken;
  }
}
