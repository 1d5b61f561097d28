package io.sablewire.zonedb.transfer;

import com.google.common.base.Strings;
import com.google.common.collect.Multimaps;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The timer, lease and status of each secondary zone. A trigger maintains one row for each, and any
 * API node may claim it. A lease only saves work: a transfer's write checks the zone's version. See
 * journal/secondary-zones.md.
 */
public final class RefreshQueue {
  public static final Duration LEASE_TIME = Duration.ofSeconds(6);

  /** A lost update only repeats a refresh, so these statements do not wait for a standby. */
  private static final SessionProfile SCHEDULER_PROFILE =
      SessionProfile.createIndexed(
          "refresh",
          4,
          Duration.ofSeconds(10),
          Map.of("synchronous_commit", "off", "lock_timeout", "2s"));

  /** The primary does not repeat a NOTIFY that was acknowledged, so it must survive a failover. */
  private static final SessionProfile REQUEST_PROFILE =
      SessionProfile.createIndexed(
          "refresh-requests", 4, Duration.ofSeconds(10), Map.of("lock_timeout", "2s"));

  /** Sorts a requested refresh before those whose timers have ended. */
  private static final String URGENT_TIME = "now() - interval '1 day'";

  /** During a partition move, both shards have the row. */
  private static final String CLAIM_DUE =
      """
      WITH due AS (
        SELECT zone_id AS id, CASE WHEN poll_at <= now() THEN 0 ELSE notified_mask END AS claimed_mask,
          (zone_id & 255)::int = ANY ((SELECT get_owned_partitions())::int[]) AS is_owned
        FROM zone_refreshes WHERE due_at <= now() ORDER BY due_at LIMIT ? FOR UPDATE SKIP LOCKED)
      UPDATE zone_refreshes SET due_at = now() + ? * interval '1 millisecond', notified_mask = 0,
        lease_id = CASE WHEN is_owned THEN ? ELSE 0 END, poll_at = CASE WHEN claimed_mask > 0 THEN poll_at END
      FROM due WHERE zone_id = id
      RETURNING zone_id, account, is_owned, claimed_mask, needs_axfr, failure_count,
        EXISTS (SELECT FROM import_jobs AS job WHERE job.zone_id = due.id AND ended_at IS NULL OFFSET 0) AS has_job,
        (extract(epoch FROM expires_at - now()) * 1000)::bigint AS remaining_millis
      """;

  private static final String LOCK_LEASES =
      """
      WITH lease AS (SELECT * FROM unnest(?::bigint[], ?::bigint[]) AS given(id, token)),
      locked AS (
        SELECT id FROM lease, LATERAL (
          SELECT FROM zone_refreshes WHERE zone_id = id AND lease_id = token FOR UPDATE SKIP LOCKED) AS found)
      """;

  private static final String RENEW_LEASES =
      LOCK_LEASES
          + """
          , renewed AS (
            UPDATE zone_refreshes SET due_at = now() + ? * interval '1 millisecond'
            WHERE zone_id = ANY (ARRAY(TABLE locked)))
          SELECT id, token FROM lease
          WHERE NOT EXISTS (SELECT FROM zone_refreshes WHERE zone_id = id AND lease_id = token OFFSET 0)
          """;

  private static final String DEFER_CLAIMS =
      LOCK_LEASES
          + """
          UPDATE zone_refreshes SET lease_id = 0, deferral_count = least(deferral_count + 1, 14),
            due_at = now() + (0.5 + random()) * (50 << deferral_count) * interval '1 millisecond'
          WHERE zone_id = ANY (ARRAY(TABLE locked))
          """;

