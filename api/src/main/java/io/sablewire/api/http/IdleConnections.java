package io.sablewire.api.http;

import io.vertx.core.http.HttpConnection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the connections without an open request, by closing the longest idle. Thread-safe. */
final class IdleConnections {
  /** A connection with the largest incomplete request line and headers. */
  private static final int MAX_CONNECTION_BYTES = 48 << 10;

  private final long maxCount;
  private final SequencedSet<HttpConnection> connections = new LinkedHashSet<>();

  IdleConnections(long maxBytes) {
    maxCount = maxBytes / MAX_CONNECTION_BYTES;
  }

  void addConnection(HttpConnection connection) {
    HttpConnection oldest;
    synchronized (this) {
      connections.add(connection);
      if (connections.size() <= maxCount) {
        return;
      }
      oldest = connections.removeFirst();
    }
    oldest.close();
  }

  synchronized void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }
}
