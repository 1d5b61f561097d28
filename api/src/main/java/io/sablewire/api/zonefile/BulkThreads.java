package io.sablewire.api.zonefile;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.ThreadPriority;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;

/** The threads of large imports, which yield their cores to edits. */
final class BulkThreads {
  /** A smaller import takes less than a second, and keeps the normal priority. */
  static final int MIN_RECORD_COUNT = 100_000;

  private BulkThreads() {}

  static ThreadFactory createFactory(String namePrefix) {
    ThreadFactory threads = Thread.ofPlatform().daemon().name(namePrefix, 1).factory();
    return task ->
        threads.newThread(
            () -> {
              ThreadPriority.lowerCurrentThread();
              task.run();
            });
  }

  /**
   * Calls {@code task}, which waits for bulk threads, on a platform thread of normal priority. A
   * thread that wakes a virtual thread may start a carrier, which would inherit its low priority.
   */
  static <T, X extends Exception> T callSupervisor(Class<X> errorClass, Callable<T> task)
      throws X, InterruptedException {
    FutureTask<T> result = new FutureTask<>(task);
    Thread thread = Thread.ofPlatform().daemon().name("import-supervisor").start(result);
    try {
      return result.get();
    } catch (InterruptedException e) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread);
      throw e;
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, errorClass);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException("An import thread failed", cause);
    }
  }
}
