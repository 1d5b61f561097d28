package io.sablewire.api.routes;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.status.StatusReader;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Change status, build history and recovery from a forked history. */
public final class BuildRoutes implements RouteGroup {
  private static final int MAX_WAIT_MILLIS = 600_000;
  private static final int MAX_WAITING_REQUESTS = 20_000;

  private record BuildBody(
      @JsonUnwrapped @JsonIgnoreProperties({"zone_id", "sequence"}) BuildRecord build,
      @Nullable String changedAt,
      @Nullable String builtAt,
      @Nullable String appliedAt) {}

  private record BuildsBody(List<BuildBody> builds) {}

  private final ZoneWriter writer;
  private final ZoneDatabase database;
  private final ZoneQueries zones;
  private final StoreClient store;
  private final StatusReader statusReader;
  // Separate from other requests, which long polls would otherwise displace.
  private final BlockingExecutor waitExecutor =
      new BlockingExecutor("change status", MAX_WAITING_REQUESTS);

  public BuildRoutes(
      ZoneWriter writer,
      ZoneDatabase database,
      ZoneQueries zones,
      StoreClient store,
      StatusReader statusReader) {
    this.writer = writer;
    this.database = database;
    this.zones = zones;
    this.store = store;
    this.statusReader = statusReader;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addAsync(
        HttpMethod.GET,
        "/v1/zones/:id/changes/:version",
        request ->
            waitExecutor.submitQuery(
                request.getPrincipal().account(), () -> getChangeStatus(request)),
        "wait_ms");
    routes.addBlocking(HttpMethod.GET, "/v1/zones/:id/builds", this::listBuilds, "limit");
    routes.addBlocking(HttpMethod.POST, "/v1/domains/:name/accept-history", this::acceptHistory);
  }

  private ApiResponse getChangeStatus(ApiRequest request)
      throws SQLException, InterruptedException {
    int waitMillis = request.getIntegerParameter("wait_ms", 0, Integer.MAX_VALUE, 0);
    ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
    Long version = Longs.tryParse(request.getPathParameter("version"));
    if (version == null || version < 1 || version > row.domainVersion()) {
      throw new ApiException(
          404,
          "Change version=%s does not exist: domain=%s has versions 1 to %d"
              .formatted(
                  request.getPathParameter("version"), row.zone().domain(), row.domainVersion()));
    }
    return ApiResponse.ok(
        statusReader.awaitChange(
            row,
            version,
            Duration.ofMillis(Math.min(waitMillis, MAX_WAIT_MILLIS)),
            request.getContext().response()::closed));
  }

  private ApiResponse listBuilds(ApiRequest request) throws SQLException {
    Zone zone = ZoneAccess.readZoneOrTombstone(zones, request).zone();
    List<StoreClient.TimedBuild> builds = store.listBuilds(0, zone.id(), request.getLimit()).join();
    Map<Long, Instant> times =
        zones.readChangeTimes(
            zone.domain(), Lists.transform(builds, timed -> timed.build().toVersion()));
    return ApiResponse.ok(
        new BuildsBody(
            builds.stream()
                .map(
                    timed ->
                        new BuildBody(
                            timed.build(),
                            Objects.toString(times.get(timed.build().toVersion()), null),
                            Objects.toString(timed.builtAt(), null),
                            Objects.toString(timed.appliedAt(), null)))
                .toList()));
  }

  private ApiResponse acceptHistory(ApiRequest request) {
    request.requireOperator("accept a forked history");
    request.parseOptionalBody();
    DnsName domain = request.parsePathParameter("name", DnsName::parse);
    StoreReader.Query query = StoreReader.Query.ofDomains(store.getHeadPosition(), List.of(domain));
    DomainState state = store.read(query).states().getFirst();
    Failure failure = state.failure();
    boolean isFlagged = failure != null && failure.isFork();
    // Without a write to the domain, only the auditor flags a fork, perhaps hours later.
    if (!isFlagged && ForkRoutes.findForks(database, List.of(state)).isEmpty()) {
      throw new ApiException(409, "The history of domain=%s has not forked".formatted(domain));
    }
    WriteRequest acceptance =
        new WriteRequest.AcceptHistory(
            domain,
            state.version(),
            state.serial(),
            request.createRetryGuard(null).restartTimeout());
    return ApiResponse.ofVersion(202, writer.submit(acceptance).join().getVersion());
  }
}
