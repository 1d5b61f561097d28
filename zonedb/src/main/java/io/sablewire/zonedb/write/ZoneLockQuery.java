package io.sablewire.zonedb.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.write.LockRequest.ZoneName;
import java.io.ByteArrayOutputStream;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads zones, locks their domains and reads their names in one statement, with one index lookup
 * for each row. The statement's snapshot is older than its locks, so it locks a domain only at the
 * version that it sees, and skips it otherwise. See journal/write-statements.md.
 */
final class ZoneLockQuery implements Pipeline.RowHandler {
  /** These two bound the result. A name that exceeds one is left to another round trip. */
  private static final int MAX_RRSETS_PER_NAME = 8;

  private static final int MAX_RDATA_BYTES = 1024;

  /** The start of a query that returns each zone with index 0. */
  private static final String ZONE_ROWS =
      """
      SELECT found.* FROM
        (SELECT unnest(?::bigint[]) AS id, unnest(?::int[]) AS first_index,
          unnest(?::int[]) AS last_index) AS query,
        LATERAL (SELECT ctid, *, octet_length(domain) AS key_length
          FROM zones WHERE id = query.id OFFSET 0) AS zone,
        LATERAL (
          SELECT 0 AS index, zone.ctid::text AS row_id, 0 AS type, 0 AS ttl, NULL::bytea AS rdata,
            zone.id, zone.domain, zone.account, zone.status, zone.settings, zone.generation,
            zone.record_count, zone.recount_token,
            zone.imported_rrset_count, zone.version, zone.serial_offset, zone.deleted,
            locked.ctid::text AS domain_row_id, seen.version AS domain_version, seen.history_token
          FROM (SELECT ctid, version, history_token FROM domains
              WHERE name = zone.domain OFFSET 0) AS seen
            LEFT JOIN LATERAL (SELECT ctid FROM domains
              WHERE ctid = seen.ctid AND version = seen.version
              FOR NO KEY UPDATE SKIP LOCKED) AS locked ON true
      """;

  private static final String ZONES_QUERY = ZONE_ROWS + ") AS found";

  /**
   * Adds the RRsets of each zone's names. A name is a range of one byte string. Its relative key is
   * right only if the domain's text is as long as its key: no escapes.
   */
  private static final String NAMES_QUERY =
      ZONE_ROWS
          + """
          UNION ALL
          SELECT index, rrset.ctid::text, type, ttl,
            CASE WHEN octet_length(rdata) <= %d THEN rdata END,
            NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL
          FROM (SELECT generate_series(query.first_index, query.last_index) AS index) AS name,
            LATERAL (SELECT ctid, type, ttl, rdata FROM rrsets
              WHERE generation = zone.generation AND name_key = substr(?::bytea,
                (?::int[])[index] + zone.key_length, greatest(0, (?::int[])[index] - zone.key_length))
              LIMIT %d) AS rrset) AS found
      """
              .formatted(MAX_RDATA_BYTES, MAX_RRSETS_PER_NAME);

  private final WorkingSet rows;
  private final long[] zoneIds;
  private final List<ZoneName> names;
  private final List<StoredName> results;
  private final BitSet incompleteNames = new BitSet();

  /** The zone of each of {@code names} must be in {@code zoneIds}. */
  ZoneLockQuery(WorkingSet rows, Collection<Long> zoneIds, Collection<ZoneName> names) {
    this.rows = rows;
    this.zoneIds = zoneIds.stream().mapToLong(id -> id).sorted().toArray();
    this.names = new ArrayList<>(names);
    this.names.sort(Comparator.comparingLong(ZoneName::zoneId));
    results = Stream.generate(StoredName::new).limit(names.size()).toList();
  }

  void addStatement(Pipeline pipeline) {
    int[] firstIndexes = new int[zoneIds.length];
    int[] lastIndexes = new int[zoneIds.length];
    int[] keyStarts = new int[names.size()];
    int[] keyLengths = new int[names.size()];
    ByteArrayOutputStream keys = new ByteArrayOutputStream(32 * names.size());
    int nameIndex = 0;
    for (int i = 0; i < zoneIds.length; i++) {
      firstIndexes[i] = nameIndex + 1;
      for (; nameIndex < names.size() && names.get(nameIndex).zoneId() == zoneIds[i]; nameIndex++) {
        byte[] key = names.get(nameIndex).name().key().bytes().array();
        keyStarts[nameIndex] = keys.size() + 1;
        keyLengths[nameIndex] = key.length;
        keys.writeBytes(key);
      }
      lastIndexes[i] = nameIndex;
    }
    if (names.isEmpty()) {
      pipeline.addQuery(ZONES_QUERY, this, zoneIds, firstIndexes, lastIndexes);
    } else {
      pipeline.addQuery(
          NAMES_QUERY,
          this,
          zoneIds,
          firstIndexes,
          lastIndexes,
          keys.toByteArray(),
          keyStarts,
          keyLengths);
    }
  }

  @Override
  public void handleRow(ResultSet row) throws SQLException {
    int nameIndex = row.getInt("index") - 1;
    if (nameIndex < 0) {
      DnsName domain = rows.storeZone(row).zone().domain();
      String domainRowId = row.getString("domain_row_id");
      if (domainRowId != null) {
        rows.storeLock(
            domain,
            new DomainVersion(row.getLong("domain_version"), row.getLong("history_token")),
            domainRowId);
      }
    } else if (!results.get(nameIndex).tryAddRow(row)
        || results.get(nameIndex).rrsets().size() == MAX_RRSETS_PER_NAME) {
      incompleteNames.set(nameIndex);
    }
  }

  /** Adds the names that are known completely to the working set. Call it after the statement. */
  void storeNames() {
    for (int i = 0; i < names.size(); i++) {
      ZoneRow row = rows.storedZones.get(names.get(i).zoneId());
      if (row == null || incompleteNames.get(i)) {
        continue;
      }
      DnsName domain = row.zone().domain();
      DnsName name = names.get(i).name();
      // A name that has rows is in no segment.
      boolean mayBePacked =
          SegmentStore.isPacked(row.zone().generation()) && results.get(i).rrsets().isEmpty();
      if (!mayBePacked
          && rows.getText(domain).length() == domain.key().bytes().length()
          && name.isWithin(domain)) {
        rows.storedNames.put(
            new NameAddress(row.zone().generation(), domain.relativize(name)), results.get(i));
      }
    }
  }
}
