package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.List;

/** Keeps the records and the apex of a secondary zone for its transfers to write. */
public final class SecondaryPolicy {
  public static final String READ_ONLY_PREFIX =
      "A secondary zone's records, SOA and NS are read-only";

  private SecondaryPolicy() {}

  /** Refuses a client's write to the records of {@code zone}, if that is a secondary. */
  public static void checkWritable(Zone zone) {
    if (SecondarySettings.isSecondary(zone.settings())) {
      throw new WriteException(
          WriteException.Reason.CONFLICT,
          "%s: change them on the primary of %s, or remove its primaries"
              .formatted(READ_ONLY_PREFIX, zone.domain()));
    }
  }

  static void checkResult(WriteRequest request, WorkingSet rows, WriteResult result) {
    ZoneRow row = result.row();
    if (row == null
        || !SecondarySettings.isSecondary(row.zone().settings())
        || request.guard().actor().via() == Actor.Interface.TRANSFER) {
      return;
    }
    Kind kind = result.change().kind();
    ZoneRow previous = rows.findZone(row.zone().id());
    if (kind == Kind.EDIT_RECORDS
        || kind == Kind.IMPORT
        || (previous != null && !hasSameApex(previous.zone().settings(), row.zone().settings()))) {
      checkWritable(row.zone());
    }
  }

  private static boolean hasSameApex(ZoneSettings before, ZoneSettings after) {
    return ApexSettings.from(before).equals(ApexSettings.from(after))
        && before.getValue(Setting.SOA_SERIAL, Setting.Input.NONE).longValue()
            == after.getValue(Setting.SOA_SERIAL, Setting.Input.NONE).longValue();
  }

  /**
   * Returns {@code patch} without what a rollback point has of the zone's transfers. The restored
   * records are not the primary's, so a secondary zone needs an AXFR.
   */
  static ObjectNode resolveUndoPatch(ZoneSettings stored, ObjectNode patch) {
    patch.remove(List.of(Setting.TRANSFER_LOADED.toString(), Setting.TRANSFER_EXPIRED.toString()));
    return SecondarySettings.isSecondary(stored)
        ? patch.putNull(Setting.TRANSFER_LOADED.toString())
        : patch;
  }
}
