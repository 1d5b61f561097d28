package io.sablewire.zonedb.backup;

import static java.util.stream.Collectors.joining;

import io.sablewire.zonedb.Autovacuums;
import io.sablewire.zonedb.history.HistoryBlocks;

/**
 * The statements of a {@link ShardRestore}. The temporary tables {@code staged_*} hold the backup's
 * rows, {@code edge_versions} the version of each domain in the edge store, and {@code
 * unbuilt_versions} upper bounds of the versions that a lost shard may have saved beyond those.
 */
final class RestoreSql {
  private static final String LOCKED_TABLES =
      "partition_move, domains, import_jobs, detached_generations, zones, rrsets, name_segments, record_ids, retained_record_ids, changes";

  /**
   * Finds rows that were changed or deleted without a new version. The live shard may have further
   * record ids, which a listing assigns.
   */
  static final String FIND_ALTERED_DOMAINS =
      """
      CREATE TEMPORARY TABLE altered_domains AS
      SELECT domain AS name FROM staged_zones
      WHERE NOT deleted AND generation IN (
        SELECT generation FROM differing_rrsets UNION SELECT generation FROM differing_name_segments)
      UNION SELECT domain FROM staged_zones JOIN differing_zones USING (id)
      UNION SELECT domain FROM zones JOIN differing_zones USING (id)
      UNION SELECT domain FROM staged_zones WHERE NOT deleted AND id IN (
        SELECT zone_id FROM (TABLE staged_record_ids EXCEPT TABLE record_ids) AS missing);
      ANALYZE altered_domains
      """;

  /**
   * Blocks writers; readers continue. The first lock blocks neither, and waits for a vacuum.
   * Writers and imports lock in different orders, so the second yields before a deadlock is
   * detected.
   */
  static final String LOCK_TABLES =
      """
      %2$s;
      LOCK TABLE %1$s IN SHARE UPDATE EXCLUSIVE MODE;
      SET LOCAL lock_timeout = '800ms';
      LOCK TABLE %1$s IN EXCLUSIVE MODE;
      SET LOCAL lock_timeout TO DEFAULT
      """
          .formatted(
              LOCKED_TABLES, Autovacuums.formatCancellation(LOCKED_TABLES.replace(", ", "|")));

  /**
   * A domain keeps the backup's version if neither the shard nor the edge has another. Otherwise it
   * skips a number above all of them. That gap makes a builder compare every name and discard
   * earlier scans, from whichever version the edge has reached by then. An unbuilt version counts
   * up to 10^8 above the others, because it may be unknown or forged.
   */
  static final String SELECT_DOMAINS =
      """
      CREATE TEMPORARY TABLE restored_domains AS
      SELECT name, partition, keeps_version, staged_version, staged_undone_versions,
        CASE WHEN keeps_version THEN 0 ELSE edge_token END AS edge_token,
        CASE WHEN keeps_version THEN max_version ELSE max_version + 2 END AS version,
        CASE WHEN keeps_version THEN staged_token
          ELSE hashtextextended(gen_random_uuid()::text, 0) | 1 END AS history_token
      FROM (
        SELECT name, partition,
          greatest(known_version, least(coalesce(unbuilt.version, 0), known_version + 100000000)) AS max_version,
          coalesce(unbuilt.version > coalesce(staged.version, 0), false) AS has_unbuilt_version,
          coalesce(staged.version, 0) AS staged_version,
          coalesce(staged.undone_versions, '{}') AS staged_undone_versions,
          coalesce(staged.history_token, 0) AS staged_token,
          coalesce(live.history_token, 0) AS live_token,
          coalesce(edge.history_token, 0) AS edge_token
        FROM staged_domains AS staged
        FULL JOIN domains AS live USING (name, partition)
        FULL JOIN edge_versions AS edge USING (name, partition)
        FULL JOIN (SELECT name, partition, max(version) AS version FROM unbuilt_versions
          GROUP BY name, partition) AS unbuilt USING (name, partition),
        greatest(staged.version, live.version, edge.version, 0) AS known_version) AS known
      LEFT JOIN altered_domains AS altered USING (name),
      LATERAL (SELECT live_token = 0 AND edge_token IN (0, staged_token)
        AND NOT has_unbuilt_version) AS rule(keeps_version)
      WHERE partition = ANY ((SELECT get_owned_partitions())::int[]) AND (live_token <> staged_token
        OR edge_token NOT IN (0, staged_token) OR altered.name IS NOT NULL OR has_unbuilt_version);
      ANALYZE restored_domains
      """;

