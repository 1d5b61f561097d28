package io.sablewire.cli.client;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request.
 *
 * @param path the path and query, already URL-encoded
 * @param body a value that Jackson serializes as JSON, or null for no body
 */
public record ApiRequest(
    String method, String path, @Nullable Object body, Map<String, String> headers) {

  public ApiRequest(String method, String path, @Nullable Object body) {
    this(method, path, body, Map.of());
  }

  public static ApiRequest get(String path) {
    return new ApiRequest("GET", path, null);
  }

  /** Returns whether API nodes save this request at most once for each {@code Idempotency-Key}. */
  boolean acceptsIdempotencyKey() {
    return !method.equals("GET") && path.startsWith("/v1/zones");
  }

  /** Adds a header. An {@code Authorization} header replaces the client's token. */
  public ApiRequest withHeader(String name, String value) {
    return new ApiRequest(
        method,
        path,
        body,
        ImmutableMap.<String, String>builder().putAll(headers).put(name, value).buildKeepingLast());
  }
}
