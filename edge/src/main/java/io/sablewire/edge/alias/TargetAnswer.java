package io.sablewire.edge.alias;

import io.sablewire.core.model.RRset;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What an ALIAS answers for one address type.
 *
 * @param addresses with the remaining TTL; null if the target has none, or if the state is FAILED
 * @param negativeTtl for how long the absence of addresses may be cached
 * @param error why the state is not OK. Customers see it, so it names no server.
 * @param resolvedAt when the resolver last answered; null for a hosted target
 */
public record TargetAnswer(
    State state,
    @Nullable RRset addresses,
    int negativeTtl,
    @Nullable String error,
    @Nullable Instant resolvedAt) {
  /** STALE is the last good answer of a target that fails. FAILED has none, so gives SERVFAIL. */
  public enum State {
    OK,
    STALE,
    FAILED
  }

  public static TargetAnswer createFailure(String error) {
    return new TargetAnswer(State.FAILED, null, 0, error, null);
  }

  /** Returns this answer with a TTL of at most {@code maxTtl}. */
  public TargetAnswer limitTtl(int maxTtl) {
    if (addresses == null) {
      return new TargetAnswer(state, null, Math.min(negativeTtl, maxTtl), error, resolvedAt);
    }
    return addresses.ttl() <= maxTtl
        ? this
        : new TargetAnswer(
            state,
            new RRset(addresses.type(), maxTtl, addresses.encodedRdata()),
            0,
            error,
            resolvedAt);
  }
}
