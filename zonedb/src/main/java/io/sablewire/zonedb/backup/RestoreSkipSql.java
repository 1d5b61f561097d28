package io.sablewire.zonedb.backup;

import java.time.Duration;

/** The statements with which a {@link ShardRestore} skips the version numbers of lost commits. */
final class RestoreSkipSql {
  /**
   * Adds the skip of the parameter to the backup's, and keeps a higher one of the live shard. Runs
   * after {@link RestoreSql#SELECT_DOMAINS}.
   */
  static final String MERGE_SKIPS =
      """
      INSERT INTO version_skips
      SELECT partition, coalesce(total_skip, 0) + added_skip
      FROM unnest(get_owned_partitions()) AS owned(partition) LEFT JOIN staged_version_skips USING (partition),
        (SELECT ?::bigint) AS parameter(added_skip)
      WHERE coalesce(total_skip, 0) + added_skip > 0
      ON CONFLICT (partition) DO UPDATE SET total_skip = greatest(version_skips.total_skip, excluded.total_skip)
      """;

  /** A domain that gets a new version skips with it. The others do so with their next change. */
  static final String RAISE_VERSIONS =
      """
      CREATE TEMPORARY TABLE restored_skips AS
      SELECT name, CASE WHEN keeps_version THEN coalesce(staged.applied_skip, 0) ELSE total_skip END AS applied_skip,
        CASE WHEN keeps_version THEN 0 ELSE coalesce(live.version, staged.version, restored.version)
          + total_skip - coalesce(live.applied_skip, staged.applied_skip, 0) + 1 END AS min_version
      FROM restored_domains AS restored JOIN version_skips USING (partition)
        LEFT JOIN domains AS live USING (name) LEFT JOIN staged_domains AS staged USING (name);
      ANALYZE restored_skips;
      UPDATE restored_domains AS restored SET version = min_version FROM restored_skips AS skips
        WHERE skips.name = restored.name AND version < min_version
      """;

  /** Runs after {@link RestoreSql#APPEND_CHANGES}. */
  static final String STORE_APPLIED_SKIPS =
      """
      UPDATE domains SET applied_skip = skips.applied_skip FROM restored_skips AS skips
      WHERE skips.name = domains.name AND skips.applied_skip <> domains.applied_skip
      """;

  private RestoreSkipSql() {}

  /** Grows with the backup's age, to exceed the skip of an earlier restore of the same backup. */
  static long computeSkipCount(Duration backupAge) {
    return 100_000_000L + Math.clamp(100 * backupAge.toSeconds(), 0, 1_000_000_000);
  }
}
