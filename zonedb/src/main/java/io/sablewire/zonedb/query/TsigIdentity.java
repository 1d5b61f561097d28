package io.sablewire.zonedb.query;

import org.jspecify.annotations.Nullable;

/**
 * What a signature says about its TSIG key.
 *
 * @param name in lower case and without the final dot; null if it is the credential's id
 */
public record TsigIdentity(@Nullable String name, String algorithm) {
  public static final TsigIdentity DEFAULT = new TsigIdentity(null, "hmac-sha256");
}
