package io.sablewire.launcher.node;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Repeats an action for as long as a value has not changed within a timeout. */
record ProgressWatch(LongSupplier progress, Duration timeout, Action action) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  interface Action {
    void run() throws InterruptedException;
  }

  void startThread(String name) {
    CriticalThreads.startThread(name, this::watchProgress);
  }

  private void watchProgress() {
    try {
      // Checks are counted, so that a pause of this process does not look like a stall.
      long unchangedCount = 0;
      for (long previous = progress.getAsLong(); ; ) {
        Thread.sleep(CHECK_INTERVAL);
        long current = progress.getAsLong();
        unchangedCount = current == previous ? unchangedCount + 1 : 0;
        previous = current;
        if (unchangedCount >= timeout.dividedBy(CHECK_INTERVAL)) {
          action.run();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
