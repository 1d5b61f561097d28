package io.sablewire.core.build;

import com.google.common.base.Ascii;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one zone's build must cover. {@link DomainPlan} widens it; {@link ZoneBuild} only reads it.
 */
final class ZonePlan {
  final long zoneId;
  final @Nullable Zone zone;
  final Set<NameKey> names = new HashSet<>();
  private ScopeKind kind = ScopeKind.NAMES;
  private boolean hasUnlistedNames;
  private boolean hasImport;
  private boolean hasUnlistedImport;
  private boolean isHistoryUnknown;
  private long lastContentVersion;
  private @Nullable String reason;
  private int eventCount;

  /** A null {@code zone} is deleted, which makes the build a purge. */
  ZonePlan(long zoneId, @Nullable Zone zone, boolean isHeld) {
    this.zoneId = zoneId;
    this.zone = zone;
    hasUnlistedNames = isHeld;
    if (zone == null) {
      kind = ScopeKind.PURGE;
      reason = Change.Kind.DELETE_ZONE.toString();
    }
  }

  void addChange(Change change, BuildScope scope) {
    eventCount++;
    hasImport |= change.kind() == Change.Kind.IMPORT;
    hasUnlistedImport |= change.kind() == Change.Kind.IMPORT && change.altersUnlistedNames();
    if (change.altersContent()) {
      lastContentVersion = change.version().number();
    }
    if (change.altersUnlistedNames()) {
      dropNames();
    }
    widenScope(
        scope,
        change.settingNames().isEmpty()
            ? change.kind().toString()
            : change.kind() + ": " + String.join(", ", change.settingNames()));
  }

  /**
   * Returns whether the build may include a change of records or settings after {@code version}.
   */
  boolean changesContentAfter(long version) {
    return isHistoryUnknown || lastContentVersion > version;
  }

  /** Makes the build full because the changes since the stored version are unknown. */
  void widenToUnknownHistory(String scopeReason) {
    isHistoryUnknown = true;
    widenToUnlistedNames(scopeReason);
  }

  /** Makes the build full because the changed names are unknown or too many. */
  void widenToUnlistedNames(String scopeReason) {
    dropNames();
    widenScope(BuildScope.of(ScopeKind.FULL), scopeReason);
  }

  private void dropNames() {
    hasUnlistedNames = true;
    names.clear();
  }

  /** Joins {@code scope} into the plan. The reason of the widest scope is reported. */
  void widenScope(BuildScope scope, String scopeReason) {
    if (zone == null) {
      return;
    }
    // Only fresh state decides on a purge: a zone that exists is never removed from the store.
    ScopeKind added = scope.kind() == ScopeKind.PURGE ? ScopeKind.FULL : scope.kind();
    if (reason == null || !kind.includes(added)) {
      reason = Ascii.truncate(scopeReason, 200, "...");
    }
    kind = kind.join(added);
    if (!hasUnlistedNames) {
      names.addAll(scope.names());
      if (kind.includes(ScopeKind.APEX_AND_METADATA)) {
        names.add(NameKey.APEX);
      }
    }
  }

  /** Counts the names without the apex, which no limit keeps out of a batch. */
  int countEditedNames() {
    return names.size() - (names.contains(NameKey.APEX) ? 1 : 0);
  }

  boolean isOwner() {
    return zone != null && zone.status().isOwner();
  }

  ScopeKind getKind() {
    return kind;
  }

  /** Returns whether writing {@link #names} would leave the zone's keys at no version. */
  boolean hasUnlistedNames() {
    return hasUnlistedNames;
  }

  boolean hasUnlistedImport() {
    return hasUnlistedImport;
  }

  boolean hasImport() {
    return hasImport;
  }

  /** Returns null if the build only takes a {@link ZoneStep}. */
  @Nullable String getReason() {
    return reason;
  }

  int getEventCount() {
    return eventCount;
  }
}
