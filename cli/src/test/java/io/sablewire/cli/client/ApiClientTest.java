package io.sablewire.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.ByteSource;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ApiClientTest {
  private static final ApiRequest WRITE = new ApiRequest("POST", "/v1/accounts/acme/tokens", null);
  private static final ClientOptions SHORT_TIMEOUTS =
      ClientOptions.DEFAULT.withTimeouts(Duration.ofSeconds(3), Duration.ofMillis(1));

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicInteger healthyRequestCount = new AtomicInteger();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void sendsWriteToAnotherNodeIfTheFirstIsDown() throws IOException {
    List<String> urls = List.of(startServer(HttpExchange::close), startHealthyServer());
    servers.getFirst().stop(0);
    try (ApiClient client = new ApiClient(urls, "token")) {
      ApiResponse response = client.send(WRITE).join();
      assertThat(response.status()).isEqualTo(200);
      assertThat(response.mayHaveDuplicate()).isFalse();
    }
  }

  @Test
  void repeatsWriteWithUnknownOutcomeOnlyIfAllowed() throws IOException {
    List<String> urls =
        List.of(startServer(exchange -> sendReply(exchange, 503, "{}")), startHealthyServer());
    try (ApiClient client = new ApiClient(urls, "token")) {
      assertThat(client.send(WRITE).join().status()).isEqualTo(503);
      assertThat(healthyRequestCount).hasValue(0);
    }
    try (ApiClient client =
        new ApiClient(urls, "token", ClientOptions.DEFAULT.withRetries(true, true))) {
      assertThat(client.send(WRITE).join().mayHaveDuplicate()).isTrue();
      assertThat(healthyRequestCount).hasValue(1);
    }
  }

  @Test
  void repeatsZoneWriteWithTheSameIdempotencyKey() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String url =
        startServer(
            exchange -> {
              keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
              sendReply(exchange, keys.size() == 1 ? 503 : 200, "{}");
            });
    ApiRequest rebuild = new ApiRequest("POST", "/v1/zones/1/rebuild", null);
    try (ApiClient client = new ApiClient(List.of(url), "token")) {
      assertThat(client.send(rebuild).join().mayHaveDuplicate()).isFalse();
      assertThat(client.send(rebuild).join().status()).isEqualTo(200);
    }
    assertThat(UUID.fromString(keys.get(0)).version()).isEqualTo(7);
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }

  @Test
  void repeatsImportWithTheSameIdempotencyKeyAndFile() throws IOException {
    List<String> attempts = new CopyOnWriteArrayList<>();
    HttpHandler handler =
        exchange -> {
          String file = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          attempts.add(exchange.getRequestHeaders().getFirst("Idempotency-Key") + " " + file);
          switch (attempts.size()) {
            case 1 -> exchange.close();
            case 2, 4 -> sendReply(exchange, 503, "{}");
            case 3 -> sendReply(exchange, 200, "{\"version\": 7}");
            default -> sendReply(exchange, 429, "{}");
          }
        };
    ByteSource file = ByteSource.wrap("records".getBytes(UTF_8));
    try (ApiClient client =
        new ApiClient(List.of(startServer(handler), startServer(handler)), "token")) {
      assertThat(client.importZoneFile("1", file, Map.of()).path("version").asLong()).isEqualTo(7);
      assertThat(attempts).containsOnly(attempts.getFirst());
      assertThat(attempts.getFirst()).matches("[-0-9a-f]{36} records");

      assertThatThrownBy(() -> client.importZoneFile("1", file, Map.of()))
          .hasMessageContaining("status=429")
          .hasMessageContaining("unknown outcome");
    }
  }

  @Test
  void staysWithTheNodeThatCompletedAnImport() throws IOException {
    AtomicInteger failedRequestCount = new AtomicInteger();
    HttpHandler failsRequest =
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          failedRequestCount.incrementAndGet();
          exchange.close();
        };
    List<String> urls = List.of(startServer(failsRequest), startHealthyServer());
    try (ApiClient client =
        new ApiClient(urls, "token", ClientOptions.DEFAULT.withoutBalancing())) {
      client.importZoneFile("1", ByteSource.empty(), Map.of());
      client.getZone("1").join();
      client.getZone("1").join();
      client.exportZoneFile("1", OutputStream.nullOutputStream());
    }
    assertThat(failedRequestCount).hasValue(1);
  }

  @Test
  void repeatsWriteAfterTimeoutOnlyWithAnIdempotencyKey() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      List<String> urls =
          List.of("http://127.0.0.1:" + frozen.getLocalPort(), startHealthyServer());
      try (ApiClient client = new ApiClient(urls, "token", SHORT_TIMEOUTS)) {
        assertThatThrownBy(() -> client.send(WRITE).join()).hasMessageContaining("outcome unknown");
        assertThat(healthyRequestCount).hasValue(0);
      }
      try (ApiClient client = new ApiClient(urls, "token", SHORT_TIMEOUTS)) {
        ApiRequest rebuild = new ApiRequest("POST", "/v1/zones/1/rebuild", null);
        assertThat(client.send(rebuild).join().mayHaveDuplicate()).isFalse();
        assertThat(healthyRequestCount).hasValue(1);
      }
    }
  }

  @Test
  void repeatsReadAfterTimeout() throws IOException {
    List<String> urls = List.of(startServer(_ -> {}), startHealthyServer());
    try (ApiClient client =
        new ApiClient(
            urls,
            "token",
            ClientOptions.DEFAULT.withTimeouts(Duration.ofMillis(500), Duration.ofSeconds(30)))) {
      assertThat(client.getZone("1").join().path("version").asLong()).isEqualTo(7);
    }
  }

  @Test
  void triesTheNextNodeAfterAnAttemptThatOutlastsTheRetryTimeout() throws IOException {
    HttpHandler stallsInBody =
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
        };
    List<String> urls =
        List.of(startServer(_ -> {}), startServer(stallsInBody), startHealthyServer());
    try (ApiClient client = new ApiClient(urls, "token", SHORT_TIMEOUTS)) {
      assertThat(client.getZone("1").join().path("version").asLong()).isEqualTo(7);
    }
  }

  @Test
  void endsTransfersWithAFrozenNode() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ApiClient client =
            new ApiClient(
                List.of("http://127.0.0.1:" + frozen.getLocalPort()), "token", SHORT_TIMEOUTS)) {
      assertThatThrownBy(() -> client.exportZoneFile("1", OutputStream.nullOutputStream()))
          .hasMessageContaining("closed");
      assertThatThrownBy(
              () -> client.importZoneFile("1", new ByteArrayInputStream(new byte[64 << 20]), false))
          .hasMessageContaining("outcome unknown");
    }
  }

  @Test
  void enablesTcpKeepalives() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ApiClient client =
            new ApiClient(List.of("http://127.0.0.1:" + listener.getLocalPort()), "token")) {
      var _ = client.getZone("1");
      try (Socket accepted = listener.accept()) {
        accepted.setKeepAlive(true);
        assumeTrue(
            hasKeepaliveTimer(accepted.getLocalPort(), accepted.getPort()),
            "/proc/net/tcp shows no keepalive timers");

        // Another timer is shown until the request is acknowledged.
        for (int pollCount = 0;
            !hasKeepaliveTimer(accepted.getPort(), accepted.getLocalPort());
            pollCount++) {
          assertThat(pollCount).as("polls without a keepalive timer").isLessThan(100);
          Thread.sleep(100);
        }
      }
    }
  }

  private static boolean hasKeepaliveTimer(int localPort, int remotePort) throws IOException {
    // Both addresses, the state "established", the queue lengths and the kind of timer.
    Pattern row = Pattern.compile(":%04X \\w+:%04X 01 \\S+ 02:".formatted(localPort, remotePort));
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (Files.exists(table) && row.matcher(Files.readString(table)).find()) {
        return true;
      }
    }
    return false;
  }

  @Test
  void abortsUploadIfTheFileCannotBeRead() throws IOException {
    CompletableFuture<Long> receivedByteCount = new CompletableFuture<>();
    String url =
        startServer(
            exchange -> {
              try {
                receivedByteCount.complete(
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
              } catch (IOException e) {
                receivedByteCount.completeExceptionally(e);
              }
            });
    InputStream closedInput = InputStream.nullInputStream();
    closedInput.close();
    InputStream file =
        new SequenceInputStream(new ByteArrayInputStream(new byte[1 << 20]), closedInput);
    try (ApiClient client = new ApiClient(List.of(url), "token")) {
      assertThatThrownBy(() -> client.importZoneFile("1", file, false))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(receivedByteCount::join).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void failsOnTruncatedDownload() throws IOException {
    String url =
        startServer(
            exchange -> {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(new byte[100_000]);
              throw new IOException("The server closes the connection before the last chunk");
            });
    try (ApiClient client = new ApiClient(List.of(url), "token")) {
      assertThatThrownBy(() -> client.exportZoneFile("1", OutputStream.nullOutputStream()))
          .hasMessageContaining("closed");
    }
  }

  private String startHealthyServer() throws IOException {
    return startServer(
        exchange -> {
          healthyRequestCount.incrementAndGet();
          sendReply(exchange, 200, "{\"version\": 7}");
        });
  }

  private String startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
