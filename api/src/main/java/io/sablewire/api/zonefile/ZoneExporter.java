package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.core.rdata.RecordTypes;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.query.ZoneView;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.xbill.DNS.Type;

/** Writes one snapshot of a zone as RFC 1035 text, in canonical order with absolute names. */
final class ZoneExporter {
  static final int MAX_RUNNING_COUNT = 8;
  private static final int PAGE_RRSET_COUNT = 4_096;
  private static final int PAGE_RDATA_BYTES = 256 << 10;
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("export", MAX_RUNNING_COUNT, Duration.ofSeconds(30));

  private final ZoneDatabase database;

  ZoneExporter(ZoneDatabase database) {
    this.database = database;
  }

  /** Exports a version that is not older than {@code row}, from a standby if one has it. */
  void exportZone(ZoneRow row, DownloadStream output) throws IOException {
    Zone zone = row.zone();
    Shard shard = database.getShard(zone.domain());
    try (ZoneSnapshot snapshot = SNAPSHOTS.openPreferringStandby(shard)) {
      ZoneView view = ZoneView.findZone(snapshot, zone.domain(), zone.id()).orElse(null);
      if (view != null && view.version() >= row.domainVersion()) {
        writeZone(view, output);
        return;
      }
    }
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      writeZone(
          ZoneView.findZone(snapshot, zone.domain(), zone.id())
              .orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id())),
          output);
    }
  }

  private static void writeZone(ZoneView view, DownloadStream output) throws IOException {
    DnsName domain = view.zone().domain();
    ApexSettings apex = ApexSettings.from(view.zone().settings());
    Bytes soa = ApexSettings.withSerial(apex.soa().rdata().getFirst(), view.version());
    StringBuilder text = new StringBuilder("$ORIGIN ").append(domain).append('\n');
    appendRRset(text, domain.toString(), new RRset(Type.SOA, apex.soa().ttl(), List.of(soa)));
    appendRRset(text, domain.toString(), apex.nameservers());
    for (Bytes from = Bytes.EMPTY; !from.equals(NameKey.UPPER_BOUND); ) {
      RangeQuery query =
          new RangeQuery(
              view.zone().generation(), new KeyRange(from, NameKey.UPPER_BOUND), PAGE_RRSET_COUNT);
      ZoneSnapshot.Page page =
          view.snapshot().readRanges(List.of(query), PAGE_RDATA_BYTES).getFirst();
      for (NameRecords records : page.names()) {
        String owner = domain.resolve(records.name()).toString();
        records.rrsets().forEach(rrset -> appendRRset(text, owner, rrset));
      }
      output.writeBytes(text.toString().getBytes(US_ASCII));
      text.setLength(0);
      from = page.next();
    }
  }

  private static void appendRRset(StringBuilder text, String owner, RRset rrset) {
    String type = RecordTypes.formatType(rrset.type());
    for (Bytes rdata : rrset.rdata()) {
      text.append(owner).append('\t').append(rrset.ttl()).append("\tIN\t").append(type);
      text.append('\t').append(RdataCodec.format(rrset.type(), rdata)).append('\n');
    }
  }
}
