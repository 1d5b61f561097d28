package io.sablewire.core.simulation;

import static io.sablewire.core.simulation.Invariants.check;

import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;

/** Checks the domain key and the serial after a batch. */
final class OwnerInvariants {
  private final ModelStore.Snapshot before;
  private final DomainState state;
  private final NavigableMap<Bytes, Bytes> keys;
  private final Bytes domainKey;
  private final DomainRevision revision;
  private final DomainValue served;
  private final DomainValue previouslyServed;
  // The versions that changed the owner, newest first.
  private final List<DomainRevision> handovers;
  private final boolean hasAllChanges;
  private final Set<Bytes> corruptKeys;

  OwnerInvariants(
      ModelDatabase database,
      ModelStore.Snapshot before,
      DomainState state,
      NavigableMap<Bytes, Bytes> keys,
      Set<Bytes> corruptKeys) {
    this.corruptKeys = corruptKeys;
    this.before = before;
    this.state = state;
    this.keys = keys;
    domainKey = EdgeKeys.getDomainKey(state.domain());
    revision = database.findRevision(state);
    served = findOwner(keys);
    previouslyServed = findOwner(before.keys());
    handovers =
        revision.listHistory().reversed().stream()
            .filter(
                old -> old.parent != null && !Objects.equals(findOwner(old), findOwner(old.parent)))
            .toList();
    hasAllChanges =
        !database.droppedVersions.containsKey(state.domain())
            && !database.restoredDomains.contains(state.domain());
  }

  private DomainValue findOwner(Map<Bytes, Bytes> values) {
    return values.containsKey(domainKey) ? DomainValue.decode(values.get(domainKey)) : null;
  }

  private DomainValue findOwner(DomainRevision version) {
    return findOwner(version.getExpectedKeys());
  }

  private static boolean isActive(DomainValue owner) {
    return owner != null && !owner.isSuspended();
  }

  void checkAll() {
    DomainValue owner = findOwner(revision);
    if (isActive(served) && state.getZone(served.zoneId()).isHeld()) {
      check(served.equals(previouslyServed), "CompleteOwner", "%s is held in %s", served, state);
      long serial = before.getState(state.domain()).serial();
      check(state.serial() == serial, "HeldSerial", "%s", state);
    }
    if (state.withheldZoneId() == 0) {
      check(Objects.equals(served, owner), "RightOwner", "%s in %s", served, state);
      check(
          !isActive(owner)
              || (!hasAllChanges && owner.equals(previouslyServed))
              || hasNoReplacedName(owner.zoneId(), handovers.getFirst()),
          "CompleteOwner",
          "%s",
          state);
      return;
    }
    check(new DomainValue(state.withheldZoneId(), false).equals(owner), "RightOwner", "%s", state);
    check(
        state.getProgress(handovers.getFirst().change) != BuildState.IN_SYNC,
        "NoEarlyInSync",
        "%s",
        state);
    if (state.retainedZoneId() != 0
        || (isActive(served) && !revision.zones.containsKey(served.zoneId()))) {
      KeyRange range = EdgeKeys.getZoneRange(served.zoneId());
      check(
          served.equals(previouslyServed)
              && served.zoneId() == state.retainedZoneId()
              && keys.subMap(range.from(), range.to())
                  .equals(before.keys().subMap(range.from(), range.to())),
          "WholeRetainedZone",
          "%s",
          state);
    }
    long previousVersion = before.getState(state.domain()).version().number();
    if (served != null && !served.equals(previouslyServed)) {
      checkNewlyServedOwner(previousVersion);
    }
    if (hasAllChanges) {
      checkUnservedHandovers();
      checkFormerOwner();
      check(
          isActive(served)
              || !isActive(previouslyServed)
              || handovers.stream()
                  .anyMatch(
                      old -> old.version.number() > previousVersion && !isActive(findOwner(old))),
          "ContinuousService",
          "%s",
          state);
    }
    check(state.getZone(owner.zoneId()).isHeld(), "PromptActivation", "%s", state);
  }

  /**
   * Each key of a served former owner is of a version at which it still owned the domain, or older.
   */
  private void checkFormerOwner() {
    if (!isActive(served) || served.zoneId() == state.withheldZoneId()) {
      return;
    }
    List<DomainRevision> history =
        revision.listHistory().reversed().stream()
            .dropWhile(old -> !served.equals(findOwner(old)))
            .toList();
    for (NameKey name : HistoryGenerator.NAMES) {
      Bytes key = EdgeKeys.getNameKey(served.zoneId(), name);
      check(
          corruptKeys.contains(key)
              || history.stream()
                  .anyMatch(old -> Objects.equals(old.getExpectedKeys().get(key), keys.get(key))),
          "NoChangeOfFormerOwner",
          "name=%s in %s",
          name,
          state);
    }
  }

  /** The key changes only to an owner of {@code previousVersion} or a later version. */
  private void checkNewlyServedOwner(long previousVersion) {
    long firstVersion =
        handovers.stream()
            .mapToLong(old -> old.version.number())
            .filter(version -> version <= previousVersion)
            .findFirst()
            .orElse(0);
    List<DomainRevision> candidates =
        handovers.stream()
            .filter(old -> old.version.number() >= firstVersion && served.equals(findOwner(old)))
            .toList();
    check(!candidates.isEmpty(), "RightOwner", "newly served %s in %s", served, state);
    if (isActive(served)) {
      check(previousVersion > 0, "NoFormerOwnerInFirstBuild", "%s in %s", served, state);
      check(
          candidates.stream().anyMatch(old -> hasNoReplacedName(served.zoneId(), old)),
          "CompleteOwner",
          "newly served %s in %s",
          served,
          state);
    }
  }

  /** The key shows a former owner, and only activations that are reported as delayed follow it. */
  private void checkUnservedHandovers() {
    for (DomainRevision handover : handovers.subList(1, handovers.size())) {
      if (Objects.equals(findOwner(handover), served)) {
        return;
      }
      check(isActive(findOwner(handover)), "PromptSuspension", "%s in %s", served, state);
      check(
          state.getProgress(handover.change) != BuildState.IN_SYNC,
          "NoEarlyInSync",
          "%s",
          handover.change);
    }
    check(served == null, "RightOwner", "%s never owned %s", served, state);
  }

  /** Returns whether each name is of the activation's version or later, or was changed by hand. */
  private boolean hasNoReplacedName(long zoneId, DomainRevision activation) {
    List<DomainRevision> history = revision.listHistory();
    for (NameKey name : HistoryGenerator.NAMES) {
      Bytes key = EdgeKeys.getNameKey(zoneId, name);
      if (!corruptKeys.contains(key)
          && history.stream()
              .noneMatch(
                  old ->
                      isChangedByHand(old, key)
                          || (old.version.number() >= activation.version.number()
                              && Objects.equals(old.getExpectedKeys().get(key), keys.get(key))))) {
        return false;
      }
    }
    return true;
  }

  static boolean isChangedByHand(DomainRevision version, Bytes key) {
    return version.change != null
        && version.change.kind() == Change.Kind.REBUILD
        && !Objects.equals(
            version.getExpectedKeys().get(key), version.parent.getExpectedKeys().get(key));
  }
}
