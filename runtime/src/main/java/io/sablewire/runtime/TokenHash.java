package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 hash of a token, with which a node verifies the token but cannot present it. Tokens
 * are long random strings, so a fast hash suffices.
 */
public record TokenHash(HashCode sha256) {
  public static TokenHash compute(String token) {
    return new TokenHash(Hashing.sha256().hashString(token, UTF_8));
  }

  /** Parses {@code hex}, which the user gave as the value of {@code flag}. */
  static TokenHash parse(String flag, @Nullable String hex) {
    // The message omits the value, which may be the token itself.
    if (hex == null || !hex.matches("\\p{XDigit}{64}")) {
      throw new UsageException(
          "%s must be the 64 hexadecimal digits from: printf %%s \"$TOKEN\" | sha256sum", flag);
    }
    TokenHash hash = new TokenHash(HashCode.fromString(hex.toLowerCase(Locale.ROOT)));
    if (hash.matches("")) {
      throw new UsageException("%s is the hash of an empty token", flag);
    }
    return hash;
  }

  public boolean matches(@Nullable String token) {
    return token != null && equals(compute(token));
  }

  @Override
  public String toString() {
    return sha256.toString();
  }
}
