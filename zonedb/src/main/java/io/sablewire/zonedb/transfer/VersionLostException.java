package io.sablewire.zonedb.transfer;

import io.sablewire.core.model.Zone;

/** A {@link ZoneStream} cannot continue at its version. A new one may succeed. */
public final class VersionLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  VersionLostException(Zone zone, String reason) {
    super(
        "Cannot finish reading the zone %s at serial=%d: %s"
            .formatted(zone.domain(), zone.serial(), reason));
  }
}
