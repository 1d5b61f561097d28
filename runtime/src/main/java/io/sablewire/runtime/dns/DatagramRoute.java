package io.sablewire.runtime.dns;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The addresses of a reply, as Linux structures.
 *
 * @param peer the client's {@code sockaddr_in} or {@code sockaddr_in6}
 * @param control empty, or on a wildcard socket the {@code cmsghdr} with the queried address.
 *     Clients drop a reply from any other address.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record DatagramRoute(byte[] peer, byte[] control) {
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;

  private static final int IPV4_SOCKADDR_BYTES = 16;
  private static final int IPV6_SOCKADDR_BYTES = 28;
  private static final int PORT_OFFSET = 2;
  private static final int IPV4_HOST_OFFSET = 4;
  private static final int IPV6_HOST_OFFSET = 8;
  private static final int IPV6_SCOPE_OFFSET = 24;
  private static final int IPV4_INTERFACE_OFFSET = 16;
  private static final int IPV6_INTERFACE_OFFSET = 32;

  DatagramRoute {
    if (control.length > 0) {
      // The routing table chooses the reply's interface, which may differ from the request's.
      int offset =
          peer.length == IPV6_SOCKADDR_BYTES ? IPV6_INTERFACE_OFFSET : IPV4_INTERFACE_OFFSET;
      Arrays.fill(control, offset, offset + Integer.BYTES, (byte) 0);
    }
  }

  static byte[] encodeAddress(InetSocketAddress address) {
    InetAddress host = address.getAddress();
    boolean isIpv6 = host instanceof Inet6Address;
    ByteBuffer buffer = ByteBuffer.allocate(isIpv6 ? IPV6_SOCKADDR_BYTES : IPV4_SOCKADDR_BYTES);
    buffer.putChar(PORT_OFFSET, (char) address.getPort());
    buffer.put(isIpv6 ? IPV6_HOST_OFFSET : IPV4_HOST_OFFSET, host.getAddress());
    buffer.order(ByteOrder.nativeOrder()).putShort(0, (short) (isIpv6 ? AF_INET6 : AF_INET));
    if (host instanceof Inet6Address ipv6) {
      buffer.putInt(IPV6_SCOPE_OFFSET, ipv6.getScopeId());
    }
    return buffer.array();
  }

  int getPeerPort() {
    return ByteBuffer.wrap(peer).getChar(PORT_OFFSET);
  }

  InetSocketAddress decodePeer() {
    byte[] host =
        peer.length == IPV6_SOCKADDR_BYTES
            ? Arrays.copyOfRange(peer, IPV6_HOST_OFFSET, IPV6_SCOPE_OFFSET)
            : Arrays.copyOfRange(peer, IPV4_HOST_OFFSET, IPV4_HOST_OFFSET + Integer.BYTES);
    try {
      return new InetSocketAddress(InetAddress.getByAddress(host), getPeerPort());
    } catch (UnknownHostException e) {
      throw new IllegalStateException("Invalid address of byteCount=" + host.length, e);
    }
  }
}
