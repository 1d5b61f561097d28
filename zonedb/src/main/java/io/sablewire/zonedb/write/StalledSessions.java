package io.sablewire.zonedb.write;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Frees the domain locks of an API node that stopped in the middle of a round trip. PostgreSQL's
 * idle timeout runs only between round trips.
 */
public final class StalledSessions {
  /** A session that commits waits for its standby, never for its client, and so is not ended. */
  private static final String TERMINATE_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = current_user
        AND application_name = 'sablewire-write' AND backend_xid IS NOT NULL AND state = 'active'
        AND wait_event IN ('ClientRead', 'ClientWrite')
        AND query_start < clock_timestamp() - interval '1500 milliseconds'
      """;

  private StalledSessions() {}

  /** Ends the write sessions that have waited for their client for 1.5 s. Returns their count. */
  public static int terminateSessions(Shard shard) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection(WriteTransaction.PROFILE)) {
      return Pipeline.queryRows(connection, TERMINATE_SESSIONS, row -> row.getBoolean(1)).size();
    }
  }
}
