package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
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
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One zone's part of a batch: the data read for its plan, the writes and its next state. */
final class ZoneBuild {
  /**
   * What the batch does with the zone's visible keys.
   *
   * <pre>
   * UNDECIDED -- completeFullBuild, purgeKeys --&gt; COMPARED
   * UNDECIDED -- deferFullBuild ---------------&gt; TARGETED or HELD
   * any       -- switchImage, reconcileNames ---&gt; CLOSING
   * any       -- retainKeys --------------------&gt; HELD
   * </pre>
   */
  private enum Action {
    /** A full build or a purge, of which it is not known yet whether it fits the batch. */
    UNDECIDED,
    /** Writes the plan's names. */
    TARGETED,
    /** Writes all differences of the zone. */
    COMPARED,
    /** Completes a full build whose scan ran outside this batch. */
    CLOSING,
    /** Writes none. */
    HELD
  }

  static final String RETENTION_REASON = "changes after the loss of the domain";

  private final ZonePlan plan;
  private final long zoneId;
  private final DomainState state;
  private final ZoneState stored;
  private final long toVersion;
  private final long firstUnbuiltVersion;
  private final List<Mutation> mutations = new ArrayList<>();
  private Action action;
  private ZoneState next;
  private Set<NameKey> diffedNames;
  // These go to the overlay of stagedImageId without a diff.
  private Set<NameKey> stagedNames = Set.of();
  private long stagedImageId;
  private long rowsRead;
  private long scannedRowCount;
  private long overlayWriteCount;
  private @Nullable ZoneTraits traits;

  /**
   * @param firstUnbuiltVersion the stored keys include the changes before it; 0 if they may be of
   *     another history
   */
  ZoneBuild(ZonePlan plan, DomainState state, long toVersion, long firstUnbuiltVersion) {
    this.plan = plan;
    this.zoneId = plan.zoneId;
    this.state = state;
    this.toVersion = toVersion;
    this.firstUnbuiltVersion = firstUnbuiltVersion;
    stored = state.getZone(zoneId);
    next = stored;
    diffedNames = plan.names;
    action = plan.getKind().includes(ScopeKind.FULL) ? Action.UNDECIDED : Action.TARGETED;
    if (action == Action.TARGETED && stored.isHeld()) {
      holdKeys();
    }
  }

  long getZoneId() {
    return zoneId;
  }

  Zone getZone() {
    return requireNonNull(plan.zone);
  }

  boolean isOwner() {
    return plan.isOwner();
  }

  ScopeKind getKind() {
    return plan.getKind();
  }

  /** Returns the zone's state after the steps so far. */
  ZoneState getState() {
    return next;
  }

  boolean isUndecided(ScopeKind kind) {
    return action == Action.UNDECIDED && getKind() == kind;
  }

  /** Returns whether the zone is deleted and an earlier batch postponed its purge. */
  boolean wasRetained() {
    return plan.zone == null && zoneId == state.retainedZoneId();
  }

  /** Returns whether the store has no batch of the domain, and so no key of this zone. */
  boolean isFirstBuildOfDomain() {
    return state.batchId() == 0;
  }

  boolean hasStoredImage() {
    return stored.image() != null;
  }

  /** Returns whether the batch may have more names than the plan, which a group cannot afford. */
  boolean needsIsolation() {
    return action == Action.CLOSING || stagedImageId != 0;
  }

  void setStaging(@Nullable StagedImage staging) {
    next = next.withStaging(staging);
  }

  void setImage(LiveImage image) {
    next = next.withImage(image);
  }

  /** Writes {@code names} to the overlay of the staged image, which is then {@code staging}. */
  void writeStagedNames(StagedImage staging, Set<NameKey> names) {
    setStaging(staging);
    stagedImageId = staging.id();
    stagedNames = names;
  }

  /** Makes the staged image live. Its overlay must be complete after this batch. */
  void switchImage(long foldThreshold) {
    StagedImage staging = requireNonNull(next.staging());
    next =
        new ZoneState(
            zoneId,
            next.sync(),
            new LiveImage(staging.id(), staging.file(), staging.nameCount(), foldThreshold),
            null);
    overlayWriteCount = stagedNames.size();
    closeBuild(Set.of(), staging.nameCount(), staging.rebuildVersion());
  }

  void reconcileNames(ZoneStep.Reconcile step, ChangedNames changed) {
    closeBuild(
        Sets.union(step.names(), stored.isHeld() ? changed.names() : plan.names),
        step.rowsRead(),
        changed.rebuildVersion());
  }

