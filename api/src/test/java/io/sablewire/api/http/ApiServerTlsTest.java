package io.sablewire.api.http;

import static io.sablewire.api.TestTickers.createTicker;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.CoalescingTlsEngine;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ApiServerTlsTest {
  private static final String HOST = TestCertificate.HOST;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Token token = Token.generate();

  private String certificate;
  private String key;

  @BeforeEach
  void createCertificate(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory);
    certificate = files.certificatePath();
    key = files.keyPath();
  }

  @Test
  void closesNewConnectionsOnlyWhileTheEventLoopLags() {
    AtomicLong stepNanos = new AtomicLong(Duration.ofSeconds(1).toNanos());
    AtomicLong nowNanos = new AtomicLong();
    Ticker ticker = createTicker(() -> nowNanos.addAndGet(stepNanos.get()));
    Vertx vertx = Vertx.vertx();
    try {
      HttpServerOptions options =
          new HttpServerOptions()
              .setSsl(true)
              .setSslEngineOptions(
                  new CoalescingTlsEngine(
                      new OverloadPolicy(ticker, new PrometheusRegistry())::shouldRefuseConnection))
              .setKeyCertOptions(new PemKeyCertOptions().setCertPath(certificate).setKeyPath(key));
      int port =
          vertx
              .createHttpServer(options)
              .requestHandler(request -> request.response().end())
              .listen(0, HOST)
              .await()
              .actualPort();
      Callable<Boolean> isServed =
          () -> catchThrowable(() -> readStatusCode(createTlsClient(vertx), port)) == null;
      assertThat(readStatusCode(createTlsClient(vertx), port)).isEqualTo(200);
      await().atMost(TIMEOUT).until(() -> !isServed.call());

      stepNanos.set(Duration.ofMillis(30).toNanos());
      await().atMost(TIMEOUT).until(isServed);
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void servesOnlyHttpsWhenTlsFilesAreSet() throws Exception {
    NodeOptions options =
        CommandLine.populateCommand(
            new NodeOptions(),
            "--name=api",
            "--admin-listen=" + HOST + ":0",
            "--tls-certificate=" + certificate,
            "--tls-private-key=" + key,
            "--tls-ca=" + certificate);
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }

    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        Node node = Node.start(options, _ -> {});
        ApiServer _ =
            new ApiServer(
                node.getVertx(),
                node.createHttpServerOptions("--listen", HostAndPort.fromParts(HOST, port)),
                node.getMetrics(),
                new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
                new Authenticator(TokenHash.compute(token.value()), new AccountStore(database)),
                List.of())) {
      assertThat(readStatusCode(createTlsClient(node.getVertx()), port)).isEqualTo(200);
      assertThatThrownBy(() -> readStatusCode(node.getVertx().createHttpClient(), port))
          .hasMessageContaining("Connection");
    }
  }

  private HttpClient createTlsClient(Vertx vertx) {
    return vertx.createHttpClient(
        new HttpClientOptions()
            .setSsl(true)
            .setTrustOptions(new PemTrustOptions().addCertPath(certificate)));
  }

  private int readStatusCode(HttpClient client, int port) {
    try {
      return client
          .request(HttpMethod.GET, port, HOST, "/v1")
          .compose(request -> request.putHeader("Authorization", token.toBearerHeader()).send())
          .map(HttpClientResponse::statusCode)
          .await();
    } finally {
      client.close().await();
    }
  }
}
