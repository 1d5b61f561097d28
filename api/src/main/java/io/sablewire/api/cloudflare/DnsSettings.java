package io.sablewire.api.cloudflare;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import java.io.UncheckedIOException;
import java.util.Map;

/** Converts between zone settings and Cloudflare's {@code dns_settings}. */
final class DnsSettings {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The members whose other values stand for features that this service lacks. */
  private static final String CONSTANTS =
      """
      {"multi_provider": false, "secondary_overrides": false, "foundation_dns": false,
       "zone_mode": "dns_only", "nameservers": {"type": "cloudflare.standard"}, "internal_dns": {}}
      """;

  private static final ImmutableMap<String, Setting> MEMBERS =
      ImmutableMap.of("flatten_all_cnames", Setting.FLATTEN_CNAMES, "ns_ttl", Setting.NS_TTL);

  private static final ImmutableMap<String, Setting> SOA_MEMBERS =
      ImmutableMap.of(
          "mname", Setting.SOA_MNAME,
          "rname", Setting.SOA_RNAME,
          "refresh", Setting.SOA_REFRESH,
          "retry", Setting.SOA_RETRY,
          "expire", Setting.SOA_EXPIRE,
          "min_ttl", Setting.SOA_MINIMUM,
          "ttl", Setting.SOA_TTL);

  private DnsSettings() {}

  static ObjectNode format(ZoneSettings settings) {
    ObjectNode effective = settings.toEffectiveJson();
    ObjectNode json = parseObject(CONSTANTS);
    MEMBERS.forEach((name, setting) -> json.set(name, effective.get(setting.toString())));
    ObjectNode soa = json.putObject("soa");
    SOA_MEMBERS.forEach(
        (name, setting) -> {
          JsonNode value = effective.path(setting.toString());
          soa.set(name, value.isTextual() ? soa.textNode(removeFinalDot(value.asText())) : value);
        });
    return json;
  }

  /** Returns the request as a patch of zone settings, which is not validated yet. */
  static ObjectNode parsePatch(ApiRequest request) {
    JsonInput body =
        request.parseBody(
            format(ZoneSettings.DEFAULTS)
                .propertyStream()
                .map(Map.Entry::getKey)
                .toArray(String[]::new));
    requireConstants(body, CONSTANTS);
    ObjectNode patch = MAPPER.createObjectNode();
    copyMembers(body, MEMBERS, patch);
    JsonInput soa = body.findMember("soa");
    if (soa != null) {
      copyMembers(soa.allowOnly(SOA_MEMBERS.keySet().toArray(String[]::new)), SOA_MEMBERS, patch);
    }
    return patch;
  }

  /** Refuses each member of {@code body} that differs from the one in {@code constantsJson}. */
  static void requireConstants(JsonInput body, String constantsJson) {
    for (Map.Entry<String, JsonNode> constant : parseObject(constantsJson).properties()) {
      JsonInput member = body.findMember(constant.getKey());
      if (member != null && !constant.getValue().equals(body.getObject().get(constant.getKey()))) {
        throw member.createError(
            "this feature is not supported; the only value is " + constant.getValue());
      }
    }
  }

  static String removeFinalDot(String name) {
    return name.replaceFirst("(?<=.)\\.$", "");
  }

  private static void copyMembers(
      JsonInput source, Map<String, Setting> members, ObjectNode patch) {
    members.forEach(
        (name, setting) -> {
          if (source.getObject().has(name)) {
            patch.set(setting.toString(), source.getObject().get(name));
          }
        });
  }

  private static ObjectNode parseObject(String json) {
    try {
      return MAPPER.readValue(json, ObjectNode.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
