package io.sablewire.api.http;

import com.google.common.io.Resources;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.Principal;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.ArrivalClock;
import io.sablewire.runtime.LatencyHistogram;
import io.sablewire.runtime.Token;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Adds endpoints to a Vert.x router, behind authentication and the request limits. */
final class RouteTable implements Routes {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'";

  private static final String START_NANOS_KEY = "startNanos";

  private static final String AUTHENTICATION_NANOS_KEY = "authenticationNanos";

  /** A request whose body takes longer than this is authenticated again. */
  private static final Duration REAUTHENTICATION_AGE = Duration.ofSeconds(1);

  /** The only routes, besides those of GET, for a token that is limited to names or types. */
  private static final Pattern RECORD_EDIT_PATH =
      Pattern.compile(".*/(rrsets|explain|dns_records(/batch|/:record_id)?)");

  private record Endpoint(String method, String path, List<String> queryParameters) {}

  private final List<String> dialectPrefixes = new ArrayList<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Router router;
  private final Authenticator authenticator;
  private final OverloadPolicy overload;
  private final BlockingExecutor executor;
  private final LatencyHistogram.Stage receiveStage;

  /** {@code receiveStage} gets the time from a request's headers until its handler has returned. */
  RouteTable(
      Router router,
      Authenticator authenticator,
      OverloadPolicy overload,
      BlockingExecutor executor,
      ClientMemory memory,
      LatencyHistogram.Stage receiveStage) {
    this.router = router;
    this.authenticator = authenticator;
    this.overload = overload;
    this.executor = executor;
    this.receiveStage = receiveStage;
    router
        .route()
        .handler(
            context ->
                context
                    .put(START_NANOS_KEY, System.nanoTime())
                    .put(MemoryLease.CONTEXT_KEY, memory.getLease(context.request()))
                    .next());
  }

  @Override
  public void addAsync(HttpMethod method, String path, AsyncHandler handler, String... queryNames) {
    addRoute(
        method,
        path,
        List.of(queryNames),
        (context, principal) -> {
          long startNanos = System.nanoTime();
          BodyReader.readBody(
              context,
              body -> {
                ApiRequest request =
                    new ApiRequest(context, principal, body, getArrivalNanos(context));
                if (System.nanoTime() - startNanos < REAUTHENTICATION_AGE.toNanos()) {
                  dispatchRequest(handler, request, body.length());
                } else {
                  continueOnEventLoop(
                      context,
                      findPrincipal(context).thenApply(RouteTable::requirePrincipal),
                      _ -> dispatchRequest(handler, request, body.length()));
                }
              });
        });
  }

  /** Dates a body that is complete now. It may have waited unread during the authentication. */
  private static long getArrivalNanos(RoutingContext context) {
    long nowNanos = System.nanoTime();
    long pauseNanos = nowNanos - ArrivalClock.getShared().getArrivalNanos();
    return nowNanos - Math.max(pauseNanos, context.get(AUTHENTICATION_NANOS_KEY, 0L));
  }

  @Override
  public void addBlocking(
      HttpMethod method, String path, BlockingHandler handler, String... queryNames) {
    addAsync(
        method,
        path,
        request ->
            executor.submitQuery(
                request.getPrincipal().account(),
                () -> JsonOutput.encodeResponse(request, handler.handleRequest(request))),
        queryNames);
  }

  @Override
  public void addStreaming(
      HttpMethod method, String path, StreamingHandler handler, String... queryNames) {
    addRoute(
        method,
        path,
        List.of(queryNames),
        (context, principal) -> {
          context.request().pause();
          BodyReader.sendContinue(context);
          handler.handleRequest(
              new ApiRequest(context, principal, Buffer.buffer(0), getArrivalNanos(context)));
        });
  }

  @Override
  public void addDialect(String pathPrefix, Dialect dialect) {
    dialectPrefixes.add(pathPrefix + "/");
    router
        .route(pathPrefix + "/*")
        .handler(context -> context.put(Dialect.CONTEXT_KEY, dialect).next());
  }

