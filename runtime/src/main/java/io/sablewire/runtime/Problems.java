package io.sablewire.runtime;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Error replies as RFC 9457 problem details. */
public final class Problems {
  public static final String CONTENT_TYPE = "application/problem+json";

  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

  private Problems() {}

  public static void sendProblem(HttpServerResponse response, int status, String detail) {
    sendProblem(response, status, detail, Map.of());
  }

  /** Sends a problem with extension members, or resets a response that has already started. */
  public static void sendProblem(
      HttpServerResponse response, int status, String detail, Map<String, ?> extensions) {
    if (response.ended() || response.closed()) {
      return;
    }
    if (response.headWritten()) {
      // With the default code, NO_ERROR, HTTP/2 clients take the partial body as complete.
      response.reset(Http2Error.INTERNAL_ERROR.code());
      return;
    }
    JsonObject problem =
        JsonObject.of(
            "type", "about:blank", "title", getTitle(status), "status", status, "detail", detail);
    extensions.forEach(problem::put);
    if (status == 401) {
      response.putHeader("WWW-Authenticate", "Bearer");
    }
    response.setStatusCode(status).putHeader(HttpHeaders.CONTENT_TYPE, CONTENT_TYPE);
    response.end(problem.toBuffer());
  }

  /** Makes the router's own errors, and uncaught exceptions in handlers, problem details. */
  public static void installErrorHandlers(Router router) {
    for (int status : List.of(400, 404, 405, 406, 413, 415, 500)) {
      router.errorHandler(status, context -> sendRouterError(context, status));
    }
  }

  private static void sendRouterError(RoutingContext context, int status) {
    String request = context.request().method() + " " + context.request().path();
    if (status == 500) {
      LOG.error("Cannot serve {}", request, context.failure());
    }
    sendProblem(context.response(), status, request + ": " + getTitle(status));
  }

  private static String getTitle(int status) {
    return HttpResponseStatus.valueOf(status).reasonPhrase();
  }
}
