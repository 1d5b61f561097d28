package io.sablewire.builder;

import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;

/** The work queue of one database shard, shared by the consumer and the workers. Thread-safe. */
final class ShardQueue {
  /** How often idle workers look for retries that have become due. */
  private static final Duration RETRY_POLL_INTERVAL = Duration.ofMillis(25);

  final AppendOrder appendOrder = new AppendOrder();
  private final WorkQueue queue;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition targetedReady = lock.newCondition();
  private final Condition bulkReady = lock.newCondition();
  private Lane lastTargetedLane = Lane.SETTINGS;

  ShardQueue(WorkQueue queue) {
    this.queue = queue;
  }

  /** Runs {@code action} under the lock, then wakes a worker for any work that became ready. */
  <T> T call(Function<WorkQueue, T> action) {
    lock.lock();
    try {
      return action.apply(queue);
    } finally {
      signalWorkers();
      lock.unlock();
    }
  }

  void run(Consumer<WorkQueue> action) {
    call(
        locked -> {
          action.accept(locked);
          return true;
        });
  }

  /** Waits for a group of builds from the bulk lane, or from the other two lanes. */
  List<BuildTask> takeBuilds(boolean isBulk) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      while (true) {
        List<BuildTask> tasks = isBulk ? queue.startBuilds(Lane.BULK) : startTargetedBuilds();
        if (!tasks.isEmpty()) {
          return tasks;
        }
        (isBulk ? bulkReady : targetedReady).awaitNanos(RETRY_POLL_INTERVAL.toNanos());
      }
    } finally {
      signalWorkers();
      lock.unlock();
    }
  }

  /** Alternates between edits and settings while both have work, so that neither starves. */
  private List<BuildTask> startTargetedBuilds() {
    boolean takesSettings =
        !queue.isReady(Lane.EDITS)
            || (lastTargetedLane == Lane.EDITS && queue.isReady(Lane.SETTINGS));
    lastTargetedLane = takesSettings ? Lane.SETTINGS : Lane.EDITS;
    return queue.startBuilds(lastTargetedLane);
  }

  private void signalWorkers() {
    if (queue.isReady(Lane.EDITS) || queue.isReady(Lane.SETTINGS)) {
      targetedReady.signal();
    }
    if (queue.isReady(Lane.BULK)) {
      bulkReady.signal();
    }
  }
}
