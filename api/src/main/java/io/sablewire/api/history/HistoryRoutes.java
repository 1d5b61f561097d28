package io.sablewire.api.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.sablewire.api.history.HistoryLister.Cursor;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.JsonOutput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.GenerationStager;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;

/** Lists a zone's history, and reverts to one of its versions. */
public final class HistoryRoutes implements RouteGroup {
  private static final String ALLOW_MASS_DELETION = "allow_mass_deletion";

  /** A page of the largest edit holds about 200 MiB before its reply is reserved. */
  private static final int MAX_LISTING_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 29, 2, 8);

  private final TransferSlots listings = new TransferSlots("history listing", MAX_LISTING_COUNT);
  private final ZoneQueries zones;
  private final ZoneHistory history;
  private final ZoneReverter reverter;

  public HistoryRoutes(ZoneWriter writer, ZoneDatabase database, GenerationStager stager) {
    zones = new ZoneQueries(database);
    history = new ZoneHistory(database);
    reverter = new ZoneReverter(writer, database, stager);
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(
        HttpMethod.GET,
        "/v1/zones/:id/history",
        this::listChanges,
        "name",
        "type",
        "since_version",
        "cursor",
        "limit");
    routes.addBlocking(
        HttpMethod.POST, "/v1/zones/:id/revert", this::revertZone, ALLOW_MASS_DELETION);
  }

  private ApiResponse listChanges(ApiRequest request) throws Exception {
    ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
    DnsName domain = row.zone().domain();
    NameKey name =
        request.getQueryParameter("name", text -> domain.relativize(DnsName.parse(text)));
    Integer type = request.getQueryParameter("type", RecordTypes::parseType);
    Long sinceVersion = request.getQueryParameter("since_version", HistoryRoutes::parseVersion);
    Cursor cursor = request.getQueryOption("cursor", Cursor::parse);
    long afterVersion = Objects.requireNonNullElse(sinceVersion, 0L);
    Cursor start =
        cursor != null && cursor.version() >= afterVersion ? cursor : new Cursor(afterVersion, 0);
    HistoryLister lister = new HistoryLister(history, row.zone(), name, type);
    int limit = request.getLimit();
    return listings.runTransfer(
        request.getPrincipal(),
        () ->
            JsonOutput.encodeResponse(
                request,
                ApiResponse.ok(lister.listChanges(start, row.zoneVersion(), limit)),
                /* isReadOnly= */ true));
  }

  private ApiResponse revertZone(ApiRequest request)
      throws IOException, SQLException, InterruptedException {
    ZoneTarget target = request.getZoneTarget();
    // The copy of a saved request gets its reply even if the zone has been deleted since.
    ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
    if (row.isDeleted() && !zones.isRequestSaved(target.zoneId(), target.guard().requestId())) {
      throw ZoneAccess.createNotFoundError(request);
    }
    JsonInput body = request.parseBody("version", ALLOW_MASS_DELETION);
    long version = body.getMember("version").getNonNegativeLong();
    boolean allowsMassDeletion =
        body.isMemberTrue(ALLOW_MASS_DELETION)
            || Objects.equals(
                request.getQueryParameter(ALLOW_MASS_DELETION, HistoryRoutes::parseBoolean), true);
    return ApiResponse.ofVersion(
        200, reverter.revertZone(target, row.zone(), version, allowsMassDeletion));
  }

  private static boolean parseBoolean(String text) {
    checkArgument(text.equals("true") || text.equals("false"), "expected true or false");
    return text.equals("true");
  }

  private static long parseVersion(String text) {
    Long number = Longs.tryParse(text);
    if (number == null || number < 0) {
      throw new IllegalArgumentException("expected a version");
    }
    return number;
  }
}
