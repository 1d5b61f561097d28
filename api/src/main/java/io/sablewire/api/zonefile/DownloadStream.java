package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** A streamed response body whose writer waits for the client. */
final class DownloadStream {
  private static final int MAX_PENDING_WRITES = 4;

  private final HttpServerResponse response;
  private final String contentType;
  private final boolean supportsChunks;
  private final TransferTimeout timeout = new TransferTimeout();

  /** Holds one outcome for each write that may start. */
  private final BlockingQueue<Boolean> writeOutcomes = new ArrayBlockingQueue<>(MAX_PENDING_WRITES);

  private long bodyBytes;

  DownloadStream(HttpServerRequest request, String contentType) {
    response = request.response();
    supportsChunks = request.version() != HttpVersion.HTTP_1_0;
    this.contentType = contentType;
    for (int i = 0; i < MAX_PENDING_WRITES; i++) {
      writeOutcomes.add(true);
    }
  }

  /**
   * Sends what {@code producer} passes to its argument. For HTTP/1.0 it runs twice, because only a
   * declared length then lets the client detect a truncated body.
   */
  void writeBody(Consumer<Consumer<byte[]>> producer) {
    if (!supportsChunks) {
      producer.accept(bytes -> bodyBytes += bytes.length);
    }
    producer.accept(this::writeBytes);
  }

  private void writeBytes(byte[] bytes) {
    try {
      if (!timeout.awaitClient(writeOutcomes::poll)) {
        throw new ApiException(400, "The client closed the connection");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    timeout.addTransferredBytes(bytes.length);
    if (!response.headWritten()) {
      response.setChunked(supportsChunks).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
      if (!supportsChunks) {
        response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(bodyBytes));
      }
    }
    response
        .write(Buffer.buffer(bytes))
        .onComplete(result -> writeOutcomes.add(result.succeeded()));
  }
}