  /**
   * Running nodes may still answer from a lost log, at versions that nothing records. The step
   * exceeds the writes since the backup, and is a valid increment of a serial (RFC 1982). It grows
   * with the parameter, the backup's age in seconds, to exceed that of an earlier restore too.
   */
  static final String ASSUME_LOST_VERSIONS =
      """
      INSERT INTO edge_versions (name, partition, version, history_token)
      SELECT name, partition, version + least(1000000000 + 100 * ?::bigint, 2000000000), ~history_token | 1 FROM staged_domains AS staged
      WHERE NOT EXISTS (SELECT FROM edge_versions WHERE name = staged.name)
        AND NOT EXISTS (SELECT FROM domains WHERE name = staged.name)
      """;

  static final String ASSUME_UNBUILT_VERSIONS =
      """
      INSERT INTO unbuilt_versions SELECT name, partition, 9223372036854775807
      FROM (SELECT name, partition FROM staged_domains UNION SELECT name, partition FROM edge_versions) AS known
      """;

  /**
   * Also in the domains that keep their version, which an import would take away from the backup.
   */
  static final String FAIL_IMPORT_JOBS =
      """
      SELECT abort_import_jobs(ARRAY(SELECT id FROM import_jobs WHERE ended_at IS NULL),
        'failed', 409, 'The database was restored from a backup during the import')
      """;

  /** Not TRUNCATE, after which a builder's older snapshot would see empty tables. */
  static final String DELETE_ROWS =
      """
      DELETE FROM staged_zones WHERE NOT EXISTS (SELECT FROM restored_domains WHERE name = domain);
      ANALYZE staged_zones;
      CREATE TEMPORARY TABLE replaced AS
        SELECT id AS zone_id, generation FROM zones JOIN restored_domains ON name = domain
        UNION SELECT id, generation FROM staged_zones;
      ANALYZE replaced;
      WITH deleted AS (
        DELETE FROM detached_generations WHERE zone_id IN (SELECT zone_id FROM replaced)
        RETURNING zone_id, generation)
      INSERT INTO replaced TABLE deleted;
      INSERT INTO replaced SELECT zone_id, generation FROM staged_detached_generations
        WHERE zone_id IN (SELECT id FROM staged_zones);
      DELETE FROM rrsets WHERE generation IN (SELECT generation FROM replaced);
      DELETE FROM name_segments WHERE generation IN (SELECT generation FROM replaced);
      DELETE FROM retained_record_ids WHERE generation IN (SELECT generation FROM replaced);
      DELETE FROM record_ids WHERE zone_id IN (SELECT zone_id FROM replaced);
      DELETE FROM zones WHERE id IN (SELECT id FROM staged_zones);
      UPDATE zones SET deleted = true, version = restored.version
        FROM restored_domains AS restored WHERE name = domain AND NOT deleted
      """;

  /** Leaves out the imports that were in progress, and the generations that awaited deletion. */
  static final String INSERT_ROWS =
      """
      UPDATE staged_zones SET version = restored.version
        FROM restored_domains AS restored WHERE name = domain AND NOT keeps_version AND NOT deleted;
      INSERT INTO zones TABLE staged_zones;
      CREATE TEMPORARY TABLE retained AS
        SELECT id AS zone_id, generation FROM staged_zones WHERE NOT deleted;
      WITH inserted AS (
        INSERT INTO detached_generations SELECT * FROM staged_detached_generations
        WHERE replaced_at IS NOT NULL AND zone_id IN (SELECT id FROM staged_zones)
        RETURNING zone_id, generation)
      INSERT INTO retained TABLE inserted;
      ANALYZE retained;
      INSERT INTO rrsets
        SELECT * FROM staged_rrsets WHERE generation IN (SELECT generation FROM retained);
      INSERT INTO name_segments
        SELECT * FROM staged_name_segments WHERE generation IN (SELECT generation FROM retained);
      INSERT INTO retained_record_ids
        SELECT * FROM staged_retained_record_ids WHERE generation IN (SELECT generation FROM retained);
      INSERT INTO record_ids
        SELECT * FROM staged_record_ids WHERE zone_id IN (SELECT zone_id FROM retained)
      """;

  /**
   * A write that the restore undoes loses its idempotency key, so that it can be applied again. The
   * parameter lists the partitions whose dump has the changes, from which the other keys return.
   */
  static final String CLEAR_REQUEST_IDS =
      """
      UPDATE changes SET request_id = NULL FROM restored_domains AS restored
      WHERE name = domain AND request_id IS NOT NULL
        AND (changes.version > staged_version OR partition = ANY (?::int[]))
      """;

