package io.sablewire.zonedb.query;

import io.sablewire.core.model.Bytes;
import java.time.Instant;
import java.util.Objects;

/**
 * An account's API token or TSIG key.
 *
 * @param secret the SHA-256 hash of a token, or the HMAC key
 * @param policy that of the account; read only when a credential is looked up for authentication
 */
public record Credential(
    String id,
    String account,
    Kind kind,
    Bytes secret,
    String description,
    Instant createdAt,
    TokenScope scope,
    AccountPolicy policy,
    TsigIdentity identity) {
  public Credential(
      String id,
      String account,
      Kind kind,
      Bytes secret,
      String description,
      Instant createdAt,
      TokenScope scope) {
    this(
        id,
        account,
        kind,
        secret,
        description,
        createdAt,
        scope,
        AccountPolicy.UNLIMITED,
        TsigIdentity.DEFAULT);
  }

  Credential withPolicy(AccountPolicy newPolicy) {
    return new Credential(
        id, account, kind, secret, description, createdAt, scope, newPolicy, identity);
  }

  public Credential withIdentity(TsigIdentity newIdentity) {
    return new Credential(
        id, account, kind, secret, description, createdAt, scope, policy, newIdentity);
  }

  /** Returns the name of a TSIG key, without the final dot. */
  public String getKeyName() {
    return Objects.requireNonNullElse(identity.name(), id);
  }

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
