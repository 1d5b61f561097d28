package io.sablewire.core.audit;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeAccumulator;
import io.sablewire.core.plan.ScopeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An edge key whose stored value is not that of a full rebuild. A null value is an absent key.
 *
 * @param domain null for a key that belongs to no zone or domain of the database
 */
public record Difference(
    @Nullable DnsName domain, Bytes key, @Nullable Bytes expected, @Nullable Bytes stored) {
  private static final int MAX_PRINTED_HEX_DIGITS = 160;

  /**
   * Returns the scopes, by zone id, that recompute the keys. Any build recomputes the domain key.
   */
  public static Map<Long, BuildScope> computeRepairScopes(List<Difference> differences) {
    Map<Long, ScopeAccumulator> scopes = new HashMap<>();
    for (Difference difference : differences) {
      Bytes key = difference.key();
      if (EdgeKeys.ALL_ZONE_KEYS.contains(key)) {
        scopes
            .computeIfAbsent(EdgeKeys.decodeZoneId(key), _ -> new ScopeAccumulator())
            .add(
                EdgeKeys.isNameKey(key)
                    ? new BuildScope(ScopeKind.NAMES, Set.of(EdgeKeys.decodeName(key)))
                    : BuildScope.of(ScopeKind.NAMES_AND_METADATA));
      }
    }
    return Map.copyOf(Maps.transformValues(scopes, ScopeAccumulator::toScope));
  }

  @Override
  public String toString() {
    return "%s key=%s expected=%s stored=%s"
        .formatted(describeKey(), key, formatValue(expected), formatValue(stored));
  }

  private String describeKey() {
    if (domain == null) {
      return "orphan";
    }
    if (EdgeKeys.ALL_DOMAIN_KEYS.contains(key)) {
      return "domain=" + domain;
    }
    String zone = "zone=%d domain=%s".formatted(EdgeKeys.decodeZoneId(key), domain);
    if (!EdgeKeys.isNameKey(key)) {
      return zone + " metadata";
    }
    try {
      return zone + " name=" + domain.resolve(EdgeKeys.decodeName(key));
    } catch (InvalidInputException | IndexOutOfBoundsException e) {
      return zone + " malformed name";
    }
  }

  private static String formatValue(@Nullable Bytes value) {
    return value == null ? "absent" : Ascii.truncate(value.toHex(), MAX_PRINTED_HEX_DIGITS, "...");
  }
}
