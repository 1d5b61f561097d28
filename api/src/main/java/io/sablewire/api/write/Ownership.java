package io.sablewire.api.write;

import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import org.jspecify.annotations.Nullable;

/** The rules for a zone that becomes the owner of its domain. */
final class Ownership {
  private Ownership() {}

  /** Returns the zone of another account that loses names if {@code zone} becomes the owner. */
  static @Nullable ZoneRow findHiddenOwner(WorkingSet rows, Zone zone, String account) {
    return rows.getLiveZones(zone.domain()).stream()
        .filter(other -> other.zone().status().isOwner())
        .findAny()
        .or(() -> rows.findOwnerAbove(zone.domain()))
        .filter(owner -> !owner.account().equals(account))
        .orElse(null);
  }

  /** Marks the owner that {@code successor} replaces as moved. */
  static void displaceOwner(WorkingSet rows, ZoneRow successor) {
    for (ZoneRow other : rows.getLiveZones(successor.zone().domain())) {
      if (other.zone().status().isOwner()) {
        rows.putZone(
            other
                .withState(ZoneStatus.MOVED, other.zone().settings())
                .withVersion(successor.version()));
      }
    }
  }
}
