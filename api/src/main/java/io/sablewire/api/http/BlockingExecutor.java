package io.sablewire.api.http;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;

/** Runs a bounded number of blocking tasks on virtual threads. Further tasks fail with 429. */
public final class BlockingExecutor {
  private final String name;
  private final int maxTaskCount;
  private final Semaphore permits;
  private final ThreadFactory threadFactory;

  public BlockingExecutor(String name, int maxTaskCount) {
    this.name = name;
    this.maxTaskCount = maxTaskCount;
    this.permits = new Semaphore(maxTaskCount);
    this.threadFactory = Thread.ofVirtual().name(name).factory();
  }

  public <T> CompletableFuture<T> submit(Callable<T> task) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              429, "%d %s tasks are in progress; retry later".formatted(maxTaskCount, name)));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    threadFactory
        .newThread(
            () -> {
              try {
                result.complete(task.call());
              } catch (Throwable e) {
                result.completeExceptionally(e);
              } finally {
                permits.release();
              }
            })
        .start();
    return result;
  }
}
