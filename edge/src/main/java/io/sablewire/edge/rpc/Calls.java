package io.sablewire.edge.rpc;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.build.MissingImageException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adapters between gRPC calls and {@link CompletableFuture}. */
public final class Calls {
  private Calls() {}

  public static <T> CompletableFuture<T> toCompletableFuture(ListenableFuture<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.addCallback(
        call,
        new FutureCallback<>() {
          @Override
          public void onSuccess(@Nullable T value) {
            result.complete(value);
          }

          @Override
          public void onFailure(Throwable error) {
            result.completeExceptionally(error);
          }
        },
        MoreExecutors.directExecutor());
    return result;
  }

  /** Ends a unary call with the outcome of {@code operation}. */
  public static <T> void sendReply(
      StreamObserver<T> responses, Supplier<CompletableFuture<T>> operation) {
    // With a cancel handler, replying to a cancelled call does not throw.
    ((ServerCallStreamObserver<T>) responses).setOnCancelHandler(() -> {});
    var _ =
        CompletableFuture.completedFuture(operation)
            .thenCompose(Supplier::get)
            .whenComplete(
                (reply, error) -> {
                  if (error != null) {
                    responses.onError(toStatus(error).asException());
                  } else {
                    responses.onNext(reply);
                    responses.onCompleted();
                  }
                });
  }

  public static Status toStatus(Throwable error) {
    if (Throwables.getRootCause(error) instanceof MissingImageException missing) {
      return Status.FAILED_PRECONDITION.withDescription(missing.getMessage());
    }
    Status status = Status.fromThrowable(error);
    return status.getCode() != Status.Code.UNKNOWN
        ? status
        : Status.UNAVAILABLE.withDescription(Throwables.getRootCause(error).toString());
  }
}
