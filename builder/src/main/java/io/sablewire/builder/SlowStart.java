package io.sablewire.builder;

import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;

/**
 * Limits the partitions of a builder that has just started, and doubles the limit in steps. Until
 * its code is compiled, a builder falls seconds behind a full share of the load. Only the
 * consumer's thread records polls. See journal/recovery.md.
 */
final class SlowStart {
  private static final long STEP_NANOS = Duration.ofSeconds(2).toNanos();

  /** Fewer than {@link #BUSY_EVENT_COUNT} events in this time need no compiled code. */
  private static final long IDLE_NANOS = Duration.ofMillis(750).toNanos();

  private static final int BUSY_EVENT_COUNT = 10;

  private volatile int partitionLimit = 1;
  private long stepStartNanos;
  private long eventCount;
  private int stepOwnedCount = -1;

  int getPartitionLimit() {
    return partitionLimit;
  }

  boolean isFinished() {
    return partitionLimit >= KafkaTopics.CHANGE_PARTITION_COUNT;
  }

  /** Records a poll of a group member. */
  void recordPoll(int recordCount, int ownedCount, long nowNanos) {
    if (isFinished()) {
      return;
    }
    if (ownedCount > partitionLimit) {
      // No other builder could take these partitions.
      partitionLimit = KafkaTopics.CHANGE_PARTITION_COUNT;
      return;
    }
    // Partitions arrive some time after the limit has risen, and restart the step.
    if (ownedCount > stepOwnedCount) {
      stepOwnedCount = ownedCount;
      stepStartNanos = nowNanos;
    }
    eventCount += recordCount;
    boolean isIdle = eventCount < BUSY_EVENT_COUNT;
    if (nowNanos - stepStartNanos < (isIdle ? IDLE_NANOS : STEP_NANOS)) {
      return;
    }
    stepStartNanos = nowNanos;
    partitionLimit = isIdle ? KafkaTopics.CHANGE_PARTITION_COUNT : 2 * partitionLimit;
  }
}
