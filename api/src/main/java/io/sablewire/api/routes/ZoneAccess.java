package io.sablewire.api.routes;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.sql.SQLException;

/**
 * Reads the zone in a request's path. Another account's zone looks like one that does not exist.
 */
public final class ZoneAccess {
  private ZoneAccess() {}

  public static ZoneRow readZone(ZoneQueries zones, ApiRequest request) throws SQLException {
    ZoneRow row = readZoneOrTombstone(zones, request);
    if (row.isDeleted()) {
      throw createNotFoundError(request);
    }
    return row;
  }

  public static ZoneRow readZoneOrTombstone(ZoneQueries zones, ApiRequest request)
      throws SQLException {
    return zones
        .findZone(request.getZoneId())
        .filter(row -> request.getPrincipal().canAccess(row.account()))
        .orElseThrow(() -> createNotFoundError(request));
  }

  public static ApiException createNotFoundError(ApiRequest request) {
    return new ApiException(404, "Zone id=%d does not exist".formatted(request.getZoneId()));
  }
}
