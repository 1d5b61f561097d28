package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.routes.RRsetRoutes;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.TokenHash;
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
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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
