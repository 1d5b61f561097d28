package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** A chunked response body whose writer waits for the client. */
final class DownloadStream {
  private static final int MAX_PENDING_WRITES = 4;

  private final HttpServerResponse response;
  private final String contentType;
  private final TransferTimeout timeout = new TransferTimeout();

  /** Holds one outcome for each write that may start. */
  private final BlockingQueue<Boolean> writeOutcomes = new ArrayBlockingQueue<>(MAX_PENDING_WRITES);

  DownloadStream(HttpServerResponse response, String contentType) {
    this.response = response;
    this.contentType = contentType;
    for (int i = 0; i < MAX_PENDING_WRITES; i++) {
      writeOutcomes.add(true);
    }
  }

  void writeBytes(byte[] bytes) {
    try {
      if (!timeout.awaitClient(writeOutcomes::poll)) {
        throw new ApiException(400, "The client closed the connection");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    timeout.addTransferredBytes(bytes.length);
    if (!response.headWritten()) {
      response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
    }
    response
        .write(Buffer.buffer(bytes))
        .onComplete(result -> writeOutcomes.add(result.succeeded()));
  }
}
