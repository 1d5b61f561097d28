package io.sablewire.core.build;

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
import io.sablewire.core.store.Sweep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Assembles the guarded batch of one domain from its zones' builds. */
final class DomainBuild {
  private final BuildRequest request;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final DomainPlan plan;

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
            state.withheldZoneId(),
            state.splitBuild(),
            failure);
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
    List<Mutation> mutations = new ArrayList<>();
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      mutations.addAll(zone.computeMutations(stored));
    }
    int zoneKeyCount = mutations.size();
    long withheldZoneId =
        findDomainKeyToDiff().map(key -> addDomainKey(key, stored, mutations)).orElse(0L);

    List<BuildRecord> records = new ArrayList<>();
    long rowsRead = 0;
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      records.addAll(zone.recordBuilds(records.isEmpty() ? mutations.size() - zoneKeyCount : 0));
      rowsRead += zone.getRowsRead();
    }
    List<Sweep> sweeps = listSweeps();
    Failure failure = sweeps.isEmpty() ? null : request.sweepFailure();
    if (records.isEmpty()
        && mutations.isEmpty()
        && row.version().equals(state.version())
        && withheldZoneId == state.withheldZoneId()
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
            EdgeKeys.FORMAT_VERSION,
            row.zones().stream().map(Zone::id).sorted().toList(),
            sweeps,
            withheldZoneId,
            plan.getSplitBuild(),
            failure);
    // StoredValues searches unconfirmed batches by key. The sort is stable, so later writes win.
    mutations.sort(Comparator.comparing(Mutation::key));
    return new BuildOutcome.Built(
        new EdgeBatch(state.batchId(), next, mutations, records), rowsRead);
  }

  private List<Sweep> listSweeps() {
    SortedMap<Long, Sweep> sweeps = new TreeMap<>();
    state.sweeps().forEach(sweep -> sweeps.put(sweep.zoneId(), sweep));
    plan.getZoneBuilds()
        .forEach(zone -> sweeps.compute(zone.getZoneId(), (_, _) -> zone.getSweep()));
    return List.copyOf(sweeps.values());
  }

  /**
   * Diffs the domain key. It does not start serving a zone whose keys are incomplete; the id of
   * such a zone is returned, otherwise 0.
   */
  private long addDomainKey(Bytes key, StoredValues stored, List<Mutation> mutations) {
    Bytes current = stored.getValue(key);
    Bytes expected = Compiler.compileDomain(row.zones());
    long withheldZoneId = 0;
    if (expected != null && !expected.equals(current)) {
      DomainValue owner = DomainValue.decode(expected);
      boolean isIncomplete =
          plan.getSplitBuild() != null
              || listSweeps().stream()
                  .anyMatch(sweep -> sweep.zoneId() == owner.zoneId() && sweep.delaysActivation());
      if (isIncomplete && !owner.isSuspended()) {
        withheldZoneId = owner.zoneId();
        expected =
            row.zones().stream().anyMatch(zone -> pointsToZone(current, zone)) ? current : null;
      }
    }
    KeyDiff.addDifference(key, expected, current, mutations);
    return withheldZoneId;
  }

  /** Does not decode {@code domainValue}, which may be corrupt. */
  private static boolean pointsToZone(@Nullable Bytes domainValue, Zone zone) {
    return new DomainValue(zone.id(), false).encode().equals(domainValue)
        || new DomainValue(zone.id(), true).encode().equals(domainValue);
  }
}
