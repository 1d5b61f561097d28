package io.sablewire.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.sablewire.core.model.Bytes;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates credentials. */
public final class Secrets {
  /** Lets secret scanners recognize an account token. */
  static final String TOKEN_PREFIX = "swt_";

  private static final int SECRET_BYTES = 32;
  private static final int IDENTIFIER_BYTES = 8;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static String generateToken() {
    return TOKEN_PREFIX + generateSecret().toHex();
  }

  public static Bytes generateSecret() {
    return Bytes.wrap(generateBytes(SECRET_BYTES));
  }

  public static String generateIdentifier() {
    return HexFormat.of().formatHex(generateBytes(IDENTIFIER_BYTES));
  }

  /** Returns what the database stores. A token has 256 random bits, so a fast hash suffices. */
  public static Bytes hashToken(String token) {
    return Bytes.wrap(Hashing.sha256().hashBytes(token.getBytes(UTF_8)).asBytes());
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
