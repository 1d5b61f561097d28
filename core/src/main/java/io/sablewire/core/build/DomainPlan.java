package io.sablewire.core.build;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Zone;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The second planning pass: the scope of each zone of a domain, from fresh state alone. */
final class DomainPlan {
  private static final String OVERFLOW_REASON = "the changed names do not fit one batch";

  private final BuildPlanner planner;
  private final DomainLimits limits;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final ChangeHistory history;
  private final ChangedNameCache changedNames;
  private final Map<Long, Zone> liveZones = new HashMap<>();
  private final SortedMap<Long, ZonePlan> zonePlans = new TreeMap<>();
  private final List<ZoneBuild> zoneBuilds = new ArrayList<>();
  private final Set<Long> deletedZoneIds = new HashSet<>();
  private boolean isOverflowing;
  private boolean hasCompleteChain;
  private boolean hasRestore;
  private boolean hasOnlyEdits = true;
  // The edited names of all zones but the owner.
  private int otherNameCount;

  DomainPlan(
      BuildPlanner planner,
      DomainLimits limits,
      DomainState state,
      ZoneSnapshot.DomainRow row,
      ChangeHistory history,
      ChangedNameCache changedNames) {
    this.planner = planner;
    this.limits = limits;
    this.state = state;
    this.row = row;
    this.history = history;
    this.changedNames = changedNames;
    row.zones().forEach(zone -> liveZones.put(zone.id(), zone));
  }

  /** Plans the build, or returns false if the edge's version is not in the database's history. */
  boolean planZones(BuildRequest request) {
    boolean isForkAccepted = history.isForkAccepted(state);
    ChangeHistory.Chain chain = history.visitUnbuiltChanges(state, this::addChange);
    hasCompleteChain = chain == ChangeHistory.Chain.COMPLETE && !isForkAccepted;
    boolean isContinuous = hasCompleteChain && !hasRestore;
    if (isForkAccepted) {
      rebuildAllZones("an operator accepted the database's history");
    } else if (chain == ChangeHistory.Chain.FORKED
        || history.lacksBuiltZone(state, deletedZoneIds)) {
      return false;
    } else if (!isContinuous) {
      rebuildAllZones("changes are no longer retained");
    } else if (state.keyFormatVersion() != EdgeKeys.FORMAT_VERSION) {
      isContinuous = false;
      rebuildAllZones("the key format changed");
    }
    request.repairScopes().forEach(this::addRepair);
    reconcileZoneIds();
    Zone retained = liveZones.get(state.retainedZoneId());
    if (retained != null && retained.status().isOwner()) {
      getZonePlan(retained.id()).widenToUnlistedNames(ZoneBuild.RETENTION_REASON);
    }
    Sets.intersection(request.steps().keySet(), liveZones.keySet()).forEach(this::getZonePlan);
    for (ZonePlan zone : zonePlans.values()) {
      zoneBuilds.add(createZoneBuild(zone, request, isContinuous));
    }
    return true;
  }

  private ZoneBuild createZoneBuild(ZonePlan zone, BuildRequest request, boolean isContinuous) {
    long firstUnbuiltVersion = isContinuous ? state.version().number() + 1 : 0;
    ZoneBuild build = new ZoneBuild(zone, state, row.version().number(), firstUnbuiltVersion);
    if (!isContinuous) {
      // Scans of an abandoned history are worthless, and a gap can hide one.
      build.setStaging(null);
    } else if (zone.zone != null) {
      new StepPlanner(history, changedNames, build, limits.selectLimits(zone.isOwner()))
          .planStep(zone, state.getZone(zone.zoneId), request.steps().get(zone.zoneId));
    }
    return build;
  }

  private void addChange(Change change) {
    if (change.kind() == Change.Kind.DELETE_ZONE) {
      deletedZoneIds.add(change.zoneId());
    }
    hasRestore |= change.isRestore();
    hasOnlyEdits &= change.kind() == Change.Kind.EDIT_RECORDS;
    ZonePlan zone = getZonePlan(change.zoneId());
    int previousCount = zone.countEditedNames();
    zone.addChange(change, planner.classifyChange(change));
    if (!zone.isOwner()) {
      otherNameCount += zone.countEditedNames() - previousCount;
    } else if (zone.countEditedNames() > limits.owner().maxNames()) {
      isOverflowing = true;
      zone.widenToUnlistedNames(OVERFLOW_REASON);
    }
    while (otherNameCount > limits.others().maxNames()) {
      ZonePlan largest =
          zonePlans.values().stream()
              .filter(other -> !other.isOwner())
              .max(Comparator.comparingInt(ZonePlan::countEditedNames))
              .orElseThrow();
      otherNameCount -= largest.countEditedNames();
      isOverflowing = true;
      largest.widenToUnlistedNames(OVERFLOW_REASON);
    }
  }

  /** A repair of more names than one build may read is a full build. */
  private void addRepair(long zoneId, BuildScope scope) {
    ZonePlan zone = getZonePlan(zoneId);
    boolean isTooLarge = scope.names().size() > limits.selectLimits(zone.isOwner()).maxNames();
    zone.widenScope(isTooLarge ? BuildScope.of(ScopeKind.FULL) : scope, "audit");
  }

  /** Returns whether some zone has more edited names than its limit. */
  boolean isOverflowing() {
    return isOverflowing;
  }

  /** Returns whether {@link #iterateChanges} leads from the stored state to the current rows. */
  boolean hasCompleteChain() {
    return hasCompleteChain;
  }

  Iterator<Change> iterateChanges() {
    return history.iterateChanges(state.version().number());
  }

  private void rebuildAllZones(String reason) {
    liveZones.keySet().forEach(zoneId -> getZonePlan(zoneId).widenToUnknownHistory(reason));
  }

  /** Purges built zones that no longer exist, and builds zones that the store lacks. */
  private void reconcileZoneIds() {
    Set<Long> builtZoneIds = Set.copyOf(state.builtZoneIds());
    Sets.difference(builtZoneIds, liveZones.keySet()).forEach(this::getZonePlan);
    for (long zoneId : Sets.difference(liveZones.keySet(), builtZoneIds)) {
      getZonePlan(zoneId).widenToUnlistedNames("the zone is not in the store");
    }
  }

  private ZonePlan getZonePlan(long zoneId) {
    return zonePlans.computeIfAbsent(
        zoneId, _ -> new ZonePlan(zoneId, liveZones.get(zoneId), state.getZone(zoneId).isHeld()));
  }

  boolean changesContentAfter(long zoneId, long version) {
    ZonePlan zone = zonePlans.get(zoneId);
    return zone != null && zone.changesContentAfter(version);
  }

  boolean editsOnlyNames() {
    return hasOnlyEdits && zoneBuilds.stream().allMatch(zone -> zone.getKind() == ScopeKind.NAMES);
  }

  Collection<ZoneBuild> getZoneBuilds() {
    return zoneBuilds;
  }
}
