package io.sablewire.api.auth;

import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.TokenHash;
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

  /** Returns what the database stores. */
  public static Bytes hashToken(String token) {
    return Bytes.wrap(TokenHash.compute(token).sha256().asBytes());
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
