package io.sablewire.edge.dns;

import io.prometheus.metrics.core.metrics.Counter;
import io.sablewire.runtime.ThreadAffinity;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.runtime.dns.ReadScheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a UDP thread preempt replication, compaction and garbage collection, within the limit of its
 * {@link QueryThreadPolicy} (journal/dns-scheduling.md). Only that thread creates and calls it.
 */
final class QueryThreadScheduler implements ReadScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(QueryThreadScheduler.class);

  /** Read before any thread restricts its affinity, which the count follows. */
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final QueryThreadPolicy policy;
  private final QueueDiscardPolicy discardPolicy;
  private final Counter discardedQueries;
  private final boolean canRaisePriority = ThreadPriority.tryMakeCurrentThreadUrgent();
  private final AtomicLong totalCpuNanos;
  private final BooleanSupplier isPriorityAllowed;
  private boolean hasPriority = true;

  /** The thread adds its CPU time to {@code totalCpuNanos}. */
  QueryThreadScheduler(
      int threadIndex,
      int threadCount,
      AtomicLong totalCpuNanos,
      BooleanSupplier isPriorityAllowed,
      Counter discardedQueries) {
    this.discardedQueries = discardedQueries;
    discardPolicy = new QueueDiscardPolicy(threadCount, System.nanoTime());
    this.isPriorityAllowed = isPriorityAllowed;
    this.totalCpuNanos = totalCpuNanos;
    policy =
        new QueryThreadPolicy(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
            (double) CORE_COUNT / threadCount,
            System.nanoTime());
    if (canRaisePriority) {
      // Linux otherwise queues these threads behind each other while bulk work has other cores.
      ThreadAffinity.restrictCurrentThread(threadIndex, threadCount);
      if (threadIndex == 0) {
        ThreadPriority.makeSafepointThreadUrgent();
      }
    } else if (threadIndex == 0) {
      LOG.warn(
          "DNS threads keep the default priority, so other threads delay queries on a busy node: grant"
              + " CAP_SYS_NICE or RLIMIT_NICE=35");
    }
  }

  @Override
  public boolean shouldDiscardRead(int datagramCount, long lagNanos, long nowNanos) {
    boolean discards = discardPolicy.shouldDiscard(datagramCount, lagNanos, nowNanos);
    if (discards) {
      discardedQueries.inc(datagramCount);
    }
    return discards;
  }

  @Override
  public Duration recordRead(int datagramCount, long nowNanos) {
    boolean hadPriority = hasPriority;
    long cpuNanos = policy.recordQueries(datagramCount, nowNanos);
    if (cpuNanos > 0) {
      totalCpuNanos.addAndGet(cpuNanos);
    }
    hasPriority = policy.hasPriority() && isPriorityAllowed.getAsBoolean();
    if (canRaisePriority && hasPriority != hadPriority) {
      if (hadPriority) {
        ThreadPriority.resetCurrentThread();
      } else {
        ThreadPriority.tryMakeCurrentThreadUrgent();
      }
    }
    return policy.getReadInterval();
  }
}
