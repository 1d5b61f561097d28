package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.ProblemResponses;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.RollbackStore;
import io.sablewire.zonedb.query.RollbackStore.Point;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Undoes imports and zone deletions. A rollback is an import of the replaced generation. */
public final class RollbackRoutes implements RouteGroup {
  private static final long ABSENT_GENERATION = 0;

  private record PointBody(
      String zoneId,
      String account,
      long version,
      String kind,
      String replacedAt,
      String expiresAt) {}

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final RollbackStore store;
  private final TakeoverGuard takeoverGuard;
  private final Duration retention;

  public RollbackRoutes(ZoneWriter writer, ZoneDatabase database, Duration retention) {
    this.writer = writer;
    this.retention = retention;
    zones = new ZoneQueries(database);
    store = new RollbackStore(database);
    takeoverGuard = new TakeoverGuard(zones);
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, "/v1/domains/:name/rollback-points", this::listPoints);
    routes.addBlocking(HttpMethod.POST, "/v1/zones/:id/rollback", this::rollBackZone);
  }

  private ApiResponse listPoints(ApiRequest request) throws SQLException {
    DnsName domain = request.parsePathParameter("name", DnsName::parse);
    List<PointBody> points =
        store.listPoints(domain, request.getPrincipal().account()).stream()
            .filter(point -> request.getPrincipal().canAccessZone(point.zoneId()))
            .map(
                point ->
                    new PointBody(
                        Long.toString(point.zoneId()),
                        point.account(),
                        point.version(),
                        point.isDeletion() ? "delete_zone" : "import",
                        point.replacedAt().toString(),
                        point.replacedAt().plus(retention).toString()))
            .toList();
    return ApiResponse.ok(Map.of("rollback_points", points));
  }

  private ApiResponse rollBackZone(ApiRequest request) throws SQLException {
    ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
    long version = request.parseBody("version").getMember("version").getNonNegativeLong();
    Zone zone = row.zone();
    Point point =
        store.listPoints(zone.domain(), row.account()).stream()
            .filter(candidate -> candidate.zoneId() == zone.id() && candidate.version() == version)
            .findAny()
            .orElse(null);
    if (point == null) {
      return replayRollback(request, row, version);
    }
    ZoneTarget target =
        row.isDeleted()
            ? request.createZoneTarget(createSuccessor(request, row))
            : request.getZoneTarget();
    if (!store.claimPoint(point, target.zoneId())) {
      return replayRollback(request, row, version);
    }
    ObjectNode settings = ZoneSettings.parse(point.undoSettings()).toStoredJson();
    WriteResult result =
        writer
            .submit(
                new WriteRequest.SwitchGeneration(
                    target, point.generation(), point.rrsetCount(), settings))
            .join();
    if (row.isDeleted() && zone.status().isOwner() && request.getPrincipal().isOperator()) {
      result = restoreStatus(target, zone.status(), result);
    }
    return ApiResponse.ok(ZoneBody.from(result));
  }

  /** Answers a copy of a saved rollback, which has used the point up. Otherwise throws a 404. */
  private ApiResponse replayRollback(ApiRequest request, ZoneRow row, long version) {
    ZoneTarget target = request.getZoneTarget();
    if (!row.isDeleted() && target.guard().requestId() != null) {
      WriteRequest copy =
          new WriteRequest.SwitchGeneration(
              target, ABSENT_GENERATION, 0, JsonNodeFactory.instance.objectNode());
      try {
        return ApiResponse.ok(ZoneBody.from(writer.submit(copy).join()));
      } catch (CompletionException e) {
        if (ProblemResponses.classifyFailure(e).getStatus() != 409) {
          throw e;
        }
      }
    }
    throw createNotFoundError(row.zone().id(), version);
  }

  /** The write path never revives a deleted zone, so its records get a new, pending zone. */
  private long createSuccessor(ApiRequest request, ZoneRow deleted) {
    request.getPrincipal().requireAllZones("restore a deleted zone");
    ZoneTarget target = request.getZoneTarget();
    // A tombstone never changes, so this check needs no lock.
    target.checkIfMatch(deleted.zoneVersion());
    Zone zone = deleted.zone();
    return writer
        .submit(
            new WriteRequest.CreateZone(
                zone.domain(),
                deleted.account(),
                ZoneStatus.PENDING,
                zone.settings().toStoredJson(),
                false,
                new RetryGuard(null, target.guard().deadlineEpochMillis())))
        .join()
        .zone()
        .id();
  }

  /** Leaves the zone pending if its status would take names from another account. */
  private WriteResult restoreStatus(ZoneTarget target, ZoneStatus status, WriteResult pending) {
    WriteRequest.UpdateZone update =
        new WriteRequest.UpdateZone(target, status, JsonNodeFactory.instance.objectNode());
    try {
      return takeoverGuard.checkUpdate(update).thenCompose(_ -> writer.submit(update)).join();
    } catch (CompletionException e) {
      // The records are saved, so a refusal must not become a 4xx, which means that nothing
      // changed.
      if (ProblemResponses.classifyFailure(e).getStatus() < 500) {
        return pending;
      }
      throw e;
    }
  }

  private static ApiException createNotFoundError(long zoneId, long version) {
    return new ApiException(
        404,
        "Zone id=%d has no rollback point at version=%d; it has expired or been used, or that change was no import or deletion"
            .formatted(zoneId, version));
  }
}
