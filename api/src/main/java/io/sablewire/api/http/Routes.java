package io.sablewire.api.http;

import io.vertx.core.http.HttpMethod;
import java.util.concurrent.CompletionStage;

/**
 * Registers endpoints. Paths use Vert.x syntax ({@code /v1/zones/:id}). A request with a query
 * parameter outside {@code queryNames} is rejected. An exception, thrown or passed to {@code
 * RoutingContext.fail}, becomes an RFC 9457 response; see {@link ProblemResponses}.
 */
public interface Routes {
  /** Must not block: it runs on an event loop unless the body is large. */
  interface AsyncHandler {
    CompletionStage<ApiResponse> handleRequest(ApiRequest request);
  }

  /** Runs on a virtual thread. */
  interface BlockingHandler {
    ApiResponse handleRequest(ApiRequest request) throws Exception;
  }

  /** Runs on the event loop with the request paused, and must end or fail the response. */
  interface StreamingHandler {
    void handleRequest(ApiRequest request);
  }

  void addAsync(HttpMethod method, String path, AsyncHandler handler, String... queryNames);

  void addBlocking(HttpMethod method, String path, BlockingHandler handler, String... queryNames);

  void addStreaming(HttpMethod method, String path, StreamingHandler handler, String... queryNames);

  /**
   * Applies {@code dialect} to the routes below {@code pathPrefix} that are added afterward. They
   * follow their provider's specification, so the index and the OpenAPI file omit them.
   */
  void addDialect(String pathPrefix, Dialect dialect);

  /** Serves a class path resource without authentication. It must hold no cluster data. */
  void addResource(String path, String resourceName, String contentType);
}
