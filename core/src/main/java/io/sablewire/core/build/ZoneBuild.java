package io.sablewire.core.build;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One zone's part of a batch: its scope, the data read for it, and the resulting writes. */
final class ZoneBuild {
  private final long zoneId;
  private final @Nullable Zone zone;
  private final DomainState state;
  private final long toVersion;
  private final Set<NameKey> names = new HashSet<>();
  private final List<SweepRange> ranges = new ArrayList<>();
  private final List<Mutation> mutations = new ArrayList<>();
  private ScopeKind kind = ScopeKind.NAMES;
  // Null if the build only advances a sweep.
  private @Nullable String reason;
  private @Nullable Sweep sweep;
  private @Nullable BuildRecord sweepRecord;
  private boolean isWholeZoneCompared;
  private boolean hasUnlistedNames;
  // Whether a full trigger other than a requested rebuild may have changed the names.
  private boolean hasNewContent;
  private int eventCount;
  private long rowsRead;
  private long sweepRowsRead;
  private int sweepKeyCount;
  private List<NameRecords> nameRecords = List.of();
  private ZoneTraits traits = ZoneTraits.ALL;

  /** A null {@code zone} is deleted, which makes the build a purge. */
  ZoneBuild(long zoneId, @Nullable Zone zone, DomainState state, long toVersion) {
    this.zoneId = zoneId;
    this.zone = zone;
    this.state = state;
    this.toVersion = toVersion;
    if (zone == null) {
      kind = ScopeKind.PURGE;
      reason = Change.Kind.DELETE_ZONE.toString();
    } else {
      sweep = state.findSweep(zoneId).orElse(null);
    }
  }

  void addChange(Change change, BuildScope scope) {
    eventCount++;
    hasNewContent |= scope.kind().includes(ScopeKind.FULL) && change.kind() != Change.Kind.REBUILD;
    joinScope(
        scope,
        change.settingNames().isEmpty()
            ? change.kind().toString()
            : change.kind() + ": " + String.join(", ", change.settingNames()));
  }

  /** Joins {@code scope} into the build. The reason of the widest scope is reported. */
  void widenScope(BuildScope scope, String scopeReason) {
    hasNewContent |= scope.kind().includes(ScopeKind.FULL);
    joinScope(scope, scopeReason);
  }

  private void joinScope(BuildScope scope, String scopeReason) {
    if (zone == null) {
      return;
    }
    // Only fresh state decides on a purge: a zone that exists is never removed from the store.
    ScopeKind added = scope.kind() == ScopeKind.PURGE ? ScopeKind.FULL : scope.kind();
    if (reason == null || !kind.includes(added)) {
      reason = Ascii.truncate(scopeReason, 200, "...");
    }
    kind = kind.join(added);
    names.addAll(scope.names());
    if (kind.includes(ScopeKind.APEX_AND_METADATA)) {
      names.add(NameKey.APEX);
    }
  }

  /** Makes the build full because it is unknown which names changed. */
  void widenToUnlistedNames(String scopeReason) {
    widenScope(BuildScope.of(ScopeKind.FULL), scopeReason);
    hasUnlistedNames = true;
  }

  int countNewNames(BuildScope scope) {
    return zone == null ? 0 : Sets.difference(scope.names(), names).size();
  }

  void addRange(SweepRange range, Set<Bytes> changedKeys) {
    List<Mutation> current = new ArrayList<>(range.mutations().size());
    for (Mutation mutation : range.mutations()) {
      if (changedKeys.contains(mutation.key())) {
        // The edit may wait in a backlog, and the cursor must not pass a name that is not written.
        names.add(EdgeKeys.decodeName(mutation.key()));
      } else {
        current.add(mutation);
      }
    }
    ranges.add(
        new SweepRange(
            zoneId,
            range.passId(),
            range.startVersion(),
            range.generation(),
            range.scanVersion(),
            range.names(),
            current,
            range.rowsRead()));
  }

  long getZoneId() {
    return zoneId;
  }

  Zone getZone() {
    return requireNonNull(zone);
  }

  ScopeKind getKind() {
    return kind;
  }

  /** Returns whether the store has no batch of the domain, and so no key of this zone. */
  boolean isFirstBuildOfDomain() {
    return state.batchId() == 0;
  }

  @Nullable Sweep getSweep() {
    return sweep;
  }

  /** Deletes the zone's keys. {@code stored} is null if they are too many to list. */
  void purgeKeys(@Nullable List<KeyValue> stored) {
    isWholeZoneCompared = true;
    mutations.addAll(
        stored == null
            ? List.of(new Mutation.DeleteRange(EdgeKeys.getZoneRange(zoneId)))
            : KeyDiff.computeMutations(List.of(), stored));
  }

