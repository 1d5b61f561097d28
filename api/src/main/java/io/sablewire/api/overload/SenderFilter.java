package io.sablewire.api.overload;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;

/**
 * Selects the senders to refuse while the queue in front of a parser is overloaded. Not
 * thread-safe.
 *
 * @param <S> what identifies a sender before its request is parsed
 */
final class SenderFilter<S> {
  private static final long TARGET_LAG_NANOS = Duration.ofMillis(100).toNanos();
  private static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int REQUEST_SAMPLE_SIZE = 1000;

  private Multiset<S> previousSample = HashMultiset.create();
  private Multiset<S> currentSample = HashMultiset.create();
  private long overloadEndNanos;

  SenderFilter(long nowNanos) {
    overloadEndNanos = nowNanos;
  }

  /** Reports a lag that has lasted longer than a pause or a burst would. */
  void recordOverload(long nowNanos) {
    overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
  }

  /** Counts a request, and returns true if an overload persists and {@code sender} is a cause. */
  boolean shouldRefuse(S sender, long lagNanos, long nowNanos) {
    recordRequest(sender);
    if (!isOverloaded(nowNanos) || lagNanos <= TARGET_LAG_NANOS || !isHeavy(sender)) {
      return false;
    }
    recordOverload(nowNanos);
    return true;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadEndNanos < 0;
  }

  void recordRequest(S sender) {
    currentSample.add(sender);
    if (currentSample.size() == REQUEST_SAMPLE_SIZE) {
      previousSample = currentSample;
      currentSample = HashMultiset.create();
    }
  }

  /** Returns whether {@code sender} sent at least the mean share of the recent requests. */
  boolean isHeavy(S sender) {
    Multiset<S> sample =
        currentSample.size() >= Math.min(previousSample.size(), REQUEST_SAMPLE_SIZE / 10)
            ? currentSample
            : previousSample;
    return hasMeanShare(sample, sender);
  }

  static <S> boolean hasMeanShare(Multiset<S> usage, S sender) {
    return (long) usage.count(sender) * usage.elementSet().size() >= usage.size();
  }
}
