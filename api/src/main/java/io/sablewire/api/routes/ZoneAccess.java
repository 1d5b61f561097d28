package io.sablewire.api.routes;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Reads the zone in a request's path. Another account's zone looks like one that does not exist.
 */
public final class ZoneAccess {
  private ZoneAccess() {}

  public static ZoneRow readZone(ZoneQueries zones, ApiRequest request) throws SQLException {
    return readZone(zones, request, request.getZoneId());
  }

  public static ZoneRow readZone(ZoneQueries zones, ApiRequest request, long zoneId)
      throws SQLException {
    return findZone(zones, request, zoneId)
        .filter(row -> !row.isDeleted())
        .orElseThrow(() -> createNotFoundError(zoneId));
  }

  public static ZoneRow readZoneOrTombstone(ZoneQueries zones, ApiRequest request)
      throws SQLException {
    return findZone(zones, request, request.getZoneId())
        .orElseThrow(() -> createNotFoundError(request));
  }

  private static Optional<ZoneRow> findZone(ZoneQueries zones, ApiRequest request, long zoneId)
      throws SQLException {
    return zones.findZone(zoneId).filter(row -> request.getPrincipal().canAccess(row.account()));
  }

  public static ApiException createNotFoundError(ApiRequest request) {
    return createNotFoundError(request.getZoneId());
  }

  public static ApiException createNotFoundError(long zoneId) {
    return new ApiException(404, "Zone id=%d does not exist".formatted(zoneId));
  }
}
