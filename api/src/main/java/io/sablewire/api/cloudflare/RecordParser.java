package io.sablewire.api.cloudflare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Parses the records in POST, PUT and PATCH requests. */
final class RecordParser {
  /** The writable members, then the read-only ones that clients send back. */
  static final List<String> MEMBER_NAMES =
      List.of(
          "name",
          "type",
          "ttl",
          "content",
          "priority",
          "data",
          "comment",
          "tags",
          "proxied",
          "settings",
          "private_routing",
          "id",
          "zone_id",
          "zone_name",
          "proxiable",
          "locked",
          "meta",
          "created_on",
          "modified_on",
          "comment_modified_on",
          "tags_modified_on");

  private static final int MAX_COMMENT_LENGTH = 500;
  private static final int MAX_TAG_LENGTH = 133;
  private static final int MAX_TAG_COUNT = 20;

  private RecordParser() {}

  /** Parses a whole record. It keeps the id and the creation time of {@code replaced}. */
  static DnsRecord parseRecord(Zone zone, JsonInput input, @Nullable DnsRecord replaced) {
    int type = input.getMember("type").parseText(RecordTypes::parseType);
    return parseRecord(
        zone,
        input,
        replaced,
        RecordContent.parse(type, input, zone.domain().toString(), replaced));
  }

  /** Returns {@code current} with the members that {@code patch} has. */
  static DnsRecord applyPatch(DnsRecord current, JsonInput patch) {
    ObjectNode merged = current.toJson();
    ObjectNode members = patch.getObject().deepCopy();
    // An SDK sends null for a member that it leaves unset; only these two can be cleared.
    members
        .properties()
        .removeIf(m -> m.getValue().isNull() && !m.getKey().matches("comment|tags"));
    if (members.get("data") instanceof ObjectNode data && data.removeNulls().isEmpty()) {
      members.remove("data");
    }
    boolean namesData = members.has("content") || members.has("data");
    int type =
        members.has("type")
            ? patch.getMember("type").parseText(RecordTypes::parseType)
            : current.type();
    boolean namesPriority = members.has("priority") && RecordContent.hasPriority(type);
    if (merged.remove("data") instanceof ObjectNode data
        && RecordContent.haveSameFields(type, current.type())) {
      if (namesPriority) {
        data.remove("priority");
      }
      if (members.get("data") instanceof ObjectNode namedFields) {
        members.set("data", data.setAll(namedFields));
      } else if (!namesData) {
        members.set("data", data);
      }
    }
    merged.put("name", current.getOwner().toString());
    JsonInput input = patch.withValue(merged.setAll(members));
    DnsRecord result =
        type == current.type() && !namesData && !namesPriority
            ? parseRecord(current.zone(), input, current, current.rdata())
            : parseRecord(current.zone(), input, current);
    // In JSON, a stored TTL of 1 second looks like the automatic one.
    return members.has("ttl") ? result : result.withTtlOf(current);
  }

  private static DnsRecord parseRecord(
      Zone zone, JsonInput input, @Nullable DnsRecord replaced, Bytes rdata) {
    input.allowOnly(MEMBER_NAMES.toArray(String[]::new));
    refuseFeature(input, "proxied", "proxying");
    refuseFeature(input, "private_routing", "private routing");
    JsonInput settings = input.findMember("settings");
    if (settings != null) {
      for (Map.Entry<String, JsonNode> setting : settings.getObject().properties()) {
        refuseFeature(settings, setting.getKey(), "this record setting");
      }
    }
    int type = input.getMember("type").parseText(RecordTypes::parseType);
    JsonInput ttlInput = input.findMember("ttl");
    int ttl = ttlInput == null ? DnsRecord.AUTOMATIC_TTL : ttlInput.getNonNegativeInteger();
    JsonInput comment = input.findMember("comment");
    String now = DnsRecord.formatCurrentTime();
    NameKey owner = parseOwner(zone.domain(), type, input);
    if (type == Type.CNAME && owner.isApex()) {
      type = RecordTypes.ALIAS;
      RdataCodec.parse(type, RdataCodec.format(Type.CNAME, rdata));
    }
    return new DnsRecord(
        zone,
        owner,
        type,
        ttl == DnsRecord.AUTOMATIC_TTL ? DnsRecord.DEFAULT_TTL : ttl,
        rdata,
        replaced == null ? DnsRecord.generateId() : replaced.id(),
        new DnsRecord.Attributes(
            comment == null ? null : parseText(comment, MAX_COMMENT_LENGTH),
            parseTags(input.findMember("tags")),
            ttl == DnsRecord.AUTOMATIC_TTL,
            RecordContent.isBareText(type, input.getObject().path("content").asText()),
            replaced == null ? now : replaced.attributes().createdOn(),
            now));
  }

