package io.sablewire.builder;

import java.time.Duration;

/**
 * Limits the partitions of a builder that has just started, and doubles the limit in steps. Until
 * its code is compiled, a builder falls seconds behind a full share of the load. Not thread-safe.
 * See journal/recovery.md.
 */
final class SlowStart {
  /** Limits and shares are in units of the change log's partitions divided by this. */
  static final int SHARE_COUNT = 16;

  private static final long STEP_NANOS = Duration.ofSeconds(2).toNanos();

  /** Fewer than {@link #BUSY_EVENT_COUNT} events in this time need no compiled code. */
  private static final long IDLE_NANOS = Duration.ofMillis(750).toNanos();

  private static final int BUSY_EVENT_COUNT = 10;

  private int shareLimit = 1;
  private long stepStartNanos;
  private long eventCount;
  private int stepOwnedShare = -1;

  int getShareLimit() {
    return shareLimit;
  }

  boolean isFinished() {
    return shareLimit >= SHARE_COUNT;
  }

  /** Records a poll of a group member. */
  void recordPoll(int recordCount, int ownedShare, long nowNanos) {
    if (isFinished()) {
      return;
    }
    if (ownedShare > shareLimit) {
      // No other builder could take these partitions.
      shareLimit = SHARE_COUNT;
      return;
    }
    // Partitions arrive some time after the limit has risen, and restart the step.
    if (ownedShare > stepOwnedShare) {
      stepOwnedShare = ownedShare;
      stepStartNanos = nowNanos;
    }
    eventCount += recordCount;
    boolean isIdle = eventCount < BUSY_EVENT_COUNT;
    if (nowNanos - stepStartNanos < (isIdle ? IDLE_NANOS : STEP_NANOS)) {
      return;
    }
    stepStartNanos = nowNanos;
    shareLimit = isIdle ? SHARE_COUNT : 2 * shareLimit;
  }
}
