package io.sablewire.api.cloudflare;

import static io.sablewire.api.cloudflare.CloudflarePaths.RECORDS_PATH;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.sablewire.api.cloudflare.RecordOperation.Action;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.recordid.RecordIdStore;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code dns_records} operations, except import and export. */
final class CloudflareRecords {
  private static final Logger LOG = LoggerFactory.getLogger(CloudflareRecords.class);
  private static final String RECORD_PATH = RECORDS_PATH + "/:record_id";
  private static final int MAX_BATCH_SIZE = 3_500;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A list of a whole zone may scan it, and sort a window of it in memory. */
  private static final int MAX_CONCURRENT_ZONE_LISTS = 4;

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final RecordReader reader;
  private final RecordLister lister;
  private final TransferSlots zoneListSlots =
      new TransferSlots("whole-zone list", MAX_CONCURRENT_ZONE_LISTS);

  CloudflareRecords(ZoneWriter writer, ZoneQueries zones, RecordIdStore ids) {
    this.writer = writer;
    this.zones = zones;
    reader = new RecordReader(zones);
    lister = new RecordLister(reader, ids);
  }

  void registerRoutes(Routes routes) {
    String shadow = ShadowMetadata.PARAMETER;
    String[] queryNames =
        ListQuery.listParameterNames(
            Sets.union(
                RecordFilters.createParsers(DnsName.ROOT).keySet(), Set.of("tag_match", shadow)));
    routes.addBlocking(HttpMethod.GET, RECORDS_PATH, this::listRecords, queryNames);
    routes.addBlocking(
        HttpMethod.POST, RECORDS_PATH, request -> writeRecord(request, Action.POSTS), shadow);
    routes.addBlocking(HttpMethod.POST, RECORDS_PATH + "/batch", this::writeBatch, shadow);
    routes.addBlocking(HttpMethod.GET, RECORD_PATH, this::getRecord, shadow);
    routes.addBlocking(
        HttpMethod.PUT, RECORD_PATH, request -> writeRecord(request, Action.PUTS), shadow);
    routes.addBlocking(
        HttpMethod.PATCH, RECORD_PATH, request -> writeRecord(request, Action.PATCHES), shadow);
    routes.addBlocking(
        HttpMethod.DELETE, RECORD_PATH, request -> writeRecord(request, Action.DELETES), shadow);
  }

  private ApiResponse listRecords(ApiRequest request) throws Exception {
    Zone zone = CloudflareZones.readZone(zones, request).zone();
    RecordQuery query = RecordQuery.parse(request, zone.domain());
    Callable<ApiResponse> listing =
        () -> {
          ListQuery.Page<DnsRecord> page = lister.listRecords(request.getPrincipal(), zone, query);
          ShadowMetadata shadows = readShadowMetadata(request, page.items());
          // A view, so that no record's text exists before the reply's memory is reserved.
          return Envelope.createResponse(
              Lists.transform(page.items(), shadows::formatRecord), page.info());
        };
    return query.name() == null
        ? zoneListSlots.runTransfer(request.getPrincipal(), listing)
        : listing.call();
  }

  private ApiResponse getRecord(ApiRequest request) throws Exception {
    Zone zone = CloudflareZones.readZone(zones, request).zone();
    String id = checkRecordId(request.getPathParameter("record_id"));
    DnsRecord record = RecordEdits.requireRecord(reader.findRecords(zone, Set.of(id)).get(id), id);
    return Envelope.createResponse(
        readShadowMetadata(request, List.of(record)).formatRecord(record));
  }

  private ShadowMetadata readShadowMetadata(ApiRequest request, List<DnsRecord> records)
      throws Exception {
    return ShadowMetadata.isRequested(request) && !records.isEmpty()
        ? lister.readShadowMetadata(request.getPrincipal(), records.getFirst().zone(), records)
        : ShadowMetadata.NONE;
  }

  /** The write is saved, so a failure of this read must not become an error that denies it. */
  private ShadowMetadata readShadowMetadataAfterWrite(ApiRequest request, List<DnsRecord> records) {
    try {
      return readShadowMetadata(request, records);
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      LOG.warn("Cannot read the shadow metadata of saved records; the response omits it", e);
      return ShadowMetadata.NONE;
    }
  }

  private ApiResponse writeRecord(ApiRequest request, Action action) throws SQLException {
    String id = action == Action.POSTS ? "" : checkRecordId(request.getPathParameter("record_id"));
    JsonInput body =
        action == Action.DELETES
            ? null
            : request.parseBody(RecordParser.MEMBER_NAMES.toArray(String[]::new));
    DnsRecord result =
        executeOperations(request, List.of(new RecordOperation(action, id, body))).getFirst();
    return Envelope.createResponse(
        body == null
            ? new Envelope.IdResult(id)
            : readShadowMetadataAfterWrite(request, List.of(result)).formatRecord(result));
  }

  private ApiResponse writeBatch(ApiRequest request) throws SQLException {
    JsonInput body = request.parseBody("deletes", "patches", "puts", "posts");
    List<RecordOperation> operations = new ArrayList<>();
    Map<String, List<JsonNode>> results = new LinkedHashMap<>();
    for (Action action : Action.values()) {
      results.put(action.getMemberName(), new ArrayList<>());
      JsonInput list = body.findMember(action.getMemberName());
      for (JsonInput item : list == null ? List.<JsonInput>of() : list.getElements()) {
        String id =
            action == Action.POSTS
                ? ""
                : item.getMember("id").parseText(CloudflareRecords::checkRecordId);
        operations.add(new RecordOperation(action, id, action == Action.DELETES ? null : item));
      }
    }
    if (operations.size() > MAX_BATCH_SIZE) {
      throw new ApiException(
          413,
          "The batch has %d operations and the limit is %d"
              .formatted(operations.size(), MAX_BATCH_SIZE));
    }
    List<DnsRecord> records = executeOperations(request, operations);
    ShadowMetadata shadows = readShadowMetadataAfterWrite(request, records);
    for (int i = 0; i < records.size(); i++) {
      Objects.requireNonNull(results.get(operations.get(i).action().getMemberName()))
          .add(shadows.formatRecord(records.get(i)));
    }
    return Envelope.createResponse(results);
  }

  /** Applies all operations or none. Returns the deleted or the written record of each. */
  private List<DnsRecord> executeOperations(ApiRequest request, List<RecordOperation> operations)
      throws SQLException {
    Zone zone = CloudflareZones.readZone(zones, request).zone();
    // An invalid parameter must be refused before the write.
    var _ = ShadowMetadata.isRequested(request);
    Set<String> ids = new HashSet<>();
    for (RecordOperation operation : operations) {
      if (operation.action() != Action.POSTS && !ids.add(operation.recordId())) {
        throw new ApiException(
            400, "Record id=%s appears twice in the batch".formatted(operation.recordId()));
      }
    }
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Map<String, DnsRecord> stored = ids.isEmpty() ? Map.of() : reader.findRecords(zone, ids);
      RecordEdits edits = new RecordEdits(zone, operations, stored);
      try {
        writer.submit(edits.createRequest(request.createZoneTarget(zone.id()))).join();
        return edits.getResults();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof RecordEdits.StaleRecordException)) {
          throw e;
        }
      }
    }
    throw new ApiException(429, "Other requests keep renaming the same records; retry later");
  }

  private static String checkRecordId(String id) {
    if (!id.matches("[0-9a-f]{32}")) {
      throw new ApiException(404, Envelope.MISSING_RECORD + " (An id has 32 hexadecimal digits.)");
    }
    return id;
  }
}
