package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.api.status.BuildStatus;
import io.sablewire.api.write.WriteResult;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.query.ZoneRow;

/** The JSON form of a zone. {@code id} is a string because it exceeds 2^53. */
record ZoneBody(
    String id,
    String name,
    String account,
    ZoneStatus status,
    long version,
    JsonNode settings,
    BuildStatus build) {
  static ZoneBody from(ZoneRow row, BuildStatus build) {
    return from(row.zone(), row.account(), row.domainVersion(), build);
  }

  /** Reports the build as pending, so that a write does not depend on the edge store. */
  static ZoneBody from(WriteResult result) {
    return from(result.zone(), result.account(), result.getVersion(), BuildStatus.PENDING);
  }

  private static ZoneBody from(Zone zone, String account, long version, BuildStatus build) {
    return new ZoneBody(
        Long.toString(zone.id()),
        zone.domain().toString(),
        account,
        zone.status(),
        version,
        zone.settings().toEffectiveJson(),
        build);
  }
}
