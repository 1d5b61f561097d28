package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** A chunked response body as a blocking stream. Each write waits for the previous one. */
final class DownloadStream extends OutputStream {
  /** High, because a download holds a database snapshot, which delays vacuum. */
  private static final int MIN_BYTES_PER_SECOND = 500_000;

  private final HttpServerResponse response;
  private final String contentType;
  private final TransferTimeout timeout = new TransferTimeout(MIN_BYTES_PER_SECOND);
  private final BlockingQueue<Boolean> writeOutcomes = new ArrayBlockingQueue<>(1);

  DownloadStream(HttpServerResponse response, String contentType) {
    this.response = response;
    this.contentType = contentType;
    writeOutcomes.add(true);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!timeout.awaitClient(writeOutcomes::poll)) {
      throw new ApiException(400, "The client closed the connection");
    }
    timeout.addTransferredBytes(length);
    if (!response.headWritten()) {
      response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
    }
    response
        .write(Buffer.buffer(length).appendBytes(bytes, offset, length))
        .onComplete(result -> writeOutcomes.add(result.succeeded()));
  }
}