  /** Resumes two deferred zones of the account, so that its number of refreshes can grow again. */
  private static final String STORE_OUTCOME =
      """
      WITH stored AS (UPDATE zone_refreshes SET lease_id = 0, deferral_count = 0, last_error = nullif(error, ''),
        failure_count = CASE WHEN error = '' THEN 0 ELSE failure_count + 1 END,
        needs_axfr = needs_axfr AND error <> '',
        last_success_at = CASE WHEN is_confirmed THEN now() ELSE last_success_at END,
        expires_at = CASE WHEN is_confirmed OR expires_at IS NULL
          THEN now() + nullif(expiry_millis, 0) * interval '1 millisecond' ELSE expires_at END,
        poll_at = least(poll_at, now() + delay_millis * interval '1 millisecond'),
        due_at = CASE WHEN notified_mask <> 0 THEN %s ELSE now() + delay_millis * interval '1 millisecond' END
      FROM (SELECT ?::text, ?::boolean, ?::bigint, ?::bigint) AS given(error, is_confirmed, expiry_millis, delay_millis)
      WHERE zone_id = ? AND lease_id = ? RETURNING account, notified_mask),
      resumed AS (
        UPDATE zone_refreshes SET due_at = now() WHERE zone_id = ANY (ARRAY(
          SELECT zone_id FROM zone_refreshes
          WHERE account = (SELECT account FROM stored) AND deferral_count > 0 AND lease_id = 0 AND due_at > now()
          ORDER BY due_at DESC LIMIT 2 FOR UPDATE SKIP LOCKED))
        RETURNING 1)
      SELECT notified_mask <> 0 OR EXISTS (TABLE resumed) FROM stored
      """
          .formatted(URGENT_TIME);

  /**
   * A running refresh keeps its lease and is followed by another, unless an AXFR replaces it. A
   * repeated request does not lock the row, because renewals skip locked rows.
   */
  private static final String REQUEST_REFRESH =
      """
      UPDATE zone_refreshes SET notified_mask = notified_mask | mask, needs_axfr = needs_axfr OR is_full,
        lease_id = CASE WHEN is_full THEN 0 ELSE lease_id END,
        due_at = CASE WHEN lease_id = 0 OR is_full THEN least(due_at, %s) ELSE due_at END
      FROM (SELECT ?::int, ?::boolean) AS given(mask, is_full)
      WHERE zone_id = ? AND (is_full OR notified_mask & mask <> mask)
      """
          .formatted(URGENT_TIME);

  /** The right to refresh a zone, until it is not renewed for {@link #LEASE_TIME}. */
  public record Lease(long zoneId, long id) {}

  /**
   * A due zone.
   *
   * @param isOwned false if the zone is another shard's, and must be skipped
   * @param notifiedMask has bit i if primary i has sent a NOTIFY since the last claim; 0 if the
   *     refresh time has ended
   * @param hasImportJob whether the import of an earlier refresh has not ended
   * @param timeToExpiry null if the expiry timer has not started
   */
  public record Claim(
      Lease lease,
      String account,
      boolean isOwned,
      int notifiedMask,
      boolean needsAxfr,
      int failureCount,
      boolean hasImportJob,
      @Nullable Duration timeToExpiry) {}

  /**
   * The result of one refresh.
   *
   * @param isConfirmed whether a primary has the zone's serial, which restarts the expiry timer
   * @param expiryTime the length of that timer; zero if the zone cannot expire
   * @param delay the time until the next refresh
   */
  public record Outcome(
      boolean isConfirmed, @Nullable String error, Duration expiryTime, Duration delay) {}

  /** What clients see of a zone's refreshes. */
  public record Status(
      @Nullable Instant lastSuccessAt, @Nullable String lastError, @Nullable Instant expiresAt) {
    public static final Status NONE = new Status(null, null, null);
  }

  private final ZoneDatabase database;

  public RefreshQueue(ZoneDatabase database) {
    this.database = database;
  }