  private void closeBuild(Set<NameKey> names, long rowCount, long rebuildVersion) {
    action = Action.CLOSING;
    diffedNames = Sets.union(names, Set.of(NameKey.APEX)).immutableCopy();
    scannedRowCount = rowCount;
    BuildRecord rebuild =
        new BuildRecord(
            zoneId, state.sequence() + 1, ScopeKind.FULL, "rebuild", toVersion, toVersion, 0, 0, 0);
    next =
        next.withSync(
            rebuildVersion == 0
                ? ZoneSync.CURRENT
                : new ZoneSync.Unverified(rebuildVersion, rebuild));
  }

  /** Deletes the zone's keys. {@code keys} is null if they are not listed. */
  void purgeKeys(@Nullable List<KeyValue> keys) {
    decideAction(Action.COMPARED);
    next = ZoneState.createDefault(zoneId);
    mutations.addAll(
        keys == null
            ? List.of(new Mutation.DeleteRange(EdgeKeys.getZoneRange(zoneId)))
            : KeyDiff.computeMutations(List.of(), keys));
  }

  /** Builds the whole zone in this batch, at its edge keys. An import's staging goes on. */
  void completeFullBuild(ZoneComparison comparison) {
    decideAction(Action.COMPARED);
    StagedImage staging = next.staging();
    boolean keepsStaging = staging != null && !staging.isImageOf(getZone());
    next = ZoneState.createDefault(zoneId).withStaging(keepsStaging ? staging : null);
    stagedNames = Set.of();
    rowsRead += comparison.getRowCount();
    mutations.addAll(comparison.getMutations());
  }

  /** Leaves a full build that does not fit the batch to a {@link ZoneStager}. */
  void deferFullBuild() {
    decideAction(Action.TARGETED);
    if (plan.hasUnlistedNames()) {
      holdKeys();
    } else if (!stored.isDelayed()) {
      next = next.withSync(new ZoneSync.Unverified(firstUnbuiltVersion, createRecord(0, 0)));
    }
  }

  private void decideAction(Action decided) {
    checkState(action == Action.UNDECIDED, "Build of zoneId=%s has action=%s", zoneId, action);
    action = decided;
  }

  /** Undoes this build, because the zone is served as it is until its successor is complete. */
  void retainKeys() {
    mutations.clear();
    stagedNames = Set.of();
    overlayWriteCount = 0;
    next = stored.withStaging(null);
    holdKeys();
  }

  private void holdKeys() {
    action = Action.HELD;
    diffedNames = Set.of();
    ZoneSync.Held held =
        switch (stored.sync()) {
          case ZoneSync.Held open ->
              new ZoneSync.Held(
                  Math.min(open.firstVersion(), firstUnbuiltVersion),
                  open.build().add(toVersion, plan.getEventCount(), 0, 0),
                  open.isComplete());
          case ZoneSync.Unverified open ->
              new ZoneSync.Held(
                  Math.min(open.firstVersion(), firstUnbuiltVersion), createRecord(0, 0), true);
          case ZoneSync.Current _ ->
              new ZoneSync.Held(
                  firstUnbuiltVersion, createRecord(0, 0), state.builtZoneIds().contains(zoneId));
        };
    next = next.withSync(held);
  }

  Set<NameKey> getNamesToRead() {
    if (action == Action.COMPARED) {
      return Set.of();
    }
    return stagedNames.isEmpty() ? diffedNames : Sets.union(diffedNames, stagedNames);
  }

  boolean needsMetadata() {
    return action == Action.CLOSING
        || (action == Action.TARGETED && getKind().includes(ScopeKind.NAMES_AND_METADATA));
  }

  /** Lists the keys that {@link #diffNames} reads for {@code names}. */
  List<Bytes> listKeysToRead(Collection<NameKey> names) {
    List<Bytes> keys = new ArrayList<>(names.size());
    for (NameKey name : names) {
      if (diffedNames.contains(name)) {
        keys.add(EdgeKeys.getNameKey(zoneId, name));
      }
    }
    return keys;
  }

  void setTraits(ZoneTraits probed) {
    traits = probed;
  }

