package io.sablewire.core.build;

import com.google.common.base.Ascii;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.Pass;
import io.sablewire.core.store.SplitBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one zone's build must cover. {@link DomainPlan} widens it; {@link ZoneBuild} only reads it.
 */
final class ZonePlan {

  final long zoneId;
  final @Nullable Zone zone;
  final Set<NameKey> names = new HashSet<>();

  /** Those of {@link #names} that are not written for a split build, a repair or a setting. */
  final Set<NameKey> editedNames = new HashSet<>();

  /** Those of {@link #editedNames} whose last edit precedes an import of this build. */
  final Set<NameKey> overwrittenNames = new HashSet<>();

  /** Those of {@link #names} that are written for a split build, with their changes' versions. */
  final Map<NameKey, Long> backlogVersions = new HashMap<>();

  final List<SweepRange> ranges = new ArrayList<>();
  private ScopeKind kind = ScopeKind.NAMES;
  private long importVersion = Pass.NO_IMPORT;
  private boolean hasUnlistedNames;
  // The oldest and newest of the merged changes that list names; 0 if there are none.
  private long firstEditVersion;
  private long lastEditVersion;
  private long lastContentVersion;
  private boolean isCreated;
  private boolean isDeferred;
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
    isCreated |= change.kind() == Change.Kind.CREATE_ZONE;
    long version = change.version().number();
    if (change.kind() != Change.Kind.UPDATE_STATUS || !change.settingNames().isEmpty()) {
      lastContentVersion = version;
    }
    if (change.kind() == Change.Kind.IMPORT && scope.kind() == ScopeKind.FULL) {
      overwrittenNames.addAll(editedNames);
    }
    if (!scope.names().isEmpty()) {
      overwrittenNames.removeAll(scope.names());
      firstEditVersion = firstEditVersion == 0 ? version : firstEditVersion;
      lastEditVersion = version;
      editedNames.addAll(isDeferred || zone == null ? Set.of() : scope.names());
    }
    joinScope(
        isDeferred ? BuildScope.of(scope.kind()) : scope,
        changesRecords(change) ? version : Pass.NO_IMPORT,
        change.settingNames().isEmpty()
            ? change.kind().toString()
            : change.kind() + ": " + String.join(", ", change.settingNames()));
  }

  private static boolean changesRecords(Change change) {
    return switch (change.kind()) {
      case CREATE_ZONE, REBUILD, UPDATE_SETTINGS, UPDATE_STATUS -> false;
      case EDIT_RECORDS, IMPORT, DELETE_ZONE, UNKNOWN -> true;
    };
  }

  /**
   * Returns whether the build may include a change of records or settings after {@code version}.
   */
  boolean changesContentAfter(long version) {
    return hasUnlistedNames || lastContentVersion > version;
  }

  /** Joins {@code scope} into the plan. The reason of the widest scope is reported. */
  void widenScope(BuildScope scope, String scopeReason) {
    joinScope(scope, 0, scopeReason);
  }

  /** Makes the build full because it is unknown which names changed. */
  void widenToUnlistedNames(String scopeReason) {
    hasUnlistedNames = true;
    joinScope(BuildScope.of(ScopeKind.FULL), 0, scopeReason);
  }

  private void joinScope(BuildScope scope, long importVersionIfFull, String scopeReason) {
    if (zone == null) {
      return;
    }
    // Only fresh state decides on a purge: a zone that exists is never removed from the store.
    ScopeKind added = scope.kind() == ScopeKind.PURGE ? ScopeKind.FULL : scope.kind();
    if (reason == null || !kind.includes(added)) {
      reason = Ascii.truncate(scopeReason, 200, "...");
    }
    if (added == ScopeKind.FULL) {
      importVersion = Math.min(importVersion, importVersionIfFull);
    }
    kind = kind.join(added);
    names.addAll(scope.names());
    if (kind.includes(ScopeKind.APEX_AND_METADATA)) {
      names.add(NameKey.APEX);
    }
  }

  /** Leaves the names of all merged changes, earlier and later ones, to a split build. */
  void deferNames() {
    isDeferred = true;
    editedNames.clear();
    names.removeIf(name -> !name.isApex() || !kind.includes(ScopeKind.APEX_AND_METADATA));
  }

  Optional<SplitBuild.ZoneRange> findDeferredRange() {
    return isDeferred
        ? Optional.of(new SplitBuild.ZoneRange(zoneId, firstEditVersion, lastEditVersion))
        : Optional.empty();
  }

  /** Counts the names that {@link #deferNames} would remove. */
  int countEditedNames() {
    return names.size() - (zone != null && kind.includes(ScopeKind.APEX_AND_METADATA) ? 1 : 0);
  }

  /** Returns whether the merged changes include the zone's creation, which leaves it empty. */
  boolean isCreated() {
    return isCreated;
  }

  boolean isOwner() {
    return zone != null && zone.status().isOwner();
  }

  void addRange(SweepRange range, NavigableSet<Bytes> changedNames) {
    List<Mutation> current = new ArrayList<>(range.mutations().size());
    for (Mutation mutation : range.mutations()) {
      if (!changedNames.isEmpty()
          && changedNames.contains(EdgeKeys.decodeName(mutation.key()).bytes())) {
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
            range.storedVersion(),
            range.overlapsSplitBuild(),
            range.names(),
            current,
            range.rowsRead(),
            range.undo().excludeNames(changedNames)));
  }

  ScopeKind getKind() {
    return kind;
  }

  /** See {@link Pass#importVersion}. */
  long getImportVersion() {
    return importVersion;
  }

  boolean hasUnlistedNames() {
    return hasUnlistedNames;
  }

  /** Returns null if the build only advances a sweep. */
  @Nullable String getReason() {
    return reason;
  }

  int getEventCount() {
    return eventCount;
  }
}
