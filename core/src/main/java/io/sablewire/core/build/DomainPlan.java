package io.sablewire.core.build;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.SplitBuild;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The second planning pass: the scope of each zone of a domain, from fresh state alone. */
final class DomainPlan {
  private final BuildPlanner planner;
  private final BuildLimits limits;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final ChangeHistory history;
  private final Map<Long, Zone> liveZones = new HashMap<>();
  private final SortedMap<Long, ZonePlan> zonePlans = new TreeMap<>();
  private final List<ZoneBuild> zoneBuilds = new ArrayList<>();
  private final Set<Long> deletedZoneIds = new HashSet<>();
  private @Nullable SplitBuild splitBuild;
  private boolean isOverflowing;
  private boolean hasOnlyEdits = true;
  private int nameCount;

  DomainPlan(
      BuildPlanner planner,
      BuildLimits limits,
      DomainState state,
      ZoneSnapshot.DomainRow row,
      ChangeHistory history) {
    this.planner = planner;
    this.limits = limits;
    this.state = state;
    this.row = row;
    this.history = history;
    this.splitBuild = state.splitBuild();
    row.zones().forEach(zone -> liveZones.put(zone.id(), zone));
  }

  /** Plans the build, or returns false if the edge's version is not in the database's history. */
  boolean planZones(BuildRequest request) {
    boolean isForkAccepted = history.isForkAccepted(state);
    ChangeHistory.Chain chain = history.visitChanges(state.version(), this::addChange);
    if (isForkAccepted) {
      rebuildAllZones("an operator accepted the database's history");
    } else if (chain == ChangeHistory.Chain.FORKED
        || history.lacksBuiltZone(state, deletedZoneIds)) {
      return false;
    } else if (chain == ChangeHistory.Chain.HAS_GAP) {
      rebuildAllZones("changes are no longer retained");
    } else if (state.keyFormatVersion() != EdgeKeys.FORMAT_VERSION) {
      rebuildAllZones("the key format changed");
    }
    if (splitBuild != null && !isOverflowing) {
      advanceSplitBuild(splitBuild);
    }
    request.repairScopes().forEach(this::addRepair);
    reconcileZoneIds();
    for (SweepRange range : request.ranges()) {
      addRange(range);
    }
    zonePlans
        .values()
        .forEach(zone -> zoneBuilds.add(new ZoneBuild(zone, state, row.version().number())));
    return true;
  }

  private void addChange(Change change) {
    if (change.kind() == Change.Kind.DELETE_ZONE) {
      deletedZoneIds.add(change.zoneId());
    }
    hasOnlyEdits &= change.kind() == Change.Kind.EDIT_RECORDS;
    BuildScope scope = planner.classifyChange(change);
    ZonePlan zone = getZonePlan(change.zoneId());
    if (!isOverflowing && nameCount + zone.countNewNames(scope) > limits.maxNames()) {
      isOverflowing = true;
      long toVersion = row.version().number();
      splitBuild =
          splitBuild == null
              ? new SplitBuild(change.version().number() - 1, toVersion, 0)
              : new SplitBuild(splitBuild.afterVersion(), toVersion, splitBuild.doneNames());
    }
    if (isOverflowing) {
      scope = BuildScope.of(scope.kind());
    }
    nameCount += zone.countNewNames(scope);
    zone.addChange(change, scope);
  }

  /** A repair of more names than one build may read is a full build. */
  private void addRepair(long zoneId, BuildScope scope) {
    getZonePlan(zoneId)
        .widenScope(
            scope.names().size() > limits.maxNames() ? BuildScope.of(ScopeKind.FULL) : scope,
            "audit");
  }

  /** Adds the next names of the split build to the build. */
  private void advanceSplitBuild(SplitBuild open) {
    long doneVersion = open.afterVersion();
    int doneNames = open.doneNames();
    int remainingNames = limits.stepKeys();
    Iterator<Change> changes = history.iterateChanges(doneVersion);
    while (doneVersion < open.toVersion() && remainingNames > 0) {
      Change change = Iterators.getNext(changes, null);
      if (change == null || change.version().number() != doneVersion + 1) {
        rebuildAllZones("changes are no longer retained");
        return;
      }
      List<NameKey> names =
          change
              .names()
              .subList(doneNames, Math.min(change.names().size(), doneNames + remainingNames));
      getZonePlan(change.zoneId())
          .widenScope(new BuildScope(ScopeKind.NAMES, Set.copyOf(names)), "backlog");
      remainingNames -= Math.max(1, names.size());
      doneNames += names.size();
      if (doneNames == change.names().size()) {
        doneVersion++;
        doneNames = 0;
      }
    }
    splitBuild =
        doneVersion == open.toVersion()
            ? null
            : new SplitBuild(doneVersion, open.toVersion(), doneNames);
  }

  /** Also ends the split build, whose changes may be gone or belong to an abandoned history. */
  private void rebuildAllZones(String reason) {
    splitBuild = null;
    liveZones.keySet().forEach(zoneId -> getZonePlan(zoneId).widenToUnlistedNames(reason));
  }

  /** Purges built zones that no longer exist, and builds zones that the store lacks. */
  private void reconcileZoneIds() {
    Set<Long> builtZoneIds = Set.copyOf(state.builtZoneIds());
    for (long zoneId : Sets.difference(builtZoneIds, liveZones.keySet())) {
      getZonePlan(zoneId);
    }
    for (long zoneId : liveZones.keySet()) {
      if (!builtZoneIds.contains(zoneId)) {
        getZonePlan(zoneId)
            .widenScope(BuildScope.of(ScopeKind.FULL), "the zone is not in the store");
      } else if ((splitBuild == null) != (state.splitBuild() == null)) {
        getZonePlan(zoneId).widenScope(BuildScope.of(ScopeKind.NAMES_AND_METADATA), "backlog");
      }
    }
  }

  /**
   * Adds a scanned range without the names that changed after its scan. Every other name has the
   * same rows now, so its scanned value is its value at this snapshot.
   */
  private void addRange(SweepRange range) {
    Zone zone = liveZones.get(range.zoneId());
    if (zone == null || zone.generation() != range.generation()) {
      return;
    }
    Set<Bytes> changedKeys = new HashSet<>();
    Set<Change.Kind> kinds = new HashSet<>();
    ChangeHistory.Chain chain =
        history.visitChanges(
            range.scanVersion(),
            change -> {
              if (change.zoneId() == zone.id()) {
                kinds.add(change.kind());
                change.names().stream()
                    .filter(name -> range.names().contains(name.bytes()))
                    .forEach(name -> changedKeys.add(EdgeKeys.getNameKey(zone.id(), name)));
              }
            });
    if (chain == ChangeHistory.Chain.COMPLETE && !kinds.contains(Change.Kind.UNKNOWN)) {
      getZonePlan(zone.id()).addRange(range, changedKeys);
    }
  }

  private ZonePlan getZonePlan(long zoneId) {
    return zonePlans.computeIfAbsent(zoneId, _ -> new ZonePlan(zoneId, liveZones.get(zoneId)));
  }

  boolean editsOnlyNames() {
    return hasOnlyEdits && zoneBuilds.stream().allMatch(zone -> zone.getKind() == ScopeKind.NAMES);
  }

  Collection<ZoneBuild> getZoneBuilds() {
    return zoneBuilds;
  }

  @Nullable SplitBuild getSplitBuild() {
    return splitBuild;
  }
}
