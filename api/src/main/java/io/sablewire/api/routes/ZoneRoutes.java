package io.sablewire.api.routes;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.sablewire.api.auth.AccountRegistry;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.secondary.SecondaryZones;
import io.sablewire.api.status.BuildStatus;
import io.sablewire.api.status.StatusReader;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Labels;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.store.BuildState;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.RefreshQueue;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Creates, reads, lists, updates, rebuilds and deletes zones. */
public final class ZoneRoutes implements RouteGroup {
  /** The zones that one request examines for a {@code build_state} filter. */
  private static final int MAX_FILTERED_ZONES = 10_000;

  /** Up to this count, flagged zones come from the store's index instead of a scan. */
  private static final int MAX_INDEXED_DOMAINS = 10_000;

  private record PageBody(List<ZoneBody> zones, @Nullable String nextCursor) {}

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final StatusReader statusReader;
  private final AccountRegistry accounts;
  private final SecondaryZones secondaries;
  private final PrimariesParser primaries;

  public ZoneRoutes(
      ZoneWriter writer,
      ZoneQueries zones,
      StatusReader statusReader,
      AccountRegistry accounts,
      SecondaryZones secondaries,
      PrimariesParser primaries) {
    this.secondaries = secondaries;
    this.primaries = primaries;
    this.writer = writer;
    this.zones = zones;
    this.statusReader = statusReader;
    this.accounts = accounts;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addAsync(HttpMethod.PATCH, "/v1/zones/:id", this::updateZone);
    routes.addAsync(HttpMethod.POST, "/v1/zones", this::createZone);
    routes.addAsync(HttpMethod.DELETE, "/v1/zones/:id", this::deleteZone);
    routes.addAsync(HttpMethod.POST, "/v1/zones/:id/rebuild", this::rebuildZone);
    routes.addBlocking(HttpMethod.POST, "/v1/zones/:id/transfer", this::requestTransfer);
    routes.addBlocking(HttpMethod.GET, "/v1/zones/:id", this::getZone);
    routes.addBlocking(
        HttpMethod.GET,
        "/v1/zones",
        this::listZones,
        "name",
        "build_state",
        "account",
        "cursor",
        "limit");
  }

  private CompletionStage<ApiResponse> createZone(ApiRequest request) {
    WriteRequest.CreateZone creation = WriteParser.parseZoneCreation(request, primaries);
    // Accounts cannot be deleted, so only a write that may be saved creates one.
    return writer
        .submit(creation)
        .exceptionallyCompose(
            error ->
                error instanceof WriteException failure
                        && failure.getReason() == WriteException.Reason.OUTCOME_UNKNOWN
                    ? registerAccount(creation.account())
                        .thenCompose(_ -> CompletableFuture.failedFuture(error))
                    : CompletableFuture.failedFuture(error))
        .thenCompose(
            result ->
                registerAccount(creation.account())
                    .thenApply(_ -> new ApiResponse(201, ZoneBody.from(result))));
  }

  /** Fails only with 503, because a 4xx would mean that no zone was created. */
  private CompletableFuture<?> registerAccount(String account) {
    return accounts
        .ensureAccount(account)
        .exceptionally(
            _ -> {
              throw new ApiException(
                  503,
                  "Cannot register account=%s; the zone may have been created".formatted(account));
            });
  }

  private CompletionStage<ApiResponse> updateZone(ApiRequest request) {
    JsonInput body = request.parseBody("status", "settings", "primaries", "allow_takeover");
    WriteRequest.UpdateZone update = WriteParser.parseZoneUpdate(request, body);
    primaries.addSettings(body, update.settings(), /* isNewZone= */ false);
    return writer.submit(update).thenApply(result -> ApiResponse.ok(ZoneBody.from(result)));
  }

  private CompletionStage<ApiResponse> deleteZone(ApiRequest request) {
    request.parseOptionalBody();
    return writer
        .submit(new WriteRequest.DeleteZone(request.getZoneTarget()))
        .thenApply(result -> ApiResponse.ofVersion(200, result.getVersion()));
  }

  private CompletionStage<ApiResponse> rebuildZone(ApiRequest request) {
    request.parseOptionalBody();
    return writer
        .submit(new WriteRequest.Rebuild(request.getZoneTarget()))
        .thenApply(result -> ApiResponse.ofVersion(202, result.getVersion()));
  }

