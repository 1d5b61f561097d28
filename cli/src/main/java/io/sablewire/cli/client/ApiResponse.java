package io.sablewire.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.MultiMap;
import java.io.UncheckedIOException;

/**
 * One HTTP reply of any status.
 *
 * @param mayHaveDuplicate whether an earlier attempt with an unknown outcome may take effect
 *     besides this reply, also after it. Never true for a saved write with an {@code
 *     Idempotency-Key}.
 */
public record ApiResponse(int status, MultiMap headers, String body, boolean mayHaveDuplicate) {
  public boolean isSuccess() {
    return status / 100 == 2;
  }

  public JsonNode parseJson() {
    try {
      return HttpTransport.JSON.readTree(body);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("Reply with status=%d is not JSON".formatted(status), e);
    }
  }

  /** Returns the {@code detail} of an RFC 9457 problem, or the body of any other reply. */
  public String getDetail() {
    String contentType = headers.get("Content-Type");
    return contentType != null && contentType.contains("json")
        ? parseJson().path("detail").asText(body)
        : body;
  }

  /** Returns this reply, or throws an {@link ApiException} if its status is not 2xx. */
  public ApiResponse requireSuccess(ApiRequest request) {
    if (!isSuccess()) {
      throw new ApiException(request, this);
    }
    return this;
  }
}
