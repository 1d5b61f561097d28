package io.sablewire.api.http;

import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The quotas for the memory that HTTP clients hold on one node, and the lease of each open request.
 *
 * <p>A request that is unauthenticated or refused belongs to no account, yet its client can keep
 * its stream open. When such requests exceed their limit, the connection with most is closed.
 */
final class ClientMemory {
  /** Fits the node's limits of concurrent waits and reads. */
  private static final long MIN_REQUEST_QUOTA_BYTES = 80L << 20;

  /** The state of each request, and its body and reply if they are small. */
  final SharedQuota requestBytes;

  final SharedQuota largeBodyBytes;
  final SharedQuota largeReplyBytes;
  final SharedQuota uploadBufferBytes;
  final UnreadReplies unreadReplies;

  // Each inner map is confined to its connection's event loop.
  private final Map<HttpConnection, Map<HttpServerResponse, MemoryLease>> leasesByConnection =
      new ConcurrentHashMap<>();
  private final IdleConnections idleConnections;
  private final long maxAnonymousBytes;
  private final Map<HttpConnection, Long> anonymousBytesByConnection = new HashMap<>();
  private long anonymousBytes;

  ClientMemory(long heapBytes) {
    requestBytes = new SharedQuota(Math.max(MIN_REQUEST_QUOTA_BYTES, heapBytes / 8));
    // A parsed body needs several times its size.
    largeBodyBytes = new SharedQuota(Math.max(4L * BodyReader.MAX_BODY_BYTES, heapBytes / 16));
    largeReplyBytes = new SharedQuota(heapBytes / 8);
    unreadReplies = new UnreadReplies(largeReplyBytes);
    uploadBufferBytes = new SharedQuota(heapBytes / 8);
    maxAnonymousBytes = heapBytes / 8;
    idleConnections = new IdleConnections(heapBytes / 3);
  }

  void trackConnection(HttpConnection connection) {
    Map<HttpServerResponse, MemoryLease> leases = new HashMap<>();
    leasesByConnection.put(connection, leases);
    synchronized (this) {
      anonymousBytesByConnection.put(connection, 0L);
    }
    connection.closeHandler(
        _ -> {
          leasesByConnection.remove(connection);
          removeAnonymousBytes(connection);
          leases.values().forEach(MemoryLease::closeStream);
          leases.clear();
          idleConnections.removeConnection(connection);
        });
    idleConnections.addConnection(connection);
  }

  void closeConnections() {
    leasesByConnection.keySet().forEach(HttpConnection::close);
  }

  /**
   * Opens the lease of {@code request}, unless its connection is closed. It takes the response's
   * end and close handlers, which {@code RoutingContext.addEndHandler} would replace.
   */
  boolean tryOpenLease(HttpServerRequest request) {
    Map<HttpServerResponse, MemoryLease> leases = leasesByConnection.get(request.connection());
    if (leases == null) {
      return false;
    }
    HttpServerResponse response = request.response();
    MemoryLease lease = new MemoryLease(this, request);
    if (leases.isEmpty()) {
      idleConnections.removeConnection(request.connection());
    }
    leases.put(response, lease);
    Runnable releaseOnce =
        () -> {
          if (leases.remove(response) != null) {
            lease.closeStream();
            if (leases.isEmpty()) {
              idleConnections.addConnection(request.connection());
            }
          }
        };
    // An HTTP/2 stream closes when both sides have sent everything, or after a reset.
    response.closeHandler(_ -> releaseOnce.run());
    if (request.version() != HttpVersion.HTTP_2) {
      response.endHandler(_ -> releaseOnce.run());
    }
    return true;
  }

  MemoryLease getLease(HttpServerRequest request) {
    return Objects.requireNonNull(
        leasesByConnection.getOrDefault(request.connection(), Map.of()).get(request.response()));
  }

  synchronized void addAnonymousBytes(HttpConnection connection, long byteCount) {
    if (anonymousBytesByConnection.computeIfPresent(connection, (_, sum) -> sum + byteCount)
        != null) {
      anonymousBytes += byteCount;
    }
  }

  /** Closes one connection if the requests that belong to no account exceed their limit. */
  void enforceAnonymousLimit() {
    HttpConnection largest;
    synchronized (this) {
      if (anonymousBytes <= maxAnonymousBytes) {
        return;
      }
      largest =
          Collections.max(anonymousBytesByConnection.entrySet(), Map.Entry.comparingByValue())
              .getKey();
      removeAnonymousBytes(largest);
    }
    abortConnection(largest);
  }

  /**
   * Discards unsent bytes, as Vert.x does for an idle connection. {@link HttpConnection#close}
   * would wait until the client has read them.
   */
  static void abortConnection(HttpConnection connection) {
    var _ = ((ConnectionBase) connection).channelHandlerContext().close();
  }

  private synchronized void removeAnonymousBytes(HttpConnection connection) {
    anonymousBytes -= Objects.requireNonNullElse(anonymousBytesByConnection.remove(connection), 0L);
  }
}
