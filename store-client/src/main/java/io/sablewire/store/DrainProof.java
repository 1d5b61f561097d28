package io.sablewire.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Token;

/**
 * Authorizes a drain request without revealing the drain token. The address comes from a report,
 * which any relay can forge, so a proof is valid only at the address that it is sent to.
 */
public final class DrainProof {
  private DrainProof() {}

  public static Token computeProof(Token drainToken, HostAndPort address, boolean isDrained) {
    return new Token(
        Hashing.hmacSha256(drainToken.value().getBytes(UTF_8))
            .hashString(isDrained + " " + address, UTF_8)
            .toString());
  }
}
