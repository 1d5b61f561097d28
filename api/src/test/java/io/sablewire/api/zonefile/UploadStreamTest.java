package io.sablewire.api.zonefile;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.http.Routes;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UploadStreamTest {
  private final CompletableFuture<UploadStream> stream = new CompletableFuture<>();
  private final CompletableFuture<Long> fetchedByteCount = new CompletableFuture<>();

  /** An import that waits for a slot must hold only what its reservation covers. */
  @Test
  void fetchesNothingBeforeTheFirstRead() throws Exception {
    Vertx vertx = Vertx.vertx();
    try (ZoneDatabase database = TestPostgres.openDatabase(1)) {
      ApiServer server =
          new ApiServer(
              vertx,
              new HttpServerOptions().setHost("127.0.0.1").setPort(0),
              new PrometheusRegistry(),
              new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
              new Authenticator(TokenHash.compute("operator"), new AccountStore(database)),
              List.of(this::registerRoutes));
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        String request =
            "PUT /upload HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer operator\r\nContent-Length: 4\r\n\r\nbody";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));

        assertThat(fetchedByteCount.get(60, SECONDS)).isZero();
        assertThat(stream.get().readAllBytes()).asString().isEqualTo("body");
      }
    } finally {
      vertx.close().await();
    }
  }

  private void registerRoutes(Routes routes) {
    routes.addStreaming(HttpMethod.PUT, "/upload", this::openStream);
  }

  private void openStream(ApiRequest request) {
    stream.complete(new UploadStream(request.getContext()));
    HttpServerRequest upload = request.getContext().request();
    // The body arrived with the headers, so any demand would have delivered it by then.
    request.getContext().vertx().setTimer(100, _ -> fetchedByteCount.complete(upload.bytesRead()));
  }
}
