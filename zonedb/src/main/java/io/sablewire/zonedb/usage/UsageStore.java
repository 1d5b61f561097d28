package io.sablewire.zonedb.usage;

import com.google.common.math.LongMath;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and compacts the usage tables. Methods block. */
public final class UsageStore {
  private static final Logger LOG = LoggerFactory.getLogger(UsageStore.class);
  private static final SessionProfile READ_PROFILE =
      SessionProfile.createIndexed("usage", 2, Duration.ofSeconds(10), Map.of());
  private static final SessionProfile FOLD_PROFILE =
      SessionProfile.createIndexed("usage-fold", 1, Duration.ofMinutes(1), Map.of());

  /** Short, because each read of usage scans all rows of {@code usage_edits}. */
  private static final Duration FOLD_INTERVAL = Duration.ofMillis(250);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_FOLDED_DELTAS = 20_000;
  private static final int MAX_FOLDED_EDIT_ROWS = 500;
  private static final long FOLD_LOCK_KEY = 0x5AB1E_F01DL;

  /** A cursor beyond the current transaction ids was copied from another PostgreSQL cluster. */
  private static final String CURSOR =
      """
      (SELECT CASE WHEN transaction_id <= pg_snapshot_xmax(pg_current_snapshot())
        THEN transaction_id ELSE '0' END FROM usage_cursor WHERE is_singleton)""";

  private static final String EDIT_COLUMNS =
      "unnest(accounts) AS account, unnest(partitions) AS partition, 0, unnest(record_counts), 0";

  /**
   * During a move, a shard also has rows of partitions that it does not own. {@code IS TRUE} makes
   * the planner hash the accounts.
   */
  private static final String READ_USAGE =
      """
      SELECT account, sum(zone_count)::bigint AS zone_count, sum(record_count)::bigint AS record_count,
        sum(uncounted_zone_count)::bigint AS uncounted_zone_count
      FROM (
        SELECT * FROM account_usage WHERE account = ANY (?::text[])
        UNION ALL
        SELECT account, partition, zone_count, record_count, uncounted_zone_count FROM usage_deltas
        WHERE account = ANY (?::text[]) AND transaction_id >= %1$s
        UNION ALL
        SELECT * FROM (SELECT %2$s FROM usage_edits WHERE transaction_id >= %1$s) AS edits
        WHERE (account IN (SELECT unnest(?::text[]))) IS TRUE) AS parts
      WHERE get_byte((SELECT shard_indexes FROM partition_map WHERE is_singleton), partition) = ?
      GROUP BY account
      """
          .formatted(CURSOR, EDIT_COLUMNS);

  /**
   * The cursor stays at a running transaction, and at the last folded row of a table that has more.
   * Only this statement has the condition of {@code usage_deltas_by_transaction}.
   */
  private static final String FOLD_DELTAS =
      """
      WITH deltas AS (
        DELETE FROM usage_deltas WHERE ctid = ANY (ARRAY(
          SELECT ctid FROM usage_deltas WHERE partition >= 0 AND transaction_id >= %1$s
            AND current_setting('sablewire.may_fold')::boolean
          ORDER BY transaction_id LIMIT %3$d))
        RETURNING *),
      edits AS (
        DELETE FROM usage_edits WHERE ctid = ANY (ARRAY(
          SELECT ctid FROM usage_edits WHERE transaction_id >= %1$s
            AND current_setting('sablewire.may_fold')::boolean
          ORDER BY transaction_id LIMIT %4$d))
        RETURNING *),
      added AS (
        INSERT INTO account_usage AS total
        SELECT account, partition, sum(zone_count), sum(record_count), sum(uncounted_zone_count)
        FROM (SELECT account, partition, zone_count, record_count, uncounted_zone_count FROM deltas
          UNION ALL SELECT %2$s FROM edits) AS parts
        GROUP BY account, partition
        ON CONFLICT (account, partition) DO UPDATE SET
          zone_count = total.zone_count + excluded.zone_count,
          record_count = total.record_count + excluded.record_count,
          uncounted_zone_count = total.uncounted_zone_count + excluded.uncounted_zone_count),
      unfinished AS (
        SELECT max(transaction_id) AS transaction_id FROM deltas HAVING count(*) = %3$d
        UNION ALL SELECT max(transaction_id) FROM edits HAVING count(*) = %4$d),
      advanced AS (
        UPDATE usage_cursor SET transaction_id =
          least(pg_snapshot_xmin(pg_current_snapshot()), (SELECT min(transaction_id) FROM unfinished))
        WHERE is_singleton AND (EXISTS (TABLE deltas) OR EXISTS (TABLE edits)))
      SELECT EXISTS (TABLE unfinished)
      """
          .formatted(CURSOR, EDIT_COLUMNS, MAX_FOLDED_DELTAS, MAX_FOLDED_EDIT_ROWS);

