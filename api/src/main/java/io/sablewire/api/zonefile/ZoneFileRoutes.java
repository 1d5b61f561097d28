package io.sablewire.api.zonefile;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.SecondaryPolicy;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Node;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.VersionLostException;
import io.sablewire.zonedb.transfer.ZoneStream;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** Streams zone files in and out. */
public final class ZoneFileRoutes implements RouteGroup {
  private static final String PATH = "/v1/zones/:id/zonefile";
  private static final int MAX_WAITING_COUNT = 256;
  private static final int MAX_RUNNING_EXPORT_COUNT = 8;

  /** A running import may buffer about 32 MiB, outside the parser threads. */
  private static final int MAX_RUNNING_IMPORT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 4, 16);

  /** A parsed file. {@code notes} are its warnings and the reasons for skipped records. */
  public record ParsedFile(List<NameRecords> names, long recordCount, List<String> notes) {}

  private final ZoneQueries zones;
  private final ZoneImporter importer;
  private final ZoneDatabase database;
  private final BlockingExecutor executor = new BlockingExecutor("zone file", MAX_WAITING_COUNT);
  private final TransferSlots importSlots = new TransferSlots("import", MAX_RUNNING_IMPORT_COUNT);
  private final TransferSlots exportSlots = new TransferSlots("export", MAX_RUNNING_EXPORT_COUNT);

  private final TransferImporter transferImporter;

  private ZoneFileRoutes(
      ZoneDatabase database, ZoneImporter importer, SpillSpace space, ImportOptions options) {
    transferImporter = new TransferImporter(importer, space, importSlots, options);
    this.importer = importer;
    zones = new ZoneQueries(database);
    this.database = database;
  }

  /**
   * Creates the routes, and starts to adopt jobs and to remove replaced generations and deleted
   * zones.
   */
  public static ZoneFileRoutes start(
      Node node,
      ZoneDatabase database,
      ZoneWriter writer,
      Path dataDirectory,
      ImportOptions options,
      Function<io.sablewire.core.model.Bytes, CredentialCheck> tokenChecks)
      throws IOException {
    options.validate();
    SpillSpace space =
        new SpillSpace(Files.createDirectories(dataDirectory), (long) options.spillSpaceMib << 20);
    GaugeWithCallback.builder()
        .name("sablewire_api_spill_bytes")
        .help("Disk space that running zone file imports use")
        .callback(callback -> callback.call((double) space.getUsedBytes()))
        .register(node.getMetrics());
    database.addShardListener(
        shard -> {
          GenerationCleaner cleaner =
              new GenerationCleaner(
                  shard, GenerationCleaner.IMPORT_EXPIRY, options.rollbackRetention);
          node.startThread("generation-cleaner-" + shard.getIndex(), cleaner::runCleanup);
        });
    ZoneImporter importer =
        node.closeOnShutdown(new ZoneImporter(database, writer, space, options, tokenChecks));
    database.addShardListener(
        shard ->
            node.startThread(
                "import-jobs-" + shard.getIndex(), () -> importer.getJobs().runMaintenance(shard)));
    return new ZoneFileRoutes(database, importer, space, options);
  }

  public TransferImporter getTransferImporter() {
    return transferImporter;
  }

  public ImportJobs getJobs() {
    return importer.getJobs();
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addStreaming(
        HttpMethod.PUT,
        PATH,
        this::importZoneFile,
        "apex",
        "dry_run",
        "allow_mass_deletion",
        "allow_lossy");
    routes.addStreaming(
        HttpMethod.GET,
        PATH,
        request -> exportZone(request, () -> ZoneAccess.readZone(zones, request), "text/dns"));
    new ImportJobRoutes(zones, importer.getJobs().getStore()).registerRoutes(routes);
  }

  private void importZoneFile(ApiRequest request) {
    RoutingContext context = request.getContext();
    String encoding = context.request().getHeader(HttpHeaders.CONTENT_ENCODING);
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw new ApiException(415, "Content-Encoding=%s is not supported".formatted(encoding));
    }
    if (context.request().headers().contains(HttpHeaders.CONTENT_RANGE)) {
      throw new ApiException(400, "Content-Range is not supported; upload the whole zone file");
    }
    ZoneImporter.Mode mode =
        new ZoneImporter.Mode(
            Boolean.TRUE.equals(request.getQueryParameter("apex", ZoneFileRoutes::parseApexMode)),
            isParameterTrue(request, "dry_run"),
            isParameterTrue(request, "allow_mass_deletion"),
            isParameterTrue(request, "allow_lossy"));
    ZoneTarget target = request.getZoneTarget();
    boolean isForm =
        context
            .request()
            .headers()
            .contains(
                HttpHeaders.CONTENT_TYPE, HttpHeaders.APPLICATION_X_WWW_FORM_URLENCODED, true);
    boolean isAsync = !mode.isDryRun() && ImportJobRoutes.prefersAsync(request);
    UploadStream body = new UploadStream(context);
    runTask(
            request,
            () -> {
              ZoneRow row = ZoneAccess.readZoneOrTombstone(zones, request);
              if (row.isDeleted()
                  && !zones.isRequestSaved(target.zoneId(), target.guard().requestId())) {
                throw ZoneAccess.createNotFoundError(request);
              }
              if (SecondarySettings.isSecondary(row.zone().settings())
                  && !zones.isRequestSaved(target.zoneId(), target.guard().requestId())) {
                SecondaryPolicy.checkWritable(row.zone());
              }
              try (TransferSlots.Slot slot = importSlots.createSlot(target.account())) {
                return importer.importZoneFile(
                    new ZoneImporter.Request(
                        target,
                        row.zone().domain(),
                        isForm ? new FormBodyStream(body) : body,
                        mode,
                        isAsync,
                        slot));
              }
            })
        .andThen(_ -> body.releaseBuffer())
        .onSuccess(
            reply ->
                request.sendResponse(
                    reply.result() == null
                        ? ImportJobRoutes.acceptJob(request, reply.jobId())
                        : ApiResponse.ok(reply.result())));
  }

  /** Refuses {@code ?dry_run} without a value, which would otherwise run the import. */
  private static boolean isParameterTrue(ApiRequest request, String name) {
    List<String> values = request.getContext().queryParam(name);
    if (!values.isEmpty() && !values.equals(List.of("true")) && !values.equals(List.of("false"))) {
      throw new ApiException(
          400,
          "Invalid parameter %s=%s: expected true or false"
              .formatted(name, String.join(",", values)));
    }
    return values.contains("true");
  }

  private static boolean parseApexMode(String mode) {
    return switch (mode) {
      case "import" -> true;
      case "skip" -> false;
      default -> throw new IllegalArgumentException("expected import or skip");
    };
  }

  /** Parses a file into memory, without its apex SOA and NS. It changes no zone. */
  public ParsedFile parseCloudflareFile(
      ApiRequest request, DnsName domain, byte[] file, int maxRecordCount) throws Exception {
    boolean allowsLossy = isParameterTrue(request, "allow_lossy");
    return importSlots.runTransfer(
        request.getPrincipal(),
        () -> importer.parseCloudflareFile(domain, file, maxRecordCount, allowsLossy));
  }

  /** Streams the zone that {@code zoneReader} returns as the response of a streaming handler. */
  public void exportZone(ApiRequest request, Callable<ZoneRow> zoneReader, String contentType) {
    RoutingContext context = request.getContext();
    context.request().resume();
    runTask(
            request,
            () -> {
              Zone zone = zoneReader.call().zone();
              return exportSlots.runTransfer(
                  request.getPrincipal(),
                  () -> {
                    ZoneStream stream =
                        ZoneStream.openZone(database, zone.domain(), zone.id())
                            .orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id()));
                    try (stream) {
                      new DownloadStream(context.request(), contentType)
                          .writeBody(output -> ZoneExporter.writeZone(stream, output));
                    } catch (VersionLostException e) {
                      throw new ApiException(503, e.getMessage() + "; retry");
                    }
                    return zone;
                  });
            })
        .onSuccess(_ -> context.response().end());
  }

  /** Runs {@code task} off the event loop. A failure fails the request or resets its response. */
  private <T> Future<T> runTask(ApiRequest request, Callable<T> task) {
    RoutingContext context = request.getContext();
    Context eventLoop = context.vertx().getOrCreateContext();
    return Future.fromCompletionStage(
            executor.submit(request.getPrincipal().account(), task), eventLoop)
        .onFailure(context::fail);
  }
}
