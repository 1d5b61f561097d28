package io.sablewire.api.cloudflare;

import com.google.common.collect.Lists;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.recordid.RecordIdQuery;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Joins the records of a list with their ids, and filters them. The comments and tags of a zone can
 * exceed the heap, so it reads them in pages and keeps none.
 */
final class RecordScan {
  private static final int PAGE_ROW_COUNT = 1_000;
  private static final int MAX_ABSENT_KEY_COUNT = ListQuery.MAX_LIST_SIZE;

  private final PostgresSnapshot snapshot;
  private final long zoneId;
  private final Predicate<DnsRecord> condition;
  private final Map<RecordKey, DnsRecord> recordsByKey = new LinkedHashMap<>();
  private final Set<RecordKey> unjoinedKeys;

  private final Set<RecordKey> absentKeys = new HashSet<>();

  RecordScan(
      PostgresSnapshot snapshot,
      long zoneId,
      List<DnsRecord> records,
      Predicate<DnsRecord> condition) {
    this.snapshot = snapshot;
    this.zoneId = zoneId;
    this.condition = condition;
    records.forEach(record -> recordsByKey.put(record.getKey(), record));
    unjoinedKeys = new HashSet<>(recordsByKey.keySet());
  }

  /** Scans the rows in {@code range}, all of whose records this scan has. Call it once. */
  void readIdentities(KeyRange range) {
    RecordIdQuery query = RecordIdQuery.selectRange(zoneId, range);
    RecordKey cursor = new RecordKey(zoneId, new NameKey(range.from()), -1, Bytes.EMPTY);
    while (absentKeys.size() < MAX_ABSENT_KEY_COUNT) {
      SequencedMap<RecordKey, RecordIdentity> rows =
          snapshot.readRecordIds(query.limitPage(cursor, PAGE_ROW_COUNT));
      rows.forEach(this::joinIdentity);
      if (rows.size() < PAGE_ROW_COUNT) {
        return;
      }
      cursor = rows.lastEntry().getKey();
    }
    // The rows of absent records have no limit, so the rest is read by key.
    for (List<RecordKey> keys : Lists.partition(List.copyOf(unjoinedKeys), PAGE_ROW_COUNT)) {
      snapshot.readRecordIds(RecordIdQuery.selectKeys(keys)).forEach(this::joinIdentity);
    }
  }

  private void joinIdentity(RecordKey key, RecordIdentity identity) {
    DnsRecord bare = recordsByKey.get(key);
    if (bare == null) {
      absentKeys.add(key);
      return;
    }
    unjoinedKeys.remove(key);
    DnsRecord record = bare.withIdentity(identity);
    if (!condition.test(record)) {
      recordsByKey.remove(key);
      return;
    }
    recordsByKey.put(key, record.withoutCommentAndTags());
  }

  /** Returns the matching records in their original order, without comments and tags. */
  List<DnsRecord> listMatches() {
    return recordsByKey.entrySet().stream()
        .filter(entry -> !unjoinedKeys.contains(entry.getKey()) || condition.test(entry.getValue()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns keys that have a row but no record; not all, if there are very many. */
  Set<RecordKey> getAbsentKeys() {
    return absentKeys;
  }
}
