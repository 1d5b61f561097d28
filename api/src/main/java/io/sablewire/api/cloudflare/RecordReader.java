package io.sablewire.api.cloudflare;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.keys.KeyRange;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.xbill.DNS.Type;

/** Reads records and their ids from one snapshot. */
final class RecordReader {
  private static final int MAX_RDATA_BYTES = 8 << 20;
  private static final int NAME_BATCH_SIZE = 100;
  private static final int MAX_CLEANUP_KEY_COUNT = 5_000;

  private static final Duration COUNT_TIMEOUT = Duration.ofMillis(500);
  private static final int MAX_COUNT_SNAPSHOTS = 60;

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
  private final RecordPager pager = new RecordPager();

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
    found.remove(DnsRecord.NO_ID);
    return found;
  }

  /** Reads one page. A long count uses several snapshots, because an old one slows every write. */
  Listing readListing(Zone zone, RecordQuery query) {
    RecordPager.State state = pager.findState(zone, query);
    for (int attempt = 1; attempt <= MAX_COUNT_SNAPSHOTS; attempt++) {
      try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
        ZoneSnapshot.DomainRow row = snapshot.readDomain(zone.domain());
        Zone current =
            row.findZone(zone.id()).orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id()));
        MatchScanner scanner = new MatchScanner(snapshot, current, query);
        RecordPager.Progress progress =
            pager.selectPage(
                snapshot, scanner, current, row.version(), query, state, COUNT_TIMEOUT);
        ListQuery.Page<DnsRecord> page = progress.page();
        if (page != null) {
          return createListing(
              snapshot,
              row.version().number(),
              page,
              findObsoleteKeys(snapshot, zone, scanner.getAbsentKeys()));
        }
        state = progress.state();
      }
    }
    throw new ApiException(429, "The zone's records are still being counted; retry to continue");
  }

  /** Reads the NS records at and above {@code names}. */
  Listing readDelegations(Zone zone, Collection<NameKey> names) {
    Set<NameKey> ancestors = new TreeSet<>();
    for (NameKey name : names) {
      for (NameKey ancestor = name; !ancestor.isApex(); ancestor = ancestor.getParent()) {
        ancestors.add(ancestor);
      }
    }
    try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      ZoneView view = openView(snapshot, zone);
      List<DnsRecord> records = new ArrayList<>();
      for (List<NameKey> batch : Iterables.partition(ancestors, NAME_BATCH_SIZE)) {
        listRecords(zone, readNames(view, batch)).stream()
            .filter(record -> record.type() == Type.NS)
            .forEach(records::add);
      }
      return createListing(
          snapshot,
          view.version(),
          new ListQuery.Slice(0, Integer.MAX_VALUE, false).createPage(records, records.size()),
          Set.of());
    }
  }

  /** Counts the records that each of {@code delegations} shadows, up to {@code limit}. */
  Map<NameKey, Integer> countShadowedRecords(Zone zone, Set<NameKey> delegations, int limit) {
    Map<NameKey, Integer> counts = new HashMap<>();
    try (PostgresSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      long generation = openView(snapshot, zone).zone().generation();
      for (NameKey delegation : delegations) {
        KeyRange subtree = KeyRange.ofSubtree(delegation);
        int count = 0;
        for (Bytes start = subtree.from(); count < limit && !start.equals(subtree.to()); ) {
          ZoneSnapshot.Page page =
              snapshot
                  .readRanges(
                      List.of(
                          new ZoneSnapshot.RangeQuery(
                              generation, new KeyRange(start, subtree.to()), limit)),
                      MAX_RDATA_BYTES)
                  .getFirst();
          for (NameRecords name : page.names()) {
            for (RRset rrset : name.rrsets()) {
              count +=
                  ShadowMetadata.isShadowed(name.name(), rrset.type(), delegation)
                      ? rrset.rdata().size()
                      : 0;
            }
          }
          start = page.next();
        }
        counts.put(delegation, Math.min(count, limit));
      }
    }
    return counts;
  }

  /** Adds the stored ids, comments and tags to {@code page}, and generates the missing ids. */
  private static Listing createListing(
      PostgresSnapshot snapshot,
      long version,
      ListQuery.Page<DnsRecord> page,
      Set<RecordKey> obsoleteKeys) {
    List<RecordKey> keys = page.items().stream().map(DnsRecord::getKey).toList();
    List<DnsRecord> records =
        keys.isEmpty()
            ? List.of()
            : joinIdentities(page.items(), snapshot.readRecordIds(RecordIdQuery.selectKeys(keys)));
    Map<RecordKey, RecordIdentity> created = new HashMap<>();
    for (DnsRecord record : records) {
      if (record.id().equals(DnsRecord.NO_ID)) {
        created.put(
            record.getKey(),
            new RecordIdentity(DnsRecord.generateId(), record.getIdentity().attributes()));
      }
    }
    return new Listing(version, new ListQuery.Page<>(records, page.info()), created, obsoleteKeys);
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
    return DnsRecord.listRecords(zone, names, DnsRecord.Attributes.createDefault());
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
