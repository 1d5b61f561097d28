package io.sablewire.core.build;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The second planning pass: the scope of each zone of a domain, from fresh state alone. */
final class DomainPlan {
  private final BuildPlanner planner;
  private final DomainLimits limits;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final ChangeHistory history;
  private final Map<Long, Zone> liveZones = new HashMap<>();
  private final SortedMap<Long, ZonePlan> zonePlans = new TreeMap<>();
  private final List<ZoneBuild> zoneBuilds = new ArrayList<>();
  private final Set<Long> deletedZoneIds = new HashSet<>();
  private @Nullable SplitBuild splitBuild;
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
  boolean planZones(BuildRequest request, BooleanSupplier isStoreFilled) {
    boolean isForkAccepted = history.isForkAccepted(state);
    ChangeHistory.Chain chain = history.visitUnbuiltChanges(state, this::addChange);
    hasCompleteChain = chain == ChangeHistory.Chain.COMPLETE && !isForkAccepted;
    if (isOverflowing || splitBuild != null) {
      extendSplitBuild();
    }
    if (isForkAccepted) {
      rebuildAllZones("an operator accepted the database's history");
    } else if (chain == ChangeHistory.Chain.FORKED
        || history.lacksBuiltZone(state, deletedZoneIds)) {
      return false;
    } else if (chain == ChangeHistory.Chain.HAS_GAP) {
      rebuildAllZones("changes are no longer retained");
    } else if (!state.hasCurrentKeyFormat()) {
      rebuildAllZones("the key format changed");
    }
    if (splitBuild != null) {
      advanceSplitBuild(splitBuild);
    }
    request.repairScopes().forEach(this::addRepair);
    reconcileZoneIds(isStoreFilled);
    planRetainedZone();
    for (SweepRange range : request.ranges()) {
      addRange(range);
    }
    zonePlans
        .values()
        .forEach(
            zone ->
                zoneBuilds.add(
                    new ZoneBuild(zone, state, row.version().number(), isSplit(zone.zoneId))));
    return true;
  }

  private void addChange(Change change) {
    if (change.kind() == Change.Kind.DELETE_ZONE) {
      deletedZoneIds.add(change.zoneId());
    }
    hasRestore |= change.isRestore();
    hasOnlyEdits &= change.kind() == Change.Kind.EDIT_RECORDS;
    BuildScope scope = planner.classifyChange(change);
    ZonePlan zone = getZonePlan(change.zoneId());
    int previousCount = zone.countEditedNames();
    zone.addChange(change, scope);
    if (!zone.isOwner()) {
      otherNameCount += zone.countEditedNames() - previousCount;
    } else if (zone.countEditedNames() > limits.owner().maxNames()) {
      isOverflowing = true;
      zone.deferNames();
    }
    while (otherNameCount > limits.others().maxNames()) {
      ZonePlan largest =
          zonePlans.values().stream()
              .filter(other -> !other.isOwner())
              .max(Comparator.comparingInt(ZonePlan::countEditedNames))
              .orElseThrow();
      otherNameCount -= largest.countEditedNames();
      isOverflowing = true;
      largest.deferNames();
    }
  }

  /**
   * Adds the deferred edits of this build to the split build, and removes deleted zones from it.
   */
  private void extendSplitBuild() {
    SplitBuild open = splitBuild;
    SortedMap<Long, SplitBuild.ZoneRange> ranges = new TreeMap<>();
    if (open != null) {
      listOpenRanges(open).forEach(range -> ranges.put(range.zoneId(), range));
    }
    for (ZonePlan zone : zonePlans.values()) {
      zone.findDeferredRange()
          .ifPresent(
              range ->
                  ranges.merge(
                      zone.zoneId,
                      range,
                      (older, newer) ->
                          new SplitBuild.ZoneRange(
                              zone.zoneId, older.firstVersion(), newer.lastVersion())));
    }
    setSplitBuild(
        open == null ? state.version().number() : open.afterVersion(),
        open == null ? 0 : open.doneNames(),
        List.copyOf(ranges.values()));
  }