  @Override
  public void addResource(String path, String resourceName, String contentType) {
    Buffer content;
    try {
      content = Buffer.buffer(Resources.toByteArray(Resources.getResource(resourceName)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    router
        .get(path)
        .handler(
            context ->
                context
                    .response()
                    .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                    .putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                    .putHeader("X-Content-Type-Options", "nosniff")
                    .end(content));
  }

  /** Adds {@code GET /v1}, which lists the endpoints. Must be the last registration. */
  void addIndex() {
    ApiResponse index = ApiResponse.ok(Map.of("endpoints", endpoints));
    addAsync(HttpMethod.GET, "/v1", _ -> CompletableFuture.completedFuture(index));
  }

  private void addRoute(
      HttpMethod method,
      String path,
      List<String> queryNames,
      BiConsumer<RoutingContext, Principal> handler) {
    if (dialectPrefixes.stream().noneMatch(path::startsWith)) {
      endpoints.add(new Endpoint(method.name(), path.replaceAll(":(\\w+)", "{$1}"), queryNames));
    }
    boolean isWrite = !method.equals(HttpMethod.GET);
    boolean needsWholeZone = isWrite && !RECORD_EDIT_PATH.matcher(path).matches();
    router
        .route(method, path)
        // Normalization would remove the root's name, ".".
        .useNormalizedPath(!path.contains("/:name"))
        .handler(
            context ->
                authenticateRequest(
                    context,
                    principal -> {
                      authenticator.admitRequest(principal.credential());
                      if (isWrite && principal.scope().isReadOnly()) {
                        throw new ApiException(403, "The token is read-only");
                      }
                      if (needsWholeZone && principal.scope().limitsRRsets()) {
                        throw new ApiException(
                            403, "A token that is limited to names or types can only edit records");
                      }
                      checkQueryNames(context, queryNames);
                      MemoryLease.getLease(context).admitRequest(principal.account());
                      handler.accept(context, principal);
                    }));
  }

  private CompletableFuture<Optional<Principal>> findPrincipal(RoutingContext context) {
    String token = Token.parseBearerHeader(context.request().getHeader(HttpHeaders.AUTHORIZATION));
    if (token == null && context.get(Dialect.CONTEXT_KEY) instanceof Dialect dialect) {
      token = dialect.findToken(context.request().headers());
    }
    if (token == null) {
      throw new ApiException(401, "The header 'Authorization: Bearer TOKEN' is required");
    }
    return authenticator.authenticateToken(token);
  }

  private void authenticateRequest(RoutingContext context, Consumer<Principal> consumer) {
    CompletableFuture<Optional<Principal>> result = findPrincipal(context);
    if (result.state() == CompletableFuture.State.SUCCESS) {
      consumer.accept(requirePrincipal(result.resultNow()));
    } else {
      context.request().pause();
      long arrivalNanos = ArrivalClock.getShared().getArrivalNanos();
      continueOnEventLoop(
          context,
          result,
          found -> {
            context.put(AUTHENTICATION_NANOS_KEY, System.nanoTime() - arrivalNanos);
            consumer.accept(requirePrincipal(found));
          });
    }
  }

  private static Principal requirePrincipal(Optional<Principal> principal) {
    return principal.orElseThrow(
        () -> new ApiException(401, "The token is unknown, expired or revoked"));
  }

  private static void checkQueryNames(RoutingContext context, List<String> queryNames) {
    if (context.request().query() == null) {
      return;
    }
    for (String name : context.queryParams().names()) {
      if (!queryNames.contains(name)) {
        throw new ApiException(
            400, "Unknown query parameter \"%s\"; expected one of %s".formatted(name, queryNames));
      }
    }
  }

  /** A write that no header protects first lets its client's disconnect arrive. */
  private void dispatchRequest(AsyncHandler handler, ApiRequest request, int bodyBytes) {
    RoutingContext context = request.getContext();
    if (context.request().method().equals(HttpMethod.GET) || request.hasOwnRetryGuard()) {
      callHandler(handler, request, bodyBytes);
    } else {
      continueOnEventLoop(
          context,
          SocketPolls.awaitPolls(context.request().connection()),
          _ -> callHandler(handler, request, bodyBytes));
    }
  }

  private void callHandler(AsyncHandler handler, ApiRequest request, int bodyBytes) {
    RoutingContext context = request.getContext();
    if (overload.shouldRefuseRequest(request.getPrincipal().account())) {
      context.fail(
          new ApiException(
              429, "This account sends more requests than the node can parse; retry later"));
      return;
    }

    MemoryLease lease = MemoryLease.getLease(context);
    // The handler keeps the body even if the client disconnects.
    if (!lease.tryRetain()) {
      return;
    }
    CompletionStage<ApiResponse> result;
    try {
      result =
          bodyBytes <= BodyReader.SMALL_BODY_BYTES
              ? handler.handleRequest(request)
              : executor
                  .submit(request.getPrincipal().account(), () -> handler.handleRequest(request))
                  .thenCompose(stage -> stage);
    } catch (RuntimeException e) {
      lease.release();
      context.fail(e);
      return;
    }
    continueOnEventLoop(
        context,
        result.whenComplete((_, _) -> lease.release()),
        response -> sendResponse(request, lease, response));
    receiveStage.recordSince(context.<Long>get(START_NANOS_KEY));
  }

  private static void sendResponse(ApiRequest request, MemoryLease lease, ApiResponse response) {
    ApiResponse encoded = JsonOutput.encodeResponse(request, response);
    if (!lease.tryRetain()) {
      return;
    }
    try {
      JsonOutput.sendResponse(request.getContext().response(), JsonOutput.JSON, encoded)
          .onComplete(_ -> lease.release());
    } catch (RuntimeException e) {
      lease.release();
      throw e;
    }
  }

  /** Must be called on the request's event loop, where {@code consumer} then runs. */
  private static <T> void continueOnEventLoop(
      RoutingContext context, CompletionStage<T> stage, Consumer<T> consumer) {
    Context eventLoop = context.vertx().getOrCreateContext();
    stage.whenComplete(
        (value, failure) ->
            eventLoop.runOnContext(
                _ -> {
                  if (failure != null) {
                    context.fail(failure);
                  } else if (!context.response().closed()) {
                    try {
                      consumer.accept(value);
                    } catch (RuntimeException e) {
                      context.fail(e);
                    }
                  }
                }));
  }
}
