package io.sablewire.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.sablewire.runtime.CoalescingTlsEngine;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads requests over API nodes and event loops, and retries on another node. Thread-safe. */
final class HttpTransport implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final long MAX_PING_MILLIS = 1000;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int CLOSE_TIMEOUT_MILLIS = 5_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int MAX_QUEUED_REQUESTS = 200_000;
  private static final int UPLOAD_CHUNK_BYTES = 256 * 1024;

  private static final long KEY_SALT = new SecureRandom().nextLong();

  /** {@code replyNanos} has the time of each node's last reply on this loop. */
  private record EventLoop(
      Context context, HttpClient client, HttpClient secureClient, AtomicLongArray replyNanos) {}

  /** An upload got no reply, and may take effect. */
  private static final class TransferException extends IOException {
    private static final long serialVersionUID = 1L;

    TransferException(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  private final List<URI> nodeUrls;
  private final String authorization;
  private final ClientOptions options;
  private final List<EventLoop> eventLoops = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final NodeSelector nodes;
  private final Set<HttpConnection> pingedConnections = ConcurrentHashMap.newKeySet();

  /** The node of the last reply or transfer. */
  private volatile int lastNodeIndex;

  HttpTransport(List<URI> nodeUrls, String token, ClientOptions options) {
    checkArgument(!nodeUrls.isEmpty(), "At least one API URL is required");
    for (URI url : nodeUrls) {
      checkArgument(
          url.getHost() != null && List.of("http", "https").contains(url.getScheme()),
          "API URL %s must have the form http://HOST:PORT or https://HOST:PORT",
          url);
    }
    this.nodeUrls = List.copyOf(nodeUrls);
    this.authorization = "Bearer " + token;
    this.options = options;
    nodes = new NodeSelector(nodeUrls.size(), Ticker.systemTicker());
    VertxOptions vertxOptions =
        new VertxOptions()
            .setEventLoopPoolSize(1)
            .setPreferNativeTransport(true)
            .setUseDaemonThread(true)
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false));
    HttpClientOptions httpOptions =
        new HttpClientOptions()
            .setMaxChunkSize(UPLOAD_CHUNK_BYTES)
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .setSslEngineOptions(new CoalescingTlsEngine());
    // A host that has restarted answers NodeWatchdog, and resets only a connection that sends.
    httpOptions.setTcpKeepAlive(true).setTcpKeepAliveIdleSeconds(KEEPALIVE_IDLE_SECONDS);
    if (options.caFile() != null) {
      httpOptions.setTrustOptions(new PemTrustOptions().addCertPath(options.caFile().toString()));
    }
    HttpClientOptions secureOptions =
        new HttpClientOptions(httpOptions).setProtocolVersion(HttpVersion.HTTP_2).setUseAlpn(true);
    PoolOptions poolOptions =
        new PoolOptions()
            .setHttp1MaxSize(Math.ceilDiv(options.connectionsPerNode(), options.eventLoopCount()))
            .setHttp2MaxSize(1)
            .setMaxWaitQueueSize(MAX_QUEUED_REQUESTS);
    for (int i = 0; i < options.eventLoopCount(); i++) {
      // One instance for each loop: a shared instance assigns several contexts to the same thread.
      Vertx vertx = Vertx.vertx(vertxOptions);
      eventLoops.add(
          new EventLoop(
              vertx.getOrCreateContext(),
              vertx.createHttpClient(httpOptions, poolOptions),
              vertx.createHttpClient(secureOptions, poolOptions),
              new AtomicLongArray(nodeUrls.size())));
    }
  }

  CompletableFuture<ApiResponse> send(ApiRequest request) {
    Exchange exchange = new Exchange(request);
    exchange.eventLoop.context().runOnContext(_ -> exchange.startAttempt());
    return exchange.result;
  }

  /**
   * Streams {@code body} with one idempotency key, again on the next node while the outcome is
   * unknown. The retry timeout starts with the first failure. Blocks.
   */
  ApiResponse uploadRepeatably(ApiRequest request, ByteSource body) throws IOException {
    ApiRequest keyedRequest = request.withHeader("Idempotency-Key", createIdempotencyKey());
    Stopwatch sinceFailure = Stopwatch.createUnstarted();
    for (int attempt = 0; ; attempt++) {
      ApiResponse response = null;
      IOException failure = null;
      try (InputStream input = body.openStream()) {
        response = uploadBody(keyedRequest, input, attempt);
      } catch (TransferException e) {
        failure = e;
      }
      if (response != null && response.status() < 500) {
        return attempt == 0 || response.isSuccess()
            ? response
            : new ApiResponse(response.status(), response.headers(), response.body(), true);
      }
      if (attempt == 0) {
        sinceFailure.start();
      }
      if (options.retryTimeout().isZero()
          || (attempt + 1 >= Math.max(2, nodeUrls.size())
              && sinceFailure.elapsed().compareTo(options.retryTimeout()) > 0)) {
        if (response == null) {
          throw Objects.requireNonNull(failure);
        }
        return response;
      }
      Uninterruptibles.sleepUninterruptibly(NodeSelector.BACKOFF);
    }
  }

  /** Streams {@code body} and stops early if the server replies first. Blocks. */
  ApiResponse uploadBody(ApiRequest request, InputStream body, int attempt) throws IOException {
    HttpClientRequest httpRequest = connectToAnyNode(request, attempt).setChunked(true);
    NodeWatchdog watchdog = watchNode(httpRequest);
    Future<ApiResponse> response =
        watchdog.limitWait(httpRequest.response().compose(r -> readResponse(r, false)));
    httpRequest.exceptionHandler(_ -> {}); // The response future reports the same failure.
    Future<Void> previousWrite = Future.succeededFuture();
    try (watchdog) {
      while (!response.isComplete()) {
        byte[] chunk = body.readNBytes(UPLOAD_CHUNK_BYTES);
        Future.any(previousWrite, response.otherwiseEmpty()).otherwiseEmpty().await();
        if (previousWrite.failed() || response.isComplete()) {
          break;
        }
        if (chunk.length == 0) {
          httpRequest.end();
          break;
        }
        previousWrite = httpRequest.write(Buffer.buffer(chunk));
      }
      response.otherwiseEmpty().await();
      if (response.failed()) {
        throw new TransferException(
            "%s %s failed (outcome unknown): %s"
                .formatted(
                    request.method(), httpRequest.absoluteURI(), response.cause().getMessage()),
            response.cause());
      }
      return response.result();
    } finally {
      if (!response.succeeded() || !response.result().isSuccess()) {
        // Closing without the final chunk makes the server discard a partial upload.
        httpRequest.connection().close();
      }
    }
  }

  /** Streams the body of a 2xx reply to {@code output}. Blocks. */
  void downloadBody(ApiRequest request, OutputStream output) throws IOException {
    HttpClientRequest httpRequest = connectToAnyNode(request, 0);
    Future<Stream<Buffer>> chunks =
        httpRequest
            .response()
            .compose(
                response ->
                    response.statusCode() == 200
                        ? Future.succeededFuture(response.blockingStream())
                        : readResponse(response, false)
                            .compose(r -> Future.failedFuture(new ApiException(request, r))));
    httpRequest.end();
    try (var _ = watchNode(httpRequest)) {
      for (Iterator<Buffer> iterator = chunks.await().iterator(); iterator.hasNext(); ) {
        output.write(iterator.next().getBytes());
      }
    }
  }

  private NodeWatchdog watchNode(HttpClientRequest transfer) {
    EventLoop eventLoop = eventLoops.getFirst();
    return new NodeWatchdog(
        eventLoop.context().owner(), eventLoop.client(), transfer, options.attemptTimeout());
  }

  private HttpClientRequest connectToAnyNode(ApiRequest request, int attempt) throws IOException {
    Throwable failure = null;
    int firstIndex = options.balancesRequests() ? attempt : lastNodeIndex + Math.min(attempt, 1);
    for (int i = 0; i < nodeUrls.size(); i++) {
      int nodeIndex = nodes.selectNode(firstIndex + i);
      Future<HttpClientRequest> connection =
          eventLoops.getFirst().client().request(createRequestOptions(request, null, nodeIndex));
      connection.otherwiseEmpty().await();
      if (connection.succeeded()) {
        lastNodeIndex = nodeIndex;
        return connection.result();
      }
      failure = connection.cause();
    }
    String message = "Cannot connect to any of " + nodeUrls;
    throw attempt == 0
        ? new IOException(message, failure)
        : new TransferException(message + " after an attempt (outcome unknown)", failure);
  }

  private RequestOptions createRequestOptions(
      ApiRequest request, @Nullable String idempotencyKey, int nodeIndex) {
    URI url = nodeUrls.get(nodeIndex);
    boolean usesTls = url.getScheme().equals("https");
    RequestOptions requestOptions =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(request.method()))
            .setSsl(usesTls)
            .setHost(url.getHost())
            .setPort(url.getPort() >= 0 ? url.getPort() : usesTls ? 443 : 80)
            .setURI(request.path())
            .setConnectTimeout(options.attemptTimeout().toMillis())
            .putHeader("Authorization", authorization);
    if (request.body() != null) {
      requestOptions.putHeader("Content-Type", "application/json");
    }
    if (idempotencyKey != null) {
      requestOptions.putHeader("Idempotency-Key", idempotencyKey);
    }
    request.headers().forEach(requestOptions::putHeader);
    return requestOptions;
  }

  /** Returns a version 7 UUID (RFC 9562), the kind of key that costs the database least. */
  private static String createIdempotencyKey() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long highBits = System.currentTimeMillis() << 16 | 0x7000 | random.nextInt(0x1000);
    return new UUID(highBits, Long.MIN_VALUE | (random.nextLong() ^ KEY_SALT) >>> 2).toString();
  }

  /**
   * A normal close waits for the queued writes. The streams end first, because each failed write
   * would otherwise visit all of them, which blocks the event loop for seconds.
   */
  private static void abortConnection(HttpConnection connection) {
    ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
    if (context.handler() instanceof Http2ConnectionHandler handler) {
      var _ = handler.connection().close(context.newPromise());
    }
    var _ = context.close();
  }

  private static Future<ApiResponse> readResponse(
      HttpClientResponse response, boolean mayHaveDuplicate) {
    return response
        .body()
        .map(
            body ->
                new ApiResponse(
                    response.statusCode(), response.headers(), body.toString(), mayHaveDuplicate));
  }

  @Override
  public void close() {
    for (EventLoop eventLoop : eventLoops) {
      // A connection closes only after its writes, which a frozen node never reads.
      eventLoop
          .context()
          .owner()
          .close()
          .toCompletionStage()
          .toCompletableFuture()
          .completeOnTimeout(null, CLOSE_TIMEOUT_MILLIS, MILLISECONDS)
          .join();
    }
  }

  /** All attempts of one request. Confined to its event loop after construction. */
  private final class Exchange {
    final CompletableFuture<ApiResponse> result = new CompletableFuture<>();
    final EventLoop eventLoop;
    private final ApiRequest request;
    private final long retryDeadlineNanos = System.nanoTime() + options.retryTimeout().toNanos();
    private final byte[] body;
    private final @Nullable String idempotencyKey;
    private int nodeIndex;
    private int attemptCount;
    private long attemptStartNanos;
    private boolean hasUnknownOutcome;
    private boolean mayHaveDuplicate;

    Exchange(ApiRequest request) {
      this.request = request;
      idempotencyKey = request.acceptsIdempotencyKey() ? createIdempotencyKey() : null;
      int requestIndex = requestCount.getAndIncrement() & Integer.MAX_VALUE;
      nodeIndex = options.balancesRequests() ? requestIndex % nodeUrls.size() : lastNodeIndex;
      eventLoop = eventLoops.get(requestIndex / nodeUrls.size() % eventLoops.size());
      try {
        body = request.body() == null ? new byte[0] : JSON.writeValueAsBytes(request.body());
      } catch (JsonProcessingException e) {
        throw new IllegalArgumentException("Cannot serialize the body for " + request.path(), e);
      }
    }

    void startAttempt() {
      attemptCount++;
      attemptStartNanos = System.nanoTime();
      nodeIndex = nodes.selectNode(nodeIndex);
      Future.succeededFuture()
          .compose(
              _ -> selectClient().request(createRequestOptions(request, idempotencyKey, nodeIndex)))
          .onFailure(cause -> handleNodeFailure(false, null, cause))
          .onSuccess(
              httpRequest ->
                  httpRequest
                      .send(Buffer.buffer(body))
                      // Vert.x reports its idle timeout only once it has written the stream's
                      // reset.
                      .timeout(options.attemptTimeout().toMillis(), MILLISECONDS)
                      .compose(
                          response ->
                              readResponse(response, mayHaveDuplicate)
                                  .timeout(options.attemptTimeout().toMillis(), MILLISECONDS))
                      .onSuccess(this::handleResponse)
                      .onFailure(
                          cause -> {
                            httpRequest.reset();
                            closeIfSilent(httpRequest);
                            handleNodeFailure(true, null, cause);
                          }));
    }

    /** With TLS, requests share an HTTP/2 connection if the node offers it. */
    private HttpClient selectClient() {
      return nodeUrls.get(nodeIndex).getScheme().equals("https")
          ? eventLoop.secureClient()
          : eventLoop.client();
    }

    /**
     * A timeout ends only its stream, but a connection without any reply may be cut off. During a
     * failover it is not, and closing it would fail all its newer requests too.
     */
    private void closeIfSilent(HttpClientRequest failed) {
      HttpConnection connection = failed.connection();
      long silenceNanos = System.nanoTime() - eventLoop.replyNanos().get(nodeIndex);
      if (silenceNanos < options.attemptTimeout().toNanos()) {
        return;
      }
      if (failed.version() != HttpVersion.HTTP_2) {
        connection.close();
      } else if (pingedConnections.add(connection)) {
        connection
            .ping(Buffer.buffer().appendLong(0))
            .timeout(Math.min(MAX_PING_MILLIS, options.attemptTimeout().toMillis()), MILLISECONDS)
            .onFailure(_ -> abortConnection(connection))
            .onComplete(_ -> pingedConnections.remove(connection));
      }
    }

    private void handleResponse(ApiResponse response) {
      eventLoop.replyNanos().lazySet(nodeIndex, System.nanoTime());
      lastNodeIndex = nodeIndex;
      if (response.status() >= 500) {
        handleNodeFailure(true, response, null);
        return;
      }
      nodes.recordReply(nodeIndex);
      if (response.status() != 429 || !options.retriesOverload() || !retryAfterOverload(response)) {
        // A refusal does not use up the key, so an earlier attempt may still take effect.
        result.complete(
            hasUnknownOutcome && !response.isSuccess()
                ? new ApiResponse(response.status(), response.headers(), response.body(), true)
                : response);
      }
    }

    private boolean retryAfterOverload(ApiResponse response) {
      Long seconds = Longs.tryParse(Objects.toString(response.headers().get("Retry-After"), ""));
      long delayMillis = 1000 * Objects.requireNonNullElse(seconds, 1L);
      return scheduleRetry(
          delayMillis + ThreadLocalRandom.current().nextInt(1, 100), /* ignoresDeadline= */ false);
    }

    private void handleNodeFailure(
        boolean wasSent, @Nullable ApiResponse response, @Nullable Throwable cause) {
      URI url = nodeUrls.get(nodeIndex);
      if (response == null) {
        nodes.recordSilence(nodeIndex, attemptStartNanos);
      } else {
        nodes.recordError(nodeIndex);
      }
      nodeIndex++;
      boolean isUnknownWrite = wasSent && !request.method().equals("GET");
      hasUnknownOutcome |= isUnknownWrite;
      boolean mayDuplicate = isUnknownWrite && idempotencyKey == null;
      mayHaveDuplicate |= mayDuplicate;
      long delayMillis = attemptCount < nodeUrls.size() ? 1 : Math.min(25L * attemptCount, 250);
      boolean ignoresDeadline =
          options.retryTimeout().isPositive() && attemptCount < Math.max(2, nodeUrls.size());
      if ((!mayDuplicate || options.retriesUnknownWrites())
          && scheduleRetry(delayMillis, ignoresDeadline)) {
        return;
      }
      if (response != null) {
        result.complete(response);
        return;
      }
      result.completeExceptionally(
          new IOException(
              "%s %s%s failed (%s): %s"
                  .formatted(
                      request.method(),
                      url,
                      request.path(),
                      hasUnknownOutcome ? "outcome unknown" : "nothing changed",
                      cause == null ? null : cause.getMessage()),
              cause));
    }

    private boolean scheduleRetry(long delayMillis, boolean ignoresDeadline) {
      if (!ignoresDeadline
          && System.nanoTime() + delayMillis * 1_000_000 - retryDeadlineNanos > 0) {
        return false;
      }
      eventLoop.context().owner().setTimer(delayMillis, _ -> startAttempt());
      return true;
    }
  }
}
