package io.sablewire.core.build;

import com.google.common.collect.Lists;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.core.store.SplitBuild;
import io.sablewire.core.store.Sweep;
import io.sablewire.core.store.UndoLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Assembles the guarded batch of one domain from its zones' builds. */
final class DomainBuild {
  private final BuildRequest request;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final DomainPlan plan;
  private final List<Mutation> domainKeyMutations = new ArrayList<>(1);
  private @Nullable PendingActivation activation;

  DomainBuild(
      BuildRequest request, DomainState state, ZoneSnapshot.DomainRow row, DomainPlan plan) {
    this.request = request;
    this.state = state;
    this.row = row;
    this.plan = plan;
  }

  /** Returns the outcome that flags {@code state} as failed and leaves its keys as they are. */
  static BuildOutcome flagFailure(DomainState state, Failure failure, LongSupplier batchIds) {
    if (failure.equals(state.failure())
        || (state.failure() != null && state.failure().isFork() && !failure.isFork())) {
      return new BuildOutcome.Unchanged(state);
    }
    DomainState failed =
        new DomainState(
            state.domain(),
            state.version(),
            batchIds.getAsLong(),
            state.sequence() + 1,
            state.keyFormatVersion(),
            state.builtZoneIds(),
            state.sweeps(),
            state.activation(),
            state.splitBuild(),
            failure,
            state.undoLogs(),
            state.serial());
    return new BuildOutcome.Built(new EdgeBatch(state.batchId(), failed, List.of(), List.of()), 0);
  }

  DomainPlan getPlan() {
    return plan;
  }

  boolean hasUnconfirmedBatches() {
    return !request.unconfirmedBatches().isEmpty();
  }

  /**
   * Returns the domain key, unless the build only edits names of a domain that withholds no owner.
   * The stored key is then exact, and no edit changes it. A repair always has the key compared.
   */
  Optional<Bytes> findDomainKeyToDiff() {
    boolean isUnchanged =
        !request.mayNeedDomainKey()
            && state.withheldZoneId() == 0
            && state.failure() == null
            && plan.editsOnlyNames();
    return isUnchanged ? Optional.empty() : Optional.of(EdgeKeys.getDomainKey(state.domain()));
  }

