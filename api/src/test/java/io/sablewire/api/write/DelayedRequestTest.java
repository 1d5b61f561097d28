package io.sablewire.api.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.routes.RRsetRoutes;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.core.KnownBug;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The timeout and the credential of an HTTP request still apply when its write commits. */
class DelayedRequestTest {
  private final Vertx vertx = Vertx.vertx();
  private final String token = Secrets.generateToken();
  private final Credential credential =
      new Credential(
          "id",
          "alice",
          Credential.Kind.TOKEN,
          Secrets.hashToken(token),
          "",
          Instant.now(),
          TokenScope.UNLIMITED);

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void countsTheTokenLookupTowardTheTimeout() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        GroupCommitWriter writer =
            new WriteFixture(
                    fixture.database,
                    new GroupCommitWriter.Limits(1, 1000, 1 << 20, Duration.ofSeconds(2)))
                .writer) {
      Authenticator authenticator =
          createAuthenticator(
              fixture,
              _ -> {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2100));
                return false;
              });

      assertEditRefused(fixture, authenticator, writer, 503);
    }
  }

  @Test
  void refusesAWriteWhoseTokenWasRevokedAfterItsAuthentication() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      AtomicBoolean isRevoked = new AtomicBoolean();
      Authenticator authenticator = createAuthenticator(fixture, _ -> isRevoked.get());
      ZoneWriter writer =
          request -> {
            isRevoked.set(true);
            authenticator.evictCredential(credential);
            return fixture.writer.submit(request);
          };

      assertEditRefused(fixture, authenticator, writer, 401);
    }
  }

  @Test
  void authenticatesAReadAgainAfterALateBody() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      AtomicBoolean isRevoked = new AtomicBoolean();
      Authenticator authenticator = createAuthenticator(fixture, _ -> isRevoked.get());
      try (ApiServer server = startServer(fixture, authenticator, fixture.writer);
          Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        socket.setSoTimeout(60_000);
        BufferedReader reply =
            new BufferedReader(
                new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        String headers =
            "GET /v1 HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"
                .formatted(token);
        socket.getOutputStream().write(headers.getBytes(StandardCharsets.UTF_8));
        assertThat(reply.readLine() + reply.readLine()).contains("100");
        isRevoked.set(true);
        authenticator.evictCredential(credential);
        Thread.sleep(1100);

        socket.getOutputStream().write(' ');

        assertThat(reply.readLine()).contains("401");
      }
    }
  }

  @Test
  void dropsALateRequestThatArrivesWithTheEndOfItsConnection() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("delayed.test");
      CompletableFuture<WriteRequest> received = new CompletableFuture<>();
      ZoneWriter writer =
          request -> {
            received.complete(request);
            return new CompletableFuture<>();
          };
      try (ApiServer server =
              startServer(fixture, createAuthenticator(fixture, _ -> false), writer);
          Socket socket = sendEdit(server, zone, "192.0.2.1")) {
        WriteRequest request = received.get(60, SECONDS);
        socket.shutdownOutput();
        await()
            .pollInterval(Duration.ofMillis(1))
            .atMost(60, SECONDS)
            .until(request::hasClientLeft);

        fixture.assertRefused(request, Reason.UNAVAILABLE, "disconnected");
      }
    }
  }

  @Test
  void submitsNoRequestWhoseDisconnectIsAlreadyInTheSocketBuffer() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("delayed.test");
      AtomicInteger submitCount = new AtomicInteger();
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      // Blocks the event loop, as a pause of the process does.
      ZoneWriter writer =
          _ -> {
            submitCount.incrementAndGet();
            resumption.completeOnTimeout(true, 60, SECONDS).join();
            return new CompletableFuture<>();
          };
      try (ApiServer server =
              startServer(fixture, createAuthenticator(fixture, _ -> false), writer);
          Socket _ = sendEdit(server, zone, "192.0.2.1")) {
        await()
            .pollInterval(Duration.ofMillis(1))
            .atMost(60, SECONDS)
            .until(() -> submitCount.get() == 1);
        try (Socket departed = sendEdit(server, zone, "192.0.2.2")) {
          departed.shutdownOutput();
          resumption.complete(true);

          assertThat(departed.getInputStream().read()).isNegative();
          assertThat(submitCount).hasValue(1);
        }
      }
    }
  }

  @Test
  void dropsWritesWhoseClientsLeaveDuringTheirTransaction() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("delayed.test");
      AtomicBoolean hasLeft = new AtomicBoolean();
      List<WriteRequest> requests =
          List.of(
              new WriteRequest.Rebuild(new ZoneTarget(zone.id(), null, null, hasLeft::get)),
              new WriteRequest.CreateZone(
                  zone.domain(),
                  "bob",
                  ZoneStatus.PENDING,
                  WriteFixture.parseJson("{}"),
                  false,
                  RetryGuard.NONE,
                  hasLeft::get));
      for (WriteRequest request : requests) {
        hasLeft.set(false);
        try (Connection holder = fixture.database.getShard(0).getPrimaryConnection()) {
          holder.setAutoCommit(false);
          new Pipeline().addCommand("LOCK TABLE domains").execute(holder);
          CompletableFuture<WriteResult> reply = fixture.writer.submit(request);
          String findWaiters =
              "SELECT FROM pg_locks WHERE relation = 'domains'::regclass AND NOT granted";
          await()
              .atMost(60, SECONDS)
              .until(() -> !Pipeline.queryRows(holder, findWaiters, _ -> true).isEmpty());
          hasLeft.set(true);
          holder.rollback();

          assertThat(reply)
              .failsWithin(60, SECONDS)
              .withThrowableThat()
              .withMessageContaining("disconnected");
        }
      }
      fixture.assertHistory(zone, 1);
    }
  }

  /**
   * A proxy holds a request whose client has given up, and delivers it after that client's next
   * write. The node gets the same bytes in the same order as from a client that sets 192.0.2.2 and
   * then 192.0.2.1, which must end with 192.0.2.1.
   */
  @KnownBug("K37")
  @Test
  void keepsALaterWriteAfterALateRequestWithoutRetryHeaders() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        ApiServer server =
            startServer(fixture, createAuthenticator(fixture, _ -> false), fixture.writer)) {
      Zone zone = fixture.createZone("delayed.test");
      for (String address : List.of("192.0.2.2", "192.0.2.1")) {
        try (Socket socket = sendEdit(server, zone, address)) {
          checkState(socket.getInputStream().read() >= 0, "The edit got no reply");
        }
      }

      assertThat(fixture.queryTexts(zone, "SELECT right(rdata::text, 2) FROM rrsets").getFirst())
          .isEqualTo("02");
    }
  }

  private Socket sendEdit(ApiServer server, Zone zone, String address) throws Exception {
    String body =
        WriteFixture.parseJson(
                "{'rrsets':[{'name':'%s','type':'A','ttl':60,'records':['%s']}]}"
                    .formatted(zone.domain(), address))
            .toString();
    String request =
        "PATCH /v1/zones/%d/rrsets HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(zone.id(), token, body.length(), body);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private Authenticator createAuthenticator(WriteFixture fixture, Predicate<Credential> isRevoked)
      throws SQLException {
    AccountStore accounts = new AccountStore(fixture.database);
    accounts.addCredential(credential);
    return new Authenticator(TokenHash.compute("operator"), accounts, isRevoked);
  }

  private void assertEditRefused(
      WriteFixture fixture, Authenticator authenticator, ZoneWriter writer, int expectedStatus)
      throws Exception {
    Zone zone = fixture.createZone("delayed.test");
    try (ApiServer server = startServer(fixture, authenticator, writer);
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      String body =
          WriteFixture.parseJson("{'rrsets':[{'name':'delayed.test','type':'A','delete':true}]}")
              .toString();
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create(
                      "http://127.0.0.1:%d/v1/zones/%d/rrsets"
                          .formatted(server.getPort(), zone.id())))
              .timeout(Duration.ofMinutes(1))
              .header("Authorization", "Bearer " + token)
              .method("PATCH", HttpRequest.BodyPublishers.ofString(body))
              .build();

      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(expectedStatus);
    }
    fixture.assertHistory(zone, 1);
  }

  private ApiServer startServer(
      WriteFixture fixture, Authenticator authenticator, ZoneWriter writer) {
    return new ApiServer(
        vertx,
        new HttpServerOptions().setHost("127.0.0.1").setPort(0),
        new PrometheusRegistry(),
        new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
        authenticator,
        List.of(new RRsetRoutes(writer, new ZoneQueries(fixture.database))));
  }
}