  private ApiResponse getZone(ApiRequest request) throws SQLException {
    return ApiResponse.ok(readBody(ZoneAccess.readZone(zones, request)));
  }

  private ZoneBody readBody(ZoneRow row) throws SQLException {
    return ZoneBody.from(
        row, statusReader.readBuildStatus(row), secondaries.readStatuses(List.of(row.zone())));
  }

  private ApiResponse requestTransfer(ApiRequest request) throws SQLException {
    boolean needsAxfr = request.parseOptionalBody("full").isMemberTrue("full");
    ZoneRow row = ZoneAccess.readZone(zones, request);
    if (request.getPrincipal().scope().limitsRRsets()) {
      throw new ApiException(
          403, "A credential that is limited to names or types can only edit records");
    }
    if (!SecondarySettings.isSecondary(row.zone().settings())) {
      throw new ApiException(409, "%s is no secondary zone".formatted(row.zone().domain()));
    }
    secondaries.requestRefresh(row.zone().id(), needsAxfr);
    return new ApiResponse(202, readBody(row));
  }

  private ApiResponse listZones(ApiRequest request) throws SQLException {
    BuildState buildState = request.getQueryParameter("build_state", ZoneRoutes::parseBuildState);
    int limit = request.getLimit();
    int scanLimit = buildState == null ? limit : MAX_FILTERED_ZONES;
    List<ZoneRow> candidates = listCandidates(request, buildState, scanLimit + 1);
    List<ZoneRow> scanned = candidates.subList(0, Math.min(scanLimit, candidates.size()));
    List<BuildStatus> statuses = statusReader.readBuildStatuses(scanned);
    Map<Long, RefreshQueue.Status> transfers =
        secondaries.readStatuses(Lists.transform(scanned, ZoneRow::zone));
    List<ZoneBody> matches = new ArrayList<>();
    int index = 0;
    for (; index < scanned.size() && matches.size() < limit; index++) {
      if (buildState == null || statuses.get(index).state() == buildState) {
        matches.add(ZoneBody.from(scanned.get(index), statuses.get(index), transfers));
      }
    }
    String nextCursor =
        index < candidates.size() ? Long.toString(candidates.get(index - 1).zone().id()) : null;
    return ApiResponse.ok(new PageBody(matches, nextCursor));
  }

  /** Returns the first zones after the cursor that may match, in id order. */
  private List<ZoneRow> listCandidates(
      ApiRequest request, @Nullable BuildState buildState, int limit) throws SQLException {
    DnsName name = request.getQueryParameter("name", DnsName::parse);
    String account = getAccountFilter(request);
    long afterId =
        Objects.requireNonNullElse(request.getQueryOption("cursor", ZoneRoutes::parseCursor), 0L);
    List<DnsName> domains = null;
    if (name != null) {
      domains = List.of(name);
    } else if (buildState == BuildState.DELAYED || buildState == BuildState.FAILED) {
      domains = statusReader.listFlaggedDomains(MAX_INDEXED_DOMAINS);
    }
    if (domains == null || domains.size() >= MAX_INDEXED_DOMAINS) {
      return ZoneAccess.listZones(zones, request, account, afterId, limit);
    }
    return zones.listZonesOfDomains(domains).stream()
        .filter(row -> row.zone().id() > afterId && request.getPrincipal().canAccess(row))
        .filter(row -> account == null || account.equals(row.account()))
        .limit(limit)
        .toList();
  }

  private static @Nullable String getAccountFilter(ApiRequest request) {
    String account = request.getQueryParameter("account", AccountRoutes::parseIdentifier);
    if (account == null) {
      return request.getPrincipal().account();
    }
    request.requireOperator("name an account");
    return account;
  }

  private static BuildState parseBuildState(String text) {
    return Labels.findConstant(BuildState.class, text)
        .orElseThrow(
            () -> new IllegalArgumentException("expected one of " + List.of(BuildState.values())));
  }

  private static long parseCursor(String text) {
    Long zoneId = Longs.tryParse(text);
    if (zoneId == null) {
      throw new IllegalArgumentException("expected the next_cursor of a previous page");
    }
    return zoneId;
  }
}
