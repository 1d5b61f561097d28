package io.sablewire.builder;

import io.sablewire.builder.sweep.SweepPacer;
import io.sablewire.core.queue.SweepWindow;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the keys of a builder's unconfirmed bulk batches, whatever their zones. Edge nodes apply
 * the log in order, so every edit waits for these keys (journal/many-imports.md). Thread-safe.
 */
final class BulkWindow {
  static final Consumer<Duration> NO_RELEASE = _ -> {};

  /** Smaller appends are not paced. */
  static final int MAX_EXEMPT_KEY_COUNT = 256;

  /**
   * A full window keeps the roots busy all the time, so one that pauses never catches up. Beside
   * events, keys therefore stay in the window for a multiple of the time by which their
   * confirmation exceeded this target.
   */
  private static final Duration TARGET_CONFIRMATION_TIME = Duration.ofMillis(25);

  private static final int MIN_PAUSE_FACTOR = 4;

  /** No edit passes an atomic batch on a root, so the factor grows with the batch's size. */
  private static final double PAUSE_FACTOR_PER_STEP = 3;

  private final int stepKeys;
  private final int permitCount;
  private final Semaphore permits;

  BulkWindow(int stepKeys) {
    this.stepKeys = stepKeys;
    // The slack holds the edits that a sweep's batches carry.
    permitCount =
        (int)
            Math.min(
                Integer.MAX_VALUE, SweepWindow.MAX_BATCHES_WHEN_IDLE * (long) stepKeys * 5 / 4);
    permits = new Semaphore(permitCount, true);
  }

  /** Returns how many keys one append should have. */
  int getStepKeys() {
    return stepKeys;
  }

  /**
   * Waits, in arrival order, until {@code keyCount} keys fit into a window of {@code maxBatches}
   * sweep batches or have it to themselves. Returns the action that releases them, which takes the
   * time from their acknowledgement by the log to their confirmation.
   */
  Consumer<Duration> acquireKeys(int keyCount, int maxBatches) throws InterruptedException {
    if (keyCount <= MAX_EXEMPT_KEY_COUNT) {
      return NO_RELEASE;
    }
    int count =
        (int)
            Math.min(permitCount, (long) keyCount * SweepWindow.MAX_BATCHES_WHEN_IDLE / maxBatches);
    permits.acquire(count);
    return confirmationTime -> {
      long pauseNanos =
          maxBatches < SweepWindow.MAX_BATCHES_WHEN_IDLE
              ? computePauseNanos(keyCount, confirmationTime)
              : 0;
      if (pauseNanos == 0) {
        permits.release(count);
      } else {
        CompletableFuture.delayedExecutor(pauseNanos, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(() -> permits.release(count));
      }
    };
  }

  long computePauseNanos(int keyCount, Duration confirmationTime) {
    double factor = Math.max(MIN_PAUSE_FACTOR, PAUSE_FACTOR_PER_STEP * keyCount / stepKeys);
    return Math.clamp(
        (long) (factor * confirmationTime.minus(TARGET_CONFIRMATION_TIME).toNanos()),
        0,
        TimeUnit.SECONDS.toNanos(keyCount) / SweepPacer.MIN_KEYS_PER_SECOND);
  }
}
