package io.sablewire.zonedb.query;

import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.DnsName;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a token or TSIG key within its account.
 *
 * @param zoneIds the only zones that the credential reaches; empty for all zones
 * @param expiresAt null if the credential does not expire
 * @param names the only names that it writes; empty for all. {@code *.example.com} matches every
 *     name below {@code example.com}, at any depth.
 * @param types the only record types that it writes; empty for all
 * @param isTransferOnly whether a TSIG key may only transfer zones and query their SOA
 */
public record TokenScope(
    boolean isReadOnly,
    ImmutableSet<Long> zoneIds,
    @Nullable Instant expiresAt,
    ImmutableSet<DnsName> names,
    ImmutableSet<Integer> types,
    boolean isTransferOnly) {
  public static final TokenScope UNLIMITED = new TokenScope(false, ImmutableSet.of(), null);

  public TokenScope(boolean isReadOnly, ImmutableSet<Long> zoneIds, @Nullable Instant expiresAt) {
    this(isReadOnly, zoneIds, expiresAt, ImmutableSet.of(), ImmutableSet.of(), false);
  }

  public boolean isExpired() {
    return expiresAt != null && !Instant.now().isBefore(expiresAt);
  }

  public boolean allowsZone(long zoneId) {
    return zoneIds.isEmpty() || zoneIds.contains(zoneId);
  }

  /** Returns whether the credential may write only some RRsets, and so nothing else of a zone. */
  public boolean limitsRRsets() {
    return !names.isEmpty() || !types.isEmpty();
  }

  public boolean allowsName(DnsName name) {
    return names.isEmpty()
        || names.contains(name)
        || (!name.isRoot()
            && names.stream()
                .anyMatch(
                    pattern ->
                        pattern.key().isWildcard()
                            && name.getParent().isWithin(pattern.getParent())));
  }

  public boolean allowsType(int type) {
    return types.isEmpty() || types.contains(type);
  }
}
