package io.sablewire.builder.staging;

import static java.util.Objects.requireNonNull;

import io.sablewire.core.queue.FairQueue;
import java.util.concurrent.Executor;

/**
 * Shares a thread pool between accounts, however many tasks each has queued. Tasks are pages of a
 * scan, which have about the same cost. Thread-safe.
 */
final class FairExecutor {
  private final Executor pool;
  // Guarded by this. Invariant: the pool has one queued call of takeTask for each task.
  private final FairQueue<String, Task> tasks = new FairQueue<>();
  private long nextSequence;

  private record Task(String account, long sequence, Runnable action) {}

  FairExecutor(Executor pool) {
    this.pool = pool;
  }

  Executor forAccount(String account) {
    return action -> {
      addTask(account, action);
      pool.execute(() -> takeTask().action().run());
    };
  }

  private synchronized void addTask(String account, Runnable action) {
    tasks.add(account, new Task(account, nextSequence++, action));
  }

  private synchronized Task takeTask() {
    Task task = requireNonNull(tasks.peek());
    tasks.charge(task.account(), 1);
    tasks.remove(task.account(), task);
    return task;
  }
}