  /**
   * Older clients also give an SRV owner as {@code service}, {@code proto} and {@code name} in
   * {@code data}.
   */
  private static NameKey parseOwner(DnsName domain, int type, JsonInput input) {
    Function<String, NameKey> parser = text -> parseName(domain, text);
    JsonInput data = type == Type.SRV ? input.findMember("data") : null;
    if (data == null || (data.findMember("service") == null && data.findMember("proto") == null)) {
      NameKey owner = input.getMember("name").parseText(parser);
      JsonInput baseInput = data == null ? null : data.findMember("name");
      if (baseInput != null) {
        DnsName base = domain.resolve(baseInput.parseText(parser));
        DnsName ownerName = domain.resolve(owner);
        int prefixLabelCount = ownerName.toName().labels() - base.toName().labels();
        if (!ownerName.isWithin(base) || (prefixLabelCount != 0 && prefixLabelCount != 2)) {
          throw baseInput.createError(
              "it conflicts with name=%s; also give data.service and data.proto"
                  .formatted(ownerName));
        }
      }
      return owner;
    }
    String prefix =
        data.getMember("service").parseText(text -> text)
            + "."
            + data.getMember("proto").parseText(text -> text);
    NameKey base =
        (data.findMember("name") == null ? input : data).getMember("name").parseText(parser);
    String baseText = domain.resolve(base).toString();
    NameKey owner =
        baseText.regionMatches(true, 0, prefix + ".", 0, prefix.length() + 1)
            ? base
            : parser.apply(
                prefix
                    + "."
                    + (data.findMember("name") == null
                        ? baseText.replaceFirst("^(_[\\w-]+\\.){2}", "")
                        : baseText));
    JsonInput name = input.findMember("name");
    if (name != null && !List.of(owner, base).contains(name.parseText(parser))) {
      throw name.createError(
          "data.service, data.proto and data.name give the name " + domain.resolve(owner));
    }
    return owner;
  }

  /** Parses {@code @}, a name in the zone, or a name that is relative to the zone. */
  static NameKey parseName(DnsName domain, String unicodeText) {
    String text = UnicodeNames.convertToAscii(unicodeText);
    if (text.equals("@")) {
      return NameKey.APEX;
    }
    DnsName name = DnsName.parse(text);
    // Parsing the joined name checks its length.
    return domain.relativize(
        name.isWithin(domain) || text.endsWith(".") ? name : DnsName.parse(text + "." + domain));
  }

  private static void refuseFeature(JsonInput parent, String name, String feature) {
    JsonInput member = parent.findMember(name);
    if (member != null && member.getBoolean()) {
      throw member.createError(feature + " is not supported; this service only answers DNS");
    }
  }

  private static List<String> parseTags(@Nullable JsonInput tags) {
    if (tags == null) {
      return List.of();
    }
    if (tags.getElements().size() > MAX_TAG_COUNT) {
      throw tags.createError("expected at most %d tags".formatted(MAX_TAG_COUNT));
    }
    return tags.getElements().stream().map(tag -> parseText(tag, MAX_TAG_LENGTH)).toList();
  }

  private static String parseText(JsonInput input, int maxLength) {
    String text = input.parseText(RecordContent::checkUnicode);
    if (text.length() > maxLength) {
      throw input.createError("expected at most %d characters".formatted(maxLength));
    }
    return text;
  }
}
