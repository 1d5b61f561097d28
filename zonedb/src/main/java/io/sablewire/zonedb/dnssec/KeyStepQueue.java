package io.sablewire.zonedb.dnssec;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * One shard's zones in a key rollover or a switch-off. A trigger adds them in the transaction that
 * changes their keys, and any API node may check them. A lost lease only repeats a check.
 */
public final class KeyStepQueue {
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "dnssec", 1, Duration.ofSeconds(10), Map.of("synchronous_commit", "off"));

  /** A row whose version is above the zone's was queued after the statement's snapshot. */
  private static final String CLAIM_DUE =
      """
      WITH due AS (
        SELECT zone_id, EXISTS (
          SELECT FROM zones WHERE id = zone_id AND NOT deleted
            AND (zones.version < queued.version OR settings -> 'dnssec_keys' ->> 'state' <> 'signed')
          OFFSET 0) AS is_open
        FROM dnssec_steps AS queued WHERE due_at <= now()
        ORDER BY due_at LIMIT ? FOR UPDATE SKIP LOCKED),
      dropped AS (
        DELETE FROM dnssec_steps WHERE zone_id = ANY (ARRAY(SELECT zone_id FROM due WHERE NOT is_open)))
      UPDATE dnssec_steps SET due_at = now() + ? * interval '1 millisecond'
      WHERE zone_id = ANY (ARRAY(SELECT zone_id FROM due WHERE is_open))
      RETURNING zone_id, now() AS claimed_at
      """;

  /** {@code claimedAt} is on the database's clock. */
  public record Claim(long zoneId, Instant claimedAt) {}

  private final Shard shard;

  public KeyStepQueue(Shard shard) {
    this.shard = shard;
  }

  /** Returns up to {@code maxCount} due zones, which become due again after {@code interval}. */
  public List<Claim> claimDue(int maxCount, Duration interval) throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      return Pipeline.queryRows(
          connection,
          CLAIM_DUE,
          row -> new Claim(row.getLong("zone_id"), row.getTimestamp("claimed_at").toInstant()),
          (long) maxCount,
          interval.toMillis());
    }
  }
}
