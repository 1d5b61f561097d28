package io.sablewire.api.http;

import io.sablewire.zonedb.ConnectionShares;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of blocking tasks on virtual threads. Further tasks fail with 429. */
public final class BlockingExecutor {
  private final String name;
  private final SharedQuota quota;
  private final ThreadFactory threadFactory;

  public BlockingExecutor(String name, int maxTaskCount) {
    this(name, maxTaskCount, /* hasFixedShares= */ false);
  }

  /** With {@code hasFixedShares}, the tasks of other accounts do not reduce an account's half. */
  public BlockingExecutor(String name, int maxTaskCount, boolean hasFixedShares) {
    this.name = name;
    this.quota = new SharedQuota(maxTaskCount, hasFixedShares);
    this.threadFactory = Thread.ofVirtual().name(name).factory();
  }

  public <T> CompletableFuture<T> submit(Callable<T> task) {
    return submit(null, task);
  }

  /** Like {@link #submit(Callable)}, but one {@code account} gets at most half of the tasks. */
  public <T> CompletableFuture<T> submit(@Nullable String account, Callable<T> task) {
    if (!quota.tryAcquire(account, 1)) {
      return CompletableFuture.failedFuture(
          new ApiException(429, "Too many %s tasks are in progress; retry later".formatted(name)));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    threadFactory
        .newThread(
            () -> {
              try {
                result.complete(callAndRelease(account, task));
              } catch (Throwable e) {
                result.completeExceptionally(e);
              }
            })
        .start();
    return result;
  }

  /** Like {@link #submit(String, Callable)}, and the account gets half of each connection pool. */
  public <T> CompletableFuture<T> submitQuery(@Nullable String account, Callable<T> task) {
    return submit(account, () -> ConnectionShares.callAsAccount(account, task::call));
  }

  private <T> T callAndRelease(@Nullable String account, Callable<T> task) throws Exception {
    try {
      return task.call();
    } finally {
      quota.release(account, 1);
    }
  }
}
