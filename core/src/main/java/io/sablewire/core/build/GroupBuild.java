package io.sablewire.core.build;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One attempt to build a group of domains, with each kind of read made once for all of them. */
final class GroupBuild {
  /** Rows that each full build of a group may read, however many share the limit. */
  private static final int MIN_SHARED_ROWS = 128;

  private static final int MAX_READ_AHEAD_NAMES = 64;

  /** More names than this in one group would cost every worker too much memory. */
  private static final int MAX_SHARED_NAMES = 16_384;

  private final BuildPlanner planner;
  private final DomainLimits domainLimits;
  private final BuildLimits limits;
  private final BuildMode mode;
  private final LongSupplier batchIds;
  private final List<BuildRequest> requests;
  private final StoredValues stored;
  private final ReplicatedVersions replicatedVersions;
  private final ChangedNameCache changedNames;
  private final @Nullable BuildOutcome[] outcomes;
  // The builds that have no outcome yet, by request index.
  private final Map<Integer, DomainBuild> builds = new LinkedHashMap<>();

  private boolean isBuildingOwner;

  private record ZoneTask(int index, ZoneBuild zone) {}

  GroupBuild(
      BuildPlanner planner,
      DomainLimits attemptLimits,
      LongSupplier batchIds,
      StoredValues stored,
      ReplicatedVersions replicatedVersions,
      ChangedNameCache changedNames,
      List<BuildRequest> requests) {
    this.planner = planner;
    this.mode = requests.size() == 1 ? requests.getFirst().mode() : BuildMode.SHARED;
    this.domainLimits =
        mode == BuildMode.SHARED ? attemptLimits.limitNames(MAX_SHARED_NAMES) : attemptLimits;
    this.limits = domainLimits.owner();
    this.batchIds = batchIds;
    this.stored = stored;
    this.replicatedVersions = replicatedVersions;
    this.changedNames = changedNames;
    this.requests = requests;
    this.outcomes = new BuildOutcome[requests.size()];
  }

  List<BuildOutcome> run(Supplier<? extends ZoneSnapshot> snapshots) {
    Supplier<List<DomainState>> states = Suppliers.memoize(startStateRead()::get);
    // Only a snapshot that is opened after the store was read can prove a fork.
    boolean readsStoreFirst =
        requests.stream().anyMatch(request -> request.expectedVersion().isEmpty());
    List<ZoneSnapshot.ChangeQuery> queries = new ArrayList<>();
    Map<Long, BuildScope> expectedScopes = new HashMap<>();
    for (int i = 0; i < requests.size(); i++) {
      BuildRequest request = requests.get(i);
      long afterVersion =
          readsStoreFirst
              ? states.get().get(i).version().number()
              : request.expectedVersion().orElseThrow();
      queries.add(new ZoneSnapshot.ChangeQuery(request.domain(), afterVersion));
      expectedScopes.putAll(request.expectedScopes());
    }
    ZoneSnapshot snapshot = snapshots.get();
    List<ZoneSnapshot.DomainRow> rows = snapshot.readDomains(queries, expectedScopes);
    if (readsStoreFirst
        || !IntStream.range(0, rows.size())
            .allMatch(i -> isProvenReplicated(requests.get(i), states.get().get(i), rows.get(i)))) {
      snapshot.confirmReads();
    }
    planDomains(snapshot, readsStoreFirst && snapshot.isPrimary(), queries, rows, states.get());
    purgeZones();
    if (mode == BuildMode.SHARED) {
      compareSmallZones(snapshot);
    } else {
      buildInPages(snapshot);
    }
    List<ZoneTask> named =
        listZones(zone -> mode == BuildMode.SHARED && !zone.getNamesToRead().isEmpty());
    List<Bytes> keys = new ArrayList<>();
    named.forEach(task -> keys.addAll(task.zone().listKeysToRead(task.zone().getNamesToRead())));
    for (ZoneTask task : listZones(ZoneBuild::needsMetadata)) {
      keys.add(EdgeKeys.getMetadataKey(task.zone().getZoneId()));
    }
    for (DomainBuild build : builds.values()) {
      build.findDomainKeyToDiff().ifPresent(keys::add);
    }
    Runnable awaitValues = stored.startReadingMissing(keys);
    List<List<NameRecords>> records = readNames(snapshot, named);
    probeTraits(snapshot);
    awaitValues.run();
    for (int i = 0; i < named.size(); i++) {
      ZoneBuild zone = named.get(i).zone();
      List<NameRecords> zoneRecords = records.get(i);
      runIsolated(
          named.get(i).index(), () -> zone.diffNames(zone.getNamesToRead(), zoneRecords, stored));
    }
    for (var entry : List.copyOf(builds.entrySet())) {
      entry.getValue().diffDomainKey(stored);
      runIsolated(
          entry.getKey(),
          () -> setOutcome(entry.getKey(), entry.getValue().createOutcome(stored, batchIds)));
    }
    return Arrays.stream(outcomes).map(Objects::requireNonNull).toList();
  }

