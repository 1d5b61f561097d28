package io.sablewire.api.forward;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import io.vertx.core.http.WebSocketConnectOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The API nodes, and the means to connect to them.
 *
 * @param addresses their admin addresses, in the same order on every node
 * @param context the event loop of all outgoing connections
 */
record Peers(
    List<HostAndPort> addresses,
    HostAndPort self,
    Context context,
    WebSocketClient client,
    Supplier<Token> token) {
  private static final int MAX_CONNECTIONS = 1024;

  static Peers create(
      List<HostAndPort> addresses,
      HostAndPort self,
      Vertx vertx,
      Optional<TlsFiles> tls,
      Supplier<Token> token) {
    WebSocketClientOptions options =
        new WebSocketClientOptions()
            .setMaxConnections(MAX_CONNECTIONS)
            .setClosingTimeout(1)
            .setConnectTimeout((int) PeerChannel.STALL_TIMEOUT.toMillis());
    if (tls.isPresent()) {
      options.setSsl(true).setTrustOptions(tls.get().createTrustOptions());
      if (OpenSSLEngineOptions.isAvailable()) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
    }
    return new Peers(
        sortAddresses(addresses),
        self,
        vertx.getOrCreateContext(),
        vertx.createWebSocketClient(options),
        token);
  }

  static List<HostAndPort> sortAddresses(List<HostAndPort> addresses) {
    return addresses.stream()
        .distinct()
        .sorted(Comparator.comparing(HostAndPort::toString))
        .toList();
  }

  boolean isSelf(int nodeIndex) {
    return addresses.get(nodeIndex).equals(self);
  }

  Future<WebSocket> connect(HostAndPort address) {
    return client.connect(
        new WebSocketConnectOptions()
            .setHost(address.getHost())
            .setPort(address.getPort())
            .setURI(ForwardCodec.PATH)
            .setTimeout(PeerChannel.STALL_TIMEOUT.multipliedBy(2).toMillis())
            .putHeader(HttpHeaders.AUTHORIZATION, token.get().toBearerHeader()));
  }
}