  private List<SplitBuild.ZoneRange> listOpenRanges(SplitBuild open) {
    return liveZones.keySet().stream().sorted().flatMap(id -> open.findRange(id).stream()).toList();
  }

  /**
   * Skips the versions before the first of {@code ranges}. Without ranges, the split build ends.
   */
  private void setSplitBuild(long doneVersion, int doneNames, List<SplitBuild.ZoneRange> ranges) {
    if (ranges.isEmpty()) {
      splitBuild = null;
      return;
    }
    long afterVersion =
        ranges.stream().mapToLong(SplitBuild.ZoneRange::firstVersion).min().orElseThrow() - 1;
    long toVersion =
        ranges.stream().mapToLong(SplitBuild.ZoneRange::lastVersion).max().orElseThrow();
    splitBuild =
        new SplitBuild(
            afterVersion, toVersion, afterVersion == doneVersion ? doneNames : 0, ranges);
  }

  /** A repair of more names than one build may read is a full build. */
  private void addRepair(long zoneId, BuildScope scope) {
    getZonePlan(zoneId)
        .widenScope(
            scope.names().size() > getLimits(zoneId).maxNames()
                ? BuildScope.of(ScopeKind.FULL)
                : scope,
            "audit");
  }

  /** Adds the next names of the split build to the build. */
  private void advanceSplitBuild(SplitBuild open) {
    long doneVersion = open.afterVersion();
    int doneNames = open.doneNames();
    int nameCount = 0;
    int stepKeys = Math.min(limits.owner().stepKeys(), limits.others().stepKeys());
    Iterator<Change> changes = history.iterateChanges(doneVersion);
    while (doneVersion < open.toVersion() && nameCount < stepKeys) {
      Change change = Iterators.getNext(changes, null);
      if (change == null || change.version().number() != doneVersion + 1) {
        rebuildAllZones("changes are no longer retained");
        return;
      }
      if (!open.defersChange(change)) {
        doneVersion++;
        doneNames = 0;
        nameCount++;
        continue;
      }
      List<NameKey> names =
          change
              .names()
              .subList(
                  doneNames, Math.min(change.names().size(), doneNames + stepKeys - nameCount));
      getZonePlan(change.zoneId())
          .widenScope(new BuildScope(ScopeKind.NAMES, Set.copyOf(names)), "backlog");
      for (NameKey name : names) {
        getZonePlan(change.zoneId()).backlogVersions.put(name, change.version().number());
      }
      nameCount += Math.max(1, names.size());
      doneNames += names.size();
      if (doneNames == change.names().size()) {
        doneVersion++;
        doneNames = 0;
      }
    }
    setSplitBuild(
        doneVersion,
        doneNames,
        listOpenRanges(new SplitBuild(doneVersion, open.toVersion(), doneNames, open.zones())));
  }

  /** Removes the zones that this batch builds whole from the split build. */
  void narrowSplitBuild() {
    SplitBuild open = splitBuild;
    if (open != null) {
      List<SplitBuild.ZoneRange> ranges = new ArrayList<>(open.zones());
      zoneBuilds.stream()
          .filter(ZoneBuild::isCompared)
          .forEach(zone -> ranges.removeIf(range -> range.zoneId() == zone.getZoneId()));
      setSplitBuild(open.afterVersion(), open.doneNames(), ranges);
    }
  }

  private BuildLimits getLimits(long zoneId) {
    return limits.selectLimits(getZonePlan(zoneId).isOwner());
  }

  private static boolean hasUnwrittenNames(@Nullable SplitBuild open, long zoneId) {
    return open != null && open.findRange(zoneId).isPresent();
  }