  /**
   * Returns whether {@code row} is safe to build even if its server has been replaced, or shows
   * commits that no standby has. Before a first build, an earlier store may have served a later
   * version. A snapshot below an event's version may finish that event only if it is current.
   */
  private boolean isProvenReplicated(
      BuildRequest request, DomainState state, ZoneSnapshot.DomainRow row) {
    return state.version().number() > 0
        && row.version().number() >= request.eventVersion()
        && (row.version().equals(state.version())
            || replicatedVersions.containsVersion(row.domain(), row.version()));
  }

  /** Returns whether {@link #run} threw while it built the zone of the domain's owner. */
  boolean isBuildingOwner() {
    return isBuildingOwner;
  }

  private Supplier<List<DomainState>> startStateRead() {
    List<DnsName> domains = new ArrayList<>();
    List<Bytes> keys = new ArrayList<>();
    for (BuildRequest request : requests) {
      if (request.mayNeedDomainKey()) {
        keys.add(EdgeKeys.getDomainKey(request.domain()));
      }
      if (request.unconfirmedBatches().isEmpty()) {
        domains.add(request.domain());
      }
      if (mode == BuildMode.SHARED) {
        request.expectedScopes().forEach((zoneId, scope) -> addReadAheadKeys(zoneId, scope, keys));
      }
    }
    Supplier<StoreReader.Result> pending = stored.startRead(domains, keys);
    return () -> applyUnconfirmedStates(pending.get().states());
  }

  private List<DomainState> applyUnconfirmedStates(List<DomainState> storedStates) {
    Iterator<DomainState> remaining = storedStates.iterator();
    List<DomainState> states = new ArrayList<>(requests.size());
    for (BuildRequest request : requests) {
      List<EdgeBatch> unconfirmed = request.unconfirmedBatches();
      states.add(unconfirmed.isEmpty() ? remaining.next() : unconfirmed.getLast().state());
    }
    return states;
  }

  private void addReadAheadKeys(long zoneId, BuildScope scope, List<Bytes> keys) {
    if (scope.kind().includes(ScopeKind.FULL)) {
      return;
    }
    scope.names().stream()
        .limit(Math.min(MAX_READ_AHEAD_NAMES, limits.maxNames()))
        .forEach(name -> keys.add(EdgeKeys.getNameKey(zoneId, name)));
    if (scope.kind().includes(ScopeKind.NAMES_AND_METADATA)) {
      keys.add(EdgeKeys.getMetadataKey(zoneId));
    }
    if (scope.kind().includes(ScopeKind.APEX_AND_METADATA)) {
      keys.add(EdgeKeys.getNameKey(zoneId, NameKey.APEX));
    }
  }

