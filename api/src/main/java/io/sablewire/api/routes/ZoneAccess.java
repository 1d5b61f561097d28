package io.sablewire.api.routes;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
    return zones.findZone(zoneId).filter(row -> request.getPrincipal().canAccess(row));
  }

  /**
   * Returns the first zones after {@code afterId} that the client reaches, of one account or of
   * all.
   */
  public static List<ZoneRow> listZones(
      ZoneQueries zones, ApiRequest request, @Nullable String account, long afterId, int limit)
      throws SQLException {
    Set<Long> zoneIds = request.getPrincipal().scope().zoneIds();
    if (zoneIds.isEmpty()) {
      return zones.listZones(account, afterId, limit);
    }
    List<ZoneRow> rows = new ArrayList<>();
    for (long zoneId : new TreeSet<>(zoneIds).tailSet(afterId, false)) {
      if (rows.size() < limit) {
        findZone(zones, request, zoneId).filter(row -> !row.isDeleted()).ifPresent(rows::add);
      }
    }
    return rows;
  }

  public static ApiException createNotFoundError(ApiRequest request) {
    return createNotFoundError(request.getZoneId());
  }

  public static ApiException createNotFoundError(long zoneId) {
    return new ApiException(404, "Zone id=%d does not exist".formatted(zoneId));
  }
}
