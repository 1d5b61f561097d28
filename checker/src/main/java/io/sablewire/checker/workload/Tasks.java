package io.sablewire.checker.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks concurrently. A task that throws is a violation; closing waits for all.
 *
 * <p>Tasks start in order and in small batches. The virtual thread scheduler drains one queue
 * before it scans the others, so a long queue of new threads would starve the requests in progress
 * while this process is short of CPU time. See journal/two-cores.md.
 */
final class Tasks implements AutoCloseable {
  private static final int START_BATCH_SIZE = Runtime.getRuntime().availableProcessors();

  /** Any timed wait suffices: it ends only when the scheduler scans its queues. */
  private static final Duration START_BATCH_DELAY = Duration.ofNanos(200_000);

  interface Task {
    void run() throws Exception;
  }

  /** {@code scheduledTime} is when the task should have started. */
  interface PeriodicTask {
    void run(SplittableRandom random, long scheduledTime) throws Exception;
  }

  private final ExecutorService executor;
  // The callers' permits bound its queue.
  private final ExecutorService dispatcher;
  private final History history;
  private volatile boolean isStopping;
  // Confined to the dispatcher's thread.
  private long startedCount;

  /** Runs each task on a virtual thread. */
  Tasks(History history) {
    this(history, Executors.newVirtualThreadPerTaskExecutor(), Thread.ofVirtual());
  }

  /** Runs the tasks on the platform threads of {@code executor}. */
  Tasks(History history, ExecutorService executor) {
    this(history, executor, Thread.ofPlatform());
  }

  private Tasks(History history, ExecutorService executor, Thread.Builder dispatcherThread) {
    this.history = history;
    this.executor = executor;
    dispatcher = Executors.newSingleThreadExecutor(dispatcherThread.factory());
  }

  boolean isStopping() {
    return isStopping;
  }

  void startTask(Task task) {
    dispatcher.execute(
        () -> {
          executor.execute(() -> runTask(task));
          if (++startedCount % START_BATCH_SIZE == 0) {
            Uninterruptibles.sleepUninterruptibly(START_BATCH_DELAY);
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
    dispatcher.close();
    executor.close();
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (Exception e) {
      history.appendViolation(Promise.RECOVERY, e.toString());
    }
  }

  private static void runAndRelease(Semaphore permits, Task task) throws Exception {
    try {
      task.run();
    } finally {
      permits.release();
    }
  }
}