  /** Builds the whole zone in this batch, which also ends an open sweep. */
  void compareWholeZone(List<NameRecords> allNames, List<KeyValue> stored) {
    isWholeZoneCompared = true;
    sweep = null;
    rowsRead += KeyDiff.countRows(allNames);
    mutations.addAll(KeyDiff.computeMutations(KeyDiff.compileZone(getZone(), allNames), stored));
  }

  /** Opens or extends the sweep of a full build that does not fit the batch. */
  void triggerSweep(long zoneRows) {
    // An activation waits only for the triggers before it, so repeated ones cannot stall it.
    boolean delaysActivation =
        hasUnlistedNames || (hasNewContent && (sweep == null || state.withheldZoneId() != zoneId));
    sweep =
        sweep == null
            ? Sweep.open(createRecord(0, 0, 0), zoneRows, delaysActivation)
            : sweep.extend(state.version().number(), toVersion, zoneRows, delaysActivation);
    if (hasUnlistedNames) {
      sweep = sweep.coverUnlistedNames();
    }
    sweepRecord = sweep.build();
  }

  /** Applies the ranges that continue the sweep from its cursor. The others are scanned again. */
  void advanceSweep() {
    for (SweepRange range : ranges) {
      if (sweep != null
          && range.passId() == sweep.passId()
          && range.names().from().equals(sweep.cursor())) {
        mutations.addAll(range.mutations());
        sweepKeyCount += range.mutations().size();
        sweepRowsRead += range.rowsRead();
        sweepRecord = sweep.build();
        sweep = sweep.advance(range.names().to(), range.startVersion(), state.sequence() + 1);
      }
    }
  }

  Set<NameKey> getNamesToRead() {
    return isWholeZoneCompared ? Set.of() : names;
  }

  boolean needsMetadata() {
    return !isWholeZoneCompared
        && (kind.includes(ScopeKind.NAMES_AND_METADATA) || (sweepRecord != null && sweep == null));
  }

  /** Returns the keys whose stored values {@link #computeMutations} needs. */
  List<Bytes> listKeys() {
    List<Bytes> keys = new ArrayList<>();
    getNamesToRead().forEach(name -> keys.add(EdgeKeys.getNameKey(zoneId, name)));
    if (needsMetadata()) {
      keys.add(EdgeKeys.getMetadataKey(zoneId));
    }
    return keys;
  }

  void setNameRecords(List<NameRecords> records) {
    nameRecords = records;
    rowsRead += KeyDiff.countRows(records);
  }

  /** Replaces the default, all traits, which is the only safe value while old and new names mix. */
  void setTraits(ZoneTraits probed) {
    traits = probed;
  }

  List<Mutation> computeMutations(StoredValues stored) {
    Map<NameKey, NameRecords> recordsByName = new HashMap<>();
    nameRecords.forEach(records -> recordsByName.put(records.name(), records));
    for (NameKey name : new TreeSet<>(getNamesToRead())) {
      NameRecords records = recordsByName.getOrDefault(name, new NameRecords(name, List.of()));
      Bytes key = EdgeKeys.getNameKey(zoneId, name);
      KeyDiff.addDifference(
          key, Compiler.compileOwner(getZone(), records), stored.getValue(key), mutations);
    }
    if (needsMetadata()) {
      Bytes key = EdgeKeys.getMetadataKey(zoneId);
      KeyDiff.addDifference(
          key, Compiler.compileMetadata(getZone(), traits), stored.getValue(key), mutations);
    }
    return mutations;
  }

  /** Returns the history entries of this batch, and stores the sweep's totals in the sweep. */
  List<BuildRecord> recordBuilds(int domainKeyCount) {
    long keyCount = mutations.size() + (long) domainKeyCount;
    if (sweepRecord == null) {
      return reason == null ? List.of() : List.of(createRecord(eventCount, rowsRead, keyCount));
    }
    boolean isSeparateBuild = reason != null && kind != ScopeKind.FULL;
    BuildRecord totals =
        isSeparateBuild
            ? sweepRecord.add(toVersion, 0, sweepRowsRead, sweepKeyCount)
            : sweepRecord.add(toVersion, eventCount, sweepRowsRead + rowsRead, keyCount);
    if (sweep != null) {
      sweep = sweep.withBuild(totals);
    }
    return isSeparateBuild
        ? List.of(totals, createRecord(eventCount, rowsRead, keyCount - sweepKeyCount))
        : List.of(totals);
  }

  private BuildRecord createRecord(long events, long rows, long keys) {
    return new BuildRecord(
        zoneId,
        state.sequence() + 1,
        kind,
        requireNonNull(reason),
        state.version().number(),
        toVersion,
        events,
        rows,
        keys);
  }

  long getRowsRead() {
    return rowsRead + sweepRowsRead;
  }
}
