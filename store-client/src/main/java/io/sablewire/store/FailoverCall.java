package io.sablewire.store;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Deadline;
import io.grpc.Status;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.store.proto.StoreGrpc;
import io.sablewire.store.proto.StoreGrpc.StoreFutureStub;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent call, repeated on another root when its root fails, freezes, lags or lacks an
 * image.
 */
final class FailoverCall<R> {
  private static final long HEALTH_CHECK_PERIOD_MILLIS = 50;
  private static final long RETRY_DELAY_MILLIS = 25;
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  /** Selects the root and the channel of a call. */
  enum Kind {
    SMALL,
    /** A small read for which a change waits. It prefers a root in this site. */
    URGENT,
    BULK
  }

  private final ClusterMonitor monitor;
  private final Kind kind;
  private final Deadline deadline;
  private final Function<StoreFutureStub, ListenableFuture<R>> method;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  // The attempts, which use these fields, run one after another.
  private final Set<RootConnection> rootsWithoutImage = new HashSet<>();
  private String missingImageMessage = "";

  private FailoverCall(
      ClusterMonitor monitor,
      Kind kind,
      Duration timeout,
      Function<StoreFutureStub, ListenableFuture<R>> method) {
    this.monitor = monitor;
    this.kind = kind;
    this.deadline = Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
    this.method = method;
  }

  static <R> CompletableFuture<R> startCall(
      ClusterMonitor monitor,
      Kind kind,
      Duration timeout,
      Function<StoreFutureStub, ListenableFuture<R>> method) {
    FailoverCall<R> call = new FailoverCall<>(monitor, kind, timeout, method);
    call.startAttempt(null);
    return call.result;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("store-failover").daemon().factory());
    timer.setRemoveOnCancelPolicy(true);
    // A task that becomes the head of the queue wakes the thread. This one is always due earlier.
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {}, 0, HEALTH_CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    return timer;
  }

  private RootConnection selectRoot(@Nullable RootConnection failedRoot) {
    return kind == Kind.URGENT
        ? monitor.getSelector().selectNearRoot(failedRoot)
        : monitor.getSelector().selectRoot(failedRoot);
  }

  private void startAttempt(@Nullable RootConnection failedRoot) {
    RootConnection root =
        rootsWithoutImage.isEmpty()
            ? selectRoot(failedRoot)
            : monitor.getSelector().findHealthyRoot(rootsWithoutImage).orElse(null);
    if (root == null) {
      result.completeExceptionally(new MissingImageException(missingImageMessage));
      return;
    }
    ListenableFuture<R> attempt =
        method.apply(
            StoreGrpc.newFutureStub(kind == Kind.BULK ? root.bulkChannel : root.channel)
                .withDeadline(deadline));
    root.callCount.incrementAndGet();
    ScheduledFuture<?> healthCheck =
        TIMER.scheduleWithFixedDelay(
            new PeriodicTask(
                () -> {
                  if (monitor.getSelector().hasBetterRoot(root)) {
                    attempt.cancel(true);
                  }
                }),
            HEALTH_CHECK_PERIOD_MILLIS,
            HEALTH_CHECK_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
    attempt.addListener(
        () -> {
          root.callCount.decrementAndGet();
          healthCheck.cancel(false);
          try {
            result.complete(Futures.getDone(attempt));
          } catch (ExecutionException | CancellationException e) {
            handleFailure(root, Status.fromThrowable(e), failedRoot == null);
          }
        },
        MoreExecutors.directExecutor());
  }

  private void handleFailure(RootConnection root, Status status, boolean isFirstAttempt) {
    Status.Code code = status.getCode();
    if (code == Status.Code.RESOURCE_EXHAUSTED) {
      result.completeExceptionally(new ReadLimitException(StoreClient.MAX_VALUE_BYTES));
    } else if (code == Status.Code.FAILED_PRECONDITION) {
      rootsWithoutImage.add(root);
      missingImageMessage = "No healthy root has the image: " + status.getDescription();
      TIMER.execute(() -> startAttempt(root));
    } else if (code == Status.Code.UNAUTHENTICATED
        || code == Status.Code.INVALID_ARGUMENT
        || root.channel.isShutdown()
        || deadline.timeRemaining(TimeUnit.MILLISECONDS) <= RETRY_DELAY_MILLIS) {
      result.completeExceptionally(
          new StoreUnavailableException(
              "Cannot read the edge store: address=%s answered %s: %s"
                  .formatted(root.address, code, status.getDescription()),
              status.getCause()));
    } else {
      var _ =
          TIMER.schedule(
              () -> startAttempt(root),
              isFirstAttempt ? 0 : RETRY_DELAY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
