package io.sablewire.checker.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Operation.CreateZone;
import io.sablewire.checker.history.Operation.DeleteZone;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RebuildZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Operation.UpdateSettings;
import io.sablewire.checker.history.Operation.UpdateStatus;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.history.ZoneState;
import io.sablewire.checker.model.KeyFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/**
 * Calls the HTTP API. A retry of a write goes to the next node; other calls temporarily skip a node
 * that gave no reply.
 */
public final class ApiCaller {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(40);
  private static final String ZONES = "/v1/zones";
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final long AVOIDANCE_MICROS = 1_000_000;

  private record Call(String method, String zonePath, String body, Duration timeout) {}

  private final HttpCaller http;
  private final List<String> urls;
  private final AtomicLongArray failureTimes;
  private final Map<Long, String> importUrlsByZoneId = new ConcurrentHashMap<>();
  private final Cache<String, Integer> lastNodeIndexByKey =
      CacheBuilder.newBuilder().maximumSize(100_000).build();

  public ApiCaller(HttpCaller http, List<String> urls) {
    this.http = http;
    this.urls = urls;
    failureTimes = new AtomicLongArray(urls.size());
  }

  /** Returns a caller that sends every request to the same node. */
  public ApiCaller selectOneNode() {
    return new ApiCaller(http, List.of(urls.get(chooseNodeIndex(Map.of()))));
  }

  /** Sends {@code operation} once, with an idempotency key of its own. */
  public HttpCaller.Response sendOperation(String domain, Operation operation)
      throws IOException, InterruptedException {
    return sendOperation(domain, operation, UUID.randomUUID());
  }

  public HttpCaller.Response sendOperation(String domain, Operation operation, UUID idempotencyKey)
      throws IOException, InterruptedException {
    return sendOperation(domain, operation, Map.of(KEY_HEADER, idempotencyKey.toString()));
  }

  public HttpCaller.Response sendOperation(
      String domain, Operation operation, Map<String, String> headers)
      throws IOException, InterruptedException {
    Call call = createCall(domain, operation);
    int index = chooseNodeIndex(headers);
    if (operation instanceof ImportZone upload) {
      importUrlsByZoneId.put(upload.zoneId(), urls.get(index));
    } else if (operation instanceof RollBackZone rollback) {
      importUrlsByZoneId.put(rollback.zoneId(), urls.get(index));
    }
    return sendToNode(
        index, call.method(), ZONES + call.zonePath(), call.body(), call.timeout(), headers);
  }

  private static Call createCall(String domain, Operation operation) throws IOException {
    return switch (operation) {
      case CreateZone create ->
          createJsonCall(
              "POST",
              "",
              Map.of(
                  "name",
                  domain,
                  "account",
                  create.account(),
                  "status",
                  create.status(),
                  "settings",
                  KeyFormat.INITIAL_SETTINGS,
                  "allow_takeover",
                  true));
      case EditRecords edit -> {
        List<RRset> rrsets = new ArrayList<>(edit.rrsets());
        rrsets.add(RRset.createDeletion(edit.marker(), "TXT"));
        yield createJsonCall(
            "PATCH",
            "/" + edit.zoneId() + "/rrsets",
            Map.of("rrsets", rrsets.stream().map(rrset -> formatPatch(domain, rrset)).toList()));
      }
      case UpdateSettings update ->
          createJsonCall("PATCH", "/" + update.zoneId(), Map.of("settings", update.settings()));
      case UpdateStatus update ->
          createJsonCall(
              "PATCH",
              "/" + update.zoneId(),
              Map.of("status", update.status(), "allow_takeover", true));
      case ImportZone upload ->
          new Call(
              "PUT",
              "/"
                  + upload.zoneId()
                  + "/zonefile?allow_mass_deletion=true"
                  + (upload.importsApex() ? "&apex=import" : ""),
              formatZoneFile(upload),
              IMPORT_TIMEOUT);
      case RollBackZone rollback ->
          new Call(
              "POST",
              "/" + rollback.zoneId() + "/rollback",
              History.JSON.writeValueAsString(Map.of("version", rollback.undoneVersion())),
              IMPORT_TIMEOUT);
      case RebuildZone rebuild ->
          new Call("POST", "/" + rebuild.zoneId() + "/rebuild", "", TIMEOUT);
      case DeleteZone delete -> new Call("DELETE", "/" + delete.zoneId(), "", TIMEOUT);
    };
  }

  /** Reads {@code /v1/zones} followed by {@code path}, and throws unless the status is 200. */
  public JsonNode fetchJson(String path) throws IOException, InterruptedException {
    return requestJson("GET", ZONES + path, "");
  }

  public JsonNode fetchCluster() throws IOException, InterruptedException {
    return requestJson("GET", "/v1/cluster", "");
  }

  public JsonNode createTsigKey(String account) throws IOException, InterruptedException {
    return requestJson("POST", "/v1/accounts/" + account + "/tsig-keys", "{}");
  }

  /** Returns the id of the zone of {@code domain}, which is created if there is none. */
  public long ensureZone(String domain, String account) throws IOException, InterruptedException {
    sendOperation(domain, new CreateZone(account, "active"));
    return listZones(domain).stream()
        .findAny()
        .orElseThrow(() -> new IOException("domain=" + domain + " has no zone"))
        .required("id")
        .asLong();
  }

  public JsonNode fetchChangeStatus(long zoneId, long version)
      throws IOException, InterruptedException {
    return fetchJson("/%d/changes/%d?wait_ms=1000".formatted(zoneId, version));
  }

