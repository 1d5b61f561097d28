package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.zonefile.SpillSpace.BlockBuffer;
import io.sablewire.api.zonefile.SpillSpace.BlockFile;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * A chunked response body whose writer never waits for the client: what the client is not ready for
 * goes to disk. A slow client would otherwise hold a database snapshot, which delays vacuum for all
 * zones.
 */
final class DownloadStream implements AutoCloseable {
  private static final int MAX_PENDING_WRITES = 4;

  private final HttpServerResponse response;
  private final String contentType;
  private final BlockFile file;
  private final Queue<BlockFile.BlockReader> backlog = new ArrayDeque<>();
  private final TransferTimeout timeout = new TransferTimeout();

  /** Holds one outcome for each write that may start. */
  private final BlockingQueue<Boolean> writeOutcomes = new ArrayBlockingQueue<>(MAX_PENDING_WRITES);

  DownloadStream(HttpServerResponse response, String contentType, SpillSpace space)
      throws IOException {
    this.response = response;
    this.contentType = contentType;
    file = space.createFile();
    for (int i = 0; i < MAX_PENDING_WRITES; i++) {
      writeOutcomes.add(true);
    }
  }

  void writeBytes(byte[] bytes) throws IOException {
    while (!backlog.isEmpty() && !writeOutcomes.isEmpty()) {
      sendBytes(backlog.remove().readBlock());
    }
    if (backlog.isEmpty() && !writeOutcomes.isEmpty()) {
      sendBytes(bytes);
      return;
    }
    try (BlockBuffer blocks = new BlockBuffer()) {
      blocks.addBlock(bytes, 0, bytes.length);
      backlog.add(file.appendBlocks(blocks));
    }
  }

  /** Sends the backlog at the client's pace. The caller then ends the response. */
  void sendBacklog() throws IOException {
    while (!backlog.isEmpty()) {
      sendBytes(backlog.remove().readBlock());
    }
  }

  private void sendBytes(byte[] bytes) throws IOException {
    if (!timeout.awaitClient(writeOutcomes::poll)) {
      throw new ApiException(400, "The client closed the connection");
    }
    timeout.addTransferredBytes(bytes.length);
    if (!response.headWritten()) {
      response.setChunked(true).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
    }
    response
        .write(Buffer.buffer(bytes))
        .onComplete(result -> writeOutcomes.add(result.succeeded()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
