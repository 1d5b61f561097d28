package io.sablewire.api.http;

import static io.sablewire.api.http.TestCertificate.HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.TestTickers;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.ConnectionShares;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.StreamResetException;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClientMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int HEAP_BYTES = 64 << 20;
  private static final int MAX_IDLE_COUNT = HEAP_BYTES / 3 / (48 << 10);
  private static final int MAX_UPLOAD_COUNT = HEAP_BYTES / 8 / ApiServer.STREAM_WINDOW_BYTES;

  /** Exceeds the socket buffers, and an account's share of reply memory. */
  private static final ApiResponse LARGE_REPLY = ApiResponse.ok("x".repeat(48 << 20));

  private static final SessionProfile SINGLE_CONNECTION_SHARE =
      new SessionProfile("test", 2, TIMEOUT, Map.of());

  private volatile Token token = Token.generate();
  private final Vertx vertx = Vertx.vertx();
  private final Context clientContext = vertx.getOrCreateContext();
  private final ClientMemory memory = new ClientMemory(HEAP_BYTES);
  // Vert.x closes a client that is no longer referenced.
  private final List<HttpClient> clients = new ArrayList<>();
  private final AtomicInteger uploadCount = new AtomicInteger();
  private ZoneDatabase database;
  private TestCertificate certificate;
  private int port;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    database = TestPostgres.openDatabase(1);
    certificate = TestCertificate.createCertificate(directory);
    port =
        new ApiServer(
                vertx,
                new HttpServerOptions()
                    .setHost(HOST)
                    .setPort(0)
                    .setSsl(true)
                    .setKeyCertOptions(
                        new PemKeyCertOptions()
                            .setCertPath(certificate.certificatePath())
                            .setKeyPath(certificate.keyPath())),
                new PrometheusRegistry(),
                new OverloadPolicy(TestTickers.createTicker(() -> 0), new PrometheusRegistry()),
                new Authenticator(
                    TokenHash.compute(token.value()), new AccountStore(database), _ -> false),
                List.of(this::registerRoutes),
                memory)
            .getPort();
  }

  @AfterEach
  void stopServer() {
    vertx.close().await();
    database.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void countsReplyUntilItIsReadOrDropped(HttpVersion version) {
    HttpClient client = createClient(version);
    HttpClientResponse unread = requestUnreadReply(createClient(version));
    assertThat(unread.statusCode()).isEqualTo(200);
    assertThat(readStatus(client, HttpMethod.GET, "/large")).isEqualTo(429);
    assertThat(readStatus(client, HttpMethod.POST, "/small")).isEqualTo(200);
    assertThat(memory.largeReplyBytes.tryAcquire("other", memory.largeReplyBytes.getAccountShare()))
        .isTrue();

    unread.request().connection().close().await();
    awaitStatus(client, HttpMethod.GET, "/large", 200);
    awaitStatus(client, HttpMethod.GET, "/large", 200);
    awaitEmptyQuota(memory.requestBytes);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void dropsAStalledReplyForAnAccountWithoutOne(HttpVersion version) throws Exception {
    HttpClientResponse unread = requestUnreadReply(createClient(version));
    Future<Void> unreadEnd = unread.end();
    memory.largeReplyBytes.forceAcquire("other", memory.largeReplyBytes.getAccountShare());

    token = createAccountToken();
    awaitStatus(createClient(version), HttpMethod.GET, "/large", 200);

    awaitEmptyQuota(memory.requestBytes);
    unread.resume();
    assertThat(unreadEnd.map(true).otherwise(false).await(TIMEOUT)).isFalse();
  }

  @Test
  void leavesAPartOfAQuotaAfterSeveralAccountsHaveTakenTheirShare() {
    SharedQuota quota = new SharedQuota(1024);
    for (String account : List.of("first", "second", "third", "fourth")) {
      while (quota.tryAcquire(account, 1)) {}
    }
    assertThat(quota.tryAcquire("fifth", 64)).isTrue();
  }

  @Test
  void neverAnswersExecutedWriteWith429() {
    assertThat(requestUnreadReply(createClient(HttpVersion.HTTP_2)).statusCode()).isEqualTo(200);
    HttpClient client = createClient(HttpVersion.HTTP_2);
    assertThat(readStatus(client, HttpMethod.POST, "/large")).isEqualTo(200);
    memory.requestBytes.forceAcquire(null, memory.requestBytes.getAccountShare());
    assertThat(readStatus(client, HttpMethod.POST, "/large")).isEqualTo(503);
  }

  @Test
  void countsUnfinishedSmallBodies() {
    long otherBytes = 2 * memory.requestBytes.getAccountShare() - (1 << 20);
    memory.requestBytes.forceAcquire(null, otherBytes);
    HttpClient client = createClient(HttpVersion.HTTP_2);
    Promise<Integer> firstStatus = Promise.promise();
    for (int index = 0; index < 100; index++) {
      sendRequest(client, HttpMethod.POST, "/small", request -> startBody(request, 16_000))
          .onSuccess(response -> firstStatus.tryComplete(response.statusCode()))
          .onFailure(firstStatus::tryFail);
    }
    assertThat(firstStatus.future().await()).isEqualTo(429);

    client.close().await();
    memory.requestBytes.release(null, otherBytes);
    awaitEmptyQuota(memory.requestBytes);
  }

  @Test
  void closesConnectionWithMostUnfinishedRefusedRequests() {
    HttpClient client = createClient(HttpVersion.HTTP_2);
    AtomicInteger closeCount = new AtomicInteger();
    for (int index = 0; index < 1000; index++) {
      sendRequest(
          client,
          HttpMethod.POST,
          "/small",
          request -> {
            request.connection().closeHandler(_ -> closeCount.incrementAndGet());
            return startBody(request.putHeader("Authorization", "x".repeat(6000)), 1);
          });
    }
    await().atMost(TIMEOUT).until(() -> closeCount.get() > 0);
    assertThat(readStatus(createClient(HttpVersion.HTTP_2), HttpMethod.POST, "/small"))
        .isEqualTo(200);
  }

  @Test
  void closesTheLongestIdleConnectionButNoBusyOne() {
    AtomicInteger closeCount = new AtomicInteger();
    Promise<HttpClientRequest> busy = Promise.promise();
    Future<HttpClientResponse> busyReply =
        sendRequest(
            createClient(HttpVersion.HTTP_1_1),
            HttpMethod.POST,
            "/small",
            request ->
                request
                    .continueHandler(_ -> busy.complete(request))
                    .putHeader("Expect", "100-continue")
                    .setChunked(true)
                    .writeHead()
                    .compose(_ -> request.response()));
    busy.future().await();
    NetClient client =
        vertx.createNetClient(
            new NetClientOptions()
                .setSsl(true)
                .setHostnameVerificationAlgorithm("")
                .setTrustOptions(new PemTrustOptions().addCertPath(certificate.certificatePath())));

    for (int index = 0; index < MAX_IDLE_COUNT + 10; index++) {
      client.connect(port, HOST).await().closeHandler(_ -> closeCount.incrementAndGet());
    }

    await().atMost(TIMEOUT).until(() -> closeCount.get() == 10);
    clientContext.runOnContext(_ -> busy.future().result().end());
    assertThat(busyReply.await().statusCode()).isEqualTo(200);
    client.close().await();
  }

  @Test
  void limitsTheHeaderCountOfEachRequest() {
    HttpClient client = createClient(HttpVersion.HTTP_1_1);
    for (int headerCount : List.of(100, 100, HeaderCountDecoder.MAX_HEADER_COUNT + 1)) {
      Future<Integer> status =
          sendRequest(
              client,
              HttpMethod.POST,
              "/small",
              request ->
                  request
                      .putHeader("Extra", Collections.<String>nCopies(headerCount, "x"))
                      .send()
                      .compose(response -> response.end().map(response.statusCode())));
      assertThat(status.await()).isEqualTo(headerCount == 100 ? 200 : 431);
    }
  }

  @Test
  void limitsPausedUploadsAndKeepsTheirConnectionUsable() {
    HttpClient client = createClient(HttpVersion.HTTP_2);
    for (int index = 0; index < MAX_UPLOAD_COUNT; index++) {
      sendRequest(client, HttpMethod.PUT, "/upload", request -> startBody(request, 2 << 20));
    }
    await().atMost(TIMEOUT).until(() -> uploadCount.get() == MAX_UPLOAD_COUNT);
    Buffer body = Buffer.buffer(new byte[BodyReader.MAX_BODY_BYTES]);
    assertThat(
            sendRequest(client, HttpMethod.POST, "/small", request -> request.send(body))
                .await()
                .statusCode())
        .isEqualTo(200);
    assertThat(
            sendRequest(client, HttpMethod.PUT, "/upload", request -> startBody(request, 1))
                .await()
                .statusCode())
        .isEqualTo(429);
    awaitEmptyQuota(memory.largeBodyBytes);
  }

  @Test
  void resetsFailedDownloadWithErrorCode() {
    Future<Buffer> body =
        sendRequest(
            createClient(HttpVersion.HTTP_2),
            HttpMethod.GET,
            "/failing",
            request -> request.send().compose(HttpClientResponse::body));
    assertThatThrownBy(body::await)
        .isInstanceOfSatisfying(
            StreamResetException.class, reset -> assertThat(reset.getCode()).isEqualTo(2));
  }

  @Test
  void answersOnlyAReadWith429WhileItsAccountHoldsItsConnections() throws Exception {
    try (var _ =
        ConnectionShares.callAsAccount(
            "alice", () -> database.getShard(0).getPrimaryConnection(SINGLE_CONNECTION_SHARE))) {
      HttpClient client = createClient(HttpVersion.HTTP_2);
      assertThat(readStatus(client, HttpMethod.GET, "/query")).isEqualTo(200);

      token = createAccountToken();
      assertThat(readStatus(client, HttpMethod.GET, "/query")).isEqualTo(429);
      assertThat(readStatus(client, HttpMethod.POST, "/query")).isEqualTo(503);
    }
  }

  private Token createAccountToken() throws SQLException {
    String value = Secrets.generateToken();
    new AccountStore(database)
        .addCredential(
            new Credential(
                "id",
                "alice",
                Credential.Kind.TOKEN,
                Secrets.hashToken(value),
                "",
                Instant.now(),
                TokenScope.UNLIMITED));
    return new Token(value);
  }

  private void registerRoutes(Routes routes) {
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
      routes.addBlocking(
          method,
          "/query",
          _ -> {
            database.getShard(0).getPrimaryConnection(SINGLE_CONNECTION_SHARE).close();
            return ApiResponse.ok("small");
          });
    }
    routes.addBlocking(HttpMethod.GET, "/large", _ -> LARGE_REPLY);
    routes.addBlocking(HttpMethod.POST, "/large", _ -> LARGE_REPLY);
    routes.addBlocking(HttpMethod.POST, "/small", _ -> ApiResponse.ok("small"));
    routes.addStreaming(
        HttpMethod.PUT,
        "/upload",
        request -> {
          MemoryLease.getLease(request.getContext()).reserveUploadBuffer();
          uploadCount.incrementAndGet();
        });
    routes.addStreaming(
        HttpMethod.GET,
        "/failing",
        request ->
            request
                .getContext()
                .response()
                .setChunked(true)
                .write("partial")
                .onComplete(_ -> request.getContext().fail(new ApiException(503, "Unavailable"))));
  }

  private HttpClient createClient(HttpVersion version) {
    clients.add(
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSsl(true)
                .setUseAlpn(true)
                .setProtocolVersion(version)
                .setTrustOptions(
                    new PemTrustOptions().addCertPath(certificate.certificatePath()))));
    return clients.getLast();
  }

  /** Runs {@code exchange} on the client's event loop, so that its handlers miss no event. */
  private <T> Future<T> sendRequest(
      HttpClient client,
      HttpMethod method,
      String path,
      Function<HttpClientRequest, Future<T>> exchange) {
    Promise<T> result = Promise.promise();
    clientContext.runOnContext(
        _ ->
            client
                .request(method, port, HOST, path)
                .map(
                    request ->
                        request
                            .putHeader("Authorization", token.toBearerHeader())
                            .exceptionHandler(_ -> {}))
                .compose(exchange)
                .timeout(TIMEOUT)
                .onComplete(result));
    return result.future();
  }

  private static Future<HttpClientResponse> startBody(HttpClientRequest request, int byteCount) {
    request.setChunked(true).write(Buffer.buffer(new byte[byteCount]));
    return request.response();
  }

  private HttpClientResponse requestUnreadReply(HttpClient client) {
    return sendRequest(
            client,
            HttpMethod.GET,
            "/large",
            request -> request.send().map(HttpClientResponse::pause))
        .await();
  }

  private int readStatus(HttpClient client, HttpMethod method, String path) {
    return sendRequest(
            client,
            method,
            path,
            request ->
                request.send().compose(response -> response.end().map(response.statusCode())))
        .await();
  }

  private void awaitStatus(HttpClient client, HttpMethod method, String path, int expectedStatus) {
    await().atMost(TIMEOUT).until(() -> readStatus(client, method, path) == expectedStatus);
  }

  private static void awaitEmptyQuota(SharedQuota quota) {
    await().atMost(TIMEOUT).until(() -> quota.tryAcquire(null, 2 * quota.getAccountShare()));
  }
}
