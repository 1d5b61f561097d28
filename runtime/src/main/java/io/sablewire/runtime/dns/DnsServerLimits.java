package io.sablewire.runtime.dns;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * Resource limits of a {@link DnsServer}.
 *
 * @param threadCount threads that read the UDP socket, and event loops for TCP
 * @param maxTcpConnections open TCP connections; one more closes the least recently active one
 * @param tcpIdleTimeout how long a TCP connection may pass without a complete request or a written
 *     reply, unless it is waiting for the handler
 */
public record DnsServerLimits(int threadCount, int maxTcpConnections, Duration tcpIdleTimeout) {
  public DnsServerLimits {
    checkArgument(threadCount > 0, "threadCount=%s must be positive", threadCount);
    checkArgument(
        maxTcpConnections > 0, "maxTcpConnections=%s must be positive", maxTcpConnections);
    checkArgument(
        tcpIdleTimeout.isPositive(), "tcpIdleTimeout=%s must be positive", tcpIdleTimeout);
  }

  /** Returns one thread per processor up to 8, 1,024 connections and a timeout of 10 seconds. */
  public static DnsServerLimits createDefault() {
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    return new DnsServerLimits(threadCount, 1024, Duration.ofSeconds(10));
  }
}
