package io.sablewire.api.routes;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.query.ZoneView;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Edits and lists RRsets. */
public final class RRsetRoutes implements RouteGroup {
  private static final String PATH = "/v1/zones/:id/rrsets";

  private record RRsetBody(String name, String type, int ttl, List<String> records) {}

  private record PageBody(List<RRsetBody> rrsets, long version, @Nullable String nextCursor) {}

  record VersionedPage(ZoneRow row, long version, ZoneView.Page page) {
    DnsName getDomain() {
      return row.zone().domain();
    }

    @Nullable String formatNextCursor() {
      ZoneView.Cursor next = page.next();
      return next == null ? null : next.type() + "-" + next.nameKey().toHex();
    }
  }

  private final ZoneWriter writer;
  private final ZoneQueries zones;

  public RRsetRoutes(ZoneWriter writer, ZoneQueries zones) {
    this.writer = writer;
    this.zones = zones;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addAsync(HttpMethod.PATCH, PATH, this::patchRRsets);
    routes.addBlocking(HttpMethod.GET, PATH, this::listRRsets, "name", "type", "cursor", "limit");
  }

  private CompletionStage<ApiResponse> patchRRsets(ApiRequest request) {
    return writer
        .submit(WriteParser.parseRRsetPatches(request, request.parseBody("rrsets")))
        .thenApply(result -> ApiResponse.ofVersion(200, result.getVersion()));
  }

  private ApiResponse listRRsets(ApiRequest request) throws SQLException {
    Integer type = request.getQueryParameter("type", RecordTypes::parseType);
    VersionedPage listed = readPage(zones, request, type, request.getLimit());
    return ApiResponse.ok(
        new PageBody(
            listed.page().rrsets().stream()
                .map(found -> formatRRset(listed.getDomain().resolve(found.name()), found.rrset()))
                .toList(),
            listed.version(),
            listed.formatNextCursor()));
  }

  /** Reads the page that the parameters {@code name} and {@code cursor} select. */
  static VersionedPage readPage(
      ZoneQueries zones, ApiRequest request, @Nullable Integer type, int limit)
      throws SQLException {
    ZoneRow row = ZoneAccess.readZone(zones, request);
    DnsName domain = row.zone().domain();
    NameKey name =
        request.getQueryParameter("name", text -> domain.relativize(DnsName.parse(text)));
    ZoneView.Cursor cursor =
        Objects.requireNonNullElse(
            request.getQueryOption("cursor", RRsetRoutes::parseCursor), ZoneView.Cursor.START);
    try (ZoneSnapshot snapshot = zones.openSnapshot(domain)) {
      ZoneView view =
          ZoneView.findZone(snapshot, domain, request.getZoneId())
              .orElseThrow(() -> ZoneAccess.createNotFoundError(request));
      return new VersionedPage(row, view.version(), view.readPage(name, type, cursor, limit));
    }
  }

  private static RRsetBody formatRRset(DnsName name, RRset rrset) {
    return new RRsetBody(
        name.toString(),
        RecordTypes.formatType(rrset.type()),
        rrset.ttl(),
        rrset.rdata().stream().map(rdata -> RdataCodec.format(rrset.type(), rdata)).toList());
  }

  private static ZoneView.Cursor parseCursor(String text) {
    List<String> parts = Splitter.on('-').splitToList(text);
    Integer type = Ints.tryParse(parts.getFirst());
    if (parts.size() != 2 || type == null) {
      throw new IllegalArgumentException("expected the next_cursor of a previous page");
    }
    return new ZoneView.Cursor(Bytes.parseHex(parts.getLast()), type);
  }
}
