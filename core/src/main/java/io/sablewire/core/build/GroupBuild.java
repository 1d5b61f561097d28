package io.sablewire.core.build;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to build a group of domains, with each kind of read made once for all of them. */
final class GroupBuild {
  /** Rows that each full build of a group may read, however many share the limit. */
  private static final int MIN_SHARED_ROWS = 128;

  private static final int MAX_READ_AHEAD_NAMES = 64;
  private static final KeyRange ALL_NAMES = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);

  private final BuildPlanner planner;
  private final BuildLimits limits;
  private final LongSupplier batchIds;
  private final List<BuildRequest> requests;
  private final StoredValues stored;
  private final @Nullable BuildOutcome[] outcomes;
  // The builds that have no outcome yet, by request index.
  private final Map<Integer, DomainBuild> builds = new LinkedHashMap<>();

  private record ZoneTask(int index, ZoneBuild zone) {}

  GroupBuild(
      BuildPlanner planner,
      BuildLimits limits,
      LongSupplier batchIds,
      StoredValues stored,
      List<BuildRequest> requests) {
    this.planner = planner;
    this.limits = limits;
    this.batchIds = batchIds;
    this.stored = stored;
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
      for (SweepRange range : request.ranges()) {
        afterVersion = Math.min(afterVersion, range.scanVersion().number());
      }
      queries.add(new ZoneSnapshot.ChangeQuery(request.domain(), afterVersion));
      expectedScopes.putAll(request.expectedScopes());
    }
    ZoneSnapshot snapshot = snapshots.get();
    List<ZoneSnapshot.DomainRow> rows = snapshot.readDomains(queries, expectedScopes);
    planDomains(snapshot, readsStoreFirst && snapshot.isPrimary(), queries, rows, states.get());
    buildWholeZones(snapshot);
    List<Bytes> keys = new ArrayList<>();
    for (ZoneTask task : listZones(_ -> true)) {
      task.zone().advanceSweep();
      keys.addAll(task.zone().listKeys());
    }
    for (DomainBuild build : builds.values()) {
      build.findDomainKeyToDiff().ifPresent(keys::add);
    }
    Runnable awaitValues = stored.startReadingMissing(keys);
    readTargetedRows(snapshot);
    awaitValues.run();
    for (var entry : List.copyOf(builds.entrySet())) {
      runIsolated(
          entry.getKey(),
          () -> setOutcome(entry.getKey(), entry.getValue().createOutcome(stored, batchIds)));
    }
    return Arrays.stream(outcomes).map(Objects::requireNonNull).toList();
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
      request.expectedScopes().forEach((zoneId, scope) -> addReadAheadKeys(zoneId, scope, keys));
    }
    Supplier<StoreReader.Result> pending = stored.startRead(domains, keys, List.of());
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
              limits,
              state,
              row,
              new ChangeHistory(snapshot, row, queries.get(i).afterVersion()));
      // A standby above the known versions may show a commit that a failover would lose.
      // A failure flag stands for events of unknown versions, so only a current snapshot clears it.
      if ((!isCurrent && state.failure() != null)
          || (!snapshot.isPrimary()
              && row.version().number()
                  != Math.max(state.version().number(), request.eventVersion()))) {
        setOutcome(i, new BuildOutcome.Lagging());
      } else if (nameCount > limits.maxNames()) {
        setOutcome(i, new BuildOutcome.NeedsIsolation());
      } else if (plan.planZones(request)) {
        builds.put(i, new DomainBuild(request, state, row, plan));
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

  private static Failure describeFork(DomainState state) {
    return new Failure(
        ("History forked: the edge serves version=%d, which is not in the database's history."
                + " Restore the database, or accept its state with the accept-history command.")
            .formatted(state.version().number()),
        true);
  }

  /**
   * Runs purges and the full builds that fit one batch, and turns the other full builds into
   * sweeps.
   */
  private void buildWholeZones(ZoneSnapshot snapshot) {
    for (ZoneTask task : listZones(zone -> zone.getKind().includes(ScopeKind.FULL))) {
      DomainBuild build = builds.get(task.index());
      // A range read of the store would miss the keys of unconfirmed batches.
      if (build != null && build.hasUnconfirmedBatches()) {
        setOutcome(task.index(), new BuildOutcome.NeedsIsolation());
      }
    }
    List<ZoneTask> purges = listZones(zone -> zone.getKind() == ScopeKind.PURGE);
    List<@Nullable List<KeyValue>> purgedKeys = readStoredZones(purges, limits.maxPointDeletes());
    for (int i = 0; i < purges.size(); i++) {
      purges.get(i).zone().purgeKeys(purgedKeys.get(i));
    }

    List<ZoneTask> fulls = listZones(zone -> zone.getKind() == ScopeKind.FULL);
    if (requests.size() > 1) {
      int maxRows =
          Math.min(
              limits.maxFullRows(),
              Math.max(MIN_SHARED_ROWS, limits.maxFullRows() / Math.max(1, fulls.size())));
      compareWholeZones(snapshot, fulls, maxRows)
          .forEach(task -> setOutcome(task.index(), new BuildOutcome.NeedsIsolation()));
      return;
    }
    long remainingRows = 4L * limits.maxFullRows();
    for (ZoneTask task : fulls) {
      long zoneRows = snapshot.estimateRowCount(task.zone().getZone().generation());
      if (zoneRows > 2L * limits.maxFullRows()
          || remainingRows <= 0
          || !compareWholeZones(snapshot, List.of(task), limits.maxFullRows()).isEmpty()) {
        task.zone().triggerSweep(zoneRows);
      }
      remainingRows -= task.zone().getRowsRead();
    }
  }

  /** Builds the zones that have at most {@code maxRows} on both sides, and returns the others. */
  private List<ZoneTask> compareWholeZones(
      ZoneSnapshot snapshot, List<ZoneTask> tasks, int maxRows) {
    if (tasks.isEmpty()) {
      return tasks;
    }
    List<ZoneSnapshot.Page> pages =
        snapshot.readRanges(
            Lists.transform(
                tasks,
                task ->
                    new ZoneSnapshot.RangeQuery(
                        task.zone().getZone().generation(), ALL_NAMES, maxRows + 1)),
            limits.maxReadBytes());
    // The store also holds the metadata key and the apex.
    List<@Nullable List<KeyValue>> storedZones = readStoredZones(tasks, maxRows + 2);
    List<ZoneTask> oversized = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      ZoneTask task = tasks.get(i);
      ZoneSnapshot.Page page = pages.get(i);
      List<KeyValue> storedKeys = storedZones.get(i);
      if (storedKeys == null || !page.next().equals(ALL_NAMES.to())) {
        oversized.add(task);
      } else {
        runIsolated(task.index(), () -> task.zone().compareWholeZone(page.names(), storedKeys));
      }
    }
    return oversized;
  }

  /** Returns all stored keys of each zone, or null for one with more than {@code maxKeys}. */
  private List<@Nullable List<KeyValue>> readStoredZones(List<ZoneTask> tasks, int maxKeys) {
    // A backfill would otherwise cost the root one seek for each zone.
    if (tasks.stream().allMatch(task -> task.zone().isFirstBuildOfDomain())) {
      return Collections.nCopies(tasks.size(), List.of());
    }
    List<@Nullable List<KeyValue>> zones = new ArrayList<>();
    List<StoreReader.RangeQuery> queries =
        tasks.stream()
            .map(
                task ->
                    new StoreReader.RangeQuery(
                        EdgeKeys.getZoneRange(task.zone().getZoneId()), maxKeys + 1))
            .toList();
    List<StoreReader.Page> pages = stored.read(List.of(), List.of(), queries).pages();
    for (int i = 0; i < pages.size(); i++) {
      zones.add(
          pages.get(i).next().equals(queries.get(i).range().to()) ? pages.get(i).entries() : null);
    }
    return zones;
  }

  private void readTargetedRows(ZoneSnapshot snapshot) {
    List<ZoneTask> named = listZones(zone -> !zone.getNamesToRead().isEmpty());
    if (!named.isEmpty()) {
      List<List<NameRecords>> records =
          snapshot.readNames(
              Lists.transform(
                  named,
                  task ->
                      new ZoneSnapshot.NameQuery(
                          task.zone().getZone().generation(), task.zone().getNamesToRead())),
              limits.maxReadBytes());
      for (int i = 0; i < named.size(); i++) {
        named.get(i).zone().setNameRecords(records.get(i));
      }
    }
    List<ZoneTask> probed =
        listZones(zone -> zone.needsMetadata() && zone.getSweep() == null).stream()
            .filter(
                task -> requireNonNull(builds.get(task.index())).getPlan().getSplitBuild() == null)
            .toList();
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
