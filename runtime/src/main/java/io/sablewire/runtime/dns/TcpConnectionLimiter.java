package io.sablewire.runtime.dns;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the open TCP connections by closing the least recently active one (RFC 7766 section
 * 6.2.3), so idle connections cannot exclude new clients. Thread-safe.
 */
final class TcpConnectionLimiter {
  private final int maxConnections;
  // Ordered from least to most recently active.
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  TcpConnectionLimiter(int maxConnections) {
    this.maxConnections = maxConnections;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
  synchronized void addConnection(Channel channel) {
    channels.addLast(channel);
    if (channels.size() > maxConnections) {
      channels.removeFirst().close();
    }
  }

  synchronized void recordActivity(Channel channel) {
    if (channels.remove(channel)) {
      channels.addLast(channel);
    }
  }

  synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
  }
}
