package io.sablewire.api.cloudflare;

import static io.sablewire.api.cloudflare.CloudflarePaths.BASE_PATH;
import static io.sablewire.api.cloudflare.CloudflarePaths.RECORDS_PATH;

import io.sablewire.api.auth.AccountRegistry;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.Dialect;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ZoneFileRoutes;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.recordid.RecordIdStore;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A subset of the Cloudflare v4 API, on the same write path as the native API. */
public final class CloudflareRoutes implements RouteGroup, Dialect {

  private final ZoneQueries zones;
  private final ZoneFileRoutes zoneFiles;
  private final CloudflareZones zoneOperations;
  private final CloudflareRecords recordOperations;
  private final CloudflareImport importer;
  private final CloudflareDnssec dnssec;

  public CloudflareRoutes(
      ZoneWriter writer,
      ZoneDatabase database,
      AccountRegistry accounts,
      ZoneFileRoutes zoneFiles) {
    this.zoneFiles = zoneFiles;
    zones = new ZoneQueries(database);
    zoneOperations = new CloudflareZones(writer, zones, accounts);
    recordOperations = new CloudflareRecords(writer, zones, new RecordIdStore(database));
    dnssec = new CloudflareDnssec(writer, zones);
    importer = new CloudflareImport(writer, zoneFiles);
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addDialect(BASE_PATH, this);
    // These two precede the routes that take a record id in the same position.
    routes.addStreaming(
        HttpMethod.GET,
        RECORDS_PATH + "/export",
        request ->
            zoneFiles.exportZone(
                request, () -> CloudflareZones.readZone(zones, request), "text/plain"));
    routes.addBlocking(
        HttpMethod.POST,
        RECORDS_PATH + "/import",
        request -> importer.importRecords(request, CloudflareZones.readZone(zones, request).zone()),
        "allow_lossy");
    recordOperations.registerRoutes(routes);
    zoneOperations.registerRoutes(routes);
    dnssec.registerRoutes(routes);
    routes.addBlocking(
        HttpMethod.GET,
        BASE_PATH + "/user/tokens/verify",
        _ -> Envelope.createResponse(Map.of("status", "active")));
    for (HttpMethod method :
        List.of(
            HttpMethod.GET, HttpMethod.POST, HttpMethod.PUT, HttpMethod.PATCH, HttpMethod.DELETE)) {
      routes.addBlocking(
          method,
          BASE_PATH + "/*",
          request -> {
            throw new ApiException(
                404,
                "%s %s is not supported; this service implements zones, DNS records, DNS settings and DNSSEC"
                    .formatted(method, request.getContext().request().path()));
          });
    }
  }

  @Override
  public @Nullable String findToken(MultiMap headers) {
    return headers.get("X-Auth-Key");
  }

  @Override
  public ApiResponse formatError(ApiException error) {
    return Envelope.createError(error);
  }
}
