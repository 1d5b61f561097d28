package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * The expected scopes, derived from changed keys and from docs/architecture.md, without the
 * planner.
 */
final class ScopeOracle {
  private ScopeOracle() {}

  /**
   * Returns whether {@code planned} covers every key that the change of {@code revision} alters.
   */
  static boolean coversChangedKeys(BuildScope planned, DomainRevision revision) {
    return planned.kind().includes(computeRequiredKind(revision, planned.names()));
  }

  /**
   * Returns whether {@code build} has the documented scope of its changes, and one of them as its
   * reason. This holds only without open builds, repairs and lost history.
   */
  static boolean isReportedAsDocumented(BuildRecord build, DomainRevision revision) {
    List<Change> changes =
        revision.listHistory().stream()
            .filter(old -> old.version.number() > build.fromVersion())
            .map(old -> old.change)
            .filter(change -> change.zoneId() == build.zoneId())
            .toList();
    return build.scope()
            == changes.stream()
                .map(ScopeOracle::getDocumentedKind)
                .reduce(ScopeKind.NAMES, ScopeKind::join)
        && changes.stream().anyMatch(change -> build.reason().startsWith(change.kind().toString()));
  }

  private static ScopeKind getDocumentedKind(Change change) {
    ScopeKind kind =
        switch (change.kind()) {
          case EDIT_RECORDS ->
              Collections.disjoint(change.names(), HistoryGenerator.WILDCARD_NAMES)
                      && Collections.disjoint(change.types(), List.of(Type.NS, Type.DNAME))
                  ? ScopeKind.NAMES
                  : ScopeKind.NAMES_AND_METADATA;
          case UPDATE_SETTINGS -> ScopeKind.NAMES;
          case UPDATE_STATUS -> ScopeKind.NAMES_AND_METADATA;
          case DELETE_ZONE -> ScopeKind.PURGE;
          case IMPORT -> change.names().isEmpty() ? ScopeKind.FULL : ScopeKind.NAMES_AND_METADATA;
          case CREATE_ZONE, REBUILD, UNKNOWN -> ScopeKind.FULL;
        };
    return change.settingNames().stream()
        .map(ScopeOracle::getDocumentedKind)
        .reduce(kind, ScopeKind::join);
  }

  private static ScopeKind getDocumentedKind(String settingName) {
    return switch (settingName) {
      case "description",
          "soa_serial",
          "notify_targets",
          "dnssec",
          "transfer_primaries",
          "transfer_loaded" ->
          ScopeKind.NAMES;
      case "min_ttl", "flatten_cnames", "transfer_expired", "presigned" ->
          ScopeKind.NAMES_AND_METADATA;
      case HistoryGenerator.UNKNOWN_SETTING -> ScopeKind.FULL;
      default -> ScopeKind.APEX_AND_METADATA;
    };
  }

  static ScopeKind computeRequiredKind(DomainRevision revision, Set<NameKey> plannedNames) {
    Map<Bytes, Bytes> before = revision.parent.getExpectedKeys();
    Map<Bytes, Bytes> after = revision.getExpectedKeys();
    ScopeKind required = ScopeKind.NAMES;
    for (Bytes key : Sets.union(before.keySet(), after.keySet())) {
      if (EdgeKeys.ALL_DOMAIN_KEYS.contains(key)
          || Objects.equals(before.get(key), after.get(key))) {
        continue;
      }
      assertThat(EdgeKeys.decodeZoneId(key)).isEqualTo(revision.change.zoneId());
      if (!EdgeKeys.isNameKey(key)) {
        required =
            required.join(after.containsKey(key) ? ScopeKind.NAMES_AND_METADATA : ScopeKind.PURGE);
      } else if (!plannedNames.contains(EdgeKeys.decodeName(key))) {
        required =
            required.join(
                EdgeKeys.decodeName(key).isApex() ? ScopeKind.APEX_AND_METADATA : ScopeKind.FULL);
      }
    }
    return required;
  }
}
