package io.sablewire.zonedb.write;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Frees the locks of any node or command that is frozen or cut off. Whoever waits for a lock calls
 * it. PostgreSQL's idle timeout runs only between round trips, and its keepalives only while all
 * its replies are acknowledged.
 */
public final class StalledSessions {
  /** The first key of a shared advisory lock whose second key is its holder's timeout in ms. */
  private static final int TIMEOUT_LOCK_CLASS = 0x5AB1F;

  /** Exempts a session that blocks no writer, until it releases its advisory locks. */
  public static final String EXEMPT_SESSION =
      "SELECT pg_advisory_lock_shared(%d, %d)".formatted(TIMEOUT_LOCK_CLASS, Integer.MAX_VALUE);

  /**
   * A session that commits waits for its standby, never for its client, and so is not ended. An
   * idle write has its own timeout, which is longer for a large one. The default pool commits each
   * statement.
   */
  private static final String TERMINATE_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity AS holder
      WHERE datname = current_database() AND usename = current_user
        AND starts_with(application_name, ?)
        AND CASE state WHEN 'active'
          THEN backend_xid IS NOT NULL OR pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')
          ELSE backend_xid IS NOT NULL AND application_name NOT IN (?, ?) END
        AND wait_event IN ('ClientRead', 'ClientWrite')
        AND state_change < clock_timestamp() - interval '1 millisecond' * (
          SELECT coalesce(max(objid::bigint), 1500) FROM pg_locks
          WHERE pid = holder.pid AND locktype = 'advisory' AND classid = %d AND objsubid = 2)
      """
          .formatted(TIMEOUT_LOCK_CLASS);

  private StalledSessions() {}

  /**
   * Returns a statement that sets how long its transaction may wait for its client. The server
   * enforces that between round trips and for unacknowledged replies, and {@link
   * #terminateSessions} otherwise.
   */
  public static String formatStallTimeout(Duration timeout) {
    return """
        SELECT set_config('idle_in_transaction_session_timeout', '%d', true),
          set_config('tcp_user_timeout', '%1$d', true), pg_advisory_xact_lock_shared(%2$d, %1$d),
          pg_current_xact_id()"""
        .formatted(timeout.toMillis(), TIMEOUT_LOCK_CLASS);
  }

  /**
   * Ends the writing sessions that have waited for their client for their stall timeout, by default
   * 1.5 s. Returns their count.
   */
  public static int terminateSessions(Shard shard) throws SQLException {
    return terminateSessions(shard, WriteTransaction.PROFILE);
  }

  private static int terminateSessions(Shard shard, SessionProfile profile) throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(profile)) {
      return Pipeline.queryRows(
              connection,
              TERMINATE_SESSIONS,
              row -> row.getBoolean(1),
              SessionProfile.SESSION_NAME_PREFIX,
              WriteTransaction.PROFILE.formatSessionName(),
              SessionProfile.DEFAULT.formatSessionName())
          .size();
    }
  }

  /** Like {@link #terminateSessions(Shard)}, with the short read timeout of {@link OwnerLocks}. */
  public static int terminateSessionsOnOtherShard(Shard shard) throws SQLException {
    return terminateSessions(shard, OwnerLocks.PROFILE);
  }
}
