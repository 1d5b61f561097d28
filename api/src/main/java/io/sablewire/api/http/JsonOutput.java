package io.sablewire.api.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.io.UncheckedIOException;

/** Writes JSON responses. */
final class JsonOutput {
  static final CharSequence JSON = HttpHeaders.createOptimized("application/json");
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING);

  private JsonOutput() {}

  static void sendResponse(HttpServerResponse response, CharSequence type, ApiResponse content) {
    try {
      Buffer body = Buffer.buffer(MAPPER.writeValueAsBytes(content.body()));
      response.setStatusCode(content.status()).putHeader(HttpHeaders.CONTENT_TYPE, type).end(body);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
