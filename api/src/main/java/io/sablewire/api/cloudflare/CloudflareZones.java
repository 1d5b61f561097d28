package io.sablewire.api.cloudflare;

import static io.sablewire.api.cloudflare.CloudflarePaths.BASE_PATH;
import static io.sablewire.api.cloudflare.CloudflarePaths.ZONE_ID_PREFIX;
import static io.sablewire.api.cloudflare.CloudflarePaths.ZONE_PATH;
import static io.sablewire.api.cloudflare.CloudflarePaths.formatZoneId;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import io.sablewire.api.auth.AccountRegistry;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.Routes;
import io.sablewire.api.routes.AccountRoutes;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.vertx.core.http.HttpMethod;
import java.net.IDN;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** The {@code zones} operations. None of them can activate a zone. */
final class CloudflareZones {
  /** A zone id holds the milliseconds since this time above its lowest 22 bits. */
  private static final Instant ID_EPOCH = Instant.parse("2027-01-01T00:00:00Z");

  private static final int ID_TIME_SHIFT = 22;

  private static final ImmutableMap<String, Function<String, Predicate<ZoneRow>>> FILTERS =
      ImmutableMap.of(
          "name", CloudflareZones::matchDomain,
          "status", text -> row -> formatStatus(row.zone()).equals(text),
          "type", text -> _ -> text.contains("full"),
          "account.id", text -> row -> row.account().equals(text),
          "account.name", CloudflareZones::matchAccount);

  private static final ImmutableMap<String, Comparator<ZoneRow>> ORDERS =
      ImmutableMap.of(
          "name", Comparator.comparing(row -> row.zone().domain().toString()),
          "status", Comparator.comparing(row -> formatStatus(row.zone())),
          "account.id", Comparator.comparing(ZoneRow::account),
          "account.name", Comparator.comparing(ZoneRow::account));

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final AccountRegistry accounts;

  CloudflareZones(ZoneWriter writer, ZoneQueries zones, AccountRegistry accounts) {
    this.writer = writer;
    this.zones = zones;
    this.accounts = accounts;
  }

  void registerRoutes(Routes routes) {
    routes.addBlocking(
        HttpMethod.GET,
        BASE_PATH + "/zones",
        this::listZones,
        ListQuery.listParameterNames(FILTERS.keySet()));
    routes.addBlocking(HttpMethod.POST, BASE_PATH + "/zones", this::createZone);
    routes.addBlocking(HttpMethod.GET, ZONE_PATH, this::getZone);
    routes.addBlocking(HttpMethod.PATCH, ZONE_PATH, this::updateZone);
    routes.addBlocking(HttpMethod.DELETE, ZONE_PATH, this::deleteZone);
    routes.addBlocking(HttpMethod.PUT, ZONE_PATH + "/activation_check", this::checkActivation);
    routes.addBlocking(HttpMethod.GET, ZONE_PATH + "/dns_settings", this::getSettings);
    routes.addBlocking(HttpMethod.PATCH, ZONE_PATH + "/dns_settings", this::updateSettings);
    routes.addBlocking(HttpMethod.GET, ZONE_PATH + "/pagerules", this::listPageRules, "status");
  }

  /** Reads the zone in the path. Another account's zone looks like one that does not exist. */
  static ZoneRow readZone(ZoneQueries zones, ApiRequest request) throws SQLException {
    String id = request.getPathParameter("zone_id");
    if (!id.matches(ZONE_ID_PREFIX + "[0-7][0-9a-f]{15}")) {
      throw new ApiException(
          404, "Zone id=%s does not exist; GET /zones lists the ids".formatted(id));
    }
    return ZoneAccess.readZone(zones, request, HexFormat.fromHexDigitsToLong(id, 16, 32));
  }

  static String formatCreationTime(Zone zone) {
    return ID_EPOCH.plusMillis(zone.id() >> ID_TIME_SHIFT).toString();
  }

  private ApiResponse listZones(ApiRequest request) throws SQLException {
    ListQuery<ZoneRow> query = new ListQuery<>(request, FILTERS, ORDERS);
    String nameFilter = request.getQueryParameter("name", text -> text);
    DnsName name =
        query.requiresAllFilters() && nameFilter != null && !TextFilter.hasOperator(nameFilter)
            ? request.getQueryParameter("name", UnicodeNames::parseName)
            : null;
    List<ZoneRow> rows =
        name != null
            ? zones.listZonesOfDomains(List.of(name))
            : ZoneAccess.listZones(
                zones, request, request.getPrincipal().account(), 0, ListQuery.MAX_LIST_SIZE + 1);
    if (rows.size() > ListQuery.MAX_LIST_SIZE) {
      throw new ApiException(
          400,
          "There are more than %d zones; filter by name, or page through /v1/zones"
              .formatted(ListQuery.MAX_LIST_SIZE));
    }
    // Clients take the first match of a name, so the served zone comes first.
    ListQuery.Page<ZoneRow> page =
        query.selectPage(
            rows.stream()
                .filter(row -> request.getPrincipal().canAccess(row))
                .sorted(Comparator.comparing(row -> name != null && !row.zone().status().isOwner()))
                .toList(),
            20);
    return Envelope.createResponse(
        page.items().stream().map(row -> formatZone(row.zone(), row.account())).toList(),
        page.info());
  }

