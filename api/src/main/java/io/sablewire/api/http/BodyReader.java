package io.sablewire.api.http;

import com.google.common.primitives.Longs;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Buffers request bodies within a limit per request and a limit for the whole node. */
final class BodyReader {
  static final int MAX_BODY_BYTES = 16 << 20;

  /** A body up to this size is parsed on the event loop and counts as part of its request. */
  static final int SMALL_BODY_BYTES = 16 << 10;

  private static final Duration LARGE_BODY_TIMEOUT = Duration.ofMinutes(2);

  private BodyReader() {}

  /** Passes the whole body to {@code consumer}, or fails the request. */
  static void readBody(RoutingContext context, Consumer<Buffer> consumer) {
    HttpServerRequest request = context.request();
    if (request.isEnded()) {
      consumer.accept(Buffer.buffer(0));
      return;
    }
    Long declaredBytes = getDeclaredBytes(request);
    if (declaredBytes != null && declaredBytes > MAX_BODY_BYTES) {
      throw createSizeError();
    }
    Upload upload = new Upload(context);
    request.handler(upload::appendChunk);
    request.endHandler(_ -> upload.completeBody(consumer));
    request.exceptionHandler(
        _ ->
            upload.failUpload(
                new ApiException(400, "The connection failed before the body ended")));
    sendContinue(context);
    request.resume();
  }

  static @Nullable Long getDeclaredBytes(HttpServerRequest request) {
    String header = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    return header == null ? null : Longs.tryParse(header);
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
  private static final class Upload {
    private static final long NO_TIMER = -1;

    private final RoutingContext context;
    private final MemoryLease lease;
    // Null once the upload has ended.
    private @Nullable Buffer body = Buffer.buffer();
    private long timerId = NO_TIMER;

    Upload(RoutingContext context) {
      this.context = context;
      lease = MemoryLease.getLease(context);
    }

    void appendChunk(Buffer chunk) {
      if (body == null) {
        return;
      }
      int length = body.length() + chunk.length();
      if (length > MAX_BODY_BYTES) {
        failUpload(createSizeError());
      } else if (!lease.tryGrowBody(body.length(), length)) {
        failUpload(new ApiException(429, "Too many request bodies are buffered; retry later"));
      } else {
        body.appendBuffer(chunk);
        if (length > SMALL_BODY_BYTES && timerId == NO_TIMER) {
          ApiException timeoutError =
              new ApiException(408, "The request body did not arrive within " + LARGE_BODY_TIMEOUT);
          timerId =
              context
                  .vertx()
                  .setTimer(LARGE_BODY_TIMEOUT.toMillis(), _ -> failUpload(timeoutError));
        }
      }
    }

    void completeBody(Consumer<Buffer> consumer) {
      Buffer completeBody = takeBody();
      if (completeBody != null) {
        consumer.accept(completeBody);
      }
    }

    void failUpload(ApiException error) {
      if (takeBody() != null) {
        lease.releaseLargeBody();
        context.fail(error);
      }
    }

    private @Nullable Buffer takeBody() {
      if (timerId != NO_TIMER) {
        context.vertx().cancelTimer(timerId);
      }
      Buffer result = body;
      body = null;
      return result;
    }
  }
}
