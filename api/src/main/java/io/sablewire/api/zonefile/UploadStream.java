package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.MemoryLease;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A request body as a blocking stream with back-pressure. A cut-off body is an error, not an end.
 */
final class UploadStream extends InputStream {
  private static final int PREFETCH_COUNT = 32;
  private static final Buffer END = Buffer.buffer(0);
  private static final Buffer FAILURE = Buffer.buffer(0);

  private final HttpServerRequest request;
  private final Context eventLoop;
  private final Runnable bufferRelease;
  private final TransferTimeout timeout = new TransferTimeout();
  // Bounded by the demand that is passed to fetch.
  private final BlockingQueue<Buffer> buffers = new LinkedBlockingQueue<>();
  private Buffer buffer = Buffer.buffer(0);
  private int offset;
  private long bufferCount;

  /**
   * Must be called on the event loop, with the request paused. Nothing is fetched before the first
   * read.
   */
  UploadStream(RoutingContext context) {
    request = context.request();
    eventLoop = context.vertx().getOrCreateContext();
    bufferRelease = MemoryLease.getLease(context).reserveUploadBuffer();
    if (request.isEnded()) {
      buffers.add(END);
      return;
    }
    request.handler(buffers::add);
    request.endHandler(_ -> buffers.add(END));
    request.exceptionHandler(_ -> buffers.add(FAILURE));
  }

  /** Discards the rest of the body. Must be called once, on the event loop, after the last read. */
  void releaseBuffer() {
    if (!request.isEnded()) {
      request.handler(_ -> {}).resume();
    }
    buffers.clear();
    bufferRelease.run();
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    while (offset == buffer.length()) {
      if (buffer == END) {
        return -1;
      }
      if (buffer == FAILURE) {
        throw new ApiException(400, "The connection failed before the zone file ended");
      }
      if (bufferCount % (PREFETCH_COUNT / 2) == 0) {
        int fetchCount = bufferCount == 0 ? PREFETCH_COUNT : PREFETCH_COUNT / 2;
        eventLoop.runOnContext(_ -> fetchBuffers(fetchCount));
      }
      bufferCount++;
      buffer = timeout.awaitClient(buffers::poll);
      offset = 0;
      timeout.addTransferredBytes(buffer.length());
    }
    int count = Math.min(length, buffer.length() - offset);
    buffer.getBytes(offset, offset + count, target, targetOffset);
    offset += count;
    return count;
  }

  private void fetchBuffers(int fetchCount) {
    if (!request.isEnded()) {
      request.fetch(fetchCount);
    }
  }
}
