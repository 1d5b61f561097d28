package io.sablewire.failover.agent;

import io.sablewire.failover.rules.Observation.Slot;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.runtime.Timeouts;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replication slots of one run, and the progress of their standbys. Not thread-safe. */
final class ReplicationSlots {
  /** A standby reports at least once a second. */
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(3000);

  private record Row(String standbyId, long replayedLsn, @Nullable String replyTime) {}

  private record Reply(@Nullable String time, long receivedNanos) {}

  private final AgentSession session;
  private final AwakeClock clock;
  private final String runId;
  private final Map<String, Reply> lastReplies = new HashMap<>();
  private long barrierLsn = Long.MAX_VALUE;

  ReplicationSlots(AgentSession session, AwakeClock clock, String runId) {
    this.session = session;
    this.clock = clock;
    this.runId = runId;
  }

  Map<String, Slot> observeSlots(ShardState state, boolean isPrimary) throws SQLException {
    if (isPrimary && barrierLsn == Long.MAX_VALUE) {
      barrierLsn =
          session.queryRow("SELECT pg_current_wal_flush_lsn() - '0/0'", row -> row.getLong(1));
    }
    lastReplies
        .keySet()
        .removeIf(
            id ->
                state.standbys().values().stream()
                    .noneMatch(standby -> standby.run() != null && standby.run().id().equals(id)));
    Map<String, Slot> slots = new TreeMap<>();
    lastReplies.forEach((id, reply) -> slots.put(id, new Slot(false, false, isSilent(reply))));
    for (Row row :
        session.queryRows(
            """
            SELECT split_part(slot_name, '_', 2), coalesce(replay_lsn - '0/0', -1), reply_time::text
            FROM pg_get_replication_slots() LEFT JOIN pg_stat_get_wal_senders() ON pid = active_pid
            WHERE starts_with(slot_name, '%s_')
            """
                .formatted(runId),
            result -> new Row(result.getString(1), result.getLong(2), result.getString(3)))) {
      Reply reply = lastReplies.get(row.standbyId());
      if (reply == null || (row.replyTime() != null && !row.replyTime().equals(reply.time()))) {
        reply = new Reply(row.replyTime(), clock.read());
        lastReplies.put(row.standbyId(), reply);
      }
      slots.put(row.standbyId(), new Slot(true, row.replayedLsn() >= barrierLsn, isSilent(reply)));
    }
    return slots;
  }

  /** Makes the next observation compare the standbys with the WAL as of then. */
  void resetBarrier() {
    barrierLsn = Long.MAX_VALUE;
  }

  void createSlot(String standbyId) throws SQLException {
    resetBarrier();
    session.executeStatement(
        "SELECT pg_create_physical_replication_slot('%s')".formatted(formatName(standbyId)));
  }

  /** Fails if the slot's sender has not exited in time. */
  void dropSlot(String standbyId) throws SQLException {
    resetBarrier();
    session.executeStatement(
        """
        SELECT pg_terminate_backend(active_pid), pg_sleep(0.01) FROM pg_replication_slots
        WHERE slot_name = '%s' AND active
        """
            .formatted(formatName(standbyId)));
    session.executeStatement(
        "SELECT pg_drop_replication_slot('%s')".formatted(formatName(standbyId)));
  }

  private boolean isSilent(Reply reply) {
    return clock.hasElapsed(reply.receivedNanos(), SILENCE_TIMEOUT);
  }

  private String formatName(String standbyId) {
    return ServerSettings.formatSlotName(runId, standbyId);
  }
}
