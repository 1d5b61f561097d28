package io.sablewire.edge.dns;

import java.time.Duration;

/**
 * Decides when one UDP thread discards the socket's queue. A slow node needs many seconds for a
 * full queue, so under overload every answer would come after its client's timeout
 * (journal/dns-overload.md). Not thread-safe.
 */
final class QueueDiscardPolicy {
  /** The backlog of a pause is answered, if that takes less than this. */
  private static final Duration FIRST_LAG_LIMIT = Duration.ofSeconds(1);

  /** The limit within {@link #OVERLOAD_TIME} after a discard. */
  private static final Duration OVERLOAD_LAG_LIMIT = Duration.ofMillis(100);

  private static final Duration OVERLOAD_TIME = Duration.ofSeconds(5);

  /** About a full queue. A discard ends here, because a flood may arrive faster than it is read. */
  private static final int MAX_DISCARD_COUNT = 50_000;

  /** A faster node answers a full queue within a second, and the kernel drops the rest cheaply. */
  private static final int MAX_QUERIES_PER_SECOND = 40_000;

  /** The thread answers at least this many times as long as it has discarded. */
  private static final int MIN_ANSWER_TIME_RATIO = 4;

  private final int threadCount;
  private boolean isDiscarding;
  // A period is one discard, or one run of answered reads that left datagrams in the queue.
  private long periodStartNanos;
  private long periodQueryCount;
  private long overloadEndNanos;
  private long overloadLagLimitNanos;

  QueueDiscardPolicy(int threadCount, long nowNanos) {
    this.threadCount = threadCount;
    periodStartNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** {@code lagNanos} is the time for which the queue has not been empty. */
  boolean shouldDiscard(int queryCount, long lagNanos, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    periodQueryCount += queryCount;
    if (isDiscarding && (lagNanos == 0 || periodQueryCount > MAX_DISCARD_COUNT)) {
      overloadEndNanos = nowNanos + OVERLOAD_TIME.toNanos();
      overloadLagLimitNanos =
          Math.max(OVERLOAD_LAG_LIMIT.toNanos(), MIN_ANSWER_TIME_RATIO * elapsedNanos);
      startPeriod(false, nowNanos);
    } else if (lagNanos == 0) {
      startPeriod(false, nowNanos);
    } else if (!isDiscarding && Math.min(lagNanos, elapsedNanos) >= getLagLimitNanos(nowNanos)) {
      startPeriod(
          periodQueryCount * threadCount * 1e9 / elapsedNanos < MAX_QUERIES_PER_SECOND, nowNanos);
    }
    return isDiscarding;
  }

  private long getLagLimitNanos(long nowNanos) {
    return nowNanos - overloadEndNanos < 0 ? overloadLagLimitNanos : FIRST_LAG_LIMIT.toNanos();
  }

  private void startPeriod(boolean discards, long nowNanos) {
    isDiscarding = discards;
    periodStartNanos = nowNanos;
    periodQueryCount = 0;
  }
}
