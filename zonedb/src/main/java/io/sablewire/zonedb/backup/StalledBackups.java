package io.sablewire.zonedb.backup;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.move.MovedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Frees the shared locks of a backup that is frozen or cut off. A backup's session sends a
 * heartbeat whenever its dump has grown, and its pg_dump is named after that session.
 */
public final class StalledBackups {
  static final String DUMP_NAME_PREFIX = "sablewire-dump-";

  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  private static final String TERMINATE_SESSIONS =
      """
      WITH backups AS (
        SELECT pid, wait_event_type = 'Client' AND state_change < now() - ? * interval '1 second' AS is_stalled
        FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE locktype = 'advisory' AND mode = 'ShareLock' AND (classid::bigint << 32 | objid::bigint) = ?)
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = current_user
        AND (pid IN (SELECT pid FROM backups WHERE is_stalled)
          OR starts_with(application_name, ?)
            AND application_name NOT IN (SELECT ? || pid FROM backups WHERE is_stalled IS NOT TRUE))
      """;

  private StalledBackups() {}

  /** For a move or a migration, which needs the locks. Until then a paused backup may continue. */
  public static void terminateSessions(Shard shard) throws SQLException {
    terminateSessions(shard, STALL_TIMEOUT);
  }

  /** Ends the backups that have made no progress for {@code timeout}, and orphaned dumps. */
  public static void terminateSessions(Shard shard, Duration timeout) throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(SessionProfile.DEFAULT)) {
      new Pipeline()
          .addCommand(
              TERMINATE_SESSIONS,
              timeout.toSeconds(),
              MovedTable.ALTERATION_LOCK_KEY,
              DUMP_NAME_PREFIX,
              DUMP_NAME_PREFIX)
          .execute(connection);
    }
  }
}
