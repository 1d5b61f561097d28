package io.sablewire.api.write;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.Serials;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.OptionalLong;

/**
 * Chooses the SOA serial of each change: the zone's previous one plus 1, unless {@code soa_serial}
 * or the domain's former owner requires a newer one. See journal/serials.md.
 */
final class SerialPolicy {
  private SerialPolicy() {}

  /** Returns the serial of {@code zone} after {@code change}, which is not in {@code rows} yet. */
  static long computeSerial(WorkingSet rows, Zone zone, Change change) {
    ZoneRow previous = rows.findZone(zone.id());
    // Each version that a lost commit may have had may have taken a serial.
    long step = 1 + rows.getSkipCount(zone.domain());
    long serial =
        Serials.wrapNumber(
            previous == null ? change.version().number() : previous.zone().serial() + step);
    if (previous == null || change.settingNames().contains(Setting.SOA_SERIAL.toString())) {
      OptionalLong requested = findRequestedSerial(zone);
      // A file that keeps its serial must not look newer once the zone is 2^31 changes further.
      if (requested.isPresent()
          && (previous == null || !requested.equals(findRequestedSerial(previous.zone())))) {
        // A migrated serial may be 2^31 or more above a counter that started here.
        boolean isLocalCounter =
            previous == null
                || (findRequestedSerial(previous.zone()).isEmpty()
                    && serial <= change.version().number());
        serial =
            isLocalCounter
                ? Math.max(serial, requested.getAsLong())
                : Serials.selectNewer(serial, requested.getAsLong());
      }
    }
    if (zone.status().isOwner() && (previous == null || !previous.zone().status().isOwner())) {
      OptionalLong former = rows.findOwnerSerial(zone.domain());
      if (former.isPresent()) {
        serial = Serials.selectNewer(serial, former.getAsLong() + step);
      }
    }
    return serial;
  }

  /** Returns {@code row} at {@code version}, which follows the versions that a fork has lost. */
  static ZoneRow acceptFork(ZoneRow row, WriteRequest.AcceptHistory request, long version) {
    ZoneRow skipped = row.skipToVersion(version);
    long edgeSerial = request.edgeSerial() + version - request.edgeVersion().number();
    return row.zone().status().isOwner()
        ? skipped.withSerial(Serials.selectNewer(skipped.zone().serial(), edgeSerial))
        : skipped;
  }

  private static OptionalLong findRequestedSerial(Zone zone) {
    long serial = zone.settings().getValue(Setting.SOA_SERIAL, Setting.Input.NONE).longValue();
    return serial == 0 ? OptionalLong.empty() : OptionalLong.of(serial);
  }
}
