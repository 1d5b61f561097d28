package io.sablewire.cli.verify;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Runs tasks, which may add tasks, with a bounded queue: a caller runs what does not fit. */
final class TaskGroup implements AutoCloseable {
  private final ThreadPoolExecutor executor;
  private final Phaser runningTasks = new Phaser(1);
  private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();

  /** At most {@code threadCount} pool threads and the owner of the group run tasks at once. */
  TaskGroup(int threadCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(4 * threadCount),
            Thread.ofPlatform().daemon().name("verify-", 1).factory(),
            (task, _) -> task.run());
  }

  void startTask(Runnable task) {
    throwFirstFailure();
    runningTasks.register();
    executor.execute(
        () -> {
          try {
            if (firstFailure.get() == null) {
              task.run();
            }
          } catch (RuntimeException | Error e) {
            firstFailure.compareAndSet(null, new CompletionException(e));
          } finally {
            runningTasks.arriveAndDeregister();
          }
        });
  }

  /** Waits for all tasks, and throws if one failed. */
  void awaitTasks() {
    runningTasks.arriveAndAwaitAdvance();
    throwFirstFailure();
  }

  private void throwFirstFailure() {
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
