package io.sablewire.api.http;

import static io.sablewire.api.TestTickers.createTicker;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.core.KnownBug;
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
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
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
      OverloadPolicy policy = new OverloadPolicy(ticker, new PrometheusRegistry());
      AtomicBoolean hasLimiter = new AtomicBoolean(true);
      int port =
          startServer(
              vertx,
              channel -> {
                boolean isRefused = policy.shouldRefuseConnection(channel);
                // As if every connection had been accepted before the listener got its limiter.
                if (hasLimiter.getAndSet(false)) {
                  channel.parent().pipeline().removeFirst();
                }
                return isRefused;
              });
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
  void servesNewConnectionsThroughTheLimiterDuringAndAfterALag() {
    AtomicLong stepNanos = new AtomicLong(Duration.ofSeconds(1).toNanos());
    AtomicLong nowNanos = new AtomicLong();
    Ticker ticker = createTicker(() -> nowNanos.addAndGet(stepNanos.get()));
    Vertx vertx = Vertx.vertx();
    try {
      OverloadPolicy policy = new OverloadPolicy(ticker, new PrometheusRegistry());
      int port = startServer(vertx, policy::shouldRefuseConnection);
      // With a slow read, the limiter paces these connections but must refuse none.
      for (int index = 0; index < 24; index++) {
        if (index == 12) {
          stepNanos.set(Duration.ofMillis(1).toNanos());
        }
        assertThat(readStatusCode(createTlsClient(vertx), port)).isEqualTo(200);
      }
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void servesANewClientBeforeMostConnectionsWhoseClientsHaveLeft() throws Exception {
    assertThat(countHandshakesBeforeNewClient(1000)).isLessThan(100);
  }

  /** The listener cannot see that a connection has been closed before an event loop reads it. */
  @KnownBug("K4")
  @Test
  void startsNoHandshakeForAConnectionWhoseClientHasLeft() throws Exception {
    assertThat(countHandshakesBeforeNewClient(100)).isLessThanOrEqualTo(1);
  }

  /** Returns for how many of {@code departedCount} earlier, closed connections TLS was set up. */
  private int countHandshakesBeforeNewClient(int departedCount) throws Exception {
    OverloadPolicy policy = new OverloadPolicy(createTicker(() -> 0), new PrometheusRegistry());
    List<Channel> startedChannels = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    Vertx vertx = Vertx.vertx();
    try {
      int port =
          startServer(
              vertx,
              channel -> {
                startedChannels.add(channel);
                if (startedChannels.size() > 1) {
                  // Blocks the event loop, as a lack of CPU time does.
                  resumption.completeOnTimeout(true, TIMEOUT.toSeconds(), SECONDS).join();
                }
                return policy.shouldRefuseConnection(channel);
              });
      assertThat(readStatusCode(createTlsClient(vertx), port)).isEqualTo(200);
      BlockingQueue<Object> acceptedChannels = new LinkedBlockingQueue<>();
      Channel listener = startedChannels.getFirst().parent();
      listener
          .pipeline()
          .addFirst(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object channel) {
                  context.fireChannelRead(channel);
                  acceptedChannels.add(channel);
                }
              });
      // The handler takes effect in a task of the acceptor thread.
      listener.eventLoop().submit(() -> {}).sync();
      for (int index = 0; index < departedCount; index++) {
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        assertThat(acceptedChannels.poll(TIMEOUT.toSeconds(), SECONDS)).isNotNull();
      }

      try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
        Object waitingChannel = acceptedChannels.poll(TIMEOUT.toSeconds(), SECONDS);
        resumption.complete(true);

        await().atMost(TIMEOUT).until(() -> startedChannels.contains(waitingChannel));
        return startedChannels.indexOf(waitingChannel) - 1;
      }
    } finally {
      resumption.complete(true);
      vertx.close().await();
    }
  }

  @Test
  void servesOnlyHttpsWhenTlsFilesAreSet() throws Exception {
    // A socket that does not listen keeps others from getting the port until the server binds it.
    Socket reservation = new Socket();
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int port = reservation.getLocalPort();

    try (reservation;
        ZoneDatabase database = TestPostgres.openDatabase(1);
        Node node = Node.start(createNodeOptions(), _ -> {});
        ApiServer _ =
            new ApiServer(
                node.getVertx(),
                node.createHttpServerOptions("--listen", HostAndPort.fromParts(HOST, port)),
                node.getMetrics(),
                new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
                new Authenticator(TokenHash.compute(token.value()), new AccountStore(database)),
                List.of())) {
      assertThat(readStatusCode(createTlsClient(node.getVertx()), port)).isEqualTo(200);
      for (HttpVersion version : List.of(HttpVersion.HTTP_1_0, HttpVersion.HTTP_2)) {
        HttpClientOptions options = createTlsOptions().setProtocolVersion(version).setUseAlpn(true);
        assertThat(readStatusCode(node.getVertx().createHttpClient(options), port)).isEqualTo(200);
      }
      assertThatThrownBy(() -> readStatusCode(node.getVertx().createHttpClient(), port))
          .hasMessageContaining("Connection");
    }
  }

  @Test
  void enablesTcpKeepalivesOnAcceptedConnections() throws Exception {
    AtomicBoolean hasKeepalive = new AtomicBoolean();
    try (Node node = Node.start(createNodeOptions(), _ -> {})) {
      HttpServerOptions options =
          node.createHttpServerOptions("--listen", HostAndPort.fromParts(HOST, 0));
      options.setSslEngineOptions(
          new CoalescingTlsEngine(
              channel -> {
                hasKeepalive.set(channel.config().getOption(ChannelOption.SO_KEEPALIVE));
                return false;
              }));

      readStatusCode(createTlsClient(node.getVertx()), startListener(node.getVertx(), options));
    }
    assertThat(hasKeepalive).isTrue();
  }

  private NodeOptions createNodeOptions() {
    return CommandLine.populateCommand(
        new NodeOptions(),
        "--name=api",
        "--admin-listen=" + HOST + ":0",
        "--tls-certificate=" + certificate,
        "--tls-private-key=" + key,
        "--tls-ca=" + certificate);
  }

  /** Returns the port of a server with one event loop. */
  private int startServer(Vertx vertx, Predicate<Channel> shouldRefuse) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setSsl(true)
            .setSslEngineOptions(new CoalescingTlsEngine(shouldRefuse))
            .setKeyCertOptions(new PemKeyCertOptions().setCertPath(certificate).setKeyPath(key));
    return startListener(vertx, options);
  }

  private static int startListener(Vertx vertx, HttpServerOptions options) {
    return vertx
        .createHttpServer(options)
        .requestHandler(request -> request.response().end())
        .listen(0, HOST)
        .await()
        .actualPort();
  }

  private HttpClient createTlsClient(Vertx vertx) {
    return vertx.createHttpClient(createTlsOptions());
  }

  private HttpClientOptions createTlsOptions() {
    return new HttpClientOptions()
        .setSsl(true)
        .setTrustOptions(new PemTrustOptions().addCertPath(certificate));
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
