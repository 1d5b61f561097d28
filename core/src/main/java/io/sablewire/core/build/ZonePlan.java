package io.sablewire.core.build;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one zone's build must cover. {@link DomainPlan} widens it; {@link ZoneBuild} only reads it.
 */
final class ZonePlan {
  /**
   * What the triggers of a full build may have changed. Each constant includes the earlier ones.
   */
  enum Extent {
    /** Nothing: there is no trigger, or only requested rebuilds. */
    NO_NAMES,
    /** Any name, as an import does. */
    ANY_NAME,
    /** Also the names of edits, whose changes are unknown. */
    UNLISTED_NAMES
  }

  final long zoneId;
  final @Nullable Zone zone;
  final Set<NameKey> names = new HashSet<>();
  final List<SweepRange> ranges = new ArrayList<>();
  private ScopeKind kind = ScopeKind.NAMES;
  private Extent extent = Extent.NO_NAMES;
  private @Nullable String reason;
  private int eventCount;

  /** A null {@code zone} is deleted, which makes the build a purge. */
  ZonePlan(long zoneId, @Nullable Zone zone) {
    this.zoneId = zoneId;
    this.zone = zone;
    if (zone == null) {
      kind = ScopeKind.PURGE;
      reason = Change.Kind.DELETE_ZONE.toString();
    }
  }

  void addChange(Change change, BuildScope scope) {
    eventCount++;
    joinScope(
        scope,
        change.kind() == Change.Kind.REBUILD ? Extent.NO_NAMES : Extent.ANY_NAME,
        change.settingNames().isEmpty()
            ? change.kind().toString()
            : change.kind() + ": " + String.join(", ", change.settingNames()));
  }

  /** Joins {@code scope} into the plan. The reason of the widest scope is reported. */
  void widenScope(BuildScope scope, String scopeReason) {
    joinScope(scope, Extent.ANY_NAME, scopeReason);
  }

  /** Makes the build full because it is unknown which names changed. */
  void widenToUnlistedNames(String scopeReason) {
    joinScope(BuildScope.of(ScopeKind.FULL), Extent.UNLISTED_NAMES, scopeReason);
  }

  private void joinScope(BuildScope scope, Extent extentIfFull, String scopeReason) {
    if (zone == null) {
      return;
    }
    // Only fresh state decides on a purge: a zone that exists is never removed from the store.
    ScopeKind added = scope.kind() == ScopeKind.PURGE ? ScopeKind.FULL : scope.kind();
    if (reason == null || !kind.includes(added)) {
      reason = Ascii.truncate(scopeReason, 200, "...");
    }
    if (added == ScopeKind.FULL) {
      extent = Comparators.max(extent, extentIfFull);
    }
    kind = kind.join(added);
    names.addAll(scope.names());
    if (kind.includes(ScopeKind.APEX_AND_METADATA)) {
      names.add(NameKey.APEX);
    }
  }

  int countNewNames(BuildScope scope) {
    return zone == null ? 0 : Sets.difference(scope.names(), names).size();
  }

  void addRange(SweepRange range, Set<Bytes> changedKeys) {
    List<Mutation> current = new ArrayList<>(range.mutations().size());
    for (Mutation mutation : range.mutations()) {
      if (changedKeys.contains(mutation.key())) {
        // The edit may wait in a split build, and the cursor must not pass a name that is not
        // written.
        names.add(EdgeKeys.decodeName(mutation.key()));
      } else {
        current.add(mutation);
      }
    }
    ranges.add(
        new SweepRange(
            zoneId,
            range.passId(),
            range.startVersion(),
            range.generation(),
            range.scanVersion(),
            range.names(),
            current,
            range.rowsRead()));
  }

  ScopeKind getKind() {
    return kind;
  }

  Extent getExtent() {
    return extent;
  }

  /** Returns null if the build only advances a sweep. */
  @Nullable String getReason() {
    return reason;
  }

  int getEventCount() {
    return eventCount;
  }
}
