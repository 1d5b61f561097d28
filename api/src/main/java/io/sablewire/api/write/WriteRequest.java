package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.overload.Flow;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One atomic write to one domain. A {@code settings} component is a patch that {@code
 * ZoneSettings.validatePatch} returned; it may be empty.
 */
public sealed interface WriteRequest {
  RetryGuard guard();

  Flow getFlow();

  /** Returns whether the client is known to have stopped waiting for the reply. */
  default boolean hasClientLeft() {
    return false;
  }

  /** Returns whether the request may give its domain another owner, or leave it without one. */
  default boolean mayChangeOwner() {
    return false;
  }

  /**
   * Returns whether the request sets an owner's status, and must not take another account's names.
   */
  default boolean isUnconfirmedActivation() {
    return false;
  }

  /** Returns whether the request may give a zone the records of another generation. */
  default boolean replacesGeneration() {
    return false;
  }

  /** A write to an existing zone. */
  sealed interface ZoneWrite extends WriteRequest {
    ZoneTarget target();

    @Override
    default RetryGuard guard() {
      return target().guard();
    }

    @Override
    default Flow getFlow() {
      return new Flow(
          Objects.requireNonNullElse(target().account(), Flow.OPERATOR), target().zoneId());
    }

    @Override
    default boolean hasClientLeft() {
      return target().isAbandoned().getAsBoolean();
    }
  }

  /** A write that is addressed by domain name. */
  sealed interface DomainWrite extends WriteRequest {
    DnsName domain();
  }

  /**
   * Creates a zone. If {@code status} makes it the owner, the previous owner becomes moved, which
   * needs {@code allowsTakeover}.
   */
  record CreateZone(
      DnsName domain,
      String account,
      ZoneStatus status,
      ObjectNode settings,
      boolean allowsTakeover,
      RetryGuard guard,
      BooleanSupplier isAbandoned)
      implements DomainWrite {
    public CreateZone(
        DnsName domain,
        String account,
        ZoneStatus status,
        ObjectNode settings,
        boolean allowsTakeover,
        RetryGuard guard) {
      this(domain, account, status, settings, allowsTakeover, guard, () -> false);
    }

    public CreateZone(DnsName domain, String account, ZoneStatus status, ObjectNode settings) {
      this(domain, account, status, settings, false, RetryGuard.NONE);
    }

    @Override
    public Flow getFlow() {
      return new Flow(account, domain);
    }

    @Override
    public boolean hasClientLeft() {
      return isAbandoned.getAsBoolean();
    }

    @Override
    public boolean mayChangeOwner() {
      return status.isOwner();
    }

    @Override
    public boolean isUnconfirmedActivation() {
      return status.isOwner() && !allowsTakeover;
    }
  }

  /** Overrides a forked history: raises the version above {@code edgeVersion} and rebuilds. */
  record AcceptHistory(DnsName domain, DomainVersion edgeVersion, long edgeSerial, RetryGuard guard)
      implements DomainWrite {
    public AcceptHistory(DnsName domain, DomainVersion edgeVersion) {
      this(domain, edgeVersion, edgeVersion.number(), RetryGuard.NONE);
    }

    @Override
    public Flow getFlow() {
      return new Flow(Flow.OPERATOR, domain);
    }
  }

  /** Patches the settings, and sets the status unless it is null. */
  record UpdateZone(
      ZoneTarget target, @Nullable ZoneStatus status, ObjectNode settings, boolean allowsTakeover)
      implements ZoneWrite {
    public UpdateZone(ZoneTarget target, @Nullable ZoneStatus status, ObjectNode settings) {
      this(target, status, settings, false);
    }

    @Override
    public boolean mayChangeOwner() {
      return status != null;
    }

    @Override
    public boolean isUnconfirmedActivation() {
      return status != null && status.isOwner() && !allowsTakeover;
    }
  }

  /** Deletes a zone and retires its generation. */
  record DeleteZone(ZoneTarget target) implements ZoneWrite {
    @Override
    public boolean mayChangeOwner() {
      return true;
    }
  }

  /** Requests a full build. */
  record Rebuild(ZoneTarget target) implements ZoneWrite {}

  /**
   * Makes an {@code importing} row of {@code detached_generations} the zone's live generation.
   *
   * @param job null if the write has none, which is refused while the zone has one
   */
  record SwitchGeneration(
      ZoneTarget target,
      long generation,
      long rrsetCount,
      ObjectNode settings,
      @Nullable JobCommit job,
      @Nullable ImportDifferences differences)
      implements ZoneWrite {
    /** The generation of an import that changes no record. It makes no rollback point. */
    public static final long SAME_GENERATION = 0;

    public SwitchGeneration(
        ZoneTarget target,
        long generation,
        long rrsetCount,
        ObjectNode settings,
        @Nullable JobCommit job) {
      this(target, generation, rrsetCount, settings, job, null);
    }

    public SwitchGeneration(
        ZoneTarget target, long generation, long rrsetCount, ObjectNode settings) {
      this(target, generation, rrsetCount, settings, null);
    }

    /** Without its differences, the history neither lists nor counts the import's RRsets. */
    public SwitchGeneration withDifferences(@Nullable ImportDifferences newDifferences) {
      return new SwitchGeneration(target, generation, rrsetCount, settings, job, newDifferences);
    }

    boolean replacesRecords() {
      return generation != SAME_GENERATION;
    }

    @Override
    public boolean replacesGeneration() {
      return true;
    }
  }