  BuildOutcome createOutcome(StoredValues stored, LongSupplier batchIds) {
    List<Mutation> mutations = new ArrayList<>(domainKeyMutations);
    List<BuildRecord> records = new ArrayList<>();
    SortedMap<Long, UndoLog> undoLogs = new TreeMap<>();
    state.undoLogs().forEach(log -> undoLogs.put(log.zoneId(), log));
    long rowsRead = 0;
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      if (isRetained(zone)) {
        continue;
      }
      if (zone.getZoneId() == state.retainedZoneId()) {
        zone.endRetention();
      }
      mutations.addAll(zone.computeMutations(stored));
      UndoBuild undo = zone.getUndo();
      if (activation != null && activation.zoneId() == zone.getZoneId()) {
        undo.discardVersionsBefore(activation.version());
      }
      mutations.addAll(undo.getMutations());
      undoLogs.compute(zone.getZoneId(), (_, _) -> undo.getLog());
      records.addAll(zone.recordBuilds(records.isEmpty() ? domainKeyMutations.size() : 0));
      rowsRead += zone.getRowsRead();
    }
    List<Sweep> sweeps = listSweeps();
    Failure failure = sweeps.isEmpty() ? null : request.sweepFailure();
    if (records.isEmpty()
        && mutations.isEmpty()
        && row.version().equals(state.version())
        && Objects.equals(activation, state.activation())
        && Objects.equals(failure, state.failure())
        && Objects.equals(plan.getSplitBuild(), state.splitBuild())) {
      return new BuildOutcome.Unchanged(state);
    }
    DomainState next =
        new DomainState(
            state.domain(),
            row.version(),
            batchIds.getAsLong(),
            state.sequence() + 1,
            activation != null && activation.retainedZoneId() != 0
                ? DomainState.RETENTION_FORMAT_VERSION
                : EdgeKeys.FORMAT_VERSION,
            listBuiltZoneIds(),
            sweeps,
            activation,
            plan.getSplitBuild(),
            failure,
            List.copyOf(undoLogs.values()),
            selectSerial());
    // StoredValues searches unconfirmed batches by key. The sort is stable, so later writes win.
    mutations.sort(Comparator.comparing(Mutation::key));
    return new BuildOutcome.Built(
        new EdgeBatch(state.batchId(), next, mutations, records), rowsRead);
  }

  /** Returns the owner's serial. While there is no owner, or it is withheld, the serial stays. */
  private long selectSerial() {
    for (Zone zone : row.zones()) {
      if (zone.status().isOwner() && activation == null) {
        return zone.serial();
      }
    }
    return state.serial();
  }

  private List<Sweep> listSweeps() {
    SortedMap<Long, Sweep> sweeps = new TreeMap<>();
    state.sweeps().forEach(sweep -> sweeps.put(sweep.zoneId(), sweep));
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      if (!isRetained(zone)) {
        sweeps.compute(zone.getZoneId(), (_, _) -> zone.getSweep());
      }
    }
    return List.copyOf(sweeps.values());
  }

  private List<Long> listBuiltZoneIds() {
    SortedSet<Long> zoneIds = new TreeSet<>(Lists.transform(row.zones(), Zone::id));
    if (activation != null && activation.retainedZoneId() != 0) {
      zoneIds.add(activation.retainedZoneId());
    }
    return List.copyOf(zoneIds);
  }

  /** Diffs the domain key, once the sweeps have advanced. It may read the changes again. */
  void diffDomainKey(StoredValues stored) {
    Bytes key = findDomainKeyToDiff().orElse(null);
    if (key == null) {
      return;
    }
    Bytes expected = Compiler.compileDomain(row.zones());
    List<Sweep> sweeps = listSweeps();
    if (expected != null && (!sweeps.isEmpty() || plan.getSplitBuild() != null)) {
      expected = selectOwner(sweeps, stored.getValue(key), DomainValue.decode(expected));
    }
    KeyDiff.addDifference(key, expected, stored.getValue(key), domainKeyMutations);
  }

  /**
   * Returns the domain key, and sets {@link #activation}. A former owner's later changes are never
   * served: its zone is retained if it is served already, and otherwise not served at all.
   */
  private @Nullable Bytes selectOwner(
      List<Sweep> sweeps, @Nullable Bytes storedKey, DomainValue owner) {
    Set<Long> excludedZoneIds = new HashSet<>();
    if (state.retainedZoneId() != owner.zoneId()) {
      excludedZoneIds.add(state.retainedZoneId());
    }
    while (true) {
      OwnerSelector selector =
          new OwnerSelector(
              state,
              storedKey,
              owner,
              plan.hasCompleteChain(),
              (zoneId, version) ->
                  !excludedZoneIds.contains(zoneId) && isComplete(sweeps, zoneId, version));
      plan.iterateChanges().forEachRemaining(selector::replayChange);
      selector.finishReplay(row.version().number());
      if (selector.servesEarlierActivation() && excludedZoneIds.add(owner.zoneId())) {
        continue;
      }
      long formerZoneId = selector.getFormerZoneId();
      boolean isChanged =
          formerZoneId != 0
              && (excludedZoneIds.contains(formerZoneId)
                  || row.findZone(formerZoneId).isEmpty()
                  || plan.changesContentAfter(formerZoneId, selector.getFirstUnservedVersion()));
      // The second replay shows whether the zone is served without the writes of this batch.
      if (!isChanged || !excludedZoneIds.add(formerZoneId)) {
        activation = selector.getPendingActivation(isChanged);
        return selector.getDomainKey();
      }
    }
  }

  private boolean isRetained(ZoneBuild zone) {
    return activation != null && activation.retainedZoneId() == zone.getZoneId();
  }

  private boolean isComplete(List<Sweep> sweeps, long zoneId, long version) {
    SplitBuild split = plan.getSplitBuild();
    return row.findZone(zoneId).isPresent()
        && sweeps.stream()
            .noneMatch(sweep -> sweep.zoneId() == zoneId && sweep.hasImportThrough(version))
        && (split == null
            || split.findRange(zoneId).filter(range -> range.firstVersion() <= version).isEmpty());
  }
}
