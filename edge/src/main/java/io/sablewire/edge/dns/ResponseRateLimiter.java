package io.sablewire.edge.dns;

import com.google.common.base.Ticker;
import io.sablewire.runtime.IpNetwork;
import java.net.InetAddress;
import java.util.List;

/**
 * Bounds what forged queries can make this node send to one network (journal/dns-rate-limit.md).
 * Only the bytes beyond three times a query's size count, so ordinary answers are never limited,
 * whatever their rate. Thread-safe.
 */
public final class ResponseRateLimiter {
  /** The factor that QUIC allows toward an unverified address (RFC 9000 section 8). */
  private static final int FREE_AMPLIFICATION_FACTOR = 3;

  /** The IPv4 and UDP headers. */
  private static final int PACKET_HEADER_BYTES = 28;

  /** Takes 2 MiB. */
  private static final int BUCKET_COUNT = 1 << 18;

  private static final int IPV4_PREFIX_BYTES = 3;
  private static final int IPV6_PREFIX_BYTES = 7;

  private final TokenBuckets buckets;
  private final List<IpNetwork> exemptNetworks;

  public ResponseRateLimiter(long bytesPerSecond, List<IpNetwork> exemptNetworks, Ticker ticker) {
    buckets = new TokenBuckets(BUCKET_COUNT, bytesPerSecond, ticker);
    this.exemptNetworks = List.copyOf(exemptNetworks);
  }

  /** Returns the bytes of a response that count toward the limit, if it is positive. */
  static int computeExcessBytes(int queryBytes, int responseBytes) {
    return responseBytes
        + PACKET_HEADER_BYTES
        - FREE_AMPLIFICATION_FACTOR * (queryBytes + PACKET_HEADER_BYTES);
  }

  boolean tryAcquire(InetAddress client, int excessBytes) {
    for (IpNetwork network : exemptNetworks) {
      if (network.contains(client)) {
        return true;
      }
    }
    byte[] address = client.getAddress();
    int prefixBytes = address.length == Integer.BYTES ? IPV4_PREFIX_BYTES : IPV6_PREFIX_BYTES;
    long key = prefixBytes;
    for (int index = 0; index < prefixBytes; index++) {
      key = key << Byte.SIZE | Byte.toUnsignedLong(address[index]);
    }
    return buckets.tryAcquire(key, excessBytes);
  }
}
