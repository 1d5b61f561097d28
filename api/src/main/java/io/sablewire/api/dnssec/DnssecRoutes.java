package io.sablewire.api.dnssec;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.dnssec.SigningState;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.query.ZoneView;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.Type;

/** Shows a zone's public keys, starts rollovers and takes confirmations of its DS records. */
public final class DnssecRoutes implements RouteGroup {
  private static final int MAX_DS_COUNT = 64;

  /**
   * @param ds the records that the parent should have
   * @param dueAt the end of the state's wait, once every edge node serves the state
   */
  private record DnssecBody(
      String state, List<String> ds, List<String> dnskeys, @Nullable String dueAt, long version) {

    static DnssecBody from(Zone zone, long version) {
      KeySet keys = KeySet.find(zone.settings());
      if (keys == null) {
        return new DnssecBody(SigningState.OFF, List.of(), List.of(), null, version);
      }
      return new DnssecBody(
          keys.state().toString(),
          keys.listParentKeys().stream()
              .map(key -> RdataCodec.format(Type.DS, key.computeDs(zone.domain())))
              .toList(),
          keys.listKeys().stream()
              .map(key -> RdataCodec.format(Type.DNSKEY, key.dnskeyRdata()))
              .toList(),
          Objects.toString(keys.dueAt(), null),
          version);
    }

    /** Lists a DS for each key with the SEP flag. It is due when an apex signature expires. */
    static DnssecBody fromSignedApex(DnsName domain, NameRecords apex, long version) {
      List<Bytes> dnskeys = apex.listRdata(Type.DNSKEY);
      Instant now = Instant.now();
      return new DnssecBody(
          "presigned",
          dnskeys.stream()
              .filter(key -> (key.array()[1] & DNSKEYRecord.Flags.SEP_KEY) != 0)
              .map(key -> RdataCodec.format(Type.DS, ZoneKey.computeDs(domain, key)))
              .toList(),
          dnskeys.stream().map(key -> RdataCodec.format(Type.DNSKEY, key)).toList(),
          apex.listRdata(Type.RRSIG).stream()
              .map(rrsig -> DnssecRules.readExpiration(rrsig, now))
              .min(Instant::compareTo)
              .map(Instant::toString)
              .orElse(null),
          version);
    }
  }

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final KeyGenerator generator;
  private final ParentReader parents;

  public DnssecRoutes(
      ZoneWriter writer, ZoneQueries zones, KeyGenerator generator, DnssecOptions options) {
    this.writer = writer;
    this.zones = zones;
    this.generator = generator;
    parents = new ParentReader(zones, options.resolverAddress);
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, "/v1/zones/:id/dnssec", this::getKeys);
    routes.addBlocking(HttpMethod.POST, "/v1/zones/:id/dnssec/rollover", this::startRollover);
    routes.addBlocking(HttpMethod.POST, "/v1/zones/:id/dnssec/confirm-ds", this::confirmDs);
  }

  private ApiResponse getKeys(ApiRequest request) throws SQLException {
    ZoneRow row = ZoneAccess.readZone(zones, request);
    if (!DnssecRules.isPresigned(row.zone().settings())) {
      return ApiResponse.ok(DnssecBody.from(row.zone(), row.domainVersion()));
    }
    return ApiResponse.ok(
        DnssecBody.fromSignedApex(row.zone().domain(), readApex(row.zone()), row.domainVersion()));
  }

  private NameRecords readApex(Zone zone) {
    try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      return ZoneView.findZone(snapshot, zone.domain(), zone.id())
          .map(view -> view.readName(NameKey.APEX))
          .orElse(new NameRecords(NameKey.APEX, List.of()));
    }
  }

  private ApiResponse startRollover(ApiRequest request) throws SQLException {
    Zone zone = ZoneAccess.readZone(zones, request).zone();
    int flags = request.parseBody("key").getMember("key").parseText(DnssecRoutes::parseKeyFlags);
    return submitCommand(
        request, new KeyCommand.Rollover(generator.generateKey(flags, listKeyTags(zone))));
  }

  private static int parseKeyFlags(String text) {
    return switch (text) {
      case "zsk" -> ZoneKey.ZSK_FLAGS;
      case "ksk" -> ZoneKey.KSK_FLAGS;
      default -> throw new IllegalArgumentException("expected \"zsk\" or \"ksk\"");
    };
  }

  /** Returns the tags of the zone's own keys and of other signers' keys. */
  private List<Integer> listKeyTags(Zone zone) {
    List<Bytes> dnskeys = new ArrayList<>(readApex(zone).listRdata(Type.DNSKEY));
    KeySet keys = KeySet.find(zone.settings());
    if (keys != null) {
      keys.listKeys().forEach(key -> dnskeys.add(key.dnskeyRdata()));
    }
    return dnskeys.stream().map(ZoneKey::computeKeyTag).toList();
  }

  private ApiResponse confirmDs(ApiRequest request) throws SQLException {
    Zone zone = ZoneAccess.readZone(zones, request).zone();
    List<Bytes> statedRdata =
        request.parseBody("ds").getMember("ds").getElements().stream()
            .map(element -> element.parseText(text -> RdataCodec.parse(Type.DS, text)))
            .toList();
    if (statedRdata.size() > MAX_DS_COUNT) {
      throw new ApiException(422, "ds may have at most %d records".formatted(MAX_DS_COUNT));
    }
    try {
      List<Bytes> dsRdata =
          parents.resolveStatedDs(zone.domain(), KeySet.find(zone.settings()), statedRdata);
      return submitCommand(request, new KeyCommand.ConfirmDs(dsRdata));
    } catch (IOException _) {
      throw new ApiException(
          503, "Cannot look up the DS records of %s; retry later".formatted(zone.domain()));
    }
  }

  private ApiResponse submitCommand(ApiRequest request, KeyCommand command) {
    WriteResult result =
        writer
            .submit(new WriteRequest.UpdateZone(request.getZoneTarget(), null, command.toPatch()))
            .join();
    return ApiResponse.ok(DnssecBody.from(result.zone(), result.getVersion()));
  }
}
