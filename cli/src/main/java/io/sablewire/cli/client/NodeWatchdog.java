package io.sablewire.cli.client;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;

/**
 * Ends a transfer whose node no longer answers. The transfer itself may be silent for minutes, as
 * while a large import is loaded, so this sends separate requests. Any reply counts.
 */
final class NodeWatchdog implements AutoCloseable {
  private static final int MAX_FAILURE_COUNT = 3;

  private final Vertx vertx;
  private final HttpClient client;
  private final HttpClientRequest transfer;
  private final long probeIntervalMillis;
  private final long probeTimeoutMillis;
  private final Promise<Void> failure = Promise.promise();
  private volatile boolean isClosed;

  NodeWatchdog(Vertx vertx, HttpClient client, HttpClientRequest transfer, Duration timeout) {
    this.vertx = vertx;
    this.client = client;
    this.transfer = transfer;
    long periodMillis = timeout.toMillis() / MAX_FAILURE_COUNT;
    probeIntervalMillis = 1 + periodMillis / 4;
    probeTimeoutMillis = periodMillis - probeIntervalMillis;
    scheduleProbe(0);
  }

  /** Returns {@code result}, or a failure as soon as the node is silent. */
  <T> Future<T> limitWait(Future<T> result) {
    Promise<T> limited = Promise.promise();
    failure.future().onFailure(limited::tryFail);
    result.onSuccess(limited::tryComplete).onFailure(limited::tryFail);
    return limited.future();
  }

  private void scheduleProbe(int failureCount) {
    if (isClosed) {
      return;
    }
    URI url = URI.create(transfer.absoluteURI()).resolve("/health");
    if (failureCount == MAX_FAILURE_COUNT) {
      failure.fail(
          new IOException(
              "node=%s stopped answering during the transfer".formatted(url.getAuthority())));
      transfer.connection().close();
      return;
    }
    RequestOptions probe =
        new RequestOptions()
            .setAbsoluteURI(url.toString())
            .setConnectTimeout(probeTimeoutMillis)
            .setIdleTimeout(probeTimeoutMillis);
    vertx.setTimer(
        probeIntervalMillis,
        _ ->
            client
                .request(probe)
                .compose(request -> request.send().map(HttpClientResponse::statusCode))
                .onComplete(reply -> scheduleProbe(reply.succeeded() ? 0 : failureCount + 1)));
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