  /**
   * Takes the list of columns. It adds no row that would contradict the history that the edge
   * serves. No build reads the rows below the edge's version.
   */
  static final String INSERT_REQUEST_IDS =
      """
      DELETE FROM changes USING staged_changes AS staged
        JOIN restored_domains ON name = staged.domain JOIN edge_versions AS edge USING (name)
        WHERE (changes.domain, changes.version) = (staged.domain, staged.version)
          AND staged.version < edge.version AND changes.history_token <> staged.history_token;
      UPDATE changes SET request_id = staged.request_id
        FROM staged_changes AS staged JOIN restored_domains ON name = staged.domain
        WHERE (changes.domain, changes.version, changes.history_token)
          = (staged.domain, staged.version, staged.history_token);
      INSERT INTO changes (%s) SELECT %1$s FROM staged_changes AS staged
        JOIN (SELECT name, edge.version AS edge_version, live.version AS live_version,
            live.history_token AS live_token
          FROM restored_domains LEFT JOIN edge_versions AS edge USING (name)
          LEFT JOIN domains AS live USING (name)) AS known ON name = domain
        WHERE live_version IS NULL OR version < edge_version OR version > live_version + 1
          OR version = live_version + 1 AND previous_token = live_token
        ON CONFLICT DO NOTHING
      """;

  /**
   * Adds the backup's changes to its history blocks. The restore needs only those with a request id
   * as changes, because it builds in full.
   */
  static final String ARCHIVE_STAGED_CHANGES =
      """
      CREATE TEMPORARY TABLE archived_versions AS
        SELECT domain, max(last_version) AS last_version FROM (%s) AS blocks GROUP BY domain;
      ANALYZE archived_versions, staged_changes;
      DO $$ BEGIN
        EXECUTE format_block_insert('staged_', 'SELECT * FROM staged_changes
          LEFT JOIN archived_versions USING (domain) WHERE version > coalesce(last_version, 0)');
      END $$;
      DELETE FROM staged_changes WHERE request_id IS NULL
      """
          .formatted(formatForHistoryTables("TABLE staged_%s", " UNION ALL "));

  /** The live changes that follow these blocks are undone, so the history leaves them out. */
  static final String REPLACE_HISTORY =
      formatForHistoryTables(
          """
          DELETE FROM %s USING restored_domains WHERE name = domain;
          INSERT INTO %1$s SELECT staged.* FROM staged_%1$s AS staged
            JOIN restored_domains ON name = domain ON CONFLICT DO NOTHING""",
          ";");

  /** Runs before writers are blocked, so that they wait only for the rows that are missing. */
  static final String OMIT_LIVE_SIGNED_UPDATES =
      """
      ANALYZE staged_signed_updates;
      DELETE FROM staged_signed_updates AS staged USING signed_updates AS live
        WHERE live.request_id = staged.request_id
      """;

  /** The live outcomes stay, so no copy applies an update that the restore has undone either. */
  static final String INSERT_SIGNED_UPDATES =
      "INSERT INTO signed_updates TABLE staged_signed_updates ON CONFLICT DO NOTHING";

  /** The outbox publishes these changes. A move reads a change's partition from its zone id. */
  static final String APPEND_CHANGES =
      """
      INSERT INTO domains (name, partition, version, history_token, accepted_token, undone_versions)
        SELECT name, partition, version, history_token, edge_token,
          staged_undone_versions + multirange(int8range(staged_version, version, '()'))
        FROM restored_domains
        ON CONFLICT (name) DO UPDATE SET version = excluded.version,
          history_token = excluded.history_token, accepted_token = excluded.accepted_token,
          undone_versions = excluded.undone_versions;
      INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind)
        SELECT DISTINCT ON (name) name, restored.version, history_token, 0,
          coalesce(id, partition), 'rebuild'
        FROM restored_domains AS restored LEFT JOIN zones ON domain = name AND NOT deleted
        ORDER BY name, status = 'active' DESC
        ON CONFLICT DO NOTHING
      """;

  /** The lock makes a concurrent revocation either visible here or apply to the restored row. */
  static final String OMIT_REVOKED_CREDENTIALS =
      """
      LOCK TABLE credentials IN EXCLUSIVE MODE;
      DELETE FROM staged_credentials WHERE concat_ws('/', account, kind, id) IN (TABLE revocations)
      """;

  static final String OMIT_ABSENT_CREDENTIALS =
      """
      WITH omitted AS (
        DELETE FROM staged_credentials AS staged
        WHERE NOT EXISTS (SELECT FROM credentials WHERE id = staged.id) RETURNING id)
      SELECT count(*) FROM omitted
      """;

  /** Later accounts stay, because API nodes assume that none is ever deleted. */
  static final String REPLACE_CREDENTIALS =
      """
      INSERT INTO accounts TABLE staged_accounts ON CONFLICT DO NOTHING;
      DELETE FROM credentials;
      INSERT INTO credentials TABLE staged_credentials
      """;

  private RestoreSql() {}

  private static String formatForHistoryTables(String template, String separator) {
    return HistoryBlocks.TABLES.stream().map(template::formatted).collect(joining(separator));
  }
}
