package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;

/** Creates a zone, and its domain if that is new. */
final class CreateZoneOperation extends WriteOperation<CreateZone> {
  CreateZoneOperation(CreateZone request) {
    super(request);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    for (ZoneRow other : rows.getLiveZones(request.domain())) {
      if (other.account().equals(request.account())) {
        throw new WriteException(
            Reason.CONFLICT,
            "Account '%s' already has the zone %s with id %d"
                .formatted(request.account(), request.domain(), other.zone().id()));
      }
    }
    long id = rows.allocateZoneId(request.domain());
    ZoneSettings settings =
        ZoneSettings.DEFAULTS.applyPatch(
            KeyPolicy.resolvePatch(request.domain(), ZoneSettings.DEFAULTS, request.settings()));
    Zone zone = new Zone(id, request.domain(), request.status(), settings, id, 0);
    return new ResultFactory(rows)
        .createResult(new ZoneRow(zone, request.account(), 0, 0, false), Kind.CREATE_ZONE);
  }
}
