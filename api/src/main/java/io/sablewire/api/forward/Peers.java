package io.sablewire.api.forward;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.WebSocket;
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
    AdminSockets sockets,
    Supplier<Token> token) {
  static Peers create(
      List<HostAndPort> addresses,
      HostAndPort self,
      Vertx vertx,
      Optional<TlsFiles> tls,
      Supplier<Token> token) {
    return new Peers(
        sortAddresses(addresses),
        self,
        vertx.getOrCreateContext(),
        new AdminSockets(vertx, tls),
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
    return sockets.connect(address, ForwardCodec.PATH, token.get());
  }
}
