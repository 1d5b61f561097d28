package io.sablewire.runtime.dns;

import java.time.Duration;

/** Processes DNS messages. Called concurrently from the server's threads, so it must not block. */
@FunctionalInterface
public interface DnsHandler {
  /**
   * Processes {@code message}, which has no TCP length prefix. The handler must call {@link
   * DnsExchange#complete} exactly once, now or later and from any thread, unless it throws.
   */
  void handleMessage(byte[] message, DnsExchange exchange);

  /** Returns the size of the UDP receive buffers. A longer datagram is cut, and so malformed. */
  default int getMaxDatagramBytes() {
    return 4096;
  }

  /** Runs on each thread that reads the UDP socket, before its first datagram. */
  default ReadScheduler initializeUdpThread(int threadIndex, int threadCount) {
    return (_, _) -> Duration.ZERO;
  }
}
