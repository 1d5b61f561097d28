package io.sablewire.api.http;

import io.netty.channel.EventLoop;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits until an event loop has read a disconnect that lies behind a request in the socket buffer.
 * Netty sees it only in a later iteration, and on a busy loop a write commits sooner.
 */
final class SocketPolls {
  /**
   * The current iteration, one that reads the end of the stream, and two for the close handlers.
   */
  private static final int ITERATION_COUNT = 4;

  private SocketPolls() {}

  static CompletableFuture<Boolean> awaitPolls(HttpConnection connection) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduleIteration(((ConnectionBase) connection).channel().eventLoop(), ITERATION_COUNT, result);
    return result;
  }

  /** Unlike a plain task, a timer that a task sets runs only after the loop's next poll. */
  private static void scheduleIteration(
      EventLoop loop, int remainingCount, CompletableFuture<Boolean> result) {
    if (remainingCount == 0) {
      result.complete(true);
    } else {
      var _ =
          loop.schedule(
              () -> scheduleIteration(loop, remainingCount - 1, result), 0, TimeUnit.NANOSECONDS);
    }
  }
}
