package io.sablewire.core.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Serials;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the edge store records about a domain, atomically with its keys. It is never deleted.
 *
 * @param batchId the unique id of the last accepted batch; 0 before the first
 * @param sequence the number of accepted batches
 * @param builtZoneIds the zones that have keys or are held, ascending
 * @param zones the states of those whose state is not the default, by ascending id
 * @param serial the SOA serial of the zone that the domain key serves, or served last
 */
public record DomainState(
    DnsName domain,
    DomainVersion version,
    long batchId,
    long sequence,
    int keyFormatVersion,
    List<Long> builtZoneIds,
    List<ZoneState> zones,
    @Nullable PendingActivation activation,
    @Nullable Failure failure,
    long serial) {
  public DomainState {
    builtZoneIds = List.copyOf(builtZoneIds);
    zones = List.copyOf(zones);
    serial = Serials.wrapNumber(serial);
  }

  /** Returns the state of a domain that has no accepted batch. */
  public static DomainState createEmpty(DnsName domain) {
    return create(domain, DomainVersion.INITIAL, 0, 0, List.of());
  }

  /** Returns a state without open work or images, whose serial is its version. */
  public static DomainState create(
      DnsName domain, DomainVersion version, long batchId, long sequence, List<Long> zoneIds) {
    return new DomainState(
        domain,
        version,
        batchId,
        sequence,
        EdgeKeys.FORMAT_VERSION,
        zoneIds,
        List.of(),
        null,
        null,
        version.number());
  }

  public ZoneState getZone(long zoneId) {
    for (ZoneState zone : zones) {
      if (zone.zoneId() == zoneId) {
        return zone;
      }
    }
    return ZoneState.createDefault(zoneId);
  }

  /** Returns whether the owner of the domain's partition must continue work without an event. */
  public boolean hasOpenWork() {
    return failure != null || (!zones.isEmpty() && zones.stream().anyMatch(ZoneState::hasOpenWork));
  }

  /** Returns whether the keys of all zones equal a full rebuild at {@link #version}. */
  public boolean isSettled() {
    return failure == null && zones.stream().noneMatch(ZoneState::isDelayed);
  }

  /**
   * Returns whether the absence of the domain key does not prove that the domain has no owner: no
   * build has completed and the domain may not be new, or one that withholds the owner has failed.
   */
  public boolean isOwnerUnknown() {
    if (activation == null) {
      return failure != null && version.number() == 0;
    }
    return failure != null
        || (!activation.isPreviousOwnerKnown() && isIncomplete(activation.zoneId()));
  }

  /** Returns the active zone that the domain key does not serve yet; 0 if none. */
  public long withheldZoneId() {
    return activation == null ? 0 : activation.zoneId();
  }

  /** See {@link PendingActivation#retainedZoneId}. */
  public long retainedZoneId() {
    return activation == null ? 0 : activation.retainedZoneId();
  }

  /** Returns whether the zone's keys are of no version, so that none of them may be served. */
  public boolean isIncomplete(long zoneId) {
    return getZone(zoneId).sync() instanceof ZoneSync.Held held && !held.isComplete();
  }

  /** Returns the build state of a zone whose last change is {@code zoneVersion}. */
  public BuildState getZoneProgress(long zoneId, long zoneVersion) {
    if (failure != null) {
      return BuildState.FAILED;
    }
    if (getZone(zoneId).isDelayed()
        || (activation != null && activation.defersZone(zoneId, zoneVersion))) {
      return BuildState.DELAYED;
    }
    return version.number() < zoneVersion ? BuildState.PENDING : BuildState.IN_SYNC;
  }

  /**
   * Returns whether a node with this state serves {@code change}. A higher version covers the
   * change only if both are in the same history, which the caller must check in the database.
   */
  public BuildState getProgress(Change change) {
    long number = change.version().number();
    BuildState progress;
    if (version.number() < number
        || (version.number() == number && !version.equals(change.version()))) {
      progress = BuildState.PENDING;
    } else if (isDeferred(change)) {
      progress = BuildState.DELAYED;
    } else {
      return failure != null && failure.isFork() ? BuildState.FAILED : BuildState.IN_SYNC;
    }
    return failure == null ? progress : BuildState.FAILED;
  }

  /** Like {@link #getProgress(Change)}, with that check. */
  public BuildState getProvenProgress(Change change, BooleanSupplier isInSameHistory) {
    BuildState progress = getProgress(change);
    return progress == BuildState.IN_SYNC && !isInSameHistory.getAsBoolean()
        ? BuildState.PENDING
        : progress;
  }

  private boolean isDeferred(Change change) {
    if (activation != null && activation.defersChange(change)) {
      return true;
    }
    long number = change.version().number();
    return switch (getZone(change.zoneId()).sync()) {
      case ZoneSync.Current _ -> false;
      case ZoneSync.Unverified unverified ->
          number >= unverified.firstVersion()
              && BuildPlanner.TARGETED.classifyChange(change).kind() == ScopeKind.FULL;
      case ZoneSync.Held held -> number >= held.firstVersion() && change.altersContent();
    };
  }
}
