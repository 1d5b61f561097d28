package io.sablewire.zonedb.snapshot;

/**
 * The statements of a snapshot. Each is a nested loop from its array parameters to an index probe:
 * {@code OFFSET 0} or a limit keeps the planner from flattening the lateral subquery, so the plan
 * does not depend on statistics, and rows arrive in the order of the arrays.
 */
final class SnapshotSql {
  /** Above the 65,535 RRsets that one name can have, so a result holds at least one whole name. */
  static final int MAX_RANGE_ROWS = 131_072;

  /**
   * A range scan returns only the length of larger RDATA. That bounds its result without a running
   * sum, which halves the scan rate (journal/snapshot-reads.md).
   */
  static final int MAX_INLINE_RDATA_BYTES = 256;

  static final String READ_DOMAINS =
      """
      SELECT q.ordinal, d.*, z.*
      FROM unnest(?::text[]) WITH ORDINALITY q(name, ordinal)
      CROSS JOIN LATERAL (
        SELECT version, history_token, accepted_token FROM domains WHERE name = q.name OFFSET 0) d
      LEFT JOIN LATERAL (
        SELECT id, status, settings, generation, imported_rrset_count, version + serial_offset AS serial
        FROM zones
        WHERE domain = q.name AND NOT deleted OFFSET 0) z ON true""";

  static final int MAX_DOMAIN_CHANGES = 4096;
  static final int MAX_CHANGE_BYTES = 1 << 20;

  private static final String NEXT_CHANGE_TEMPLATE =
      """
      SELECT version, history_token, previous_token, zone_id, kind, name_keys, types,
        setting_names, zone_status,
        octet_length(array_send(name_keys)) + octet_length(array_send(types))
          + octet_length(array_send(setting_names)) AS row_bytes
      FROM changes WHERE domain = q.name AND version > %s ORDER BY version LIMIT 1""";

  /**
   * Stops at the limit of changes of a domain, at 16,384 in all, or at the limit of uncompressed
   * bytes. The recursion ends a domain's scan; the filter alone would decompress every later row.
   */
  static final String READ_CHANGES =
      """
      SELECT * FROM (
        SELECT q.ordinal, c.*, sum(row_bytes) OVER (ROWS UNBOUNDED PRECEDING) AS total_bytes
        FROM unnest(?::text[], ?::bigint[]) WITH ORDINALITY q(name, after_version, ordinal)
        CROSS JOIN LATERAL (
          WITH RECURSIVE chain AS (
            SELECT *, 1 AS change_count, row_bytes AS domain_bytes FROM (%s) head
            UNION ALL
            SELECT successor.*, change_count + 1, domain_bytes + successor.row_bytes
            FROM (SELECT * FROM chain WHERE change_count < %d AND domain_bytes < %d OFFSET 0) previous
            CROSS JOIN LATERAL (%s) successor)
          TABLE chain) c
        LIMIT 16384) page
      WHERE total_bytes - row_bytes < %d"""
          .formatted(
              NEXT_CHANGE_TEMPLATE.replace("%s", "q.after_version"),
              MAX_DOMAIN_CHANGES,
              MAX_CHANGE_BYTES,
              NEXT_CHANGE_TEMPLATE.replace("%s", "previous.version"),
              MAX_CHANGE_BYTES);

  private static final String GENERATIONS = "?::bigint[]";

  /** The generations of an array of zone ids, with null for an unknown id. */
  private static final String ZONE_GENERATIONS =
      "ARRAY(SELECT (SELECT generation FROM zones WHERE id = z.id) FROM unnest(?::bigint[]) z(id))";

  /**
   * Includes the first row that exceeds the byte limit, so that the caller can tell. A result of
   * {@link #MAX_RANGE_ROWS} may be incomplete too.
   */
  private static final String NAMES_TEMPLATE =
      """
      SELECT ordinal, type, ttl, rdata FROM (
        SELECT q.ordinal, r.*,
          sum(octet_length(rdata)) OVER (ROWS UNBOUNDED PRECEDING)
            - octet_length(rdata) AS preceding_bytes
        FROM unnest(%s, ?::bytea[]) WITH ORDINALITY q(generation, name_key, ordinal)
        CROSS JOIN LATERAL (
          SELECT type, ttl, rdata FROM rrsets
          WHERE generation = q.generation AND name_key = q.name_key OFFSET 0) r) page
      WHERE preceding_bytes <= ? LIMIT\s"""
          + MAX_RANGE_ROWS;

  static final String READ_NAMES = NAMES_TEMPLATE.replace("%s", GENERATIONS);

  /** Each name has a 1-based index into the zone ids, so that a zone is looked up once. */
  static final String READ_ZONE_NAMES =
      NAMES_TEMPLATE.replace(
          "%s", "ARRAY(SELECT (" + ZONE_GENERATIONS + ")[i] FROM unnest(?::int[]) zone(i))");

