package io.sablewire.zonedb.write;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Frees the locks of an API node that is frozen or cut off. Whoever waits for a lock calls it.
 * PostgreSQL's idle timeout runs only between round trips, and its keepalives only while all its
 * replies are acknowledged.
 */
public final class StalledSessions {
  /**
   * A session that commits waits for its standby, never for its client, and so is not ended. An
   * idle write has its own timeout, which is longer for a large one.
   */
  private static final String TERMINATE_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = current_user
        AND (backend_xid IS NOT NULL OR application_name = 'sablewire-owner-locks')
        AND (application_name IN ('sablewire-import', 'sablewire-cleanup', 'sablewire-record-ids')
          OR application_name IN ('sablewire-write', 'sablewire-owner-locks') AND state = 'active')
        AND wait_event IN ('ClientRead', 'ClientWrite')
        AND state_change < clock_timestamp() - interval '1500 milliseconds'
      """;

  private StalledSessions() {}

  /** Ends the writing sessions that have waited for their client for 1.5 s. Returns their count. */
  public static int terminateSessions(Shard shard) throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(WriteTransaction.PROFILE)) {
      return Pipeline.queryRows(connection, TERMINATE_SESSIONS, row -> row.getBoolean(1)).size();
    }
  }
}
