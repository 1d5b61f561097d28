package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import io.vertx.core.http.WebSocketConnectOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** WebSockets to the admin ports of API nodes, authenticated by the API nodes' token. */
public final class AdminSockets {
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final Duration CONNECT_TIMEOUT = Timeouts.scaleMillis(1000);

  private final WebSocketClient client;

  public AdminSockets(Vertx vertx, Optional<TlsFiles> tls) {
    WebSocketClientOptions options =
        new WebSocketClientOptions()
            .setMaxConnections(MAX_CONNECTIONS)
            .setMaxMessageSize(MAX_MESSAGE_BYTES)
            .setClosingTimeout(1)
            .setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
    if (tls.isPresent()) {
      options.setSsl(true).setTrustOptions(tls.get().createTrustOptions());
      if (OpenSSLEngineOptions.isAvailable()) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
    }
    client = vertx.createWebSocketClient(options);
  }

  /** Passes to {@code handler} each socket that is opened at {@code path} with the token. */
  public static void registerRoute(
      Router adminRouter, String path, Supplier<Token> token, Handler<ServerWebSocket> handler) {
    adminRouter
        .get(path)
        .handler(
            context -> {
              String header = context.request().getHeader(HttpHeaders.AUTHORIZATION);
              if (token.get().matches(Token.parseBearerHeader(header))) {
                context.request().toWebSocket().onSuccess(handler);
              } else {
                Problems.sendProblem(
                    context.response(), 401, "The token of the API nodes is required");
              }
            });
  }

  public Future<WebSocket> connect(HostAndPort address, String path, Token token) {
    return client.connect(
        new WebSocketConnectOptions()
            .setHost(address.getHost())
            .setPort(address.getPort())
            .setURI(path)
            .setTimeout(CONNECT_TIMEOUT.multipliedBy(2).toMillis())
            .putHeader(HttpHeaders.AUTHORIZATION, token.toBearerHeader()));
  }
}
