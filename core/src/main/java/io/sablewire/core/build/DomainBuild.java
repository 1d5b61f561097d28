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
import io.sablewire.core.store.ZoneState;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Assembles the guarded batch of one domain from its zones' builds. */
final class DomainBuild {
  private final BuildRequest request;
  private final DomainState state;
  private final ZoneSnapshot.DomainRow row;
  private final DomainPlan plan;
  private final List<Mutation> domainKeyMutations = new ArrayList<>(1);
  private @Nullable PendingActivation activation;
  // What the domain key serves while an activation waits.
  private long formerZoneId;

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
            state.zones(),
            state.activation(),
            failure,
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
    long rowsRead = 0;
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      // The id 0 is that of a change without a zone, and also means that none is retained.
      if (activation != null
          && zone.getZoneId() != 0
          && activation.retainedZoneId() == zone.getZoneId()) {
        zone.retainKeys();
      }
      mutations.addAll(zone.finishMutations(stored));
      BuildRecord record = zone.recordBuild(records.isEmpty() ? domainKeyMutations.size() : 0);
      if (record != null) {
        records.add(record);
      }
      rowsRead += zone.getRowsRead();
    }
    List<ZoneState> zones = listZoneStates();
    Failure failure = zones.stream().anyMatch(ZoneState::isDelayed) ? request.scanFailure() : null;
    if (records.isEmpty()
        && mutations.isEmpty()
        && row.version().equals(state.version())
        && zones.equals(state.zones())
        && Objects.equals(activation, state.activation())
        && Objects.equals(failure, state.failure())) {
      return new BuildOutcome.Unchanged(state);
    }
    DomainState next =
        new DomainState(
            state.domain(),
            row.version(),
            batchIds.getAsLong(),
            state.sequence() + 1,
            EdgeKeys.FORMAT_VERSION,
            listBuiltZoneIds(),
            zones,
            activation,
            failure,
            selectSerial(zones));
    // StoredValues searches unconfirmed batches by key. The sort is stable, so later writes win.
    mutations.sort(Comparator.comparing(Mutation::key));
    return new BuildOutcome.Built(
        new EdgeBatch(state.batchId(), next, mutations, records), rowsRead);
  }

  /** Returns the served zone's serial. While there is none, or it is held, the serial stays. */
  private long selectSerial(List<ZoneState> zones) {
    for (Zone zone : row.zones()) {
      boolean isServed = activation == null ? zone.status().isOwner() : zone.id() == formerZoneId;
      if (isServed && zones.stream().noneMatch(it -> it.zoneId() == zone.id() && it.isHeld())) {
        return zone.serial();
      }
    }
    return state.serial();
  }

  private List<ZoneState> listZoneStates() {
    SortedMap<Long, ZoneState> zones = new TreeMap<>();
    state.zones().forEach(zone -> zones.put(zone.zoneId(), zone));
    for (ZoneBuild zone : plan.getZoneBuilds()) {
      zones.compute(
          zone.getZoneId(), (_, _) -> zone.getState().isDefault() ? null : zone.getState());
    }
    return List.copyOf(zones.values());
  }

  private List<Long> listBuiltZoneIds() {
    SortedSet<Long> zoneIds = new TreeSet<>(Lists.transform(row.zones(), Zone::id));
    if (activation != null && activation.retainedZoneId() != 0) {
      zoneIds.add(activation.retainedZoneId());
    }
    return List.copyOf(zoneIds);
  }

  /** Diffs the domain key, once it is known which zones are held. It may read the changes again. */
  void diffDomainKey(StoredValues stored) {
    Bytes key = findDomainKeyToDiff().orElse(null);
    if (key == null) {
      return;
    }
    Bytes expected = Compiler.compileDomain(row.zones());
    Set<Long> heldZoneIds =
        listZoneStates().stream()
            .filter(ZoneState::isHeld)
            .map(ZoneState::zoneId)
            .collect(Collectors.toSet());
    if (expected != null && !heldZoneIds.isEmpty()) {
      expected = selectOwner(heldZoneIds, stored.getValue(key), DomainValue.decode(expected));
    }
    KeyDiff.addDifference(key, expected, stored.getValue(key), domainKeyMutations);
  }

  /**
   * Returns the domain key, and sets {@link #activation}. A former owner's later changes are never
   * served: its zone is retained if it is served already, and otherwise not served at all.
   */
  private @Nullable Bytes selectOwner(
      Set<Long> heldZoneIds, @Nullable Bytes storedKey, DomainValue owner) {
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
              zoneId ->
                  !excludedZoneIds.contains(zoneId)
                      && !heldZoneIds.contains(zoneId)
                      && row.findZone(zoneId).isPresent());
      plan.iterateChanges().forEachRemaining(selector::replayChange);
      selector.finishReplay(row.version().number());
      formerZoneId = selector.getFormerZoneId();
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
}
