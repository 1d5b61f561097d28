package io.sablewire.builder;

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

  /** How many keys one append should have. */
  static final int STEP_KEYS = 4096;

  private static final int IDLE_WINDOW_KEYS = 10 * STEP_KEYS;
  private static final int WINDOW_DIVISOR_BESIDE_EVENTS = 4;

  private final Semaphore permits = new Semaphore(IDLE_WINDOW_KEYS, true);

  /**
   * Waits, in arrival order, until {@code keyCount} keys fit into the window or have it to
   * themselves. Returns the action that releases them, which takes the time from their
   * acknowledgement by the log to their confirmation.
   */
  Consumer<Duration> acquireKeys(int keyCount, boolean isBesideEvents) throws InterruptedException {
    if (keyCount <= MAX_EXEMPT_KEY_COUNT) {
      return NO_RELEASE;
    }
    long weight = isBesideEvents ? WINDOW_DIVISOR_BESIDE_EVENTS : 1;
    int count = (int) Math.min(IDLE_WINDOW_KEYS, weight * keyCount);
    permits.acquire(count);
    return confirmationTime -> {
      long pauseNanos = isBesideEvents ? computePauseNanos(keyCount, confirmationTime) : 0;
      if (pauseNanos == 0) {
        permits.release(count);
      } else {
        CompletableFuture.delayedExecutor(pauseNanos, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(() -> permits.release(count));
      }
    };
  }

  long computePauseNanos(int keyCount, Duration confirmationTime) {
    double factor = Math.max(MIN_PAUSE_FACTOR, PAUSE_FACTOR_PER_STEP * keyCount / STEP_KEYS);
    return Math.clamp(
        (long) (factor * confirmationTime.minus(TARGET_CONFIRMATION_TIME).toNanos()),
        0,
        TimeUnit.SECONDS.toNanos(keyCount) / BulkPacer.MIN_KEYS_PER_SECOND);
  }
}