  /**
   * Makes the zone's rollback point of {@code version} its live generation.
   *
   * @param skipsRecordIds whether ids, comments and tags are not restored
   * @param job as in {@link SwitchGeneration}
   * @param isScannedForAlias whether the point is known to have no ALIAS; see {@link AliasPolicy}
   */
  record RollBack(
      ZoneTarget target,
      long version,
      boolean skipsRecordIds,
      @Nullable JobCommit job,
      boolean isScannedForAlias)
      implements ZoneWrite {
    public RollBack(
        ZoneTarget target, long version, boolean skipsRecordIds, @Nullable JobCommit job) {
      this(target, version, skipsRecordIds, job, false);
    }

    public RollBack(ZoneTarget target, long version, boolean skipsRecordIds) {
      this(target, version, skipsRecordIds, null);
    }

    public RollBack(ZoneTarget target, long version) {
      this(target, version, false);
    }

    @Override
    public boolean replacesGeneration() {
      return true;
    }
  }

  /**
   * Creates a successor of the deleted zone {@code target} from its rollback point of {@code
   * version}.
   *
   * @param restoresStatus whether a former owner becomes one again, unless that is a takeover
   * @param skipsRecordIds whether ids, comments and tags stay with the deleted zone
   * @param isScannedForAlias as in {@link RollBack}
   */
  record RestoreZone(
      ZoneTarget target,
      DnsName domain,
      long version,
      boolean restoresStatus,
      boolean skipsRecordIds,
      boolean isScannedForAlias)
      implements ZoneWrite {
    public RestoreZone(
        ZoneTarget target,
        DnsName domain,
        long version,
        boolean restoresStatus,
        boolean skipsRecordIds) {
      this(target, domain, version, restoresStatus, skipsRecordIds, false);
    }

    public RestoreZone(ZoneTarget target, DnsName domain, long version, boolean restoresStatus) {
      this(target, domain, version, restoresStatus, false);
    }

    @Override
    public boolean mayChangeOwner() {
      return restoresStatus;
    }

    @Override
    public boolean isUnconfirmedActivation() {
      return restoresStatus;
    }

    @Override
    public boolean replacesGeneration() {
      return true;
    }
  }

  /**
   * Gives the zone the records of {@code version} by an edit.
   *
   * @param changes what has changed from {@code version} to {@code comparedVersion}
   * @param size the zone's size at {@code version}; null if a mass deletion is confirmed
   */
  record Revert(
      ZoneTarget target,
      DnsName domain,
      long version,
      long comparedVersion,
      List<RRsetChange> changes,
      @Nullable Size size)
      implements ZoneWrite {
    /** Unless it {@code isExact}, {@code rrsetCount} is a lower bound. */
    public record Size(long rrsetCount, boolean isExact) {}
  }

  /** Replaces or deletes whole RRsets. Each name and type may appear once. */
  record PatchRRsets(ZoneTarget target, List<RRsetPatch> patches) implements ZoneWrite {}

  /**
   * The new content of one RRset; a null {@code rrset} deletes it.
   *
   * @param keepsTtl whether an existing RRset keeps its TTL
   * @param keepsRecords whether the records of an existing RRset stay beside the new ones
   */
  record RRsetPatch(
      DnsName name, int type, @Nullable RRset rrset, boolean keepsTtl, boolean keepsRecords) {
    public RRsetPatch(DnsName name, int type, @Nullable RRset rrset) {
      this(name, type, rrset, false, false);
    }

    /** Modifies {@code rrsetsByType}, the RRsets at {@code name}. */
    public void applyTo(Map<Integer, RRset> rrsetsByType) {
      if (rrset == null) {
        rrsetsByType.remove(type);
      } else {
        rrsetsByType.merge(type, rrset, this::mergeRRsets);
      }
    }

    RRset mergeRRsets(RRset stored, RRset given) {
      int ttl = keepsTtl ? stored.ttl() : given.ttl();
      return keepsRecords
          ? new RRset(
              type, ttl, Stream.concat(stored.rdata().stream(), given.rdata().stream()).toList())
          : new RRset(type, ttl, given.encodedRdata());
    }
  }

  /**
   * Reads {@code names} and lets {@code editor} modify them, under the domain lock.
   *
   * @param requestBytes the size of the data that {@code editor} holds, for admission control
   */
  record EditNames(ZoneTarget target, Set<DnsName> names, int requestBytes, NameEditor editor)
      implements ZoneWrite {}

  /**
   * As {@link EditNames}, and patches the apex settings of a secondary zone in the same version.
   */
  record ApplyIxfr(
      ZoneTarget target,
      DnsName domain,
      Set<DnsName> names,
      int requestBytes,
      NameEditor editor,
      ObjectNode settings)
      implements ZoneWrite {}

  /**
   * Validates {@code request} against the current rows and returns its result without saving it.
   */
  record DryRun(ZoneWrite request) implements ZoneWrite {
    @Override
    public ZoneTarget target() {
      return request.target();
    }
  }
}
