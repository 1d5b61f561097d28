package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A shared secret that is sent as a bearer token. */
public record Token(String value) {
  private static final String SCHEME = "Bearer ";
  private static final int MIN_LENGTH = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  public static Token generate() {
    byte[] bytes = new byte[24];
    RANDOM.nextBytes(bytes);
    return new Token(HexFormat.of().formatHex(bytes));
  }

  /** Reads the token in {@code file}, which the user named with {@code flag}. */
  public static Token read(String flag, @Nullable Path file) {
    if (file == null) {
      throw new UsageException("%s is required", flag);
    }
    try {
      String value = Files.readString(file).replace("\uFEFF", "").strip();
      if (value.length() < MIN_LENGTH) {
        throw new UsageException("%s=%s must hold at least %d characters", flag, file, MIN_LENGTH);
      }
      return new Token(value);
    } catch (IOException e) {
      throw new UsageException("Cannot read %s=%s: %s", flag, file, e);
    }
  }

  /** Returns the token in an Authorization header, or null if it holds no bearer token. */
  public static @Nullable String parseBearerHeader(@Nullable String header) {
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length()).strip()
        : null;
  }

  public String toBearerHeader() {
    return SCHEME + value;
  }

  /** Compares in constant time. */
  public boolean matches(@Nullable String candidate) {
    return candidate != null
        && MessageDigest.isEqual(value.getBytes(UTF_8), candidate.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return "Token[redacted]";
  }
}
