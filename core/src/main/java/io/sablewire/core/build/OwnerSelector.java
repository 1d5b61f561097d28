package io.sablewire.core.build;

import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.PendingActivation;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the domain key by replaying the changes of ownership since the stored state. The key
 * shows the newest of them that can be served: a suspension or the loss of the owner always, and an
 * activation unless its zone is held. The result therefore does not depend on which changes one
 * build merges.
 *
 * <p>A domain's first build in a store serves no former owner, because an earlier store may have
 * served its successor. Neither does a build without a complete chain of changes, because the
 * stored activation may belong to an abandoned history.
 */
final class OwnerSelector {
  private static final long NO_VERSION = Long.MAX_VALUE;

  private final DomainValue currentOwner;
  private final LongPredicate isZoneCurrent;
  private final boolean isFirstBuild;
  private final boolean canServeFormerOwner;
  private boolean isPreviousOwnerKnown;
  // The database's owner since ownerVersion, and the value of the domain key.
  private @Nullable DomainValue owner;
  private @Nullable DomainValue served;
  private long ownerVersion;
  private boolean isWaiting;
  private long replayedVersion;
  private long firstUnservedVersion = NO_VERSION;

  OwnerSelector(
      DomainState state,
      @Nullable Bytes storedKey,
      DomainValue currentOwner,
      boolean hasCompleteChain,
      LongPredicate isZoneCurrent) {
    this.currentOwner = currentOwner;
    this.isZoneCurrent = isZoneCurrent;
    replayedVersion = state.version().number();
    served = decodeStoredKey(state, storedKey);
    owner = served;
    PendingActivation pending = state.activation();
    isFirstBuild = replayedVersion == 0;
    isPreviousOwnerKnown = !state.isOwnerUnknown() && (!isFirstBuild || hasCompleteChain);
    canServeFormerOwner = !isFirstBuild && hasCompleteChain;
    if (pending != null) {
      firstUnservedVersion = pending.firstUnservedVersion();
      setOwner(
          new DomainValue(pending.zoneId(), false),
          pending.version() == 0 ? replayedVersion : pending.version());
    }
  }

  /** Returns null for a corrupt value. A suspension needs no keys of its zone. */
  private static @Nullable DomainValue decodeStoredKey(DomainState state, @Nullable Bytes stored) {
    if (stored == null || stored.length() != DomainValue.ENCODED_BYTES) {
      return null;
    }
    DomainValue value = DomainValue.decode(stored);
    return value.isSuspended() || state.builtZoneIds().contains(value.zoneId()) ? value : null;
  }

  void replayChange(Change change) {
    long version = change.version().number();
    skipVersionsThrough(version - 1);
    replayedVersion = version;
    if (isFirstBuild && change.isRestore()) {
      isPreviousOwnerKnown = false;
    }
    if (change.kind() != Change.Kind.CREATE_ZONE
        && change.kind() != Change.Kind.UPDATE_STATUS
        && change.kind() != Change.Kind.DELETE_ZONE) {
      return;
    }
    ZoneStatus status = change.status();
    boolean isUnknownUpdate = status == null && change.kind() == Change.Kind.UPDATE_STATUS;
    if (status != null && status.isOwner()) {
      changeOwner(new DomainValue(change.zoneId(), status == ZoneStatus.SUSPENDED), version);
    } else if (isUnknownUpdate && change.zoneId() == currentOwner.zoneId()) {
      changeOwner(currentOwner, version);
    } else if (owner != null && owner.zoneId() == change.zoneId()) {
      changeOwner(null, version);
    } else if (isUnknownUpdate) {
      markUnserved(version);
    }
  }

  /** Ends the replay. An activation that no change showed is taken to be as late as possible. */
  void finishReplay(long version) {
    skipVersionsThrough(version);
    changeOwner(currentOwner, version);
  }

  private void skipVersionsThrough(long version) {
    if (version > replayedVersion) {
      markUnserved(replayedVersion + 1);
    }
  }

  private void changeOwner(@Nullable DomainValue next, long version) {
    if (!Objects.equals(next, owner)) {
      setOwner(next, version);
    }
  }

  private void setOwner(@Nullable DomainValue next, long version) {
    owner = next;
    ownerVersion = version;
    isWaiting =
        next != null
            && !next.isSuspended()
            && ((!canServeFormerOwner && !next.equals(currentOwner))
                || !isZoneCurrent.test(next.zoneId()));
    if (isWaiting) {
      markUnserved(version);
    } else {
      served = next;
      firstUnservedVersion = NO_VERSION;
    }
  }

  private void markUnserved(long version) {
    firstUnservedVersion = Math.min(firstUnservedVersion, version);
  }

  @Nullable Bytes getDomainKey() {
    return served == null ? null : served.encode();
  }

  /** Returns the zone that the key serves while another's activation waits; 0 if none. */
  long getFormerZoneId() {
    return owner == null
            || served == null
            || served.isSuspended()
            || served.zoneId() == owner.zoneId()
        ? 0
        : served.zoneId();
  }

  long getFirstUnservedVersion() {
    return firstUnservedVersion;
  }

  @Nullable PendingActivation getPendingActivation(boolean retainsFormerZone) {
    if (owner == null || !isWaiting) {
      return null;
    }
    return new PendingActivation(
        owner.zoneId(),
        ownerVersion,
        firstUnservedVersion,
        retainsFormerZone ? getFormerZoneId() : 0,
        isPreviousOwnerKnown);
  }
}
