package io.sablewire.api.routes;

import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ImportJobRoutes;
import io.sablewire.api.zonefile.ImportJobs;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.RollbackStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Undoes imports and zone deletions. A rollback is an import of the replaced generation. */
public final class RollbackRoutes implements RouteGroup {

  private record PointBody(
      String zoneId,
      String account,
      long version,
      String kind,
      String replacedAt,
      String expiresAt) {}

  private final ZoneWriter writer;
  private final ImportJobs jobs;
  private final ZoneQueries zones;
  private final RollbackStore store;

  private final Duration retention;

  public RollbackRoutes(
      ZoneWriter writer, ImportJobs jobs, ZoneDatabase database, Duration retention) {
    this.writer = writer;
    this.jobs = jobs;
    this.retention = retention;
    zones = new ZoneQueries(database);
    store = new RollbackStore(database);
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

  private ApiResponse rollBackZone(ApiRequest request) throws SQLException, InterruptedException {
    ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
    JsonInput body = request.parseBody("version", "skip_record_ids");
    long version = body.getMember("version").getNonNegativeLong();
    boolean skipsRecordIds = body.isMemberTrue("skip_record_ids");
    ZoneTarget target = request.getZoneTarget();
    if (!row.isDeleted()) {
      ImportJobs.RollbackReply reply =
          jobs.rollBackZone(
              new WriteRequest.RollBack(target, version, skipsRecordIds),
              ImportJobRoutes.prefersAsync(request));
      return reply.write() == null
          ? ImportJobRoutes.acceptJob(request, reply.jobId())
          : ApiResponse.ok(ZoneBody.from(reply.write()));
    }
    // The copy of a saved request needs no permission to create a zone.
    if (!zones.isRequestSaved(target.zoneId(), target.guard().requestId())) {
      request.getPrincipal().requireAllZones("restore a deleted zone");
    }
    WriteRequest write =
        new WriteRequest.RestoreZone(
            target,
            row.zone().domain(),
            version,
            request.getPrincipal().isOperator(),
            skipsRecordIds);
    return ApiResponse.ok(ZoneBody.from(writer.submit(write).join()));
  }
}
