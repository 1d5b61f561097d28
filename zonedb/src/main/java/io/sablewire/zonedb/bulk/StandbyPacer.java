package io.sablewire.zonedb.bulk;

import io.sablewire.zonedb.Pipeline;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;

/** Delays bulk writes while a standby falls behind, because all commits share the WAL stream. */
public final class StandbyPacer {
  private static final long MAX_LAG_BYTES = 8 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Bounds the delay of one batch, so that a slow standby cannot stop bulk work. */
  private static final int MAX_POLL_COUNT = 20;

  /**
   * Ignores standbys that are catching up or have stopped replying. A user without {@code
   * pg_read_all_stats} sees no standby, so the query makes that session's commits wait for a
   * synchronous standby's replay instead. That wait has no bound, so it is only the fallback.
   */
  private static final String LAG_QUERY =
      """
      SELECT coalesce(max(pg_current_wal_lsn() - replay_lsn), 0)::bigint,
        CASE WHEN NOT pg_has_role('pg_read_all_stats', 'USAGE')
          THEN set_config('synchronous_commit', 'remote_apply', false) END
      FROM pg_stat_replication
      WHERE state = 'streaming' AND reply_time > clock_timestamp() - interval '2 seconds'
      """;

  private StandbyPacer() {}

  /** Adds a query that runs {@code onLag} if the next batch should {@link #awaitStandbys}. */
  static Pipeline addLagCheck(Pipeline pipeline, Runnable onLag) {
    return pipeline.addQuery(
        LAG_QUERY,
        row -> {
          if (row.getLong(1) > MAX_LAG_BYTES) {
            onLag.run();
          }
        });
  }

  /**
   * {@code primary} must belong to a pool for bulk work and be in auto-commit mode, in which each
   * query sees new statistics.
   */
  public static void awaitStandbys(Connection primary) throws SQLException, InterruptedException {
    try (PreparedStatement statement = primary.prepareStatement(LAG_QUERY)) {
      for (int i = 0; i < MAX_POLL_COUNT; i++) {
        try (ResultSet row = statement.executeQuery()) {
          row.next();
          if (row.getLong(1) <= MAX_LAG_BYTES) {
            return;
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
