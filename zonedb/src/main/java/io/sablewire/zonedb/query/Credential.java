package io.sablewire.zonedb.query;

import io.sablewire.core.model.Bytes;
import java.time.Instant;

/**
 * An account's API token or TSIG key.
 *
 * @param secret the SHA-256 hash of a token, or the HMAC key
 */
public record Credential(
    String id,
    String account,
    Kind kind,
    Bytes secret,
    String description,
    Instant createdAt,
    TokenScope scope) {
  /** The protocol that accepts a credential. */
  public enum Kind {
    TOKEN,
    TSIG_KEY
  }

  @Override
  public String toString() {
    return "Credential[id=%s, account=%s]".formatted(id, account);
  }
}
