package io.sablewire.core.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the edge store records about a domain, atomically with its keys. It is never deleted.
 *
 * @param batchId the unique id of the last accepted batch; 0 before the first
 * @param sequence the number of accepted batches
 * @param builtZoneIds the zones that have keys, ascending
 * @param withheldZoneId the owner that the domain key switches to when its open work ends; 0 if
 *     none
 */
public record DomainState(
    DnsName domain,
    DomainVersion version,
    long batchId,
    long sequence,
    int keyFormatVersion,
    List<Long> builtZoneIds,
    List<Sweep> sweeps,
    long withheldZoneId,
    @Nullable SplitBuild splitBuild,
    @Nullable Failure failure) {
  public DomainState {
    builtZoneIds = List.copyOf(builtZoneIds);
    sweeps = List.copyOf(sweeps);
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
        0,
        null,
        null);
  }

  /** Returns whether the owner of the domain's partition must continue work without an event. */
  public boolean hasOpenWork() {
    return !sweeps.isEmpty() || splitBuild != null || failure != null;
  }

  /**
   * Returns whether the absence of the domain key does not prove that the domain has no owner: no
   * build has completed, or one that withholds the owner has failed.
   */
  public boolean isOwnerUnknown() {
    if (withheldZoneId == 0) {
      return failure != null && version.number() == 0;
    }
    return failure != null
        || (splitBuild != null && splitBuild.afterVersion() == 0)
        || findSweep(withheldZoneId).filter(sweep -> sweep.build().fromVersion() == 0).isPresent();
  }

  public Optional<Sweep> findSweep(long zoneId) {
    return sweeps.stream().filter(sweep -> sweep.zoneId() == zoneId).findAny();
  }

  /** Returns the build state of a zone whose last change is {@code zoneVersion}. */
  public BuildState getZoneProgress(long zoneId, long zoneVersion) {
    if (failure != null) {
      return BuildState.FAILED;
    }
    if (splitBuild != null || findSweep(zoneId).isPresent()) {
      return BuildState.DELAYED;
    }
    return version.number() < zoneVersion ? BuildState.PENDING : BuildState.IN_SYNC;
  }

  /** Returns whether a node with this state serves {@code change}. */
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

  private boolean isDeferred(Change change) {
    long number = change.version().number();
    if (splitBuild != null
        && number > splitBuild.afterVersion()
        && number <= splitBuild.toVersion()) {
      return true;
    }
    Sweep sweep = findSweep(change.zoneId()).orElse(null);
    if (withheldZoneId == change.zoneId()) {
      return true;
    }
    if (sweep != null && number <= sweep.unlistedVersion()) {
      return true;
    }
    return sweep != null
        && number >= sweep.pass().firstVersion()
        && BuildPlanner.TARGETED.classifyChange(change).kind() == ScopeKind.FULL;
  }
}
