package io.sablewire.zonedb.history;

import io.sablewire.zonedb.ExpiryClock;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.move.MovedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time partitions of one shard's history. Each takes the changes of a sixth of the retention,
 * so it is entirely expired for as long again before its next turn.
 */
public final class HistoryBlocks {
  public static final List<String> TABLES =
      IntStream.range(0, 8).mapToObj(slot -> "history_blocks_" + slot).toList();

  private static final Logger LOG = LoggerFactory.getLogger(HistoryBlocks.class);
  private static final int CHECKS_PER_RETENTION = 60;
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(10);

  /** Readers of the history queue behind a waiting TRUNCATE. Writes use none of these tables. */
  private static final SessionProfile PROFILE =
      new SessionProfile(
          "history-expiry",
          1,
          Duration.ofMinutes(10),
          Map.of("lock_timeout", "200ms", "idle_in_transaction_session_timeout", "2s"));

  private static final String IS_EXPIRED =
      "SELECT EXISTS (SELECT FROM %1$s) AND NOT EXISTS (SELECT FROM %1$s WHERE ended_at >= ?)";

  /** A backup's snapshot, and a move's, would see a truncated table as empty. */
  private static final String MAY_TRUNCATE =
      "SELECT NOT EXISTS (SELECT FROM partition_move) AND pg_try_advisory_xact_lock(?)";

  private final Shard shard;
  private final Duration retention;

  public HistoryBlocks(Shard shard, Duration retention) {
    this.shard = shard;
    this.retention = retention;
  }

  /** Expires partitions until the thread is interrupted. Every API node does. */
  public void runExpiry() throws InterruptedException {
    long intervalMillis =
        Math.clamp(
            retention.toMillis() / CHECKS_PER_RETENTION,
            MIN_CHECK_INTERVAL.toMillis(),
            MAX_CHECK_INTERVAL.toMillis());
    while (true) {
      try {
        expirePartitions();
      } catch (SQLException e) {
        LOG.warn("Cannot expire the history of shard={}: {}", shard.getIndex(), e.toString());
      }
      Thread.sleep(intervalMillis);
    }
  }

  /** Stores the retention, and empties the partitions that hold only older changes. */
  public void expirePartitions() throws SQLException {
    try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
      new Pipeline()
          .addCommand(
              "UPDATE shard_identity SET history_retention_seconds = ? WHERE history_retention_seconds <> ?",
              retention.toSeconds(),
              retention.toSeconds())
          .execute(connection);
      OffsetDateTime cutoff = ExpiryClock.readCutoff(connection, retention);
      for (String table : TABLES) {
        if (queryBoolean(connection, IS_EXPIRED.formatted(table), cutoff)) {
          truncateIfExpired(connection, table, cutoff);
        }
      }
    }
  }

  private static void truncateIfExpired(Connection connection, String table, OffsetDateTime cutoff)
      throws SQLException {
    connection.setAutoCommit(false);
    // This lock keeps new blocks out during the scan, and lets readers in.
    new Pipeline().addCommand("LOCK TABLE %s IN SHARE MODE".formatted(table)).execute(connection);
    if (queryBoolean(connection, IS_EXPIRED.formatted(table), cutoff)
        && queryBoolean(connection, MAY_TRUNCATE, MovedTable.ALTERATION_LOCK_KEY)) {
      new Pipeline().addCommand("TRUNCATE " + table).execute(connection);
    }
    connection.commit();
    connection.setAutoCommit(true);
  }

  private static boolean queryBoolean(Connection connection, String sql, Object parameter)
      throws SQLException {
    return Pipeline.queryRows(connection, sql, row -> row.getBoolean(1), parameter).getFirst();
  }
}
