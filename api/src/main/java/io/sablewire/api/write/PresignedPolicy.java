package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.stream.Stream;

/** Refuses the writes that would invalidate the signatures of a zone that is signed elsewhere. */
public final class PresignedPolicy {
  private PresignedPolicy() {}

  /** Refuses a write to some of the records of {@code zone}, if that is presigned. */
  public static void checkEditable(Zone zone) {
    if (DnssecRules.isPresigned(zone.settings())) {
      throw new WriteException(
          WriteException.Reason.CONFLICT,
          "%s is signed elsewhere, so its records, SOA and NS change only together: import the newly signed file with ?apex=import, or an unsigned file"
              .formatted(zone.domain()));
    }
  }

  static void checkResult(WriteRequest request, WorkingSet rows, WriteResult result) {
    ZoneRow row = result.row();
    if (row == null || row.isDeleted() || !DnssecRules.isPresigned(row.zone().settings())) {
      return;
    }
    Zone zone = row.zone();
    Kind kind = result.change().kind();
    if (kind == Kind.IMPORT || !result.change().settingNames().isEmpty()) {
      checkSettings(zone);
    }
    ZoneRow previous = rows.findZone(zone.id());
    // The dry run of an import is an update of the settings.
    boolean replacesZone =
        kind == Kind.IMPORT
            || result.change().settingNames().contains(Setting.PRESIGNED.toString());
    if (replacesZone
        || previous == null
        || request.guard().actor().via() == Actor.Interface.TRANSFER) {
      return;
    }
    if (kind == Kind.EDIT_RECORDS
        || zone.serial() != previous.zone().serial()
        || !ApexSettings.from(zone.settings())
            .equals(ApexSettings.from(previous.zone().settings()))) {
      checkEditable(zone);
    }
  }

  private static void checkSettings(Zone zone) {
    ZoneSettings settings = zone.settings();
    Setting conflict = null;
    if (settings.getValue(Setting.MIN_TTL, Setting.Input.QUERY).intValue() > 0) {
      conflict = Setting.MIN_TTL;
    } else if (settings.getValue(Setting.FLATTEN_CNAMES, Setting.Input.QUERY).booleanValue()) {
      conflict = Setting.FLATTEN_CNAMES;
    } else if (KeySet.find(settings) != null) {
      conflict = Setting.DNSSEC;
    }
    if (conflict != null) {
      throw new InvalidInputException(
          "%s cannot both be signed elsewhere and have the setting %s, whose answers its signatures do not cover"
              .formatted(zone.domain(), conflict));
    }
  }

  /** Returns the settings that an import with {@code round} writes to {@code live}. */
  static ObjectNode resolveImportPatch(Zone live, JobCommit.LastRound round) {
    ObjectNode patch = round.settings();
    if (patch.path(Setting.PRESIGNED.toString()).asBoolean()) {
      if (round.summary().keptEditCount() > 0
          || !round.summary().keptSettings().isEmpty()
          || round.summary().conflictCount() > 0) {
        throw new WriteException(
            WriteException.Reason.CONFLICT,
            "%s was edited during the import, and the file's signatures do not cover the edits. Nothing changed; upload the zone file again"
                .formatted(live.domain()));
      }
      return patch;
    }
    return clearPresigned(live.settings(), patch);
  }

  /**
   * A point lacks {@code presigned} only if its zone was unsigned. An IXFR may have set it since.
   */
  static ObjectNode resolveUndoPatch(ZoneSettings live, ObjectNode patch) {
    return patch.has(Setting.PRESIGNED.toString()) ? patch : clearPresigned(live, patch);
  }

  private static ObjectNode clearPresigned(ZoneSettings live, ObjectNode patch) {
    if (!DnssecRules.isPresigned(live)) {
      return patch;
    }
    // Naming the apex settings puts their signed values into the rollback point.
    ObjectNode resolved = live.toStoredJson();
    resolved.retain(
        Stream.of(Setting.values())
            .filter(
                setting ->
                    setting.getInput() == Setting.Input.APEX || setting == Setting.SOA_SERIAL)
            .map(Setting::toString)
            .toList());
    resolved.setAll(patch);
    return resolved.putNull(Setting.PRESIGNED.toString());
  }
}
