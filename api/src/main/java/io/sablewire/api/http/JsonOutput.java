package io.sablewire.api.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes JSON responses. */
public final class JsonOutput {
  static final CharSequence JSON = HttpHeaders.createOptimized("application/json");
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING);

  private JsonOutput() {}

  /**
   * Serializes {@code content} within the account's share of reply memory. Beyond the share, a
   * request with {@code isReadOnly} gets 429.
   */
  public static ApiResponse encodeResponse(
      ApiRequest request, ApiResponse content, boolean isReadOnly) {
    if (content.body() instanceof Buffer) {
      return content;
    }
    // A large reply is measured first, so that it takes no memory before it is reserved.
    BoundedOutput output = writeJson(content, Buffer.buffer(), MemoryLease.SMALL_REPLY_BYTES);
    int byteCount = output.byteCount;
    MemoryLease.getLease(request.getContext()).reserveReply(byteCount, isReadOnly);
    if (byteCount > output.buffer.length()) {
      output = writeJson(content, Buffer.buffer(byteCount), Integer.MAX_VALUE);
    }
    return new ApiResponse(content.status(), output.buffer);
  }

  static ApiResponse encodeResponse(ApiRequest request, ApiResponse content) {
    return encodeResponse(
        request, content, request.getContext().request().method().equals(HttpMethod.GET));
  }

  /** The result completes when the reply has left the node or is dropped. */
  static Future<Void> sendResponse(
      HttpServerResponse response, CharSequence type, ApiResponse content) {
    Buffer body =
        content.body() instanceof Buffer encoded
            ? encoded
            : writeJson(content, Buffer.buffer(), Integer.MAX_VALUE).buffer;
    return response
        .setStatusCode(content.status())
        .putHeader(HttpHeaders.CONTENT_TYPE, type)
        .end(body);
  }

  private static BoundedOutput writeJson(ApiResponse content, Buffer buffer, int maxBytes) {
    BoundedOutput output = new BoundedOutput(buffer, maxBytes);
    try {
      MAPPER.writeValue(output, content.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output;
  }

  /** Counts all bytes, and stores at most {@code maxBytes}. */
  private static final class BoundedOutput extends OutputStream {
    private final Buffer buffer;
    private final int maxBytes;
    private int byteCount;

    BoundedOutput(Buffer buffer, int maxBytes) {
      this.buffer = buffer;
      this.maxBytes = maxBytes;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount = Math.addExact(byteCount, length);
      if (byteCount <= maxBytes) {
        buffer.appendBytes(bytes, offset, length);
      }
    }
  }
}