  private UsageStore() {}

  /** Adds a query that puts the usage of each of {@code accounts} on {@code shard} into a map. */
  public static Pipeline addQuery(
      Pipeline pipeline, Shard shard, Collection<String> accounts, Map<String, Usage> results) {
    accounts.forEach(account -> results.put(account, Usage.ZERO));
    Object names = Pipeline.toTexts(accounts, account -> account);
    return pipeline.addQuery(
        READ_USAGE,
        row -> results.put(row.getString("account"), readRow(row)),
        names,
        names,
        names,
        shard.getIndex());
  }

  private static Usage readRow(ResultSet row) throws SQLException {
    return new Usage(
        row.getLong("zone_count"),
        row.getLong("record_count"),
        row.getLong("uncounted_zone_count"));
  }

  /** Returns the usage of each of {@code accounts} on one shard, without waiting for a standby. */
  public static Map<String, Usage> readShardUsage(Shard shard, Collection<String> accounts)
      throws SQLException {
    Map<String, Usage> results = new HashMap<>();
    try (Connection connection = shard.getUnconfirmedConnection(READ_PROFILE)) {
      addQuery(new Pipeline(), shard, accounts, results).execute(connection);
    }
    return results;
  }

  /** Returns the usage on all shards. Each partition counts once, also during a move. */
  public static Usage readTotalUsage(ZoneDatabase database, String account) throws SQLException {
    return database.runWithRerouting(
        () -> {
          PartitionMap map = database.getPartitionMap();
          List<Usage> parts = new ArrayList<>();
          for (Shard shard : database.getShards()) {
            List<Integer> partitions = map.listPartitions(shard.getIndex());
            if (!partitions.isEmpty()) {
              parts.add(readFencedUsage(shard, partitions, account));
            }
          }
          return parts.stream().reduce(Usage.ZERO, Usage::add);
        });
  }

  /** A partition that {@code shard} has gained fails the fence of its former shard. */
  private static Usage readFencedUsage(Shard shard, List<Integer> partitions, String account)
      throws SQLException {
    Map<String, Usage> results = new HashMap<>();
    try (Connection connection = shard.getPrimaryConnection(READ_PROFILE)) {
      addQuery(new Pipeline(), shard, List.of(account), results)
          .addFence(shard, partitions.stream().mapToInt(partition -> partition))
          .execute(connection);
    }
    return results.getOrDefault(account, Usage.ZERO);
  }

  /**
   * Returns how many records a new generation of the zone may have: as many as the live one, and
   * what remains of {@code maxRecords}.
   */
  public static long readReplaceableRecordCount(
      ZoneDatabase database, String account, long zoneId, long maxRecords) throws SQLException {
    long spareCount = Math.max(0, maxRecords - readTotalUsage(database, account).recordCount());
    try (Connection connection = database.getShard(zoneId).getUnconfirmedConnection(READ_PROFILE)) {
      // A zone that has just moved, or is uncounted, leaves the decision to the switch.
      return Pipeline.queryRows(
              connection,
              "SELECT record_count FROM zones WHERE id = ? AND recount_token = 0",
              row -> LongMath.saturatedAdd(row.getLong(1), spareCount),
              zoneId)
          .stream()
          .findFirst()
          .orElse(Long.MAX_VALUE);
    }
  }

  /** Folds deltas until the thread is interrupted. Several nodes may do so on one shard. */
  public static void runFolding(Shard shard) throws InterruptedException {
    while (true) {
      try {
        if (!foldDeltas(shard)) {
          Thread.sleep(FOLD_INTERVAL);
        }
      } catch (SQLException e) {
        LOG.warn("Cannot fold the usage deltas of shard={}: {}", shard.getIndex(), e.toString());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Runs one transaction in one round trip, and returns whether more rows may be waiting. */
  public static boolean foldDeltas(Shard shard) throws SQLException {
    boolean[] hasMore = new boolean[1];
    try (Connection connection = shard.getUnconfirmedConnection(FOLD_PROFILE)) {
      // The lock is taken by a statement of its own, so that the fold's snapshot follows it.
      new Pipeline()
          .addCommand(
              "SELECT set_config('sablewire.may_fold', pg_try_advisory_xact_lock(?)::text, true)",
              FOLD_LOCK_KEY)
          .addQuery(FOLD_DELTAS, row -> hasMore[0] = row.getBoolean(1))
          .execute(connection);
    }
    return hasMore[0];
  }
}
