package io.sablewire.builder;

import io.sablewire.core.queue.GroupSelector;
import io.sablewire.core.queue.WorkQueue;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work queue of one database shard, shared by the consumer and the workers. Thread-safe. */
final class ShardQueue {
  private static final long TIMER_SLACK_NANOS = 200_000;

  final AppendOrder appendOrder = new AppendOrder();
  private final WorkQueue queue;
  private final GroupSelector selector;
  private final ReentrantLock lock = new ReentrantLock();
  private final IdleWorkers targetedWorkers = new IdleWorkers(false);
  private final IdleWorkers bulkWorkers = new IdleWorkers(true);
  // Copies that are read without the lock.
  private volatile int domainCount;
  private volatile long sizeBytes;

  /** The waiting workers of one pool. Only the leader waits with a timeout, as in a DelayQueue. */
  private final class IdleWorkers {
    private final boolean isBulk;
    private final Condition condition = lock.newCondition();
    private @Nullable Thread leader;
    private long leaderDeadlineNanos;

    IdleWorkers(boolean isBulk) {
      this.isBulk = isBulk;
    }

    @SuppressWarnings("WaitNotInLoop") // The caller loops.
    void awaitWork() throws InterruptedException {
      long delayNanos = selector.computeDelayNanos(isBulk);
      if (!needsLeader(delayNanos)) {
        condition.await();
        return;
      }
      Thread current = Thread.currentThread();
      leader = current;
      leaderDeadlineNanos = System.nanoTime() + delayNanos;
      try {
        var _ = condition.awaitNanos(delayNanos);
      } finally {
        leader = current.equals(leader) ? null : leader;
      }
    }

    void signalIfNeeded() {
      if (lock.hasWaiters(condition) && needsLeader(selector.computeDelayNanos(isBulk))) {
        condition.signal();
      }
    }

    private boolean needsLeader(long delayNanos) {
      return delayNanos != Long.MAX_VALUE
          && (leader == null
              || leaderDeadlineNanos - System.nanoTime() > delayNanos + TIMER_SLACK_NANOS);
    }
  }

  /** See {@link GroupSelector} for {@code groupInterval}. */
  ShardQueue(WorkQueue queue, Duration groupInterval) {
    this.queue = queue;
    selector = new GroupSelector(queue, groupInterval, System::nanoTime);
  }

  /** Runs {@code action} under the lock, then wakes a worker for any work that became ready. */
  <T> T call(Function<WorkQueue, T> action) {
    lock.lock();
    try {
      return action.apply(queue);
    } finally {
      signalAndUnlock();
    }
  }

  void run(Consumer<WorkQueue> action) {
    call(
        locked -> {
          action.accept(locked);
          return true;
        });
  }

  /** Like {@link #run}, and the work that is then ready starts without waiting for more. */
  void addGroup(Consumer<WorkQueue> action) {
    run(
        locked -> {
          action.accept(locked);
          selector.endInterval();
        });
  }

  /** Waits for a group of builds from the bulk lane, or from the other lanes. */
  GroupSelector.Group takeGroup(boolean isBulk) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      while (true) {
        GroupSelector.Group group = selector.startGroup(isBulk);
        if (!group.tasks().isEmpty()) {
          return group;
        }
        // A retry that became due just now may belong to the other pool.
        (isBulk ? targetedWorkers : bulkWorkers).signalIfNeeded();
        (isBulk ? bulkWorkers : targetedWorkers).awaitWork();
      }
    } finally {
      signalAndUnlock();
    }
  }

  int getDomainCount() {
    return domainCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private void signalAndUnlock() {
    try {
      domainCount = queue.getDomainCount();
      sizeBytes = queue.getSizeBytes();
      targetedWorkers.signalIfNeeded();
      bulkWorkers.signalIfNeeded();
    } finally {
      lock.unlock();
    }
  }
}