  /** Returns the zone's newest import jobs, newest first. */
  public List<JsonNode> listImportJobs(long zoneId) throws IOException, InterruptedException {
    return fetchJson("/" + zoneId + "/imports").required("imports").valueStream().toList();
  }

  public HttpCaller.Response cancelImportJob(long zoneId, long jobId)
      throws IOException, InterruptedException {
    String path = "%s/%d/imports/%d".formatted(ZONES, zoneId, jobId);
    return sendToAnyNode("DELETE", path, "", TIMEOUT);
  }

  /** Sends an import that can never be saved. */
  public HttpCaller.Response sendMalformedImport(long zoneId)
      throws IOException, InterruptedException {
    String path = "%s/%d/zonefile".formatted(ZONES, zoneId);
    return sendToAnyNode("PUT", path, "malformed 300 IN A\n", TIMEOUT);
  }

  /** Returns the URL of the node that received the latest import or rollback of the zone. */
  public Optional<String> findImportUrl(long zoneId) {
    return Optional.ofNullable(importUrlsByZoneId.get(zoneId));
  }

  public List<JsonNode> listZones(String domain) throws IOException, InterruptedException {
    return fetchJson("?name=" + domain).required("zones").valueStream().toList();
  }

  /** Reads the settings and all records of each zone of {@code domain}. */
  public List<ZoneState> readZones(String domain) throws IOException, InterruptedException {
    List<ZoneState> zones = new ArrayList<>();
    for (JsonNode zone : listZones(domain)) {
      long zoneId = zone.required("id").asLong();
      List<RRset> rrsets = new ArrayList<>();
      for (String cursor = ""; cursor != null; ) {
        JsonNode page = fetchJson("/" + zoneId + "/rrsets?limit=1000" + cursor);
        page.required("rrsets").forEach(rrset -> rrsets.add(parseRRset(domain, rrset)));
        cursor =
            page.hasNonNull("next_cursor") ? "&cursor=" + page.get("next_cursor").asText() : null;
      }
      rrsets.removeIf(rrset -> rrset.name().isEmpty() && rrset.type().matches("SOA|NS"));
      Map<String, Object> settings =
          History.JSON.convertValue(zone.required("settings"), new TypeReference<>() {});
      zones.add(new ZoneState(zoneId, zone.required("status").asText(), settings, rrsets));
    }
    return zones;
  }

  private static Call createJsonCall(String method, String path, Object body) throws IOException {
    return new Call(method, path, History.JSON.writeValueAsString(body), TIMEOUT);
  }

  private JsonNode requestJson(String method, String path, String body)
      throws IOException, InterruptedException {
    HttpCaller.Response response = sendToAnyNode(method, path, body, TIMEOUT.multipliedBy(3));
    if (response.statusCode() >= 300) {
      throw new IOException(
          "path=%s: %d %s".formatted(path, response.statusCode(), response.body()));
    }
    return History.JSON.readTree(response.body());
  }

  private HttpCaller.Response sendToAnyNode(
      String method, String path, String body, Duration timeout)
      throws IOException, InterruptedException {
    return sendToNode(chooseNodeIndex(Map.of()), method, path, body, timeout, Map.of());
  }

  private HttpCaller.Response sendToNode(
      int index,
      String method,
      String path,
      String body,
      Duration timeout,
      Map<String, String> headers)
      throws IOException, InterruptedException {
    try {
      return http.sendRequest(method, urls.get(index) + path, body, timeout, headers);
    } catch (IOException e) {
      failureTimes.set(index, History.readClock());
      throw e;
    }
  }

  private int chooseNodeIndex(Map<String, String> headers) {
    int randomIndex = ThreadLocalRandom.current().nextInt(urls.size());
    boolean isAvoided = History.readClock() - failureTimes.get(randomIndex) < AVOIDANCE_MICROS;
    int index = isAvoided ? (randomIndex + 1) % urls.size() : randomIndex;
    String key = headers.get(KEY_HEADER);
    return key == null
        ? index
        : lastNodeIndexByKey.asMap().merge(key, index, (last, _) -> (last + 1) % urls.size());
  }

  private static Map<String, Object> formatPatch(String domain, RRset rrset) {
    String name = RRset.qualifyName(rrset.name(), domain);
    return rrset.records().isEmpty()
        ? Map.of("name", name, "type", rrset.type(), "delete", true)
        : Map.of(
            "name", name, "type", rrset.type(), "ttl", rrset.ttl(), "records", rrset.records());
  }

  private static RRset parseRRset(String domain, JsonNode rrset) {
    String name = rrset.required("name").asText();
    return new RRset(
        name.substring(0, Math.max(0, name.length() - domain.length() - 1)),
        rrset.required("type").asText(),
        rrset.required("ttl").asInt(),
        rrset.required("records").valueStream().map(JsonNode::asText).toList());
  }

  private static String formatZoneFile(ImportZone upload) {
    Map<String, Object> settings = upload.computeSettings();
    // The serial 1 is never ahead of the zone's own, and so does not replace it.
    String apex =
        settings.isEmpty()
            ? ""
            : "@ %s IN SOA %s %s 1 %s %s %s %s\n@ %s IN NS %2$s\n"
                .formatted(
                    Stream.of(
                            "soa_ttl",
                            "soa_mname",
                            "soa_rname",
                            "soa_refresh",
                            "soa_retry",
                            "soa_expire",
                            "soa_minimum",
                            "ns_ttl")
                        .map(settings::get)
                        .toArray());
    return upload.listNames().stream()
        .flatMap(name -> upload.findRRsets(name).stream())
        .map(rrset -> rrset.name() + " " + rrset.ttl() + " IN TXT " + rrset.records().getFirst())
        .collect(joining("\n", apex, "\n"));
  }
}
