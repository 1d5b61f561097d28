package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerCookiesTest {
  // RFC 9018 appendix A.1.
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] SECRET = HEX.parseHex("e5e973e5a6b2a43f48e7dc849e37bfcf");
  private static final InetAddress CLIENT = InetAddresses.forString("198.51.100.100");
  private static final long CREATION_SECOND = 1559731985;
  private static final byte[] COOKIE =
      HEX.parseHex("2464c4abcf10c957010000005cf79f111f8130c3eee29480");

  private static ServerCookies createCookies(long ageSeconds, byte[]... secrets) {
    return new ServerCookies(
        List.of(secrets), () -> Instant.ofEpochSecond(CREATION_SECOND + ageSeconds));
  }

  @Test
  void matchesTheTestVector() {
    assertThat(createCookies(0, SECRET).createCookie(HEX.parseHex("2464c4abcf10c957"), CLIENT))
        .isEqualTo(COOKIE);
  }

  @Test
  void acceptsACookieForOneHourFromItsAddress() {
    assertThat(createCookies(3600, SECRET).isValid(COOKIE, CLIENT)).isTrue();
    assertThat(createCookies(3601, SECRET).isValid(COOKIE, CLIENT)).isFalse();
    assertThat(createCookies(-300, SECRET).isValid(COOKIE, CLIENT)).isTrue();
    assertThat(createCookies(-301, SECRET).isValid(COOKIE, CLIENT)).isFalse();
    assertThat(createCookies(0, SECRET).isValid(COOKIE, InetAddresses.increment(CLIENT))).isFalse();
    for (int index = 0; index < COOKIE.length; index++) {
      byte[] changed = COOKIE.clone();
      changed[index] ^= 1;
      assertThat(createCookies(0, SECRET).isValid(changed, CLIENT)).isFalse();
    }
  }

  @Test
  void verifiesWithEverySecret() {
    assertThat(createCookies(0, new byte[16], SECRET).isValid(COOKIE, CLIENT)).isTrue();
    assertThat(createCookies(0, new byte[16]).isValid(COOKIE, CLIENT)).isFalse();
  }
}