  /** Diffs some of {@link #getNamesToRead}, and returns the size of their writes. */
  @CanIgnoreReturnValue
  long diffNames(Collection<NameKey> names, List<NameRecords> nameRecords, StoredValues values) {
    int previousCount = mutations.size();
    Map<NameKey, NameRecords> recordsByName = new HashMap<>();
    nameRecords.forEach(records -> recordsByName.put(records.name(), records));
    LiveImage image = next.image();
    for (NameKey name : names) {
      NameRecords records = recordsByName.getOrDefault(name, new NameRecords(name, List.of()));
      Bytes expected = Compiler.compileOwner(getZone(), records);
      rowsRead += records.rrsets().size();
      if (stagedNames.contains(name)) {
        writeOverlay(stagedImageId, name, expected);
      }
      if (!diffedNames.contains(name)) {
        continue;
      }
      Bytes key = EdgeKeys.getNameKey(zoneId, name);
      if (image == null || name.isApex()) {
        KeyDiff.addDifference(key, expected, values.getValue(key), mutations);
      } else if (!Objects.equals(expected, values.getValue(key))) {
        writeOverlay(image.id(), name, expected);
        overlayWriteCount++;
      }
    }
    return EdgeBatch.estimateSizeBytes(mutations.subList(previousCount, mutations.size()));
  }

  private void writeOverlay(long imageId, NameKey name, @Nullable Bytes value) {
    mutations.add(
        new Mutation.Put(
            ImageKeys.getOverlayKey(zoneId, imageId, name),
            requireNonNullElse(value, ImageKeys.TOMBSTONE)));
  }

  /** Returns all writes of the zone. {@link #getState} is final afterward. */
  List<Mutation> finishMutations(StoredValues values) {
    checkState(action != Action.UNDECIDED, "Build of zoneId=%s is undecided", zoneId);
    if (needsMetadata()) {
      Bytes key = EdgeKeys.getMetadataKey(zoneId);
      Bytes expected = Compiler.compileMetadata(getZone(), requireNonNull(traits));
      KeyDiff.addDifference(key, expected, values.getValue(key), mutations);
    }
    if (next.isDefault() && stored.isDefault()) {
      return mutations;
    }
    LiveImage image = next.image();
    if (image != null) {
      setImage(image.withRemainingWrites(image.remainingWrites() - overlayWriteCount));
    }
    mutations.addAll(next.diffImages(state.domain(), stored));
    if (state.isIncomplete(zoneId) && action != Action.HELD) {
      mutations.add(new Mutation.DeleteRange(EdgeKeys.getUndoRange(zoneId)));
    }
    return mutations;
  }

  /** Returns the history entry of this batch. An open build is recorded by its closing batch. */
  @Nullable BuildRecord recordBuild(int domainKeyCount) {
    BuildRecord record = createRecord(rowsRead, mutations.size() + (long) domainKeyCount);
    return switch (action) {
      case UNDECIDED, HELD -> null;
      case TARGETED -> {
        if (getKind() != ScopeKind.FULL) {
          yield plan.getReason() == null ? null : record;
        }
        ZoneSync.Unverified open = (ZoneSync.Unverified) next.sync();
        long eventCount = stored.isDelayed() ? plan.getEventCount() : 0;
        BuildRecord totals =
            open.build().add(toVersion, eventCount, rowsRead, record.keysWritten());
        next = next.withSync(new ZoneSync.Unverified(open.firstVersion(), totals));
        yield null;
      }
      case COMPARED, CLOSING -> plan.zone == null ? record : includeOpenBuild(record);
    };
  }

  private BuildRecord includeOpenBuild(BuildRecord closing) {
    BuildRecord open = stored.sync() instanceof ZoneSync.Delayed delayed ? delayed.build() : null;
    String otherReason = open == null ? "the image is replaced" : open.reason();
    BuildRecord total =
        new BuildRecord(
            zoneId,
            closing.sequence(),
            ScopeKind.FULL,
            getKind() == ScopeKind.FULL ? closing.reason() : otherReason,
            open == null ? closing.fromVersion() : open.fromVersion(),
            toVersion,
            closing.eventCount(),
            closing.rowsRead() + scannedRowCount,
            closing.keysWritten());
    return open == null
        ? total
        : total.add(toVersion, open.eventCount(), open.rowsRead(), open.keysWritten());
  }

  private BuildRecord createRecord(long rowCount, long keyCount) {
    return new BuildRecord(
        zoneId,
        state.sequence() + 1,
        getKind(),
        requireNonNullElse(plan.getReason(), RETENTION_REASON),
        state.version().number(),
        toVersion,
        plan.getEventCount(),
        rowCount,
        keyCount);
  }

  long getRowsRead() {
    return rowsRead;
  }
}
