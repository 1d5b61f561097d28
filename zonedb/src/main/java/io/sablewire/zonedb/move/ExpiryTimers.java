package io.sablewire.zonedb.move;

import io.sablewire.zonedb.Pipeline;
import java.sql.SQLException;
import java.util.List;

/**
 * Gives moved or restored secondary zones their former expiry timers. The other columns of {@code
 * zone_refreshes} change too often for a move to capture, and a trigger creates the new rows.
 */
public final class ExpiryTimers {
  private static final int PAGE_ROW_COUNT = 1000;

  private static final String READ_PAGE =
      """
      SELECT zone_id, expires_at::text, coalesce(last_success_at::text, '') FROM zone_refreshes
      WHERE zone_id > ? AND (zone_id & 255)::int = ANY (?::int[]) AND expires_at IS NOT NULL
      ORDER BY zone_id LIMIT ?
      """;

  private static final String PAGE_ROWS =
      """
      (SELECT zone_id, expiry::timestamptz AS expires_at, nullif(success, '')::timestamptz AS last_success_at
        FROM unnest(?::bigint[], ?::text[], ?::text[]) AS page(zone_id, expiry, success))""";

  private record Timer(long zoneId, String expiresAt, String lastSuccessAt) {}

  private ExpiryTimers() {}

  /**
   * Returns the statement that copies the timers in {@code relation} to the zones whose serial no
   * primary has confirmed since their insertion. It can be repeated.
   */
  public static String formatUpdate(String relation) {
    return """
        UPDATE zone_refreshes AS live SET expires_at = former.expires_at, last_success_at = former.last_success_at,
          due_at = CASE WHEN live.lease_id = 0 THEN least(live.due_at, former.expires_at) ELSE live.due_at END
        FROM %s AS former
        WHERE live.zone_id = former.zone_id AND live.last_success_at IS NULL AND former.expires_at IS NOT NULL"""
        .formatted(relation);
  }

  /** Call it after the switch, when the source refreshes these partitions no more. */
  static void copyTimers(MoveSession source, MoveSession target, List<Integer> partitions)
      throws SQLException, InterruptedException {
    List<Timer> page = readPage(source, partitions, Long.MIN_VALUE);
    while (!page.isEmpty()) {
      List<Timer> timers = page;
      target.runWithRetries(
          connection -> {
            new Pipeline()
                .addCommand(
                    formatUpdate(PAGE_ROWS),
                    Pipeline.toLongs(timers, Timer::zoneId),
                    Pipeline.toTexts(timers, Timer::expiresAt),
                    Pipeline.toTexts(timers, Timer::lastSuccessAt))
                .execute(connection);
            return true;
          });
      page = readPage(source, partitions, page.getLast().zoneId());
    }
  }

  private static List<Timer> readPage(MoveSession source, List<Integer> partitions, long afterId)
      throws SQLException, InterruptedException {
    return source.runWithRetries(
        connection ->
            Pipeline.queryRows(
                connection,
                READ_PAGE,
                row -> new Timer(row.getLong(1), row.getString(2), row.getString(3)),
                afterId,
                Pipeline.toInts(partitions, partition -> partition),
                PAGE_ROW_COUNT));
  }
}
