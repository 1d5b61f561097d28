package io.sablewire.api.http;

import io.vertx.core.MultiMap;
import org.jspecify.annotations.Nullable;

/** The conventions of another provider's API, for the routes that implement it. */
public interface Dialect {
  /** The key under which a request's routing context holds its dialect. */
  String CONTEXT_KEY = Dialect.class.getName();

  /** Returns the token of a request that has no bearer token, or null. */
  @Nullable String findToken(MultiMap headers);

  /** Returns the response that replaces RFC 9457 problem details. */
  ApiResponse formatError(ApiException error);
}