  static final String READ_RANGES =
      """
      SELECT q.ordinal, r.*
      FROM unnest(?::bigint[], ?::bytea[], ?::bytea[], ?::int[])
        WITH ORDINALITY q(generation, from_key, to_key, max_rows, ordinal)
      CROSS JOIN LATERAL (
        SELECT name_key, type, ttl, octet_length(rdata),
          CASE WHEN octet_length(rdata) <= %d THEN rdata END
        FROM rrsets
        WHERE generation = q.generation AND name_key >= q.from_key AND name_key < q.to_key
        ORDER BY name_key FETCH FIRST (q.max_rows) ROWS WITH TIES) r
      LIMIT %d"""
          .formatted(MAX_INLINE_RDATA_BYTES, MAX_RANGE_ROWS);

  /** Only the partial indexes have these orders. */
  private static final String ROW_PROBE =
      """
      EXISTS (SELECT FROM rrsets WHERE generation = q.generation AND %s
        AND name_key <> ALL (excluded_keys) ORDER BY length(name_key) OFFSET 0)""";

  private static final String SEGMENT_PROBE =
      """
      (q.generation < 0 AND EXISTS (SELECT FROM name_segments WHERE generation = q.generation AND %s
        ORDER BY length(last_key) OFFSET 0))""";

  private static final String HAS_WILDCARD_ROW =
      ROW_PROBE.replace("%s", "position('\\x002a00'::bytea IN '\\x00'::bytea || name_key) > 0");
  private static final String HAS_DELEGATION_ROW = ROW_PROBE.replace("%s", "type = 2");
  private static final String HAS_DNAME_ROW = ROW_PROBE.replace("%s", "type = 39");

  /** Covers only {@code rrsets}, because a segment's flags cannot exclude names. */
  static final String PROBE_TRAITS =
      "SELECT %s, %s, %s FROM unnest(%s) q(generation), (SELECT ?::bytea[]) e(excluded_keys)"
          .formatted(HAS_WILDCARD_ROW, HAS_DELEGATION_ROW, HAS_DNAME_ROW, GENERATIONS);

  /** Covers rows and segments, so the excluded keys must be empty. */
  private static final String ALL_TRAITS_TEMPLATE =
      """
      SELECT %s OR %s, %s OR %s, %s OR %s
      FROM unnest(%%s) q(generation), (SELECT ?::bytea[]) e(excluded_keys)"""
          .formatted(
              HAS_WILDCARD_ROW,
              SEGMENT_PROBE.replace("%s", "has_wildcard"),
              HAS_DELEGATION_ROW,
              SEGMENT_PROBE.replace("%s", "has_delegation"),
              HAS_DNAME_ROW,
              SEGMENT_PROBE.replace("%s", "has_dname"));

  static final String PROBE_ALL_TRAITS = ALL_TRAITS_TEMPLATE.replace("%s", GENERATIONS);
  static final String PROBE_ZONE_TRAITS = ALL_TRAITS_TEMPLATE.replace("%s", ZONE_GENERATIONS);

  static final String FIND_SPLIT_KEY =
      """
      SELECT name_key FROM rrsets WHERE generation = ? AND name_key > ? AND name_key < ?
      ORDER BY name_key OFFSET ? LIMIT 1""";

  static final String LIST_DOMAINS =
      """
      SELECT name, version FROM domains
      WHERE name > ? AND partition = ANY ((SELECT get_owned_partitions())::int[])
        AND partition = ANY (?::int[])
      ORDER BY name LIMIT ?""";

  /** Reads from a random heap page on. */
  static final String SAMPLE_DOMAINS =
      """
      SELECT name, version FROM domains
      WHERE ctid >= (SELECT format('(%s,0)', floor(random() * pg_relation_size('domains') / 8192))::tid)
      LIMIT ?""";

  static final String LIST_ZONE_IDS =
      """
      SELECT id FROM zones
      WHERE id > ? AND deleted IS NOT TRUE AND id & 255 = ANY ((SELECT get_owned_partitions())::int[])
      ORDER BY id LIMIT ?""";

  static final String FIND_ABSENT_DOMAINS =
      """
      SELECT q.name FROM unnest(?::text[]) q(name)
      WHERE NOT EXISTS (SELECT FROM domains WHERE name = q.name OFFSET 0)""";

  static final String FIND_ZONE_DOMAINS =
      """
      SELECT q.id, z.domain FROM unnest(?::bigint[]) q(id)
      CROSS JOIN LATERAL (SELECT domain FROM zones WHERE id = q.id OFFSET 0) z""";

  private SnapshotSql() {}
}
