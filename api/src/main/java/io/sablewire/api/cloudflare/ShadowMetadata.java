package io.sablewire.api.cloudflare;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.util.List;
import java.util.Map;
import org.xbill.DNS.Type;

/**
 * The members of {@code meta} for records at or below a delegation, as Cloudflare's page "Shadowed
 * records" defines them.
 *
 * @param nameservers the NS records at and above the formatted records, by name
 * @param shadowedCounts how many records each delegation shadows
 */
record ShadowMetadata(
    ListMultimap<NameKey, DnsRecord> nameservers, Map<NameKey, Integer> shadowedCounts) {
  static final String PARAMETER = "include_shadow_metadata";
  static final ShadowMetadata NONE = new ShadowMetadata(ImmutableListMultimap.of(), Map.of());

  /** A larger page or batch has no shadow metadata. */
  static final int MAX_RECORD_COUNT = 1_000;

  static final int MAX_SHADOWED_COUNT = 10_000;

  static boolean isRequested(ApiRequest request) {
    String value =
        request.getQueryOption(
            PARAMETER,
            text -> {
              if (!text.matches("(?i)true|false")) {
                throw new IllegalArgumentException("expected true or false");
              }
              return text;
            });
    return Boolean.parseBoolean(value);
  }

  static boolean isShadowed(NameKey name, int type, NameKey delegation) {
    return name.isWithin(delegation) && !(type == Type.NS && name.equals(delegation));
  }

  ObjectNode formatRecord(DnsRecord record) {
    ObjectNode json = record.toJson();
    if (nameservers.isEmpty()) {
      return json;
    }
    ObjectNode meta = json.withObjectProperty("meta");
    boolean isAddress = record.type() == Type.A || record.type() == Type.AAAA;
    Bytes target = Bytes.wrap(record.getOwner().key().toWire());
    boolean isGlue = false;
    boolean isServedGlue = false;
    for (NameKey name = record.name(); !name.isApex(); name = name.getParent()) {
      List<DnsRecord> delegation = nameservers.get(name);
      if (!delegation.isEmpty() && isShadowed(record.name(), record.type(), name)) {
        delegation.forEach(
            nameserver -> meta.withArrayProperty("shadowed_by").add(nameserver.id()));
        // Only the delegation that is closest to the apex is served.
        isServedGlue =
            isAddress
                && delegation.stream().anyMatch(nameserver -> nameserver.rdata().equals(target));
        isGlue |= isServedGlue;
      }
    }
    if (isGlue) {
      meta.put("is_glue", true);
    }
    if (isGlue && !isServedGlue) {
      meta.put("dead_glue", true);
    }
    int shadowedCount =
        record.type() == Type.NS ? shadowedCounts.getOrDefault(record.name(), 0) : 0;
    if (shadowedCount > 0) {
      meta.put("shadowed_records_count", shadowedCount);
    }
    return json;
  }
}
