package io.sablewire.edge.replication;

import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a newly opened replica may serve. Its disk may be old, so it must first apply a
 * record that was appended after it opened: that record follows everything the node ever served.
 */
final class StartupBarrier {
  /**
   * A barrier that took longer than this to reach is renewed, so the node starts nearly current.
   */
  private static final Duration MAX_CATCH_UP_TIME = Duration.ofSeconds(1);

  private static final int MAX_RENEWALS = 4;

  /** After the barrier, a node that lags waits at most this long to become current. */
  private static final Duration MAX_LAG_WAIT = Duration.ofSeconds(30);

  /**
   * After a long catch-up the node must stay current this long, so that no frames are still queued
   * for it.
   */
  static final Duration CURRENT_TIME_AFTER_REPLAY = Duration.ofMillis(500);

  /** After a checkpoint it is also still compiling code and compacting. */
  static final Duration CURRENT_TIME_AFTER_CHECKPOINT = Duration.ofSeconds(2);

  /** The log counts as unavailable once no barrier has been appended for this long. */
  private static final Duration APPEND_TIMEOUT = Timeouts.scaleMillis(1000);

  /** Below a healthy parent, a slow barrier is more likely than an outage. */
  private static final Duration HEALTHY_PARENT_APPEND_TIMEOUT = APPEND_TIMEOUT.multipliedBy(5);

  private final Duration minCurrentTime;
  private final Supplier<CompletableFuture<Long>> appendBarrier;
  private final LongSupplier nanoClock;
  private @Nullable CompletableFuture<Long> barrier;
  private long requestPosition;
  private long requestNanos;
  private int renewalCount;
  private @Nullable Long passedNanos;
  private long lastLagNanos;
  // The time of the first request, or of the last successful one.
  private long waitStartNanos;

  StartupBarrier(
      Duration minCurrentTime,
      Supplier<CompletableFuture<Long>> appendBarrier,
      LongSupplier nanoClock) {
    this.minCurrentTime = minCurrentTime;
    this.appendBarrier = appendBarrier;
    this.nanoClock = nanoClock;
    lastLagNanos = nanoClock.getAsLong();
  }

  boolean hasPassed() {
    return passedNanos != null;
  }

  /** Returns whether the calls of {@link #checkReady} have long waited for an append. */
  boolean isLogUnavailable(boolean hasHealthyParent) {
    Duration timeout = hasHealthyParent ? HEALTHY_PARENT_APPEND_TIMEOUT : APPEND_TIMEOUT;
    return !hasPassed()
        && barrier != null
        && nanoClock.getAsLong() - waitStartNanos > timeout.toNanos();
  }

  /** Returns whether a replica at {@code position} should start to serve. */
  boolean checkReady(long position, boolean isLagging) {
    long nowNanos = nanoClock.getAsLong();
    if (isLagging) {
      lastLagNanos = nowNanos;
    }
    if (passedNanos == null && checkPassed(position)) {
      passedNanos = nowNanos;
    }
    boolean isCurrent =
        renewalCount == 0 ? !isLagging : nowNanos - lastLagNanos > minCurrentTime.toNanos();
    return passedNanos != null && (isCurrent || nowNanos - passedNanos > MAX_LAG_WAIT.toNanos());
  }

  /** Returns whether a replica at {@code position} may serve, and requests a barrier if needed. */
  boolean checkPassed(long position) {
    if (barrier == null) {
      waitStartNanos = nanoClock.getAsLong();
    } else if (barrier.state() == Future.State.SUCCESS) {
      waitStartNanos = nanoClock.getAsLong();
      boolean isRecent = nanoClock.getAsLong() - requestNanos < MAX_CATCH_UP_TIME.toNanos();
      // A barrier that the replica had passed before the request proves nothing, and is renewed. It
      // belongs to a different log, or a new Kafka cluster took it for another producer's
      // duplicate.
      boolean isValid = barrier.resultNow() > requestPosition;
      if (barrier.resultNow() > position || (!isValid && isRecent)) {
        return false;
      }
      if (isValid && (isRecent || renewalCount++ == MAX_RENEWALS)) {
        return true;
      }
    }
    if (barrier == null || barrier.isDone()) {
      requestPosition = position;
      requestNanos = nanoClock.getAsLong();
      barrier = appendBarrier.get();
    }
    return false;
  }
}
