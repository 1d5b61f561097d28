package io.sablewire.zonedb.transfer;

import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One shard's zones that await a NOTIFY. A trigger adds them in the transaction of their change,
 * and any API node may send them. No statement here waits for a writer's lock or for a standby: a
 * lost or skipped update only repeats a NOTIFY. See journal/outgoing-transfers.md.
 */
public final class NotificationQueue {
  /** With delays of 2, 4, 8 and at most 300 seconds, the last attempt is after 23 minutes. */
  private static final int MAX_ATTEMPT_COUNT = 12;

  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "notify", 1, Duration.ofSeconds(10), Map.of("synchronous_commit", "off"));

  private static final String CLAIM_DUE =
      """
      WITH due AS (
        SELECT zone_id, attempt_count < ? AND EXISTS (
          SELECT FROM zones WHERE id = zone_id AND NOT deleted OFFSET 0) AS is_live
        FROM notifications WHERE due_at <= now() ORDER BY due_at LIMIT ? FOR UPDATE SKIP LOCKED),
      dropped AS (
        DELETE FROM notifications WHERE zone_id = ANY (ARRAY(SELECT zone_id FROM due WHERE NOT is_live))),
      claimed AS (
        UPDATE notifications SET attempt_count = attempt_count + 1,
          due_at = now() + least(2 << attempt_count, 300) * interval '1 second'
        WHERE zone_id = ANY (ARRAY(SELECT zone_id FROM due WHERE is_live))
        RETURNING zone_id, version AS queued_version, finished_targets)
      SELECT * FROM claimed, LATERAL (SELECT * FROM zones WHERE id = zone_id OFFSET 0) AS zone
      """;

  private static final String RECORD_OUTCOMES =
      """
      WITH outcome AS (
        SELECT given.* FROM unnest(?::bigint[], ?::bigint[], ?::int[], ?::text[])
          AS given(id, sent_version, is_complete, targets),
        LATERAL (SELECT FROM notifications WHERE zone_id = id AND version = sent_version
          FOR UPDATE SKIP LOCKED) AS locked),
      deleted AS (
        DELETE FROM notifications WHERE zone_id = ANY (ARRAY(SELECT id FROM outcome WHERE is_complete = 1)))
      UPDATE notifications SET finished_targets = string_to_array(targets, ' ')
      FROM outcome WHERE zone_id = id AND is_complete = 0
      """;

  /** {@code finishedTargets} need no further NOTIFY for {@code version}. */
  public record Notification(Zone zone, long version, Set<String> finishedTargets) {}

  /** {@code isComplete} tells whether {@code notification} lists all targets as finished. */
  public record Outcome(Notification notification, boolean isComplete) {}

  private final Shard shard;

  public NotificationQueue(Shard shard) {
    this.shard = shard;
  }

  /**
   * Stores {@code outcomes}, and returns up to {@code maxCount} due notifications. Each becomes due
   * again unless a complete outcome is stored for it.
   */
  public List<Notification> claimDue(List<Outcome> outcomes, int maxCount) throws SQLException {
    Pipeline pipeline = new Pipeline();
    if (!outcomes.isEmpty()) {
      pipeline.addCommand(
          RECORD_OUTCOMES,
          Pipeline.toLongs(outcomes, outcome -> outcome.notification().zone().id()),
          Pipeline.toLongs(outcomes, outcome -> outcome.notification().version()),
          Pipeline.toInts(outcomes, outcome -> outcome.isComplete() ? 1 : 0),
          Pipeline.toTexts(
              outcomes, outcome -> String.join(" ", outcome.notification().finishedTargets())));
    }
    List<Notification> claimed = new ArrayList<>();
    pipeline.addQuery(
        CLAIM_DUE,
        row ->
            claimed.add(
                new Notification(
                    Rows.readZone(row),
                    row.getLong("queued_version"),
                    Set.of((String[]) row.getArray("finished_targets").getArray()))),
        MAX_ATTEMPT_COUNT,
        (long) maxCount);
    // A change that a failover loses causes a needless NOTIFY, which is harmless.
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      pipeline.execute(connection);
    }
    return claimed;
  }
}
