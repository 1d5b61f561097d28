package io.sablewire.core.simulation;

import static io.sablewire.core.simulation.ModelStore.selectRange;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Checks the store after every accepted batch. Each failure names its invariant. */
final class Invariants {
  // Keys that a fault overwrote. Only the final audit must have repaired them.
  final Set<Bytes> corruptKeys = new HashSet<>();
  private final ModelDatabase database;
  private final Set<ImageFile> lostFiles;
  // The last revision that the keys of each zone were checked against, by zone id.
  private final Map<Long, DomainRevision> builtRevisions = new HashMap<>();
  // The oldest revision that each name key of an unverified zone may show from now on.
  private final Map<Bytes, DomainRevision> oldestRevisions = new HashMap<>();

  Invariants(ModelDatabase database, Set<ImageFile> lostFiles) {
    this.lostFiles = lostFiles;
    this.database = database;
  }

  @FormatMethod
  static void check(
      boolean condition, String invariant, @FormatString String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(invariant + ": " + String.format(format, arguments));
    }
  }

  void checkBatch(ModelStore.Snapshot before, EdgeBatch batch, ModelStore.Snapshot after) {
    DomainState previous = before.getState(batch.domain());
    DomainState state = batch.state();
    DomainRevision revision = database.findRevision(state);
    check(
        revision != null && revision.version.equals(state.version()), "KnownVersion", "%s", state);
    check(
        !database.unreplicatedTokens.contains(state.version().historyToken()),
        "OnlyReplicatedCommits",
        "%s",
        state);
    check(state.sequence() == previous.sequence() + 1, "GaplessSequence", "%s", state);
    checkHistory(previous, revision);
    checkPhysicalKeys(state, after);
    NavigableMap<Bytes, Bytes> keys = selectKeys(after, batch.domain());
    checkExact(revision, keys, key -> isExact(state, revision, key));
    previous.builtZoneIds().stream()
        .filter(id -> !state.builtZoneIds().contains(id))
        .forEach(builtRevisions::remove);
    for (long zoneId : state.builtZoneIds()) {
      if (state.getZone(zoneId).isHeld()) {
        checkHeldZone(before, after, revision, zoneId);
      } else {
        builtRevisions.put(zoneId, revision);
      }
      if (state.getZone(zoneId).sync() instanceof ZoneSync.Unverified unverified) {
        KeyRange range = EdgeKeys.getZoneRange(zoneId);
        Sets.union(keys.keySet(), revision.getExpectedKeys().keySet()).stream()
            .filter(key -> range.contains(key) && EdgeKeys.isNameKey(key))
            .filter(key -> !corruptKeys.contains(key))
            .forEach(key -> checkUnverifiedName(state, unverified, key, keys.get(key)));
      }
    }
    if (!corruptKeys.contains(EdgeKeys.getDomainKey(revision.domain))) {
      new OwnerInvariants(database, before, state, keys, corruptKeys).checkAll();
    }
    if (corruptKeys.isEmpty()) {
      checkNoRedundantWrites(before, batch);
    }
    Failure failure = state.failure();
    check(
        failure == null || !failure.isFork() || database.restoredDomains.contains(revision.domain),
        "NoFalseFork",
        "%s",
        state);
  }

  /**
   * An unverified zone may lack only what a rebuild that it reports as delayed was requested for.
   */
  private static boolean isExact(DomainState state, DomainRevision revision, Bytes key) {
    if (!EdgeKeys.ALL_ZONE_KEYS.contains(key)) {
      return state.activation() == null;
    }
    ZoneState zone = state.getZone(EdgeKeys.decodeZoneId(key));
    return switch (zone.sync()) {
      case ZoneSync.Current _ -> true;
      case ZoneSync.Held _ -> false;
      case ZoneSync.Unverified unverified ->
          !EdgeKeys.isNameKey(key)
              || revision.listHistory().stream()
                  .noneMatch(
                      old ->
                          old.version.number() >= unverified.firstVersion()
                              && OwnerInvariants.isChangedByHand(old, key));
    };
  }

  /**
   * The name shows a version that is no older than the one it showed before, than the last change
   * that lists it, or than a change of it that is reported as in sync.
   */
  private void checkUnverifiedName(
      DomainState state, ZoneSync.Unverified unverified, Bytes key, Bytes value) {
    DomainRevision oldestMatch = null;
    for (DomainRevision old : database.findRevision(state).listHistory().reversed()) {
      Bytes expected = old.getExpectedKeys().get(key);
      if (Objects.equals(expected, value)) {
        oldestMatch = old;
      }
      if (old.version.number() < Math.max(1, unverified.firstVersion())
          || old == oldestRevisions.get(key)
          || (old.change.zoneId() == EdgeKeys.decodeZoneId(key)
              && old.change.names().contains(EdgeKeys.decodeName(key)))) {
        break;
      }
      check(
          oldestMatch != null
              || Objects.equals(expected, old.parent.getExpectedKeys().get(key))
              || state.getProgress(old.change) != BuildState.IN_SYNC,
          "NoEarlyInSync",
          "key=%s lacks %s in %s",
          key,
          old.change,
          state);
    }
    check(oldestMatch != null, "MonotonicName", "key=%s value=%s in %s", key, value, state);
    oldestRevisions.put(key, oldestMatch);
  }

  /** Its keys stay as they were when last checked, and no later change of them is in sync. */
  private void checkHeldZone(
      ModelStore.Snapshot before, ModelStore.Snapshot after, DomainRevision revision, long zoneId) {
    DomainState state = after.getState(revision.domain);
    KeyRange range = EdgeKeys.getZoneRange(zoneId);
    check(
        selectRange(before.keys(), range).equals(selectRange(after.keys(), range)),
        "ExactBytes",
        "held zoneId=%d changed in %s",
        zoneId,
        state);
    DomainRevision built = builtRevisions.get(zoneId);
    check((built == null) == state.isIncomplete(zoneId), "CompleteOwner", "%s", state);
    List<DomainRevision> served = built == null ? List.of() : built.listHistory();
    for (DomainRevision old : revision.listHistory()) {
      check(
          old.change == null
              || old.change.zoneId() != zoneId
              || !old.change.altersContent()
              || served.contains(old)
              || state.getProgress(old.change) != BuildState.IN_SYNC,
          "NoEarlyInSync",
          "%s in %s",
          old.change,
          state);
    }
  }

  /** The pointers are those of the state, and no key is hidden by them or left without one. */
  private void checkPhysicalKeys(DomainState state, ModelStore.Snapshot store) {
    List<ImagePointer> pointers =
        store.pointers().stream().filter(it -> it.domain().equals(state.domain())).toList();
    List<ImagePointer> expected =
        state.zones().stream().flatMap(zone -> zone.listPointers(state.domain()).stream()).toList();
    check(Set.copyOf(pointers).equals(Set.copyOf(expected)), "ExactPointers", "%s", state);
    for (Bytes key : store.physicalKeys().keySet()) {
      boolean isOrphaned =
          ImageKeys.ALL_OVERLAY_KEYS.contains(key)
              ? store.pointers().stream()
                  .noneMatch(it -> it.imageId() == ImageKeys.decodeImageId(key))
              : store.findImage(key) != null;
      check(!isOrphaned, "NoOrphanedKey", "key=%s in %s", key, state);
    }
  }

  /** A change of the database's history is in sync only if the edge's version descends from it. */
  void checkStatuses(DomainState state, BooleanSupplier isInSameHistory) {
    List<DomainRevision> served = database.findRevision(state).listHistory();
    for (DomainRevision revision : database.heads.get(state.domain()).listHistory()) {
      check(
          revision.change == null
              || served.contains(revision)
              || state.getProvenProgress(revision.change, isInSameHistory) != BuildState.IN_SYNC,
          "NoInSyncAfterFork",
          "%s at %s",
          revision.change,
          state);
    }
  }

  NavigableMap<Bytes, Bytes> selectKeys(ModelStore.Snapshot store, DnsName domain) {
    return new TreeMap<>(
        Maps.filterKeys(store.keys(), key -> database.findKeyDomain(key).equals(domain)));
  }

  void checkExact(
      DomainRevision revision, NavigableMap<Bytes, Bytes> keys, Predicate<Bytes> filter) {
    for (Bytes key : Sets.union(keys.keySet(), revision.getExpectedKeys().keySet())) {
      Bytes expected = revision.getExpectedKeys().get(key);
      check(
          Objects.equals(expected, keys.get(key)) || corruptKeys.contains(key) || !filter.test(key),
          "ExactBytes",
          "version=%d %s",
          revision.version.number(),
          new Difference(revision.domain, key, expected, keys.get(key)));
    }
  }

  /**
   * The edge leaves its history only if an operator agreed, or if the changes that show the fork
   * were deleted before it was flagged.
   */
  private void checkHistory(DomainState previous, DomainRevision revision) {
    check(
        revision.version.number() >= previous.version().number(),
        "MonotonicVersion",
        "%s",
        previous);
    if (revision.listHistory().contains(database.findRevision(previous))) {
      return;
    }
    boolean hasNextChange =
        revision.listHistory().stream()
            .anyMatch(old -> old.version.number() == previous.version().number() + 1);
    boolean hasGap =
        database.droppedVersions.containsKey(revision.domain)
            || (!hasNextChange && revision.version.number() > previous.version().number());
    boolean isFlagged = previous.failure() != null && previous.failure().isFork();
    check(
        revision.acceptedToken == previous.version().historyToken() || (hasGap && !isFlagged),
        "NoSilentFork",
        "%s was replaced by %s",
        previous.version(),
        revision.version);
  }

  /** Dropping or switching an image rewrites keys without a diff, and so does a lost image. */
  private void checkNoRedundantWrites(ModelStore.Snapshot before, EdgeBatch batch) {
    if (batch.hasPointerWrite()) {
      return;
    }
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>(before.keys());
    for (Mutation mutation : batch.mutations()) {
      if (mutation instanceof Mutation.DeleteRange(KeyRange range)) {
        selectRange(keys, range).clear();
        continue;
      }
      Bytes key = mutation.key();
      Bytes value = mutation instanceof Mutation.Put put ? put.value() : null;
      if (ImageKeys.ALL_OVERLAY_KEYS.contains(key)) {
        long imageId = ImageKeys.decodeImageId(key);
        key = EdgeKeys.getNameKey(EdgeKeys.decodeZoneId(key), ImageKeys.decodeName(key));
        value = value.equals(ImageKeys.TOMBSTONE) ? null : value;
        ImagePointer live = before.findImage(key);
        if (live == null || live.imageId() != imageId || lostFiles.contains(live.file())) {
          continue;
        }
      }
      check(!Objects.equals(value, keys.get(key)), "NoRedundantWrite", "%s", mutation);
    }
  }
}
