package io.sablewire.failover.agent;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.runtime.ReachabilityReports;
import io.sablewire.runtime.Timeouts;
import java.net.ConnectException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Keeps asking one run whether it is a working primary, in a thread of its own. */
final class PrimaryProbe {
  /** A server's agent holds this advisory lock while its disk is slow or full. */
  static final long DEGRADED_LOCK_KEY = 0x6465677261646564L;

  private static final Duration PROBE_INTERVAL = Timeouts.scaleMillis(250);
  private static final Duration RETRY_INTERVAL = Timeouts.scaleMillis(25);
  static final Duration LATE_TIMEOUT = Timeouts.scaleMillis(600);
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(1300);

  /** For a promotion, and for a shutdown during which the last WAL is still being sent. */
  private static final Duration TRANSITION_TIMEOUT = Timeouts.scaleMillis(5000);

  /** After the primary's return, clients may report it as unreachable for this long. */
  private static final Duration CLIENT_RECONNECT_TIME = Timeouts.scaleMillis(3000);

  private static final String CANNOT_CONNECT_NOW = "57P03";

  /** Any role can take an advisory lock, so only one of the agent's role counts. */
  private static final String PROBE_QUERY =
      """
      SELECT current_setting('%s', true), pg_is_in_recovery(),
        CASE WHEN pg_try_advisory_xact_lock_shared(%d) THEN true ELSE NOT EXISTS (
          SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
          WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND usename = current_user
            AND datname = current_database()) END,
        ARRAY(%s)
      """
          .formatted(ServerSettings.RUN_ID_PARAMETER, DEGRADED_LOCK_KEY, ServerRun.REPORTS_QUERY);

  private enum Answer {
    NONE,
    PROMOTING,
    PRIMARY,
    DEGRADED,
    STOPPING,
    ENDED
  }

  private final AgentConfig config;
  private final AwakeClock clock;
  private final Run primary;
  private final Runnable listener;
  private final SuspicionWindow window; // Guarded by this.
  private Answer answer = Answer.NONE; // This and the times are guarded by this.
  private long answerNanos;
  private long changeNanos;
  private long responsiveNanos; // Since then, every answer was the same and on time.
  private volatile boolean isSwitchRequested;
  private volatile boolean isOwnNodeCutOff;
  private volatile boolean isClosed;

  PrimaryProbe(AgentConfig config, AwakeClock clock, Run primary, Runnable listener) {
    this.config = config;
    this.clock = clock;
    this.primary = primary;
    this.listener = listener;
    window = new SuspicionWindow(config.node(), clock);
    answerNanos = clock.read();
    changeNanos = answerNanos;
  }

  /** Returns whether a whole role of the primary's clients last reported this node as lost. */
  boolean isOwnNodeCutOff() {
    return isOwnNodeCutOff;
  }

  Run getPrimary() {
    return primary;
  }

  /** {@code messageAge} is that of the primary's last replication message, if it is connected. */
  synchronized PrimaryHealth judgeHealth(
      ShardState state,
      @Nullable Duration messageAge,
      boolean isOwnDiskFast,
      boolean areClientsCutOff) {
    window.observeState(state);
    boolean isTransitionOver = clock.hasElapsed(changeNanos, TRANSITION_TIMEOUT);
    boolean isStreaming = messageAge != null && messageAge.compareTo(SILENCE_TIMEOUT) < 0;
    boolean hasFailed =
        switch (answer) {
          case ENDED -> true;
          case STOPPING -> messageAge == null || isTransitionOver;
          case NONE, PROMOTING -> isTransitionOver && !isStreaming;
          case PRIMARY, DEGRADED -> clock.hasElapsed(answerNanos, SILENCE_TIMEOUT) && !isStreaming;
        };
    if (hasFailed) {
      return PrimaryHealth.FAILED;
    }
    if ((answer != Answer.PRIMARY && answer != Answer.DEGRADED)
        || clock.hasElapsed(answerNanos, LATE_TIMEOUT)) {
      return PrimaryHealth.UNKNOWN;
    }
    boolean isCutOff = areClientsCutOff && clock.hasElapsed(responsiveNanos, CLIENT_RECONNECT_TIME);
    if (answer != Answer.DEGRADED && !isCutOff) {
      window.restartWindow();
    }
    return (isCutOff || (answer == Answer.DEGRADED && isOwnDiskFast)) && window.isOpen()
        ? PrimaryHealth.DEGRADED
        : PrimaryHealth.HEALTHY;
  }

  /**
   * For a standby that {@link TimelineFiles#abandonPartialRecord} did not reach, because it was
   * already streaming from the promoted node. It waits for the next segment, and then restarts.
   */
  void requestSegmentSwitch() {
    isSwitchRequested = true;
  }

  void stopProbing() {
    isClosed = true;
  }

  void runProbes() {
    while (!isClosed) {
      try (Connection connection =
              config.openConnection(primary.address(), Timeouts.scaleMillis(2000), false);
          PreparedStatement statement = connection.prepareStatement(PROBE_QUERY)) {
        while (!isClosed) {
          Answer next = queryAnswer(statement);
          recordAnswer(next);
          if (next == Answer.PRIMARY && isSwitchRequested) {
            isSwitchRequested = false;
            switchSegment(connection);
          }
          // Unlike a sleep, this ends at once when the server exits.
          Duration interval = next == Answer.PROMOTING ? RETRY_INTERVAL : PROBE_INTERVAL;
          connection.unwrap(PGConnection.class).getNotifications((int) interval.toMillis());
        }
      } catch (SQLException e) {
        boolean isRefused = e.getCause() instanceof ConnectException;
        boolean hasEnded = isRefused || CANNOT_CONNECT_NOW.equals(e.getSQLState());
        if (hasEnded) {
          recordAnswer(isRefused ? Answer.ENDED : Answer.STOPPING);
        }
        Uninterruptibles.sleepUninterruptibly(hasEnded ? PROBE_INTERVAL : RETRY_INTERVAL);
      }
    }
  }

  private Answer queryAnswer(PreparedStatement statement) throws SQLException {
    try (ResultSet row = statement.executeQuery()) {
      if (!row.next() || !primary.id().equals(row.getString(1))) {
        return Answer.ENDED;
      }
      if (row.getBoolean(2)) {
        return Answer.PROMOTING;
      }
      isOwnNodeCutOff =
          ReachabilityReports.isAnyRoleCutOff(
              List.of((String[]) row.getArray(4).getArray()),
              HostAndPort.fromString(config.address()));
      return row.getBoolean(3) ? Answer.PRIMARY : Answer.DEGRADED;
    }
  }

  private static void switchSegment(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()");
    }
  }

  private synchronized void recordAnswer(Answer next) {
    if (next != answer || clock.hasElapsed(answerNanos, SILENCE_TIMEOUT)) {
      responsiveNanos = clock.read();
    }
    answerNanos = clock.read();
    if (next != answer) {
      answer = next;
      changeNanos = answerNanos;
      window.restartWindow();
      listener.run();
    }
  }
}
