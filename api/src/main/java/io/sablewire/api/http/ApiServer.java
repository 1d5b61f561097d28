package io.sablewire.api.http;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.CoalescingTlsEngine;
import io.sablewire.runtime.LatencyHistogram;
import io.sablewire.runtime.Problems;
import io.vertx.core.Deployable;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerConfig;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves route groups over HTTP/1.1, and with TLS also HTTP/2, on several event loops. */
public final class ApiServer implements AutoCloseable {
  private static final int MAX_EVENT_LOOPS = 8;
  private static final int MAX_BLOCKING_REQUESTS = 4096;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_STREAMS_PER_CONNECTION = 4096;
  static final int STREAM_WINDOW_BYTES = 1 << 20;
  private static final int CONNECTION_WINDOW_BYTES = 4 << 20;
  // Longer than the longest wait_ms, during which a connection carries no bytes.
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(15);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

  private final Router router;
  private final Counter responseCounter;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private final ClientMemory memory;
  private volatile @Nullable String refusalReason;

  /** Binds the address in {@code options} and starts serving. */
  public ApiServer(
      Vertx vertx,
      HttpServerOptions options,
      PrometheusRegistry metrics,
      OverloadPolicy overload,
      Authenticator authenticator,
      List<RouteGroup> groups) {
    this(
        vertx,
        options,
        metrics,
        overload,
        authenticator,
        groups,
        new ClientMemory(Runtime.getRuntime().maxMemory()));
  }

  ApiServer(
      Vertx vertx,
      HttpServerOptions options,
      PrometheusRegistry metrics,
      OverloadPolicy overload,
      Authenticator authenticator,
      List<RouteGroup> groups,
      ClientMemory memory) {
    this.memory = memory;
    responseCounter =
        registerCounter(
            metrics, "sablewire_api_responses_total", "HTTP responses by status code", "status");
    router = Router.router(vertx);
    BlockingExecutor executor = new BlockingExecutor("request", MAX_BLOCKING_REQUESTS);
    RouteTable routes =
        new RouteTable(
            router,
            authenticator,
            overload,
            executor,
            memory,
            new LatencyHistogram(
                    metrics, "sablewire_api_stage_seconds", "Stages of an HTTP request")
                .getStage("receive"));
    groups.forEach(group -> group.registerRoutes(routes));
    routes.addIndex();
    router.route().failureHandler(ProblemResponses::handleFailure);
    Problems.installErrorHandlers(router);
    options
        .setSslEngineOptions(new CoalescingTlsEngine(overload::shouldRefuseConnection))
        .setUseAlpn(true)
        // Vert.x answers 501 to a version that is missing here, as HTTP/1.0 is by default.
        .setAlpnVersions(List.of(HttpVersion.HTTP_2, HttpVersion.HTTP_1_1, HttpVersion.HTTP_1_0))
        .setInitialSettings(
            new Http2Settings()
                .setMaxConcurrentStreams(MAX_STREAMS_PER_CONNECTION)
                .setInitialWindowSize(STREAM_WINDOW_BYTES))
        // Clients reset the streams that time out, which during a failover may be all of them.
        .setHttp2RstFloodMaxRstFramePerWindow(4 * MAX_STREAMS_PER_CONNECTION)
        .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
        .setHttp2ClearTextEnabled(false)
        .setUseSemicolonAsQueryParamDelimiter(false)
        .setAcceptBacklog(ACCEPT_BACKLOG)
        .setMaxChunkSize(MAX_CHUNK_BYTES)
        .setIdleTimeout((int) IDLE_TIMEOUT.toSeconds());
    Http1ServerConfig http1Config = new HttpServerConfig(options).getHttp1Config();
    int eventLoopCount = Math.min(MAX_EVENT_LOOPS, Runtime.getRuntime().availableProcessors());
    for (int index = 0; index < eventLoopCount; index++) {
      // Each deployment has its own event loop, and they share the listening socket.
      Deployable listener =
          _ ->
              vertx
                  .createHttpServer(options)
                  .connectionHandler(
                      connection -> {
                        HeaderCountDecoder.replaceDecoder(connection, http1Config);
                        memory.trackConnection(connection);
                      })
                  .requestHandler(this::routeRequest)
                  .listen()
                  .onSuccess(servers::add);
      vertx.deployVerticle(listener).await();
    }
  }

  /** Returns the bound port. With port 0, each event loop has its own, and this is the first. */
  public int getPort() {
    return servers.getFirst().actualPort();
  }

  /**
   * Answers 503 from now on. Closes all connections, so that the clients of requests in progress
   * retry elsewhere, as they would after a crash.
   */
  public void refuseClients(String reason) {
    refusalReason = reason;
    memory.closeConnections();
  }

  public void acceptClients() {
    refusalReason = null;
  }

  public @Nullable String getRefusalReason() {
    return refusalReason;
  }

  public boolean isRefusing() {
    return refusalReason != null;
  }

  private void routeRequest(HttpServerRequest request) {
    if (!memory.tryOpenLease(request)) {
      return;
    }
    request
        .response()
        .bodyEndHandler(
            _ ->
                responseCounter
                    .labelValues(Integer.toString(request.response().getStatusCode()))
                    .inc());
    String reason = refusalReason;
    if (reason == null) {
      router.handle(request);
    } else {
      Problems.sendProblem(request.response().putHeader(HttpHeaders.RETRY_AFTER, "1"), 503, reason);
    }
    memory.enforceAnonymousLimit();
  }

  /** Stops accepting connections and lets the requests in progress finish. */
  @Override
  public void close() {
    Future.join(
            servers.stream()
                .map(server -> server.shutdown(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                .toList())
        .await();
  }
}
