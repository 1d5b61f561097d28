package io.sablewire.core.store;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.ZoneStatus;

/**
 * An activation that the domain key does not show yet, because its zone is held.
 *
 * @param version the version since which {@code zoneId} has been active; 0 if unknown
 * @param firstUnservedVersion the domain key shows no change of ownership from this version on
 * @param retainedZoneId the served zone, if it was deleted or changed after it lost the domain. It
 *     keeps its keys as they are until then; 0 if none
 * @param isPreviousOwnerKnown the domain key, or its absence, is known to be what was served before
 *     the activation. False after a restore into an empty store, or after a failed build.
 */
public record PendingActivation(
    long zoneId,
    long version,
    long firstUnservedVersion,
    long retainedZoneId,
    boolean isPreviousOwnerKnown) {
  /**
   * Returns whether the zone is retained, or its last change is the unserved loss of the domain.
   */
  boolean defersZone(long id, long zoneVersion) {
    return id == retainedZoneId || zoneVersion == firstUnservedVersion;
  }

  boolean defersChange(Change change) {
    boolean mayChangeOwner =
        switch (change.kind()) {
          case UPDATE_STATUS, UNKNOWN -> true;
          case CREATE_ZONE -> change.status() == ZoneStatus.ACTIVE;
          case EDIT_RECORDS, UPDATE_SETTINGS, IMPORT, REBUILD, DELETE_ZONE -> false;
        };
    return change.zoneId() == zoneId
        || change.zoneId() == retainedZoneId
        || (mayChangeOwner && change.version().number() >= firstUnservedVersion);
  }
}
