package io.sablewire.api.http;

import com.google.common.base.Strings;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request's reservations in {@link ClientMemory}. They last until its stream is closed, its
 * handler has returned and its reply has left the node. Thread-safe.
 */
public final class MemoryLease {
  static final String CONTEXT_KEY = "memoryLease";
  static final int SMALL_REPLY_BYTES = 16 << 10;

  // Estimates for the objects of Netty, Vert.x and the router.
  private static final int REQUEST_OVERHEAD_BYTES = 2048;
  private static final int HEADER_OVERHEAD_BYTES = 128;

  private final ClientMemory memory;
  private final HttpServerRequest request;
  private final Context eventLoop = Vertx.currentContext();
  private @Nullable String account;
  private boolean isAdmitted;
  private int referenceCount = 1;
  private long requestBytes;
  private long largeBodyBytes;
  private UnreadReplies.@Nullable Reservation largeReply;
  private volatile boolean isStreamClosed;

  MemoryLease(ClientMemory memory, HttpServerRequest request) {
    this.memory = memory;
    this.request = request;
    // The path and the query are copies of parts of the URI.
    requestBytes = REQUEST_OVERHEAD_BYTES + 3L * Strings.nullToEmpty(request.uri()).length();
    for (Map.Entry<String, String> header : request.headers()) {
      requestBytes +=
          HEADER_OVERHEAD_BYTES + 2L * (header.getKey().length() + header.getValue().length());
    }
    memory.addAnonymousBytes(request.connection(), requestBytes);
  }

  public static MemoryLease getLease(RoutingContext context) {
    return context.get(CONTEXT_KEY);
  }

  /** Charges the request to {@code account}, which is null for the operator, or answers 429. */
  synchronized void admitRequest(@Nullable String account) {
    if (referenceCount == 0 || !memory.requestBytes.tryAcquire(account, requestBytes)) {
      throw new ApiException(429, "Too many requests are in progress; retry later");
    }
    this.account = account;
    isAdmitted = true;
    memory.addAnonymousBytes(request.connection(), -requestBytes);
  }

  /** Reserves the growth of the body from {@code oldBytes} to {@code newBytes}. */
  synchronized boolean tryGrowBody(int oldBytes, int newBytes) {
    if (referenceCount == 0) {
      return false;
    }
    if (newBytes <= BodyReader.SMALL_BODY_BYTES) {
      return tryAddRequestBytes(newBytes - oldBytes);
    }
    if (!memory.largeBodyBytes.tryAcquire(account, newBytes - largeBodyBytes)) {
      return false;
    }
    largeBodyBytes = newBytes;
    return true;
  }

  synchronized void releaseLargeBody() {
    if (largeBodyBytes > 0) {
      memory.largeBodyBytes.release(account, largeBodyBytes);
      largeBodyBytes = 0;
    }
  }

  /** Reserves the reply. A small one is never refused, and a write's never with a 4xx. */
  synchronized void reserveReply(long byteCount, boolean isReadOnly) {
    if (referenceCount == 0) {
      return;
    }
    if (byteCount <= SMALL_REPLY_BYTES) {
      memory.requestBytes.forceAcquire(account, byteCount);
      requestBytes += byteCount;
      return;
    }
    releaseLargeReply();
    // The operator has a share like an account.
    largeReply =
        memory.unreadReplies.tryReserve(
            Strings.nullToEmpty(account),
            byteCount,
            () -> eventLoop.runOnContext(_ -> dropReply()));
    if (largeReply != null) {
      return;
    }
    if (isReadOnly) {
      throw new ApiException(429, "Too many large replies are still unread; retry later");
    } else if (!tryAddRequestBytes(byteCount)) {
      throw new ApiException(
          503, "The request succeeded, but its reply was dropped: too many replies are unread");
    }
  }

  /**
   * Reserves what the transport buffers while a streamed body is paused, or answers 429. Returns
   * the action that ends the reservation. Both must run on the request's event loop.
   */
  public synchronized Runnable reserveUploadBuffer() {
    String owner = account;
    long byteCount =
        Math.clamp(
            Objects.requireNonNullElse(BodyReader.getDeclaredBytes(request), Long.MAX_VALUE),
            0,
            ApiServer.STREAM_WINDOW_BYTES);
    if (!memory.uploadBufferBytes.tryAcquire(owner, byteCount)) {
      throw new ApiException(429, "Too many imports are in progress; retry later");
    }
    // Unread bytes occupy the connection's window, and Netty refills it only once half of it has
    // been read. So the other streams progress only while unread bytes are less than half.
    resizeConnectionWindow(2 * byteCount);
    return () -> {
      memory.uploadBufferBytes.release(owner, byteCount);
      resizeConnectionWindow(-2 * byteCount);
    };
  }

  /** Extends the lease until a matching {@link #release}. Returns false if it has ended. */
  synchronized boolean tryRetain() {
    if (referenceCount == 0) {
      return false;
    }
    referenceCount++;
    return true;
  }

  synchronized void release() {
    if (--referenceCount > 0) {
      return;
    }
    if (isAdmitted) {
      memory.requestBytes.release(account, requestBytes);
    } else {
      memory.addAnonymousBytes(request.connection(), -requestBytes);
    }
    releaseLargeBody();
    releaseLargeReply();
  }

  private void releaseLargeReply() {
    if (largeReply != null) {
      memory.unreadReplies.release(largeReply);
    }
  }

  /** Vert.x cannot reset an HTTP/2 stream whose response has ended. */
  private synchronized void dropReply() {
    if (referenceCount > 0) {
      ClientMemory.abortConnection(request.connection());
    }
  }

  /** Ends the reference of the request's stream. */
  void closeStream() {
    isStreamClosed = true;
    release();
  }

  /** Returns whether the client has disconnected, or the reply has been sent. Takes no lock. */
  boolean isStreamClosed() {
    return isStreamClosed;
  }

  private boolean tryAddRequestBytes(long byteCount) {
    if (!memory.requestBytes.tryAcquire(account, byteCount)) {
      return false;
    }
    requestBytes += byteCount;
    return true;
  }

  private void resizeConnectionWindow(long deltaBytes) {
    if (request.version() == HttpVersion.HTTP_2) {
      HttpConnection connection = request.connection();
      connection.setWindowSize(Math.toIntExact(connection.getWindowSize() + deltaBytes));
    }
  }
}
