package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.Pass;
import io.sablewire.core.store.Sweep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One zone's part of a batch: the data read for its plan, and the resulting writes. */
final class ZoneBuild {
  /**
   * Each step checks the phase that it needs.
   *
   * <pre>
   * TARGETED     -- advanceSweep -------------------&gt; READING_NAMES
   * UNDECIDED    -- triggerSweep -------------------&gt; TARGETED
   * UNDECIDED    -- purgeKeys, completeFullBuild ---&gt; COMPARED
   * READING_NAMES, COMPARED -- computeMutations ----&gt; DIFFED
   * DIFFED       -- recordBuilds -------------------&gt; RECORDED
   * </pre>
   */
  private enum Phase {
    /** A full build or a purge, of which it is not known yet whether it fits the batch. */
    UNDECIDED,
    /** The batch writes the plan's names, and any ranges of a sweep. */
    TARGETED,
    READING_NAMES,
    /** The batch holds all differences of the zone. */
    COMPARED,
    DIFFED,
    RECORDED
  }

  static final String RETENTION_REASON = "changes after the loss of the domain";

  private final ZonePlan plan;
  private final long zoneId;
  private final DomainState state;
  private final long toVersion;
  private final List<Mutation> mutations = new ArrayList<>();
  private final boolean isSplit;
  private final UndoBuild undo;
  // Names of ranges whose scanned differences may be outdated.
  private final Set<NameKey> rereadNames = new HashSet<>();
  private @Nullable AheadWrites aheadWrites;
  private Phase phase;
  private @Nullable Sweep sweep;
  // The history entry of a sweep that this batch opens, extends or advances.
  private @Nullable BuildRecord sweepRecord;
  private long rowsRead;
  private long sweepRowsRead;
  private int sweepKeyCount;

  private ZoneTraits traits = ZoneTraits.ALL;

  /** {@code isSplit} tells whether the zone is part of a split build after this batch. */
  ZoneBuild(ZonePlan plan, DomainState state, long toVersion, boolean isSplit) {
    this.isSplit = isSplit;
    undo = new UndoBuild(plan.zoneId, state);
    this.plan = plan;
    this.zoneId = plan.zoneId;
    this.state = state;
    this.toVersion = toVersion;
    phase = plan.getKind().includes(ScopeKind.FULL) ? Phase.UNDECIDED : Phase.TARGETED;
    sweep = plan.zone == null ? null : state.findSweep(zoneId).orElse(null);
  }

  private void checkPhase(Phase expected) {
    checkState(
        phase == expected,
        "The build of zoneId=%s has phase=%s; expected %s",
        zoneId,
        phase,
        expected);
  }

  private void transition(Phase expected, Phase next) {
    checkPhase(expected);
    phase = next;
  }

  long getZoneId() {
    return zoneId;
  }

  Zone getZone() {
    return requireNonNull(plan.zone);
  }

  boolean isCompared() {
    return phase == Phase.COMPARED;
  }

  boolean isOwner() {
    return plan.isOwner();
  }

  /** Returns whether the zone is deleted and an earlier batch postponed its purge. */
  boolean wasRetained() {
    return plan.zone == null && zoneId == state.retainedZoneId();
  }

  ScopeKind getKind() {
    return plan.getKind();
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
    transition(Phase.UNDECIDED, Phase.COMPARED);
    undo.removeAllLayers();
    mutations.addAll(
        stored == null
            ? List.of(new Mutation.DeleteRange(EdgeKeys.getZoneRange(zoneId)))
            : KeyDiff.computeMutations(List.of(), stored));
  }

  /** Builds the whole zone in this batch, which also ends an open sweep. */
  void completeFullBuild(ZoneComparison comparison) {
    transition(Phase.UNDECIDED, Phase.COMPARED);
    undo.removeAllLayers();
    sweep = null;
    rowsRead += comparison.getRowCount();
    mutations.addAll(comparison.getMutations());
  }

  /** Opens or extends the sweep of a full build that does not fit the batch. */
  void triggerSweep(long zoneRows) {
    transition(Phase.UNDECIDED, Phase.TARGETED);
    startLap(zoneRows, plan.getImportVersion(), plan.hasUnlistedNames());
  }

  /** Leaves the changes that a retained zone did not get to a sweep. The zone is not served. */
  void endRetention() {
    if (phase != Phase.COMPARED && !isOwner()) {
      setTraits(ZoneTraits.ALL);
      startLap(0, 0, true);
    }
  }

  private void startLap(long zoneRows, long importVersion, boolean hasUnlistedNames) {
    Sweep next =
        sweep == null
            ? Sweep.open(createRecord(0, 0, 0), zoneRows, importVersion)
            : sweep.extend(state.version().number(), toVersion, zoneRows, importVersion);
    sweep = hasUnlistedNames ? next.coverUnlistedNames() : next;
    sweepRecord = sweep.build();
    if (importVersion != Pass.NO_IMPORT) {
      undo.openImportLayer(sweep.cursor());
    }
  }

