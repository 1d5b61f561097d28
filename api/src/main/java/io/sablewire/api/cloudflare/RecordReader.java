package io.sablewire.api.cloudflare;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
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
import io.sablewire.zonedb.recordid.RecordIdQuery;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads records and their ids from one snapshot. */
final class RecordReader {
  private static final int MAX_RDATA_BYTES = 8 << 20;
  private static final int PAGE_RRSET_COUNT = 5_000;
  private static final int MAX_CLEANUP_KEY_COUNT = 5_000;

  /** The id of a record that has no row in {@code record_ids} yet. */
  private static final String NO_ID = "";

  /**
   * One page at the domain version {@code version}.
   *
   * @param newIdentities unsaved ids for the page's records that have none
   * @param obsoleteKeys rows whose record is neither in the zone nor in a rollback point
   */
  record Listing(
      long version,
      ListQuery.Page<DnsRecord> page,
      Map<RecordKey, RecordIdentity> newIdentities,
      Set<RecordKey> obsoleteKeys) {
    ListQuery.Page<DnsRecord> completePage(Map<RecordKey, RecordIdentity> identities) {
      return new ListQuery.Page<>(joinIdentities(page.items(), identities), page.info());
    }
  }

  private final ZoneQueries zones;

  RecordReader(ZoneQueries zones) {
    this.zones = zones;
  }

  /** Returns the existing records among {@code recordIds}, by id. */
  Map<String, DnsRecord> findRecords(Zone zone, Collection<String> recordIds) {
    Map<RecordKey, RecordIdentity> identities;
    List<NameRecords> names;
    try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      identities = snapshot.readRecordIds(RecordIdQuery.selectIds(recordIds));
      identities.keySet().removeIf(key -> key.zoneId() != zone.id());
      names = readNames(openView(snapshot, zone), listNames(identities.keySet()));
    }
    Map<String, DnsRecord> found = new HashMap<>();
    for (NameRecords name : names) {
      joinIdentities(listRecords(zone, List.of(name)), identities)
          .forEach(record -> found.put(record.id(), record));
    }
    found.remove(NO_ID);
    return found;
  }

  /** Reads the records at {@code name}, or in the whole zone if it is null. */
  Listing readListing(Zone zone, @Nullable NameKey name, ListQuery<DnsRecord> query) {
    ZoneView view;
    ListQuery.Page<DnsRecord> page;
    Set<RecordKey> obsoleteKeys;
    try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      view = openView(snapshot, zone);
      List<DnsRecord> records =
          name == null ? readAllNames(view) : listRecords(zone, readNames(view, List.of(name)));
      RecordScan scan = new RecordScan(snapshot, zone.id(), records, query.parseCondition());
      scan.readIdentities(name);
      page = query.sortAndSlice(scan.listMatches(), 100);
      page =
          new ListQuery.Page<>(
              joinIdentities(page.items(), scan.readOmittedIdentities(page.items())), page.info());
      obsoleteKeys = findObsoleteKeys(snapshot, zone, scan.getAbsentKeys());
    }
    Map<RecordKey, RecordIdentity> created = new HashMap<>();
    for (DnsRecord record : page.items()) {
      if (record.id().equals(NO_ID)) {
        created.put(
            record.getKey(),
            new RecordIdentity(DnsRecord.generateId(), record.getIdentity().attributes()));
      }
    }
    return new Listing(view.version(), page, created, obsoleteKeys);
  }

  /** Returns those of a random sample of {@code absentKeys} that no rollback can restore. */
  private static Set<RecordKey> findObsoleteKeys(
      PostgresSnapshot snapshot, Zone zone, Set<RecordKey> absentKeys) {
    List<RecordKey> candidates = new ArrayList<>(absentKeys);
    if (candidates.isEmpty()) {
      return Set.of();
    }
    Collections.shuffle(candidates);
    Set<RecordKey> keys = Sets.newHashSet(Iterables.limit(candidates, MAX_CLEANUP_KEY_COUNT));
    try {
      for (long generation : snapshot.listRetainedGenerations(zone)) {
        NameQuery query = new NameQuery(generation, listNames(keys));
        for (NameRecords name : snapshot.readNames(List.of(query), MAX_RDATA_BYTES).getFirst()) {
          listRecords(zone, List.of(name)).forEach(record -> keys.remove(record.getKey()));
        }
      }
    } catch (ReadLimitException e) {
      // The rows stay until the large rollback point has expired.
      return Set.of();
    }
    return keys;
  }

  private static List<NameKey> listNames(Set<RecordKey> keys) {
    return keys.stream().map(RecordKey::name).distinct().sorted().toList();
  }

  private static ZoneView openView(ZoneSnapshot snapshot, Zone zone) {
    return ZoneView.findZone(snapshot, zone.domain(), zone.id())
        .orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id()));
  }

  private static List<NameRecords> readNames(ZoneView view, List<NameKey> names) {
    NameQuery query = new NameQuery(view.zone().generation(), names);
    try {
      return view.snapshot().readNames(List.of(query), MAX_RDATA_BYTES).getFirst();
    } catch (ReadLimitException e) {
      throw new ApiException(413, "The records exceed %d bytes".formatted(MAX_RDATA_BYTES));
    }
  }

  private static List<DnsRecord> listRecords(Zone zone, List<NameRecords> names) {
    List<DnsRecord> records = new ArrayList<>();
    for (NameRecords name : names) {
      name.rrsets().forEach(rrset -> addRecords(records, zone, name.name(), rrset));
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