  /** {@code isCurrent} tells whether the snapshot holds every commit that {@code states} cover. */
  private void planDomains(
      ZoneSnapshot snapshot,
      boolean isCurrent,
      List<ZoneSnapshot.ChangeQuery> queries,
      List<ZoneSnapshot.DomainRow> rows,
      List<DomainState> states) {
    long nameCount = 0;
    for (int i = 0; i < requests.size(); i++) {
      BuildRequest request = requests.get(i);
      DomainState state = states.get(i);
      ZoneSnapshot.DomainRow row = rows.get(i);
      DomainPlan plan =
          new DomainPlan(
              planner,
              domainLimits,
              state,
              row,
              new ChangeHistory(snapshot, row, queries.get(i).afterVersion()),
              changedNames);
      // A standby at another version may show a commit that a failover has lost or would lose.
      // Before a first build, an earlier store may have served more than the event shows.
      // A failure flag stands for events of unknown versions, so only a current snapshot clears it.
      if ((!isCurrent && state.failure() != null)
          || (!snapshot.isPrimary()
              && (state.version().number() == 0
                  || !row.version().equals(request.getCommittedVersion(state.version()))))) {
        setOutcome(i, new BuildOutcome.Lagging());
      } else if (nameCount > limits.maxNames()
          || (mode == BuildMode.SHARED && hasCommittedImage(state, row))) {
        setOutcome(i, new BuildOutcome.NeedsIsolation());
      } else if (plan.planZones(request)) {
        builds.put(i, new DomainBuild(request, state, row, plan));
        if (mode == BuildMode.SHARED
            && (plan.isOverflowing()
                || plan.getZoneBuilds().stream().anyMatch(ZoneBuild::needsIsolation))) {
          setOutcome(i, new BuildOutcome.NeedsIsolation());
          continue;
        }
        nameCount +=
            plan.getZoneBuilds().stream().mapToInt(zone -> zone.getNamesToRead().size()).sum();
      } else {
        setOutcome(
            i,
            isCurrent
                ? DomainBuild.flagFailure(state, describeFork(state), batchIds)
                : new BuildOutcome.Lagging());
      }
    }
  }

