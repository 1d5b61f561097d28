package io.sablewire.failover.agent;

import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Drops the slots that retain this server's WAL for the nodes that have copied it, until those have
 * caught up. {@code max_slot_wal_keep_size} bounds that WAL. Not thread-safe.
 */
final class CopySlots {
  private static final Duration ABANDONED_TIMEOUT = Duration.ofMinutes(30);

  /** {@code formerVoter} is the node's run from before the copy, if the record still has it. */
  private record IdleSlot(long startNanos, @Nullable Run formerVoter) {}

  private final AgentSession session;
  private final AwakeClock clock;
  private final Map<String, IdleSlot> idleSlots = new HashMap<>();

  CopySlots(AgentSession session, AwakeClock clock) {
    this.session = session;
    this.clock = clock;
  }

  static String formatSlotName(String node) {
    return "copy_" + node.replace('-', '_');
  }

  static String formatDropStatement(String slotName) {
    return """
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name = '%s' AND NOT active
        """
        .formatted(slotName);
  }

  void dropUnneededSlots(ShardState state) throws SQLException {
    List<String> names =
        session.queryRows(
            "SELECT slot_name FROM pg_get_replication_slots()"
                + " WHERE starts_with(slot_name, 'copy_') AND NOT active",
            row -> row.getString(1));
    idleSlots.keySet().retainAll(names);
    for (String name : names) {
      Run voter = findVoter(state, name);
      IdleSlot slot = idleSlots.computeIfAbsent(name, _ -> new IdleSlot(clock.read(), voter));
      if ((voter != null && !voter.equals(slot.formerVoter()))
          || clock.hasElapsed(slot.startNanos(), ABANDONED_TIMEOUT)) {
        session.executeStatement(formatDropStatement(name));
      }
    }
  }

  private static @Nullable Run findVoter(ShardState state, String slotName) {
    for (var entry : state.standbys().entrySet()) {
      if (entry.getValue().isVoter() && formatSlotName(entry.getKey()).equals(slotName)) {
        return entry.getValue().run();
      }
    }
    Run primary = state.primary();
    return primary != null && formatSlotName(primary.node()).equals(slotName) ? primary : null;
  }
}