  /** Applies the ranges that continue the sweep from its cursor. The others are scanned again. */
  void advanceSweep() {
    if (phase == Phase.COMPARED) {
      return;
    }
    transition(Phase.TARGETED, Phase.READING_NAMES);
    undo.updateSplitLayer(isSplit);
    for (SweepRange range : plan.ranges) {
      if (sweep != null
          && range.passId() == sweep.passId()
          && range.names().from().equals(sweep.cursor())) {
        if (range.overlapsSplitBuild()) {
          range.mutations().forEach(mutation -> rereadName(mutation.key()));
        } else {
          mutations.addAll(range.mutations());
          sweepKeyCount += range.mutations().size();
        }
        sweepRowsRead += range.rowsRead();
        sweepRecord = sweep.build();
        undo.addRange(
            range.names(),
            range.overlapsSplitBuild() ? range.undo().excludeValues() : range.undo());
        sweep = sweep.advance(range.names().to(), range.startVersion(), state.sequence() + 1);
      }
    }
    aheadWrites = undo.createAheadWrites(getZone(), plan);
  }

  private void rereadName(Bytes key) {
    NameKey name = EdgeKeys.decodeName(key);
    if (!plan.names.contains(name)) {
      rereadNames.add(name);
    }
  }

  Set<NameKey> getNamesToRead() {
    return phase == Phase.COMPARED
        ? Set.of()
        : Sets.union(plan.names, Sets.union(rereadNames, undo.getOpeningNames()));
  }

  /** Returns null unless the batch writes names out of key order beside an undo log. */
  @Nullable AheadWrites getAheadWrites() {
    return getNamesToRead().isEmpty() ? null : aheadWrites;
  }

  UndoBuild getUndo() {
    return undo;
  }

  boolean needsMetadata() {
    return phase == Phase.READING_NAMES
        && (getKind().includes(ScopeKind.NAMES_AND_METADATA)
            || (sweepRecord != null && sweep == null));
  }

  /** Lists the keys that {@link #diffNames} reads for {@code names}. */
  List<Bytes> listKeysToRead(Collection<NameKey> names) {
    List<Bytes> keys = new ArrayList<>(names.size());
    for (NameKey name : names) {
      keys.add(EdgeKeys.getNameKey(zoneId, name));
      if (aheadWrites != null) {
        keys.addAll(aheadWrites.listKeysToRead(name));
      }
    }
    return keys;
  }

  /** Replaces the default, all traits, which is the only safe value while old and new names mix. */
  void setTraits(ZoneTraits probed) {
    checkPhase(Phase.READING_NAMES);
    traits = probed;
  }

  List<Mutation> computeMutations(StoredValues stored) {
    if (phase != Phase.COMPARED) {
      checkPhase(Phase.READING_NAMES);
      diffMetadata(stored);
    }
    if (sweep == null) {
      undo.deleteOrphanedKeys();
    }
    phase = Phase.DIFFED;
    return mutations;
  }

  /**
   * Diffs some of {@link #getNamesToRead} or their dependencies, and returns the size of their
   * writes.
   */
  @CanIgnoreReturnValue
  long diffNames(Collection<NameKey> names, List<NameRecords> nameRecords, StoredValues stored) {
    checkPhase(Phase.READING_NAMES);
    int previousCount = mutations.size();
    int previousUndoCount = undo.getMutations().size();
    Map<NameKey, NameRecords> recordsByName = new HashMap<>();
    nameRecords.forEach(records -> recordsByName.put(records.name(), records));
    for (NameKey name : names) {
      NameRecords records = recordsByName.getOrDefault(name, new NameRecords(name, List.of()));
      Bytes key = EdgeKeys.getNameKey(zoneId, name);
      Bytes expected = Compiler.compileOwner(getZone(), records);
      rowsRead += plan.names.contains(name) ? records.rrsets().size() : 0;
      if (aheadWrites == null || aheadWrites.addWrite(name, expected, stored)) {
        KeyDiff.addDifference(key, expected, stored.getValue(key), mutations);
      }
    }
    List<Mutation> undoMutations = undo.getMutations();
    return EdgeBatch.estimateSizeBytes(mutations.subList(previousCount, mutations.size()))
        + EdgeBatch.estimateSizeBytes(
            undoMutations.subList(previousUndoCount, undoMutations.size()));
  }

  private void diffMetadata(StoredValues stored) {
    if (needsMetadata()) {
      Bytes key = EdgeKeys.getMetadataKey(zoneId);
      KeyDiff.addDifference(
          key, Compiler.compileMetadata(getZone(), traits), stored.getValue(key), mutations);
    }
  }

  /** Returns the history entries of this batch, and stores the sweep's totals in the sweep. */
  List<BuildRecord> recordBuilds(int domainKeyCount) {
    transition(Phase.DIFFED, Phase.RECORDED);
    String reason = plan.getReason();
    int eventCount = plan.getEventCount();
    long keyCount = mutations.size() + (long) domainKeyCount;
    if (sweepRecord == null) {
      return reason == null ? List.of() : List.of(createRecord(eventCount, rowsRead, keyCount));
    }
    boolean isSeparateBuild = reason != null && getKind() != ScopeKind.FULL;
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
        getKind(),
        requireNonNull(plan.getReason()),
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
