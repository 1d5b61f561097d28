package io.sablewire.api.cloudflare;

import static io.sablewire.api.cloudflare.CloudflarePaths.ZONE_PATH;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.BaseEncoding;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.dnssec.ApexKeys;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.query.ZoneQueries;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.List;
import org.xbill.DNS.Type;

/** Cloudflare's {@code /dnssec}, which switches the setting {@code dnssec} and shows the KSK. */
record CloudflareDnssec(ZoneWriter writer, ZoneQueries zones) {
  /** The fields that precede the key of a DNSKEY record, and the digest of a DS record. */
  private static final int HEADER_BYTES = 4;

  void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, ZONE_PATH + "/dnssec", this::getDetails);
    routes.addBlocking(HttpMethod.PATCH, ZONE_PATH + "/dnssec", this::updateStatus);
    routes.addBlocking(HttpMethod.DELETE, ZONE_PATH + "/dnssec", this::switchOff);
  }

  private ApiResponse getDetails(ApiRequest request) throws SQLException {
    return Envelope.createResponse(formatDetails(CloudflareZones.readZone(zones, request).zone()));
  }

  /** Keys of other signers are always published, so {@code dnssec_multi_signer} has no effect. */
  private ApiResponse updateStatus(ApiRequest request) throws SQLException {
    JsonInput body =
        request.parseBody("status", "dnssec_multi_signer", "dnssec_presigned", "dnssec_use_nsec3");
    for (String name : List.of("dnssec_presigned", "dnssec_use_nsec3")) {
      if (body.isMemberTrue(name)) {
        throw body.getMember(name).createError("only false is supported");
      }
    }
    boolean isMultiSigner = body.isMemberTrue("dnssec_multi_signer");
    JsonInput status = body.findMember("status");
    Zone zone =
        status == null
            ? CloudflareZones.readZone(zones, request).zone()
            : writeSetting(request, status.parseText(CloudflareDnssec::parseStatus));
    return Envelope.createResponse(formatDetails(zone).put("dnssec_multi_signer", isMultiSigner));
  }

  private ApiResponse switchOff(ApiRequest request) throws SQLException {
    writeSetting(request, false);
    return Envelope.createResponse("");
  }

  private static boolean parseStatus(String text) {
    return switch (text) {
      case "active" -> true;
      case "disabled" -> false;
      default -> throw new IllegalArgumentException("expected \"active\" or \"disabled\"");
    };
  }

  private Zone writeSetting(ApiRequest request, boolean isEnabled) throws SQLException {
    long zoneId = CloudflareZones.readZone(zones, request).zone().id();
    ObjectNode patch =
        JsonNodeFactory.instance.objectNode().put(Setting.DNSSEC.toString(), isEnabled);
    return writer
        .submit(new WriteRequest.UpdateZone(request.createZoneTarget(zoneId), null, patch))
        .join()
        .zone();
  }

  private static ObjectNode formatDetails(Zone zone) {
    ObjectNode details = JsonNodeFactory.instance.objectNode();
    KeySet keys = KeySet.find(zone.settings());
    if (keys == null) {
      List.of(
              "algorithm",
              "digest",
              "digest_algorithm",
              "digest_type",
              "ds",
              "flags",
              "key_tag",
              "key_type",
              "public_key")
          .forEach(details::putNull);
      return details.put("status", "disabled");
    }
    ZoneKey ksk = keys.ksk();
    Bytes ds = ksk.computeDs(zone.domain());
    return details
        .put("status", keys.state().isSwitchingOff() ? "pending-disabled" : "active")
        .put("algorithm", Integer.toString(ZoneKey.ALGORITHM))
        .put("digest", encodeLastField(BaseEncoding.base16(), ds))
        .put("digest_algorithm", "SHA256")
        .put("digest_type", "2")
        .put(
            "ds",
            "%s %d IN DS %s".formatted(zone.domain(), ApexKeys.TTL, RdataCodec.format(Type.DS, ds)))
        .put("flags", ZoneKey.KSK_FLAGS)
        .put("key_tag", ksk.getKeyTag())
        .put("key_type", "ECDSAP256SHA256")
        .put("public_key", encodeLastField(BaseEncoding.base64(), ksk.dnskeyRdata()));
  }

  private static String encodeLastField(BaseEncoding encoding, Bytes rdata) {
    return encoding.encode(rdata.array(), HEADER_BYTES, rdata.length() - HEADER_BYTES);
  }
}
