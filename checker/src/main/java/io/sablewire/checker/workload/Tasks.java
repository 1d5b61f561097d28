package io.sablewire.checker.workload;

import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Runs tasks concurrently. A task that throws is a violation; closing waits for all. */
final class Tasks implements AutoCloseable {
  interface Task {
    void run() throws Exception;
  }

  /** {@code scheduledTime} is when the task should have started. */
  interface PeriodicTask {
    void run(SplittableRandom random, long scheduledTime) throws Exception;
  }

  private final ExecutorService executor;
  private final History history;
  private volatile boolean isStopping;

  /** Runs each task on a virtual thread. */
  Tasks(History history) {
    this(history, Executors.newVirtualThreadPerTaskExecutor());
  }

  Tasks(History history, ExecutorService executor) {
    this.history = history;
    this.executor = executor;
  }

  boolean isStopping() {
    return isStopping;
  }

  void startTask(Task task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (Exception e) {
            history.appendViolation(Promise.RECOVERY, e.toString());
          }
        });
  }

  /** Waits until one of {@code permits} is free, and holds it while the task runs. */
  void startTask(Semaphore permits, Task task) throws InterruptedException {
    permits.acquire();
    startTask(() -> runAndRelease(permits, task));
  }

  /** Starts {@code task} at a fixed rate until closed, except while {@code maxRunning} run. */
  void startPeriodicTask(
      SplittableRandom random, double ratePerSecond, int maxRunning, PeriodicTask task) {
    Semaphore permits = new Semaphore(maxRunning);
    startTask(
        () -> {
          long start = History.readClock();
          for (long index = 0; !isStopping; index++) {
            long scheduledTime = start + (long) (index * 1e6 / ratePerSecond);
            while (!isStopping && History.readClock() < scheduledTime) {
              TimeUnit.MICROSECONDS.sleep(Math.min(100_000, scheduledTime - History.readClock()));
            }
            SplittableRandom taskRandom = random.split();
            if (!isStopping && permits.tryAcquire()) {
              try {
                startTask(() -> runAndRelease(permits, () -> task.run(taskRandom, scheduledTime)));
              } catch (RejectedExecutionException e) {
                // close() ran after the check of isStopping.
              }
            }
          }
        });
  }

  @Override
  public void close() {
    isStopping = true;
    executor.close();
  }

  private static void runAndRelease(Semaphore permits, Task task) throws Exception {
    try {
      task.run();
    } finally {
      permits.release();
    }
  }
}
