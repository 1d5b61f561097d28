package io.sablewire.zonedb.query;

import com.google.common.collect.ImmutableSet;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a token within its account.
 *
 * @param zoneIds the only zones that the token reaches; empty for all zones
 * @param expiresAt null if the token does not expire
 */
public record TokenScope(
    boolean isReadOnly, ImmutableSet<Long> zoneIds, @Nullable Instant expiresAt) {
  public static final TokenScope UNLIMITED = new TokenScope(false, ImmutableSet.of(), null);

  public boolean isExpired() {
    return expiresAt != null && !Instant.now().isBefore(expiresAt);
  }
}
