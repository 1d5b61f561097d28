package io.sablewire.api.cloudflare;

import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.recordid.RecordKey;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Reads the records that match a query from one snapshot, in bounded batches. */
final class MatchScanner {
  static final KeyRange WHOLE_ZONE = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);

  private static final int BATCH_RRSET_COUNT = 5_000;
  private static final int BATCH_RDATA_BYTES = 1 << 20;
  private static final int MAX_PAGE_RDATA_BYTES = 8 << 20;

  /**
   * The {@code names} of a range before the key {@code next}, and their {@code matches}, without
   * comments and tags.
   */
  record Batch(List<NameRecords> names, List<DnsRecord> matches, Bytes next) {}

  private final PostgresSnapshot snapshot;
  private final Zone zone;
  private final RecordQuery query;
  private final DnsRecord.Attributes defaultAttributes;
  private final Set<RecordKey> absentKeys = new HashSet<>();
  private long pageRdataBytes;

  MatchScanner(PostgresSnapshot snapshot, Zone zone, RecordQuery query) {
    this.snapshot = snapshot;
    this.zone = zone;
    this.query = query;
    defaultAttributes = query.createDefaultAttributes(zone);
  }

  /** Reads the first names of {@code range}, and their ids only if the query depends on them. */
  Batch readBatch(KeyRange range) {
    return matchNames(range.from(), readRange(range, BATCH_RRSET_COUNT), query.readsAttributes());
  }

  /** Reads about {@code maxRRsetCount} RRsets from the start of {@code range}. */
  ZoneSnapshot.Page readRange(KeyRange range, int maxRRsetCount) {
    return snapshot
        .readRanges(
            List.of(new ZoneSnapshot.RangeQuery(zone.generation(), range, maxRRsetCount)),
            BATCH_RDATA_BYTES)
        .getFirst();
  }

  /** Like {@link #readBatch}, but always compares the ids with the records, to find absent keys. */
  Batch readBatchWithIds(KeyRange range) {
    return matchNames(range.from(), readRange(range, BATCH_RRSET_COUNT), /* readsIds= */ true);
  }

  /** Filters {@code page}, which holds all names from the key {@code start} to its end. */
  Batch matchNames(Bytes start, ZoneSnapshot.Page page, boolean readsIds) {
    List<DnsRecord> records = DnsRecord.listRecords(zone, page.names(), defaultAttributes);
    if (!readsIds) {
      return new Batch(
          page.names(), records.stream().filter(query.condition()).toList(), page.next());
    }
    RecordScan scan = new RecordScan(snapshot, zone.id(), records, query.condition());
    scan.readIdentities(new KeyRange(start, page.next()));
    if (absentKeys.size() < ListQuery.MAX_LIST_SIZE) {
      absentKeys.addAll(scan.getAbsentKeys());
    }
    return new Batch(page.names(), scan.listMatches(), page.next());
  }

  /** Reads the records with {@code keys}, all of which exist, in that order and without ids. */
  List<DnsRecord> readRecords(List<RecordKey> keys) {
    Set<RecordKey> requested = Set.copyOf(keys);
    Map<RecordKey, DnsRecord> recordsByKey = new HashMap<>();
    for (List<NameKey> names :
        Lists.partition(keys.stream().map(RecordKey::name).distinct().toList(), 100)) {
      ZoneSnapshot.NameQuery nameQuery = new ZoneSnapshot.NameQuery(zone.generation(), names);
      for (DnsRecord record :
          DnsRecord.listRecords(
              zone,
              snapshot.readNames(List.of(nameQuery), Long.MAX_VALUE).getFirst(),
              defaultAttributes)) {
        RecordKey key = record.getKey();
        if (requested.contains(key)) {
          countPageRecord(record);
          recordsByKey.put(key, record);
        }
      }
    }
    return keys.stream().map(key -> Objects.requireNonNull(recordsByKey.get(key))).toList();
  }

  /** Bounds the memory of the page to which {@code record} belongs. */
  void countPageRecord(DnsRecord record) {
    pageRdataBytes += record.rdata().length();
    if (pageRdataBytes > MAX_PAGE_RDATA_BYTES) {
      throw new ApiException(
          400,
          "The records of the page exceed %d bytes; use a per_page below %d"
              .formatted(MAX_PAGE_RDATA_BYTES, query.slice().size()));
    }
  }

  /**
   * Returns keys in the scanned ranges that have an id but no record; not all, if there are very
   * many.
   */
  Set<RecordKey> getAbsentKeys() {
    return absentKeys;
  }
}
