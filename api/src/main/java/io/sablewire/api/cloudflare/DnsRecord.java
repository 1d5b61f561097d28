package io.sablewire.api.cloudflare;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** One record of an RRset, with its id and the attributes that only this API knows. */
record DnsRecord(
    Zone zone, NameKey name, int type, int ttl, Bytes rdata, String id, Attributes attributes) {
  /** The TTL that a client sends for "automatic", and the TTL that is then served. */
  static final int AUTOMATIC_TTL = 1;

  static final int DEFAULT_TTL = 300;

  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** Stored as JSON in {@code record_ids}, so the component names are part of the data format. */
  record Attributes(
      @Nullable String comment,
      List<String> tags,
      boolean hasAutomaticTtl,
      boolean hasBareText,
      String createdOn,
      String modifiedOn) {
    static Attributes createDefault() {
      return create(formatCurrentTime());
    }

    static Attributes create(String time) {
      return new Attributes(null, List.of(), false, false, time, time);
    }
  }

  /** The id of a record that has no row in {@code record_ids} yet. */
  static final String NO_ID = "";

  /** Returns the records of {@code names} in canonical order, without ids. */
  static List<DnsRecord> listRecords(Zone zone, List<NameRecords> names, Attributes attributes) {
    List<DnsRecord> records = new ArrayList<>(names.size());
    for (NameRecords name : names) {
      for (RRset rrset : name.rrsets()) {
        for (Bytes rdata : rrset.rdata()) {
          records.add(
              new DnsRecord(
                  zone, name.name(), rrset.type(), rrset.ttl(), rdata, NO_ID, attributes));
        }
      }
    }
    return records;
  }

  static String formatCurrentTime() {
    return Instant.now().truncatedTo(ChronoUnit.MICROS).toString();
  }

  static String generateId() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  /** Returns a name without the final dot. */
  static String formatName(DnsName name) {
    return name.toName().toString(true);
  }

  RecordKey getKey() {
    return RecordKey.create(zone.id(), name, type, rdata);
  }

  /** Cloudflare's name for an ALIAS at the apex is CNAME. */
  int getApiType() {
    return type == RecordTypes.ALIAS && name.isApex() ? Type.CNAME : type;
  }

  DnsName getOwner() {
    return zone.domain().resolve(name);
  }

  RecordIdentity getIdentity() {
    return new RecordIdentity(id, MAPPER.valueToTree(attributes).toString());
  }

  DnsRecord withIdentity(RecordIdentity identity) {
    try {
      Attributes stored = MAPPER.readValue(identity.attributes(), Attributes.class);
      return new DnsRecord(zone, name, type, ttl, rdata, identity.id(), stored);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Drops the large attributes, on which no order depends. */
  DnsRecord withoutCommentAndTags() {
    return new DnsRecord(
        zone,
        name,
        type,
        ttl,
        rdata,
        id,
        new Attributes(
            null,
            List.of(),
            attributes.hasAutomaticTtl(),
            attributes.hasBareText(),
            attributes.createdOn(),
            attributes.modifiedOn()));
  }

  DnsRecord withTtl(int newTtl) {
    return new DnsRecord(zone, name, type, newTtl, rdata, id, attributes);
  }

  /** Copies the TTL of {@code other}, and whether it is automatic. */
  DnsRecord withTtlOf(DnsRecord other) {
    return new DnsRecord(
        zone,
        name,
        type,
        other.ttl,
        rdata,
        id,
        new Attributes(
            attributes.comment(),
            attributes.tags(),
            other.attributes.hasAutomaticTtl(),
            attributes.hasBareText(),
            attributes.createdOn(),
            attributes.modifiedOn()));
  }

  String getContent() {
    ObjectNode json = MAPPER.createObjectNode();
    RecordContent.format(type, rdata, attributes.hasBareText(), json);
    return json.get("content").asText();
  }

  ObjectNode toJson() {
    ObjectNode json =
        MAPPER
            .createObjectNode()
            .put("id", id)
            .put("zone_id", CloudflarePaths.formatZoneId(zone.id()))
            .put("zone_name", formatName(zone.domain()))
            .put("name", formatName(getOwner()))
            .put("type", RecordTypes.formatType(getApiType()));
    RecordContent.format(type, rdata, attributes.hasBareText(), json);
    json.put("ttl", attributes.hasAutomaticTtl() && ttl == DEFAULT_TTL ? AUTOMATIC_TTL : ttl)
        .put("proxiable", false)
        .put("proxied", false)
        .put("comment", attributes.comment())
        .put("created_on", attributes.createdOn())
        .put("modified_on", attributes.modifiedOn());
    attributes.tags().forEach(json.putArray("tags")::add);
    json.putObject("settings");
    json.putObject("meta");
    return json;
  }
}
