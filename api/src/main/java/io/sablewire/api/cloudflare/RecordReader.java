package io.sablewire.api.cloudflare;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneView;
import io.sablewire.zonedb.recordid.RecordIdStore;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Joins stored records with their ids. A record gets an id when it is first listed. */
final class RecordReader {
  private static final int MAX_RDATA_BYTES = 8 << 20;
  private static final int PAGE_RRSET_COUNT = 5_000;

  /** The id of a record that has no row in {@code record_ids} yet. */
  private static final String NO_ID = "";

  private final ZoneQueries zones;
  private final RecordIdStore ids;

  RecordReader(ZoneQueries zones, RecordIdStore ids) {
    this.zones = zones;
    this.ids = ids;
  }

  /** Returns the existing records among {@code recordIds}, by id. */
  Map<String, DnsRecord> findRecords(Zone zone, Collection<String> recordIds) throws SQLException {
    Map<RecordKey, RecordIdentity> identities = ids.findByIds(zone, recordIds);
    while (!identities.isEmpty()) {
      List<NameKey> names = identities.keySet().stream().map(RecordKey::name).distinct().toList();
      Map<String, DnsRecord> found = new HashMap<>();
      for (DnsRecord record :
          joinIdentities(readZone(zone, view -> readNames(view, names)), identities)) {
        found.put(record.id(), record);
      }
      found.remove(NO_ID);
      // An update between the two reads moves an id to another key.
      Map<RecordKey, RecordIdentity> previous = identities;
      identities = found.size() == previous.size() ? previous : ids.findByIds(zone, recordIds);
      if (identities.equals(previous)) {
        return found;
      }
    }
    return Map.of();
  }

  /** Lists the records at {@code name}, or in the whole zone if it is null. */
  ListQuery.Page<DnsRecord> listRecords(
      Zone zone, @Nullable NameKey name, ListQuery<DnsRecord> query) throws SQLException {
    record Listing(long version, List<DnsRecord> records) {}
    Listing listing =
        readZone(
            zone,
            view ->
                new Listing(
                    view.version(),
                    name == null ? readAllNames(view) : readNames(view, List.of(name))));
    Map<RecordKey, RecordIdentity> identities =
        name == null
            ? ids.listRows(zone, 2L * ListQuery.MAX_LIST_SIZE)
            : ids.findByNames(zone, List.of(name));
    ListQuery.Page<DnsRecord> page =
        query.selectPage(joinIdentities(listing.records(), identities), 100);

    Set<RecordKey> staleKeys = new HashSet<>(identities.keySet());
    listing.records().forEach(record -> staleKeys.remove(record.getKey()));
    Map<RecordKey, RecordIdentity> created = new HashMap<>();
    for (DnsRecord record : page.items()) {
      if (record.id().equals(NO_ID)) {
        created.put(
            record.getKey(),
            new RecordIdentity(DnsRecord.generateId(), record.getIdentity().attributes()));
      }
    }
    if (created.isEmpty() && staleKeys.isEmpty()) {
      return page;
    }
    ids.reconcileRows(
        zone, listing.version(), created, staleKeys.stream().limit(PAGE_RRSET_COUNT).toList());
    // Another request may have stored its own ids first.
    created.putAll(ids.findByNames(zone, created.keySet().stream().map(RecordKey::name).toList()));
    return new ListQuery.Page<>(joinIdentities(page.items(), created), page.info());
  }

  private <T> T readZone(Zone zone, Function<ZoneView, T> reader) {
    try (ZoneSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      return reader.apply(
          ZoneView.findZone(snapshot, zone.domain(), zone.id())
              .orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id())));
    }
  }

  private static List<DnsRecord> readNames(ZoneView view, List<NameKey> names) {
    List<DnsRecord> records = new ArrayList<>();
    NameQuery query = new NameQuery(view.zone().generation(), names);
    try {
      for (NameRecords name :
          view.snapshot().readNames(List.of(query), MAX_RDATA_BYTES).getFirst()) {
        name.rrsets().forEach(rrset -> addRecords(records, view.zone(), name.name(), rrset));
      }
    } catch (ReadLimitException e) {
      throw new ApiException(413, "The records exceed %d bytes".formatted(MAX_RDATA_BYTES));
    }
    return records;
  }

  private static List<DnsRecord> readAllNames(ZoneView view) {
    List<DnsRecord> records = new ArrayList<>();
    long rdataBytes = 0;
    for (ZoneView.Cursor cursor = ZoneView.Cursor.START; cursor != null; ) {
      ZoneView.Page page = view.readPage(null, null, cursor, PAGE_RRSET_COUNT);
      for (ZoneView.NamedRRset entry : page.rrsets()) {
        addRecords(records, view.zone(), entry.name(), entry.rrset());
        rdataBytes += entry.rrset().encodedRdata().length();
      }
      if (records.size() > ListQuery.MAX_LIST_SIZE || rdataBytes > MAX_RDATA_BYTES) {
        throw new ApiException(
            400,
            "The zone has more than %d records or %d bytes; filter by name, or page through /v1/zones/%d/rrsets"
                .formatted(ListQuery.MAX_LIST_SIZE, MAX_RDATA_BYTES, view.zone().id()));
      }
      cursor = page.next();
    }
    return records;
  }

  private static void addRecords(List<DnsRecord> records, Zone zone, NameKey name, RRset rrset) {
    DnsRecord.Attributes attributes = DnsRecord.Attributes.createDefault();
    for (Bytes rdata : rrset.rdata()) {
      records.add(new DnsRecord(zone, name, rrset.type(), rrset.ttl(), rdata, NO_ID, attributes));
    }
  }

  private static List<DnsRecord> joinIdentities(
      List<DnsRecord> records, Map<RecordKey, RecordIdentity> identities) {
    return records.stream()
        .map(
            record -> {
              RecordIdentity identity = identities.get(record.getKey());
              return identity == null ? record : record.withIdentity(identity);
            })
        .toList();
  }
}
