package io.sablewire.edge.alias;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A resolver's answer for one target and type.
 *
 * @param encodedAddresses as {@link RRset#encodedRdata}; empty if there are none
 */
record Resolution(Bytes encodedAddresses, int ttl, Instant resolvedAt) {
  TargetAnswer createAnswer(
      TargetAnswer.State state, int type, int servedTtl, @Nullable String error) {
    RRset addresses = createRRset(type, servedTtl);
    return new TargetAnswer(state, addresses, addresses == null ? servedTtl : 0, error, resolvedAt);
  }

  @Nullable RRset createRRset(int type, int servedTtl) {
    return encodedAddresses.length() == 0 ? null : new RRset(type, servedTtl, encodedAddresses);
  }
}
