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
 * @param udpReceiveBufferBytes the requested {@code SO_RCVBUF}; each MiB queues about 2,500 queries
 */
public record DnsServerLimits(
    int threadCount, int maxTcpConnections, Duration tcpIdleTimeout, int udpReceiveBufferBytes) {
  public DnsServerLimits {
    checkArgument(threadCount > 0, "threadCount=%s must be positive", threadCount);
    checkArgument(
        maxTcpConnections > 0, "maxTcpConnections=%s must be positive", maxTcpConnections);
    checkArgument(
        tcpIdleTimeout.isPositive(), "tcpIdleTimeout=%s must be positive", tcpIdleTimeout);
    checkArgument(
        udpReceiveBufferBytes > 0,
        "udpReceiveBufferBytes=%s must be positive",
        udpReceiveBufferBytes);
  }

  /** Returns one thread per processor up to 8, 1,024 connections, 10 seconds and 4 MiB. */
  public static DnsServerLimits createDefault() {
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    return new DnsServerLimits(threadCount, 1024, Duration.ofSeconds(10), 4 << 20);
  }
}
