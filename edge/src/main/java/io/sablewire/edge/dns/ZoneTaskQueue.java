package io.sablewire.edge.dns;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Passes one task of each zone at a time to a FIFO executor. A zone thus occupies one thread, and
 * delays another task of that executor by one task at most. Thread-safe.
 */
final class ZoneTaskQueue {
  static final int MAX_ZONE_TASK_COUNT = 256;
  private static final int MAX_TASK_COUNT = 16_384;

  private record Task(Runnable action, Runnable rejectionHandler) {}

  private final Executor executor;

  // The head of each queue is in the executor.
  private final Map<Long, Queue<Task>> queuesByZoneId = new HashMap<>();
  private int taskCount;

  ZoneTaskQueue(Executor executor) {
    this.executor = executor;
  }

  /** Runs {@code action} or, if a queue is full, {@code rejectionHandler}. */
  void submitTask(long zoneId, Runnable action, Runnable rejectionHandler) {
    Task task = new Task(action, rejectionHandler);
    int zoneTaskCount = addTask(zoneId, task);
    if (zoneTaskCount == 0) {
      rejectionHandler.run();
    } else if (zoneTaskCount == 1) {
      dispatchTasks(zoneId, task);
    }
  }

  /** Returns the length of the zone's queue, or 0 if {@code task} was not added. */
  private synchronized int addTask(long zoneId, Task task) {
    if (taskCount == MAX_TASK_COUNT) {
      return 0;
    }
    Queue<Task> queue = queuesByZoneId.computeIfAbsent(zoneId, _ -> new ArrayDeque<>());
    if (queue.size() == MAX_ZONE_TASK_COUNT) {
      return 0;
    }
    queue.add(task);
    taskCount++;
    return queue.size();
  }

  /** Rejects the zone's tasks from {@code head} on, until the executor accepts one. */
  private void dispatchTasks(long zoneId, @Nullable Task head) {
    for (Task task = head; task != null; task = removeHead(zoneId)) {
      Runnable action = task.action();
      try {
        executor.execute(() -> runAction(zoneId, action));
        return;
      } catch (RejectedExecutionException e) {
        task.rejectionHandler().run();
      }
    }
  }

  private void runAction(long zoneId, Runnable action) {
    try {
      action.run();
    } finally {
      dispatchTasks(zoneId, removeHead(zoneId));
    }
  }

  /** Returns the zone's next task. */
  private synchronized @Nullable Task removeHead(long zoneId) {
    Queue<Task> queue = Objects.requireNonNull(queuesByZoneId.get(zoneId));
    queue.remove();
    taskCount--;
    if (queue.isEmpty()) {
      queuesByZoneId.remove(zoneId);
    }
    return queue.peek();
  }
}
