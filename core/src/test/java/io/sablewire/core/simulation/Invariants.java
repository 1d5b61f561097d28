package io.sablewire.core.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.keys.ZoneMetadata;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Checks the store after every accepted batch. Each failure names its invariant. */
final class Invariants {
  // Keys that a fault overwrote. Only the final audit must have repaired them.
  final Set<Bytes> corruptKeys = new HashSet<>();
  private final ModelDatabase database;
  // The oldest version that each key may show from now on, if above exactVersions.
  private final Map<Bytes, Long> keyFloors = new HashMap<>();
  private final Map<DnsName, Long> exactVersions = new HashMap<>();
  // Domains that still hold keys of an abandoned history.
  private final Set<DnsName> mixedDomains = new HashSet<>();

  Invariants(ModelDatabase database) {
    this.database = database;
  }

  @FormatMethod
  static void check(
      boolean condition, String invariant, @FormatString String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(invariant + ": " + String.format(format, arguments));
    }
  }

  void checkBatch(ModelStore.Image before, EdgeBatch batch, ModelStore.Image after) {
    DomainState previous = before.getState(batch.domain());
    DomainState state = batch.state();
    DomainImage image = database.findImage(state);
    check(image != null && image.version.equals(state.version()), "KnownVersion", "%s", state);
    check(state.sequence() == previous.sequence() + 1, "GaplessSequence", "%s", state);
    checkHistory(previous, image);
    checkUndoKeys(state, after);
    NavigableMap<Bytes, Bytes> keys = selectKeys(after, batch.domain());
    if (state.sweeps().isEmpty() && state.splitBuild() == null) {
      checkExact(image, keys, _ -> true);
      exactVersions.put(image.domain, image.version.number());
      mixedDomains.remove(image.domain);
    } else {
      checkOpenWork(state, image, keys);
      if (!corruptKeys.contains(EdgeKeys.getDomainKey(image.domain))) {
        new OwnerInvariants(database, before, state, keys, corruptKeys).checkAll();
      }
    }
    if (previous.sweeps().isEmpty() && corruptKeys.isEmpty()) {
      checkNoRedundantWrites(before, batch);
    }
    Failure failure = state.failure();
    check(
        failure == null || !failure.isFork() || database.restoredDomains.contains(image.domain),
        "NoFalseFork",
        "%s",
        state);
  }

  /** Only a delayed zone has an undo log, and only the layers of that log have keys. */
  private void checkUndoKeys(DomainState state, ModelStore.Image store) {
    state
        .undoLogs()
        .forEach(log -> check(state.isDelayed(log.zoneId()), "NoIdleUndoLog", "%s", state));
    for (Bytes key : store.keys().tailMap(UndoKeys.ALL_KEYS.from()).keySet()) {
      check(
          !database.findKeyDomain(key).equals(state.domain())
              || state.undoLogs().stream()
                  .anyMatch(
                      log ->
                          log.layers().stream()
                              .anyMatch(layer -> log.getKeys(layer).getLayerRange().contains(key))),
          "NoOrphanedUndoKey",
          "key=%s in %s",
          key,
          state);
    }
  }

  /** A change of the database's history is in sync only if the edge's version descends from it. */
  void checkStatuses(DomainState state, BooleanSupplier isInSameHistory) {
    List<DomainImage> served = database.findImage(state).listHistory();
    for (DomainImage image : database.heads.get(state.domain()).listHistory()) {
      check(
          image.change == null
              || served.contains(image)
              || state.getProvenProgress(image.change, isInSameHistory) != BuildState.IN_SYNC,
          "NoInSyncAfterFork",
          "%s at %s",
          image.change,
          state);
    }
  }

  NavigableMap<Bytes, Bytes> selectKeys(ModelStore.Image store, DnsName domain) {
    return new TreeMap<>(
        Maps.filterKeys(
            store.keys(),
            key -> !UndoKeys.ALL_KEYS.contains(key) && database.findKeyDomain(key).equals(domain)));
  }

  void checkExact(DomainImage image, NavigableMap<Bytes, Bytes> keys, Predicate<Bytes> filter) {
    for (Bytes key : Sets.union(keys.keySet(), image.getExpectedKeys().keySet())) {
      Bytes expected = image.getExpectedKeys().get(key);
      check(
          Objects.equals(expected, keys.get(key)) || corruptKeys.contains(key) || !filter.test(key),
          "ExactBytes",
          "version=%d %s",
          image.version.number(),
          new Difference(image.domain, key, expected, keys.get(key)));
    }
  }

  /**
   * The edge leaves its history only if an operator agreed, or if the changes that show the fork
   * were deleted before it was flagged.
   */
  private void checkHistory(DomainState previous, DomainImage image) {
    check(
        image.version.number() >= previous.version().number(), "MonotonicVersion", "%s", previous);
    if (image.listHistory().contains(database.findImage(previous))) {
      return;
    }
    mixedDomains.add(image.domain);
    boolean hasNextChange =
        image.listHistory().stream()
            .anyMatch(old -> old.version.number() == previous.version().number() + 1);
    boolean hasGap =
        database.droppedVersions.containsKey(image.domain)
            || (!hasNextChange && image.version.number() > previous.version().number());
    boolean isFlagged = previous.failure() != null && previous.failure().isFork();
    check(
        image.acceptedToken == previous.version().historyToken() || (hasGap && !isFlagged),
        "NoSilentFork",
        "%s was replaced by %s",
        previous.version(),
        image.version);
  }

  private void checkOpenWork(
      DomainState state, DomainImage image, NavigableMap<Bytes, Bytes> keys) {
    Predicate<Bytes> isOpen =
        key -> {
          long zoneId = EdgeKeys.ALL_ZONE_KEYS.contains(key) ? EdgeKeys.decodeZoneId(key) : 0;
          return image.zones.containsKey(zoneId)
              && zoneId != state.retainedZoneId()
              && ((state.splitBuild() != null && state.splitBuild().findRange(zoneId).isPresent())
                  || state.findSweep(zoneId).isPresent());
        };
    long retainedZoneId = state.retainedZoneId();
    checkExact(
        image,
        keys,
        key ->
            EdgeKeys.ALL_ZONE_KEYS.contains(key)
                && EdgeKeys.decodeZoneId(key) != retainedZoneId
                && !isOpen.test(key));
    List<DomainImage> history = image.listHistory();
    Set<Bytes> allKeys = new TreeSet<>(keys.keySet());
    history.forEach(old -> allKeys.addAll(old.getExpectedKeys().keySet()));
    for (Bytes key : allKeys) {
      if (!isOpen.test(key) || corruptKeys.contains(key)) {
        continue;
      }
      if (!EdgeKeys.isNameKey(key)) {
        checkOpenMetadata(image, key, keys);
      } else if (!mixedDomains.contains(image.domain)) {
        checkOpenName(state, history, key, keys.get(key));
      }
    }
  }

  /** Settings are current, and no flag lets a query skip a name that the store holds. */
  private void checkOpenMetadata(DomainImage image, Bytes key, NavigableMap<Bytes, Bytes> keys) {
    Bytes value = keys.get(key);
    Bytes expected = image.getExpectedKeys().get(key);
    check(
        value != null
            && value.slice(1, value.length()).equals(expected.slice(1, expected.length()))
            && ((value.array()[0] ^ expected.array()[0]) & 8) == 0,
        "CurrentSettings",
        "%s",
        new Difference(image.domain, key, expected, value));
    ZoneTraits traits = ZoneMetadata.decode(value).traits();
    KeyRange names =
        EdgeKeys.getNameRange(EdgeKeys.decodeZoneId(key), FullRebuild.NAMES_BELOW_APEX);
    for (var entry : keys.subMap(names.from(), names.to()).entrySet()) {
      if (!corruptKeys.contains(entry.getKey())) {
        NameRecords name =
            new NameRecords(
                EdgeKeys.decodeName(entry.getKey()), NameValue.decode(entry.getValue()));
        check(traits.include(name).equals(traits), "SafeTraits", "%s with %s", traits, name);
      }
    }
  }

  /** A name shows one version, no older than before and than any change reported as in sync. */
  private void checkOpenName(DomainState state, List<DomainImage> history, Bytes key, Bytes value) {
    long floor =
        Math.max(keyFloors.getOrDefault(key, 0L), exactVersions.getOrDefault(state.domain(), 0L));
    long version = findVersion(history, key, value, floor, "MonotonicName");
    keyFloors.put(key, version);
    for (DomainImage old : history.reversed()) {
      if (old.change != null
          && (old.requestedKeys.contains(key)
              || !Objects.equals(
                  old.getExpectedKeys().get(key), old.parent.getExpectedKeys().get(key)))
          && state.getProgress(old.change) == BuildState.IN_SYNC) {
        findVersion(history, key, value, old.version.number(), "NoEarlyInSync");
        break;
      }
    }
  }

  private static long findVersion(
      List<DomainImage> history, Bytes key, Bytes value, long minVersion, String invariant) {
    for (DomainImage image : history) {
      if (image.version.number() >= minVersion
          && Objects.equals(image.getExpectedKeys().get(key), value)) {
        return image.version.number();
      }
    }
    throw new AssertionError(
        "%s: name=%s key=%s value=%s is not of a version from %d"
            .formatted(invariant, EdgeKeys.decodeName(key), key, value, minVersion));
  }

  private static void checkNoRedundantWrites(ModelStore.Image before, EdgeBatch batch) {
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>(before.keys());
    for (Mutation mutation : batch.mutations()) {
      if (mutation instanceof Mutation.DeleteRange(KeyRange range)) {
        keys.subMap(range.from(), range.to()).clear();
        continue;
      }
      Bytes value = mutation instanceof Mutation.Put put ? put.value() : null;
      check(
          !Objects.equals(value, keys.get(mutation.key()))
              || UndoKeys.ALL_KEYS.contains(mutation.key()),
          "NoRedundantWrite",
          "%s",
          mutation);
    }
  }
}
