package io.sablewire.edge.dns;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides the priority and the read interval of one UDP thread from its recent load
 * (journal/dns-scheduling.md). Not thread-safe.
 */
final class QueryThreadPolicy {
  static final Duration PERIOD = Duration.ofMillis(10);

  /** Under load, reads are this far apart, so that one wake-up serves several queries. */
  static final Duration READ_INTERVAL = Duration.ofNanos(250_000);

  /** Below this rate of one thread, the wake-ups cost little and each query is read at once. */
  private static final long MIN_COALESCED_QUERIES_PER_SECOND = 10_000;

  /** The long-term share of a core that has priority. Replication gets the rest in a flood. */
  private static final double PRIORITY_CPU_SHARE = 0.8;

  /** Lets a thread use its whole core for 500 ms, to drain the queue after a stall. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

  private final LongSupplier cpuClock;
  private final double cpuShare;
  private long periodStartNanos;
  private long periodStartCpuNanos;
  private long periodQueryCount;
  private long creditNanos = MAX_CREDIT_NANOS;
  private boolean isCoalescing;

  /**
   * {@code cpuClock} returns the thread's CPU time in nanoseconds. Threads that share a core, with
   * {@code coresPerThread} below 1, also share its limit.
   */
  QueryThreadPolicy(LongSupplier cpuClock, double coresPerThread, long nowNanos) {
    cpuShare = PRIORITY_CPU_SHARE * Math.min(1, coresPerThread);
    this.cpuClock = cpuClock;
    periodStartNanos = nowNanos;
    periodStartCpuNanos = cpuClock.getAsLong();
  }

  /** Returns the CPU time of the period that this call has ended, or 0 if it continues. */
  long recordQueries(int queryCount, long nowNanos) {
    periodQueryCount += queryCount;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos < PERIOD.toNanos()) {
      return 0;
    }
    long cpuNanos = cpuClock.getAsLong() - periodStartCpuNanos;
    creditNanos += (long) (cpuShare * elapsedNanos) - cpuNanos;
    // The debt is bounded, because a thread without competitors may use its whole core.
    creditNanos = Math.clamp(creditNanos, -PERIOD.toNanos(), MAX_CREDIT_NANOS);
    isCoalescing = periodQueryCount * 1e9 / elapsedNanos >= MIN_COALESCED_QUERIES_PER_SECOND;
    periodStartNanos = nowNanos;
    periodStartCpuNanos += cpuNanos;
    periodQueryCount = 0;
    return cpuNanos;
  }

  /** Returns whether the thread should preempt the node's other work. */
  boolean hasPriority() {
    return creditNanos > 0;
  }

  /** Returns the minimum time from a read that emptied the socket's queue to the next read. */
  Duration getReadInterval() {
    return isCoalescing ? READ_INTERVAL : Duration.ZERO;
  }
}
