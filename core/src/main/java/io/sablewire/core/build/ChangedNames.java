package io.sablewire.core.build;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names below a zone's apex that changed after a scan began. The scan may hold any of their
 * values since then, even if they went from a to b and back.
 *
 * @param throughVersion the last change that was considered
 * @param rebuildVersion the first change since the scan began that asks for a rebuild; 0 if none
 */
record ChangedNames(Set<NameKey> names, long throughVersion, long rebuildVersion) {
  /**
   * Collects the following changes up to the snapshot's version, or as many as have {@code
   * maxNames} names. Returns null if the scan cannot be brought forward: a change is missing, is
   * too large, or may have altered the generation at names that it does not list.
   *
   * @param isLive whether the scan followed the live generation, instead of reading a job's
   */
  @Nullable ChangedNames collectNext(
      ChangeHistory history, long zoneId, boolean isLive, int maxNames) {
    Set<NameKey> next = new HashSet<>();
    long version = throughVersion;
    long firstRebuild = rebuildVersion;
    for (Iterator<Change> changes = history.iterateChanges(version); changes.hasNext(); version++) {
      Change change = changes.next();
      if (change.version().number() != version + 1 || change.isRestore()) {
        return null;
      }
      if (change.zoneId() != zoneId) {
        continue;
      }
      // No import alters a job's generation at names that it does not list.
      if (isLive || change.kind() != Change.Kind.IMPORT) {
        if (change.altersUnlistedNames()) {
          return null;
        }
        if (firstRebuild == 0
            && change.kind() != Change.Kind.IMPORT
            && BuildPlanner.TARGETED.classifyChange(change).kind() == ScopeKind.FULL) {
          firstRebuild = version + 1;
        }
      }
      List<NameKey> added =
          change.names().stream().filter(name -> !name.isApex() && !next.contains(name)).toList();
      if (added.size() > maxNames - next.size()) {
        return version == throughVersion ? null : new ChangedNames(next, version, firstRebuild);
      }
      next.addAll(added);
    }
    return version == history.getVersion() ? new ChangedNames(next, version, firstRebuild) : null;
  }
}
