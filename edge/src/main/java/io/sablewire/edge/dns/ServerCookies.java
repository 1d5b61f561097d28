package io.sablewire.edge.dns;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;

/**
 * Creates and verifies DNS cookies (RFC 7873) in the format of RFC 9018, so every server with the
 * same secret accepts them. A cookie here is the whole value of the EDNS option. Thread-safe.
 */
final class ServerCookies {
  static final int CLIENT_COOKIE_BYTES = 8;

  private static final int MIN_FULL_COOKIE_BYTES = 16;
  private static final int MAX_FULL_COOKIE_BYTES = 40;
  private static final int VERSION = 1;
  private static final int TIMESTAMP_OFFSET = 12;
  private static final int HASH_OFFSET = 16;
  private static final int COOKIE_BYTES = 24;
  private static final int MAX_AGE_SECONDS = 3600;
  private static final int MAX_CLOCK_SKEW_SECONDS = 300;

  private final List<HashFunction> hashes;
  private final InstantSource clock;

  /** The first of {@code secrets} creates cookies, and all verify them. 16 bytes of each count. */
  ServerCookies(List<byte[]> secrets, InstantSource clock) {
    hashes =
        secrets.stream()
            .map(secret -> ByteBuffer.wrap(secret).order(ByteOrder.LITTLE_ENDIAN))
            .map(secret -> Hashing.sipHash24(secret.getLong(0), secret.getLong(Long.BYTES)))
            .toList();
    this.clock = clock;
  }

  static boolean isWellFormed(byte[] cookie) {
    return cookie.length == CLIENT_COOKIE_BYTES
        || (cookie.length >= MIN_FULL_COOKIE_BYTES && cookie.length <= MAX_FULL_COOKIE_BYTES);
  }

  /** Returns the client's part of {@code received}, followed by a new server cookie. */
  byte[] createCookie(byte[] received, InetAddress client) {
    ByteBuffer cookie = ByteBuffer.allocate(COOKIE_BYTES).put(received, 0, CLIENT_COOKIE_BYTES);
    cookie.putInt(VERSION << 24).putInt(getNowSecond());
    return cookie.putLong(computeHash(hashes.getFirst(), cookie.array(), client)).array();
  }

  /** Returns whether {@code cookie} proves that its sender receives datagrams at {@code client}. */
  boolean isValid(byte[] cookie, InetAddress client) {
    if (cookie.length != COOKIE_BYTES || cookie[CLIENT_COOKIE_BYTES] != VERSION) {
      return false;
    }
    ByteBuffer fields = ByteBuffer.wrap(cookie);
    // The difference wraps as the field does (RFC 1982).
    int ageSeconds = getNowSecond() - fields.getInt(TIMESTAMP_OFFSET);
    return ageSeconds <= MAX_AGE_SECONDS
        && ageSeconds >= -MAX_CLOCK_SKEW_SECONDS
        && hashes.stream()
            .anyMatch(hash -> computeHash(hash, cookie, client) == fields.getLong(HASH_OFFSET));
  }

  private int getNowSecond() {
    return (int) (clock.millis() / 1000);
  }

  /** Returns the hash as the big-endian value of its bytes in the cookie. */
  private static long computeHash(HashFunction hash, byte[] cookie, InetAddress client) {
    byte[] address = client.getAddress();
    byte[] input = Arrays.copyOf(cookie, HASH_OFFSET + address.length);
    System.arraycopy(address, 0, input, HASH_OFFSET, address.length);
    return Long.reverseBytes(hash.hashBytes(input).asLong());
  }
}