  /** Leases up to {@code maxCount} due zones of {@code shard}, the longest due first. */
  public List<Claim> claimDue(Shard shard, int maxCount) throws SQLException {
    long leaseId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return queryRows(
        shard,
        CLAIM_DUE,
        row -> {
          Long remainingMillis = row.getObject("remaining_millis", Long.class);
          return new Claim(
              new Lease(row.getLong("zone_id"), leaseId),
              row.getString("account"),
              row.getBoolean("is_owned"),
              row.getInt("claimed_mask"),
              row.getBoolean("needs_axfr"),
              row.getInt("failure_count"),
              row.getBoolean("has_job"),
              remainingMillis == null ? null : Duration.ofMillis(remainingMillis));
        },
        (long) maxCount,
        LEASE_TIME.toMillis(),
        leaseId);
  }

  /** Extends {@code leases}, and returns those that are lost. */
  public List<Lease> renewLeases(Shard shard, List<Lease> leases) throws SQLException {
    return queryRows(
        shard,
        RENEW_LEASES,
        row -> new Lease(row.getLong(1), row.getLong(2)),
        Pipeline.toLongs(leases, Lease::zoneId),
        Pipeline.toLongs(leases, Lease::id),
        LEASE_TIME.toMillis());
  }

  /**
   * Releases {@code leases} for a time that doubles with each deferral, from 50 ms to 14 minutes,
   * or until a refresh of their account ends.
   */
  public void deferClaims(Shard shard, List<Lease> leases) throws SQLException {
    queryRows(
        shard,
        DEFER_CLAIMS,
        _ -> true,
        Pipeline.toLongs(leases, Lease::zoneId),
        Pipeline.toLongs(leases, Lease::id));
  }

  /** Ends {@code lease} unless it is lost. Returns whether that has made a zone due. */
  public boolean storeOutcome(Shard shard, Lease lease, Outcome outcome) throws SQLException {
    return queryRows(
            shard,
            STORE_OUTCOME,
            row -> row.getBoolean(1),
            Strings.nullToEmpty(outcome.error()),
            outcome.isConfirmed(),
            outcome.expiryTime().toMillis(),
            outcome.delay().toMillis(),
            lease.zoneId(),
            lease.id())
        .contains(true);
  }

  /** Makes the zone due. {@code notifiedMask} is not 0, and selects the primaries to ask first. */
  public void requestRefresh(long zoneId, int notifiedMask, boolean needsAxfr) throws SQLException {
    var _ =
        database.runWithRerouting(
            () -> {
              Shard shard = database.getShard(zoneId);
              try (Connection connection = shard.getUnconfirmedConnection(REQUEST_PROFILE)) {
                new Pipeline()
                    .addFence(shard, IntStream.of(Partitions.getPartition(zoneId)))
                    .addCommand(REQUEST_REFRESH, notifiedMask, needsAxfr, zoneId)
                    .execute(connection);
              }
              return true;
            });
  }

  /** Returns the status of each secondary zone among {@code zoneIds}. */
  public Map<Long, Status> readStatuses(List<Long> zoneIds) throws SQLException {
    Map<Long, Status> statuses = new HashMap<>();
    for (Map.Entry<Shard, Collection<Long>> entry :
        Multimaps.index(zoneIds, zoneId -> database.getShard(zoneId.longValue()))
            .asMap()
            .entrySet()) {
      try (Connection connection = entry.getKey().getUnconfirmedConnection(REQUEST_PROFILE)) {
        new Pipeline()
            .addQuery(
                "SELECT * FROM zone_refreshes WHERE zone_id = ANY (?::bigint[])",
                row ->
                    statuses.put(
                        row.getLong("zone_id"),
                        new Status(
                            readInstant(row, "last_success_at"),
                            row.getString("last_error"),
                            readInstant(row, "expires_at"))),
                Pipeline.toLongs(entry.getValue(), zoneId -> zoneId))
            .execute(connection);
      }
    }
    return statuses;
  }

  private static @Nullable Instant readInstant(ResultSet row, String column) throws SQLException {
    Timestamp time = row.getTimestamp(column);
    return time == null ? null : time.toInstant();
  }

  private static <T> List<T> queryRows(
      Shard shard, String sql, Pipeline.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(SCHEDULER_PROFILE)) {
      return Pipeline.queryRows(connection, sql, mapper, parameters);
    }
  }
}
