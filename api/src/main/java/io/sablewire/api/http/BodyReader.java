package io.sablewire.api.http;

import com.google.common.primitives.Longs;
import io.sablewire.api.auth.Principal;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.function.Consumer;

/** Buffers request bodies within a limit per request and a limit for the whole node. */
final class BodyReader {
  static final int MAX_BODY_BYTES = 16 << 20;

  /** A body up to this size is parsed on the event loop and is exempt from the node's limit. */
  static final int SMALL_BODY_BYTES = 16 << 10;

  private static final Duration LARGE_BODY_TIMEOUT = Duration.ofMinutes(2);

  // A parsed body needs several times its size.
  private final SharedQuota bufferedBytes =
      new SharedQuota(Math.max(4L * MAX_BODY_BYTES, Runtime.getRuntime().maxMemory() / 16));

  /** Passes the whole body to {@code consumer}, or fails the request. */
  void readBody(RoutingContext context, Principal principal, Consumer<Buffer> consumer) {
    HttpServerRequest request = context.request();
    if (request.isEnded()) {
      consumer.accept(Buffer.buffer(0));
      return;
    }
    String header = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    Long declaredBytes = header == null ? null : Longs.tryParse(header);
    if (declaredBytes != null && declaredBytes > MAX_BODY_BYTES) {
      throw createSizeError();
    }
    Upload upload = new Upload(context, principal);
    request.handler(upload::appendChunk);
    request.endHandler(_ -> upload.completeBody(consumer));
    sendContinue(context);
    request.resume();
  }

  /** Answers {@code Expect: 100-continue}, if present. */
  static void sendContinue(RoutingContext context) {
    if (expectsContinue(context.request())) {
      context.request().headers().remove(HttpHeaders.EXPECT);
      context.response().writeContinue();
    }
  }

  /** Returns whether the client still waits for permission to send its body. */
  static boolean expectsContinue(HttpServerRequest request) {
    return request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true);
  }

  private static ApiException createSizeError() {
    return new ApiException(
        413, "The request body exceeds the limit of %d bytes".formatted(MAX_BODY_BYTES));
  }

  /** One body. Confined to its connection's event loop. */
  private final class Upload {
    private final RoutingContext context;
    private final Principal principal;
    private final Buffer body = Buffer.buffer();
    private long reservedBytes;
    private boolean isFinished;

    Upload(RoutingContext context, Principal principal) {
      this.principal = principal;
      this.context = context;
    }

    void appendChunk(Buffer chunk) {
      if (isFinished) {
        return;
      }
      int length = body.length() + chunk.length();
      if (length > MAX_BODY_BYTES) {
        failUpload(createSizeError());
      } else if (length > SMALL_BODY_BYTES && !tryReserveBytes(length)) {
        failUpload(new ApiException(429, "Too many large requests are in progress; retry later"));
      } else {
        body.appendBuffer(chunk);
      }
    }

    void completeBody(Consumer<Buffer> consumer) {
      if (!isFinished) {
        isFinished = true;
        consumer.accept(body);
      }
    }

    /** Raises this body's reservation to {@code length}, if the quota allows it. */
    private boolean tryReserveBytes(int length) {
      if (!bufferedBytes.tryAcquire(principal.account(), length - reservedBytes)) {
        return false;
      }
      if (reservedBytes == 0) {
        Vertx vertx = context.vertx();
        ApiException timeoutError =
            new ApiException(408, "The request body did not arrive within " + LARGE_BODY_TIMEOUT);
        long timerId = vertx.setTimer(LARGE_BODY_TIMEOUT.toMillis(), _ -> failUpload(timeoutError));
        context.addEndHandler(
            _ -> {
              isFinished = true;
              vertx.cancelTimer(timerId);
              bufferedBytes.release(principal.account(), reservedBytes);
            });
      }
      reservedBytes = length;
      return true;
    }

    private void failUpload(ApiException error) {
      if (!isFinished) {
        isFinished = true;
        context.fail(error);
      }
    }
  }
}
