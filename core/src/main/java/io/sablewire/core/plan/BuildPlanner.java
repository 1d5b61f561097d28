package io.sablewire.core.plan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneTraits;

/** Classifies a change into the smallest scope that writes the bytes of a full rebuild. */
@FunctionalInterface
public interface BuildPlanner {
  /** The rules that docs/architecture.md proves exact. */
  BuildPlanner TARGETED =
      change -> new BuildScope(classifyKind(change), ImmutableSet.copyOf(change.names()));

  /** Builds every change in full, as the reference for what targeting gains. */
  BuildPlanner ALWAYS_FULL =
      change -> TARGETED.classifyChange(change).join(BuildScope.of(ScopeKind.FULL));

  BuildScope classifyChange(Change change);

  private static ScopeKind classifyKind(Change change) {
    return switch (change.kind()) {
      case EDIT_RECORDS -> classifyRecordEdit(change);
      case UPDATE_SETTINGS -> classifySettings(change);
      case UPDATE_STATUS -> ScopeKind.NAMES_AND_METADATA.join(classifySettings(change));
      case DELETE_ZONE -> ScopeKind.PURGE;
      case IMPORT -> change.altersUnlistedNames() ? ScopeKind.FULL : ScopeKind.NAMES_AND_METADATA;
      case CREATE_ZONE, REBUILD, UNKNOWN -> ScopeKind.FULL;
    };
  }

  private static ScopeKind classifyRecordEdit(Change change) {
    if (change.altersUnlistedNames()) {
      return ScopeKind.FULL;
    }
    boolean affectsTraits =
        Iterables.any(change.names(), NameKey::hasWildcardLabel)
            || Iterables.any(
                change.types(), type -> !ZoneTraits.of(NameKey.APEX, type).equals(ZoneTraits.NONE));
    return affectsTraits ? ScopeKind.NAMES_AND_METADATA : ScopeKind.NAMES;
  }

  private static ScopeKind classifySettings(Change change) {
    return change.settingNames().stream()
        .map(name -> Setting.find(name).map(BuildPlanner::classifySetting).orElse(ScopeKind.FULL))
        .reduce(ScopeKind.NAMES, ScopeKind::join);
  }

  private static ScopeKind classifySetting(Setting setting) {
    return switch (setting.getInput()) {
      case NONE -> ScopeKind.NAMES;
      case QUERY -> ScopeKind.NAMES_AND_METADATA;
      case APEX -> ScopeKind.APEX_AND_METADATA;
    };
  }
}