  private ApiResponse createZone(ApiRequest request) {
    request.getPrincipal().requireAllZones("create a zone");
    JsonInput body = request.parseBody("name", "account", "type", "jump_start");
    DnsSettings.requireConstants(body, "{\"type\": \"full\", \"jump_start\": false}");
    JsonInput accountInput = body.findMember("account");
    JsonInput accountId =
        accountInput == null ? null : accountInput.allowOnly("id", "name").findMember("id");
    String account =
        accountId == null
            ? request.getPrincipal().account()
            : accountId.parseText(AccountRoutes::parseIdentifier);
    if (account == null) {
      throw body.createError("an operator token must give account.id");
    }
    if (!request.getPrincipal().canAccess(account)) {
      throw new ApiException(403, "The token does not belong to account.id=" + account);
    }
    DnsName domain = body.getMember("name").parseText(UnicodeNames::parseName);
    accounts.ensureAccount(account).join();
    ObjectNode settings = JsonNodeFactory.instance.objectNode();
    WriteResult result =
        writer
            .submit(
                new WriteRequest.CreateZone(
                    domain,
                    account,
                    ZoneStatus.PENDING,
                    settings,
                    false,
                    request.createRetryGuard(null),
                    request.getAbandonmentCheck()))
            .join();
    return Envelope.createResponse(formatZone(result.zone(), account));
  }

  private ApiResponse getZone(ApiRequest request) throws SQLException {
    ZoneRow row = readZone(zones, request);
    return Envelope.createResponse(formatZone(row.zone(), row.account()));
  }

  private ApiResponse updateZone(ApiRequest request) throws SQLException {
    JsonInput body = request.parseBody("paused", "type", "vanity_name_servers");
    DnsSettings.requireConstants(body, "{\"type\": \"full\", \"paused\": false}");
    ObjectNode patch = JsonNodeFactory.instance.objectNode();
    JsonNode nameservers = body.getObject().get("vanity_name_servers");
    if (nameservers != null) {
      boolean isReset = nameservers.isArray() && nameservers.isEmpty();
      patch.set(Setting.NAMESERVERS.toString(), isReset ? patch.nullNode() : nameservers);
    }
    WriteResult result = writeSettings(request, patch);
    return Envelope.createResponse(formatZone(result.zone(), result.account()));
  }

  private ApiResponse deleteZone(ApiRequest request) throws SQLException {
    ZoneTarget target = readTarget(request);
    writer.submit(new WriteRequest.DeleteZone(target)).join();
    return Envelope.createResponse(new Envelope.IdResult(formatZoneId(target.zoneId())));
  }

  private ApiResponse checkActivation(ApiRequest request) throws SQLException {
    Zone zone = readZone(zones, request).zone();
    if (zone.status() != ZoneStatus.ACTIVE) {
      throw new ApiException(
          403,
          "Zone %s is %s. This service does not check delegations; an operator activates a zone through /v1/zones/%d"
              .formatted(zone.domain(), zone.status(), zone.id()));
    }
    return Envelope.createResponse(new Envelope.IdResult(formatZoneId(zone.id())));
  }

  private ApiResponse getSettings(ApiRequest request) throws SQLException {
    return Envelope.createResponse(DnsSettings.format(readZone(zones, request).zone().settings()));
  }

  private ApiResponse updateSettings(ApiRequest request) throws SQLException {
    WriteResult result = writeSettings(request, DnsSettings.parsePatch(request));
    return Envelope.createResponse(DnsSettings.format(result.zone().settings()));
  }

  /** octoDNS reads the page rules of every zone. No zone has any. */
  private ApiResponse listPageRules(ApiRequest request) throws SQLException {
    readZone(zones, request);
    return Envelope.createResponse(List.of());
  }

  private WriteResult writeSettings(ApiRequest request, ObjectNode patch) throws SQLException {
    return writer
        .submit(
            new WriteRequest.UpdateZone(
                readTarget(request), null, ZoneSettings.validatePatch(patch)))
        .join();
  }

  private ZoneTarget readTarget(ApiRequest request) throws SQLException {
    return request.createZoneTarget(readZone(zones, request).zone().id());
  }

  private static Predicate<ZoneRow> matchDomain(String text) {
    if (!TextFilter.hasOperator(text)) {
      DnsName domain = UnicodeNames.parseName(text);
      return row -> row.zone().domain().equals(domain);
    }
    Predicate<String> filter = TextFilter.parseFilter(text);
    boolean isUnicode = !CharMatcher.ascii().matchesAllOf(text);
    return row -> {
      String name = DnsRecord.formatName(row.zone().domain());
      return filter.test(isUnicode ? IDN.toUnicode(name) : name);
    };
  }

  /** An account's name may itself contain a colon. */
  private static Predicate<ZoneRow> matchAccount(String text) {
    if (!TextFilter.hasKnownOperator(text)) {
      return row -> row.account().equals(text);
    }
    Predicate<String> filter = TextFilter.parseFilter(text);
    return row -> filter.test(row.account());
  }

  private static String formatStatus(Zone zone) {
    return zone.status() == ZoneStatus.SUSPENDED ? "deactivated" : zone.status().toString();
  }

  private static ObjectNode formatZone(Zone zone, String account) {
    String createdOn = formatCreationTime(zone);
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", formatZoneId(zone.id()))
            .put("name", DnsRecord.formatName(zone.domain()))
            .put("status", formatStatus(zone))
            .put("type", "full")
            .put("paused", false)
            .put("development_mode", 0)
            .put("created_on", createdOn)
            .put("modified_on", createdOn)
            .putNull("activated_on")
            .putNull("original_name_servers")
            .putNull("original_registrar")
            .putNull("original_dnshost");
    zone.settings()
        .toEffectiveJson()
        .path(Setting.NAMESERVERS.toString())
        .valueStream()
        .map(name -> DnsSettings.removeFinalDot(name.asText()))
        .forEach(json.putArray("name_servers")::add);
    json.putObject("account").put("id", account).put("name", account);
    json.putObject("plan")
        .put("id", "0".repeat(32))
        .put("name", "DNS")
        .put("legacy_id", "enterprise");
    json.putObject("owner");
    json.putObject("meta");
    return json;
  }
}
