package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ALIAS out of a zone with {@code notify_targets}. No index finds an ALIAS, so scans run
 * before the transaction, and these checks under the domain lock. Their results travel in members
 * of a settings patch, which no client can send and which are never stored.
 */
public final class AliasPolicy {
  /** In an update's patch: a version of the domain at which the zone had no ALIAS, or -1. */
  public static final String SCANNED_VERSION_MEMBER = "alias_scanned_version";

  /** In the patch of a generation switch: present if the new generation has an ALIAS. */
  public static final String HAS_ALIAS_MEMBER = "has_alias";

  /** A rollback's generation must be scanned first. Nothing was changed. */
  public static final class UnscannedException extends RuntimeException {
    private final transient Zone restoredZone;

    private UnscannedException(Zone restoredZone) {
      super(null, null, false, false);
      this.restoredZone = restoredZone;
    }

    public Zone getRestoredZone() {
      return restoredZone;
    }
  }

  private AliasPolicy() {}

  public static WriteException createAliasError(DnsName name) {
    return new WriteException(
        Reason.INVALID,
        "The zone would have notify_targets and an ALIAS at %s, and a zone with an ALIAS cannot be transferred"
            .formatted(name));
  }

  static boolean hasNotifyTargets(Zone zone) {
    return !zone.settings().getValue(Setting.NOTIFY_TARGETS, Setting.Input.NONE).isEmpty();
  }

  /** {@code changes} are those since the scan; null if the history does not list them all. */
  static void checkChangesSinceScan(Zone zone, @Nullable NetChanges changes) {
    if (changes == null) {
      throw new WriteException(
          Reason.OVERLOADED,
          "Cannot set notify_targets: the check of %s for an ALIAS has failed or is outdated; retry later"
              .formatted(zone.domain()));
    }
    for (RRsetChange change : changes.getAll()) {
      if (change.type() == RecordTypes.ALIAS && change.after() != null) {
        throw createAliasError(zone.domain().resolve(change.name()));
      }
    }
  }

  static void checkSwitch(Zone zone, ObjectNode patch) {
    if (patch.has(HAS_ALIAS_MEMBER) && hasNotifyTargets(zone)) {
      throw new WriteException(
          Reason.INVALID,
          "The new records have an ALIAS, but the zone has notify_targets, and a zone with an ALIAS cannot be transferred");
    }
  }

  /** {@code restoredZone} has the rollback point's generation. */
  static void checkRollback(Zone restoredZone, boolean isScanned) {
    if (!isScanned && hasNotifyTargets(restoredZone)) {
      throw new UnscannedException(restoredZone);
    }
  }
}
