package io.sablewire.runtime.dns;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The reply channel of one request. Usable from any thread, by one thread at a time. */
public interface DnsExchange {
  /** Returns true for TCP and false for UDP. */
  boolean isTcp();

  InetSocketAddress getRemoteAddress();

  /** Returns whether a TCP client has closed its side, although it may still read the reply. */
  default boolean isInputClosed() {
    return false;
  }

  /**
   * Returns for how long the UDP socket's receive queue has not been empty, which bounds this
   * request's wait in it. Valid only during the handler's call.
   */
  default long getQueueLagNanos() {
    return 0;
  }

  /**
   * Returns whether hundreds of datagrams have recently waited in the UDP socket's queue. False for
   * TCP.
   */
  default boolean isOverloaded() {
    return false;
  }

  /**
   * Sends a copy of the first {@code length} bytes of {@code message}. A UDP reply is dropped if
   * the socket's send queue is full.
   */
  void sendMessage(byte[] message, int length);

  /**
   * Sends one message of a multi-message TCP reply, such as a zone transfer. The result completes
   * when the socket has accepted the message and fails if the connection closed. Waiting for it
   * before sending the next message bounds the memory that a slow client holds.
   */
  CompletableFuture<Void> streamMessage(byte[] message);

  /**
   * Runs {@code action}, which must not block, once a later request on the TCP connection has
   * waited {@code maxDelay} in its queue, unless this exchange has completed by then.
   */
  default void runOnBacklog(Duration maxDelay, Runnable action) {}

  /** Keeps a TCP connection open for {@code duration}, even if its client does not read. */
  default void suspendIdleTimeout(Duration duration) {}

  /**
   * Ends the exchange after zero or more messages. A TCP connection then reads its next request.
   */
  void complete();
}