  /** Its switch reads all changes since the job began, and would then be isolated anyway. */
  private static boolean hasCommittedImage(DomainState state, ZoneSnapshot.DomainRow row) {
    for (ZoneState zone : state.zones()) {
      StagedImage staging = zone.staging();
      if (staging != null
          && !staging.followsLiveGeneration()
          && row.findZone(zone.zoneId()).filter(staging::isImageOf).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private static Failure describeFork(DomainState state) {
    return new Failure(
        ("History forked: the edge serves version=%d, which is not in the database's history."
                + " Restore the database, or accept its state with the accept-history command.")
            .formatted(state.version().number()),
        true);
  }

  /**
   * Deletes the keys of deleted zones: one by one if a short scan lists them all, else as a range.
   */
  private void purgeZones() {
    // Most builds only postpone a retained zone's purge again, so they read nothing for it.
    listZones(
            zone ->
                zone.wasRetained() || (zone.isUndecided(ScopeKind.PURGE) && zone.hasStoredImage()))
        .forEach(task -> task.zone().purgeKeys(null));
    for (ZoneTask task :
        listZones(zone -> zone.isUndecided(ScopeKind.FULL) || zone.isUndecided(ScopeKind.PURGE))) {
      DomainBuild build = builds.get(task.index());
      // A range read of the store would miss the keys of unconfirmed batches.
      if (build != null && build.hasUnconfirmedBatches()) {
        setOutcome(task.index(), new BuildOutcome.NeedsIsolation());
      }
    }
    List<ZoneBuild> scanned = new ArrayList<>();
    for (ZoneTask task : listZones(zone -> zone.isUndecided(ScopeKind.PURGE))) {
      if (task.zone().isFirstBuildOfDomain()) {
        task.zone().purgeKeys(List.of());
      } else {
        scanned.add(task.zone());
      }
    }
    List<StoreReader.RangeQuery> queries =
        Lists.transform(
            scanned,
            zone ->
                new StoreReader.RangeQuery(
                    EdgeKeys.getZoneRange(zone.getZoneId()), limits.maxPointDeletes() + 1));
    List<StoreReader.Page> pages = readShortPages(queries);
    for (int i = 0; i < pages.size(); i++) {
      StoreReader.Page page = pages.get(i);
      scanned
          .get(i)
          .purgeKeys(page.next().equals(queries.get(i).range().to()) ? page.entries() : null);
    }
  }

  private List<StoreReader.Page> readShortPages(List<StoreReader.RangeQuery> queries) {
    return queries.isEmpty() ? List.of() : stored.readPages(List.copyOf(queries), true);
  }

  /** Builds the zones that fit one page on both sides, and isolates the domains of the others. */
  private void compareSmallZones(ZoneSnapshot snapshot) {
    List<ZoneTask> fulls = listZones(zone -> zone.isUndecided(ScopeKind.FULL));
    int maxRows =
        Math.min(
            limits.maxFullRows(),
            Math.max(MIN_SHARED_ROWS, limits.maxFullRows() / Math.max(1, fulls.size())));
    for (ZoneTask task : fulls) {
      if (snapshot.estimateRowCount(task.zone().getZone().generation()) > maxRows) {
        setOutcome(task.index(), new BuildOutcome.NeedsIsolation());
      }
    }
    fulls.removeIf(task -> !builds.containsKey(task.index()));
    if (fulls.isEmpty()) {
      return;
    }
    List<ZoneComparison> comparisons =
        fulls.stream().map(task -> new ZoneComparison(task.zone(), maxRows)).toList();
    List<ZoneSnapshot.Page> rows =
        snapshot.readRanges(
            comparisons.stream().map(ZoneComparison::createRowQuery).toList(),
            limits.maxReadBytes());
    Iterator<StoreReader.Page> storedPages =
        readShortPages(
                comparisons.stream()
                    .filter(ZoneComparison::hasUnreadKeys)
                    .map(ZoneComparison::createStoreQuery)
                    .toList())
            .iterator();
    for (int i = 0; i < fulls.size(); i++) {
      ZoneTask task = fulls.get(i);
      ZoneComparison comparison = comparisons.get(i);
      ZoneSnapshot.Page page = rows.get(i);
      if (comparison.hasUnreadKeys()) {
        comparison.addStoredKeys(storedPages.next());
      }
      runIsolated(
          task.index(),
          () -> {
            comparison.addRows(page);
            if (comparison.isComplete()) {
              task.zone().completeFullBuild(comparison);
            } else {
              setOutcome(task.index(), new BuildOutcome.NeedsIsolation());
            }
          });
    }
  }

  /** Builds the owner's zone first, so that no other zone takes its share of the batch. */
  private void buildInPages(ZoneSnapshot snapshot) {
    List<ZoneBuild> zones =
        listZones(_ -> true).stream()
            .map(ZoneTask::zone)
            .sorted(Comparator.comparing(zone -> !zone.isOwner()))
            .toList();
    PagedBuild pages = new PagedBuild(snapshot, stored, limits, mode, zones.size());
    for (ZoneBuild zone : zones) {
      isBuildingOwner = zone.isOwner();
      if (zone.isUndecided(ScopeKind.FULL)) {
        pages.buildWholeZone(zone, domainLimits.selectLimits(zone.isOwner()).maxFullRows());
      }
      pages.diffNames(zone);
    }
    isBuildingOwner = false;
  }

  private List<List<NameRecords>> readNames(ZoneSnapshot snapshot, List<ZoneTask> tasks) {
    List<ZoneSnapshot.NameQuery> queries =
        Lists.transform(
            tasks,
            task ->
                new ZoneSnapshot.NameQuery(
                    task.zone().getZone().generation(), task.zone().getNamesToRead()));
    return queries.isEmpty() ? List.of() : snapshot.readNames(queries, limits.maxReadBytes());
  }

  private void probeTraits(ZoneSnapshot snapshot) {
    List<ZoneTask> probed = listZones(ZoneBuild::needsMetadata);
    if (!probed.isEmpty()) {
      List<ZoneTraits> traits =
          snapshot.probeTraits(Lists.transform(probed, task -> task.zone().getZone().generation()));
      for (int i = 0; i < probed.size(); i++) {
        probed.get(i).zone().setTraits(traits.get(i));
      }
    }
  }

  private List<ZoneTask> listZones(Predicate<ZoneBuild> filter) {
    List<ZoneTask> tasks = new ArrayList<>();
    builds.forEach(
        (index, build) -> {
          for (ZoneBuild zone : build.getPlan().getZoneBuilds()) {
            if (filter.test(zone)) {
              tasks.add(new ZoneTask(index, zone));
            }
          }
        });
    return tasks;
  }

  /** Runs a step without I/O, whose failure concerns one domain alone. */
  private void runIsolated(int index, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      setOutcome(index, new BuildOutcome.Failed(e));
    }
  }

  private void setOutcome(int index, BuildOutcome outcome) {
    outcomes[index] = outcome;
    builds.remove(index);
  }
}