  /** Returns whether the zone is part of a split build after this batch. */
  boolean isSplit(long zoneId) {
    return hasUnwrittenNames(splitBuild, zoneId);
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

  /** Also ends the split build, whose changes may be gone or belong to an abandoned history. */
  private void rebuildAllZones(String reason) {
    splitBuild = null;
    liveZones.keySet().forEach(zoneId -> getZonePlan(zoneId).widenToUnlistedNames(reason));
  }

  /** A live zone that was retained lacks unknown changes, and this batch may end its retention. */
  private void planRetainedZone() {
    Zone zone = liveZones.get(state.retainedZoneId());
    if (zone != null && zone.status().isOwner()) {
      getZonePlan(zone.id()).widenToUnlistedNames(ZoneBuild.RETENTION_REASON);
    } else if (zone != null) {
      getZonePlan(zone.id())
          .widenScope(BuildScope.of(ScopeKind.APEX_AND_METADATA), ZoneBuild.RETENTION_REASON);
    }
  }

  /** Purges built zones that no longer exist, and builds zones that the store lacks. */
  private void reconcileZoneIds(BooleanSupplier isStoreFilled) {
    Set<Long> builtZoneIds = Set.copyOf(state.builtZoneIds());
    for (long zoneId : Sets.difference(builtZoneIds, liveZones.keySet())) {
      getZonePlan(zoneId);
    }
    for (long zoneId : liveZones.keySet()) {
      if (!builtZoneIds.contains(zoneId)) {
        ZonePlan zone = getZonePlan(zoneId);
        if (!zone.isCreated() || zone.getKind() != ScopeKind.FULL || mayBeRefill(isStoreFilled)) {
          zone.widenScope(BuildScope.of(ScopeKind.FULL), "the zone is not in the store");
        }
      } else if (isSplit(zoneId) != hasUnwrittenNames(state.splitBuild(), zoneId)) {
        getZonePlan(zoneId).widenScope(BuildScope.of(ScopeKind.NAMES_AND_METADATA), "backlog");
      }
    }
  }

  /**
   * Returns whether this is a first build of a domain that an earlier store may have served whole.
   * If the store was filled after {@code state} was read, the guard rejects this build.
   */
  private boolean mayBeRefill(BooleanSupplier isStoreFilled) {
    return state.version().number() == 0
        && (!hasCompleteChain
            || hasRestore
            || state.failure() != null
            || !isStoreFilled.getAsBoolean());
  }

  /**
   * Adds a scanned range without the names that changed after the store was scanned. Every other
   * name has the same rows now, so its scanned value is its value at this snapshot.
   */
  private void addRange(SweepRange range) {
    Zone zone = liveZones.get(range.zoneId());
    if (zone == null || zone.generation() != range.generation()) {
      return;
    }
    NavigableSet<Bytes> changedNames = new TreeSet<>();
    Set<Change.Kind> kinds = new HashSet<>();
    ChangeHistory.Chain chain =
        history.visitChanges(
            range.scanVersion(),
            change -> {
              if (change.zoneId() == zone.id()) {
                kinds.add(change.kind());
              }
            });
    history
        .iterateChanges(Math.min(range.scanVersion().number(), range.storedVersion()))
        .forEachRemaining(
            change -> {
              if (change.zoneId() == zone.id()) {
                // An edit also writes the cuts and wildcards above its names.
                change.names().stream()
                    .flatMap(
                        name ->
                            Stream.concat(
                                Stream.of(name), NameKey.listContextNames(name.bytes()).stream()))
                    .filter(name -> range.names().contains(name.bytes()))
                    .forEach(name -> changedNames.add(name.bytes()));
              }
            });
    // Each changed name can add a gap to the batch.
    if (chain == ChangeHistory.Chain.COMPLETE
        && !kinds.contains(Change.Kind.UNKNOWN)
        && changedNames.size() <= BuildLimits.DEFAULT.maxNames()) {
      getZonePlan(zone.id()).addRange(range, changedNames);
    }
  }

  private ZonePlan getZonePlan(long zoneId) {
    return zonePlans.computeIfAbsent(zoneId, _ -> new ZonePlan(zoneId, liveZones.get(zoneId)));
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

  @Nullable SplitBuild getSplitBuild() {
    return splitBuild;
  }
}
