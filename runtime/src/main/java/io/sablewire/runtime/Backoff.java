package io.sablewire.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Exponential retry delays with jitter. Not thread-safe. */
public final class Backoff {
  private final Duration initialDelay;
  private final Duration maxDelay;
  private Duration currentDelay;

  /** An operation that can be repeated. */
  @FunctionalInterface
  public interface Operation<T, E extends Exception> {
    T run() throws E;
  }

  public Backoff(Duration initialDelay, Duration maxDelay) {
    checkArgument(
        initialDelay.isPositive() && initialDelay.compareTo(maxDelay) <= 0,
        "initialDelay=%s must be positive and at most maxDelay=%s",
        initialDelay,
        maxDelay);
    this.initialDelay = initialDelay;
    this.maxDelay = maxDelay;
    this.currentDelay = initialDelay;
  }

  /** Returns 50 to 100% of the current delay, and doubles the delay up to {@code maxDelay}. */
  public Duration computeNextDelay() {
    long delayNanos = currentDelay.toNanos();
    currentDelay = Comparators.min(currentDelay.multipliedBy(2), maxDelay);
    return Duration.ofNanos(ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos + 1));
  }

  public void sleep() throws InterruptedException {
    Thread.sleep(computeNextDelay());
  }

  /**
   * Repeats {@code operation} after retryable errors for up to {@code timeout}, and then throws the
   * last one. An interrupt does not end the delays.
   */
  public <T, E extends Exception> T runWithRetries(
      Duration timeout, Predicate<Exception> isRetryable, Operation<T, E> operation) throws E {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return operation.run();
      } catch (Exception e) {
        if (!isRetryable.test(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(computeNextDelay());
      }
    }
  }

  public void reset() {
    currentDelay = initialDelay;
  }
}
