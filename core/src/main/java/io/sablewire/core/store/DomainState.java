package io.sablewire.core.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Serials;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the edge store records about a domain, atomically with its keys. It is never deleted.
 *
 * @param batchId the unique id of the last accepted batch; 0 before the first
 * @param sequence the number of accepted batches
 * @param builtZoneIds the zones that have keys, ascending
 * @param serial the SOA serial of the zone that the domain key serves, or served last
 */
public record DomainState(
    DnsName domain,
    DomainVersion version,
    long batchId,
    long sequence,
    int keyFormatVersion,
    List<Long> builtZoneIds,
    List<Sweep> sweeps,
    @Nullable PendingActivation activation,
    @Nullable SplitBuild splitBuild,
    @Nullable Failure failure,
    List<UndoLog> undoLogs,
    long serial) {
  /**
   * The {@code keyFormatVersion} while a zone is retained. A builder that knows no retention drops
   * it from the state, and the unknown format makes it rebuild the zone's skipped changes.
   */
  public static final int RETENTION_FORMAT_VERSION = 0x10000 | EdgeKeys.FORMAT_VERSION;

  public DomainState {
    builtZoneIds = List.copyOf(builtZoneIds);
    sweeps = List.copyOf(sweeps);
    undoLogs = List.copyOf(undoLogs);
    serial = Serials.wrapNumber(serial);
  }

  /** Creates a state without undo logs, whose serial is its version. */
  public DomainState(
      DnsName domain,
      DomainVersion version,
      long batchId,
      long sequence,
      int keyFormatVersion,
      List<Long> builtZoneIds,
      List<Sweep> sweeps,
      @Nullable PendingActivation activation,
      @Nullable SplitBuild splitBuild,
      @Nullable Failure failure) {
    this(
        domain,
        version,
        batchId,
        sequence,
        keyFormatVersion,
        builtZoneIds,
        sweeps,
        activation,
        splitBuild,
        failure,
        List.of(),
        version.number());
  }

  /** Returns the state of a domain that has no accepted batch. */
  public static DomainState createEmpty(DnsName domain) {
    return new DomainState(
        domain,
        DomainVersion.INITIAL,
        0,
        0,
        EdgeKeys.FORMAT_VERSION,
        List.of(),
        List.of(),
        null,
        null,
        null);
  }

  public boolean hasCurrentKeyFormat() {
    return keyFormatVersion == EdgeKeys.FORMAT_VERSION
        || (keyFormatVersion == RETENTION_FORMAT_VERSION && retainedZoneId() != 0);
  }

  /** Returns whether the owner of the domain's partition must continue work without an event. */
  public boolean hasOpenWork() {
    return !sweeps.isEmpty() || splitBuild != null || failure != null;
  }

  /**
   * Returns whether the absence of the domain key does not prove that the domain has no owner: no
   * build has completed and the domain may not be new, or one that withholds the owner has failed.
   */
  public boolean isOwnerUnknown() {
    if (activation == null) {
      return failure != null && version.number() == 0;
    }
    if (failure != null || activation.isPreviousOwnerKnown()) {
      return failure != null;
    }
    return (splitBuild != null && splitBuild.afterVersion() == 0)
        || findSweep(activation.zoneId())
            .filter(sweep -> sweep.build().fromVersion() == 0)
            .isPresent();
  }

  /** Returns the active zone that the domain key does not serve yet; 0 if none. */
  public long withheldZoneId() {
    return activation == null ? 0 : activation.zoneId();
  }

  /** See {@link PendingActivation#retainedZoneId}. */
  public long retainedZoneId() {
    return activation == null ? 0 : activation.retainedZoneId();
  }

  public Optional<Sweep> findSweep(long zoneId) {
    return sweeps.stream().filter(sweep -> sweep.zoneId() == zoneId).findAny();
  }

  /** Returns whether the zone has an open sweep or is part of a split build. */
  public boolean isDelayed(long zoneId) {
    return findSweep(zoneId).isPresent() || isSplit(zoneId);
  }

  /** Returns whether the zone's keys are of no version, so that none of them may be served. */
  public boolean isIncomplete(long zoneId) {
    return isSplit(zoneId) || findSweep(zoneId).filter(Sweep::hasImport).isPresent();
  }

  public Optional<UndoLog> findUndoLog(long zoneId) {
    return undoLogs.stream().filter(log -> log.zoneId() == zoneId).findAny();
  }

  public boolean isSplit(long zoneId) {
    return splitBuild != null && splitBuild.findRange(zoneId).isPresent();
  }

  /** Returns the build state of a zone whose last change is {@code zoneVersion}. */
  public BuildState getZoneProgress(long zoneId, long zoneVersion) {
    if (failure != null) {
      return BuildState.FAILED;
    }
    if (isDelayed(zoneId) || (activation != null && activation.defersZone(zoneId, zoneVersion))) {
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

  /** DNS serves the base of an undo log until the split build has written all names of the zone. */
  private boolean isDeferredBySplitBuild(Change change) {
    if (splitBuild == null) {
      return false;
    }
    long number = change.version().number();
    return splitBuild.defersChange(change)
        || (splitBuild
                .findRange(change.zoneId())
                .filter(range -> number <= range.lastVersion())
                .isPresent()
            && findUndoLog(change.zoneId())
                .map(log -> log.layers().getFirst())
                .filter(layer -> layer.isSplit() && layer.firstVersion() <= number)
                .isPresent());
  }

  private boolean isDeferred(Change change) {
    long number = change.version().number();
    if (isDeferredBySplitBuild(change) || (activation != null && activation.defersChange(change))) {
      return true;
    }
    Sweep sweep = findSweep(change.zoneId()).orElse(null);

    if (sweep != null && number <= sweep.unlistedVersion()) {
      return true;
    }
    if (sweep != null && change.kind() == Change.Kind.CREATE_ZONE) {
      // A new zone is empty, so the sweep of a later import does not concern its creation.
      return sweep.hasImportThrough(number) && number >= sweep.pass().firstVersion();
    }
    return sweep != null
        && (number >= sweep.pass().firstVersion()
            || findUndoLog(change.zoneId()).filter(log -> log.precedesImport(number)).isPresent())
        && BuildPlanner.TARGETED.classifyChange(change).kind() == ScopeKind.FULL;
  }
}
