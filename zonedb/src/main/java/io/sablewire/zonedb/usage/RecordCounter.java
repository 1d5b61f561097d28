package io.sablewire.zonedb.usage;

import com.google.common.base.Stopwatch;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.bulk.Segment;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the records of the zones that have a {@code recount_token}. It takes no domain lock: edits
 * keep adjusting {@code record_count}, so its error in one snapshot is still its error afterward.
 * Several nodes may work on one shard.
 */
public final class RecordCounter {
  private static final Logger LOG = LoggerFactory.getLogger(RecordCounter.class);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "recount",
          1,
          Duration.ofMinutes(1),
          Map.of("idle_in_transaction_session_timeout", "10s"));
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ZONES_PER_BATCH = 1000;
  private static final int FETCH_SIZE = 500;
  private static final long LOCK_KEY = 0x5AB1E_C0047L;

  /** The target of a move has zones whose records have not all arrived. */
  private static final String FIND_RANGE =
      """
      SELECT id, first_zone_id, last_zone_id FROM uncounted_ranges
      WHERE NOT EXISTS (SELECT FROM partition_move WHERE is_singleton)
        AND (SELECT pg_try_advisory_xact_lock(?))
      ORDER BY id LIMIT 1
      """;

  private static final String READ_ZONES =
      """
      SELECT id, generation, record_count, CASE WHEN deleted THEN 0 ELSE recount_token END
      FROM zones WHERE id BETWEEN ? AND ? ORDER BY id LIMIT ?
      """;

  /**
   * Skips the rows that a writer has locked. Zones that remain uncounted get a new range. It leaves
   * the planner no join order to choose, since one that scans zones holds the row locks for
   * minutes.
   */
  private static final String CORRECT_COUNTS =
      """
      WITH batch AS (SELECT ?::bigint[] AS ids, ?::bigint[] AS corrections),
      counted AS (
        SELECT * FROM unnest((SELECT ids FROM batch), ?::bigint[], ?::bigint[])
          AS counted(id, generation, recount_token)),
      corrected AS (
        UPDATE zones SET recount_token = 0, record_count = record_count
          + (SELECT corrections[array_position(ids, zones.id)] FROM batch)
        WHERE id = ANY (ARRAY(SELECT id FROM counted, LATERAL (
          SELECT FROM zones WHERE id = counted.id AND generation = counted.generation
            AND recount_token = counted.recount_token FOR NO KEY UPDATE SKIP LOCKED) AS locked))
        RETURNING id)
      INSERT INTO uncounted_ranges (first_zone_id, last_zone_id)
      SELECT id, id FROM (SELECT id FROM counted EXCEPT TABLE corrected) AS skipped
      WHERE (SELECT recount_token <> 0 FROM zones WHERE id = skipped.id)
      """;

  private record IdRange(long id, long firstZoneId, long lastZoneId) {}

  private record ZoneCount(long zoneId, long generation, long recordCount, long recountToken) {}

  /** What one snapshot held. {@code lastZoneId} ends the part of the range that was read. */
  record Batch(
      long rangeId, long lastZoneId, List<ZoneCount> zones, Map<Long, Long> countsByGeneration) {}

  private final Shard shard;

  public RecordCounter(Shard shard) {
    this.shard = shard;
  }

  /** Counts, for at most half of the time, until the thread is interrupted. */
  public void runCounting() throws InterruptedException {
    while (true) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      Duration delay = IDLE_INTERVAL;
      try {
        if (countBatch()) {
          delay = stopwatch.elapsed();
        }
      } catch (SQLException e) {
        LOG.warn("Cannot count the records of shard={}: {}", shard.getIndex(), e.toString());
      }
      Thread.sleep(delay);
    }
  }

  /** Returns false if nothing is left, another node is counting, or a move is in progress. */
  public boolean countBatch() throws SQLException {
    Batch batch = readBatch();
    if (batch != null) {
      storeBatch(batch);
    }
    return batch != null;
  }

  @Nullable Batch readBatch() throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
          .execute(connection);
      List<IdRange> ranges =
          Pipeline.queryRows(
              connection,
              FIND_RANGE,
              row -> new IdRange(row.getLong(1), row.getLong(2), row.getLong(3)),
              LOCK_KEY);
      Batch batch = ranges.isEmpty() ? null : readRange(connection, ranges.getFirst());
      connection.commit();
      return batch;
    }
  }

  private static Batch readRange(Connection connection, IdRange range) throws SQLException {
    List<ZoneCount> page =
        Pipeline.queryRows(
            connection,
            READ_ZONES,
            row -> new ZoneCount(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)),
            range.firstZoneId(),
            range.lastZoneId(),
            MAX_ZONES_PER_BATCH);
    List<ZoneCount> zones = page.stream().filter(zone -> zone.recountToken() != 0).toList();
    Object generations = Pipeline.toLongs(zones, ZoneCount::generation);
    Map<Long, Long> counts = new HashMap<>();
    streamRows(
        connection,
        "SELECT generation, type, ttl, rdata FROM rrsets WHERE generation = ANY (?::bigint[])",
        generations,
        row -> counts.merge(row.getLong(1), (long) Rows.readRRset(row).countRecords(), Long::sum));
    streamRows(
        connection,
        "SELECT generation, names FROM name_segments WHERE generation = ANY (?::bigint[])",
        generations,
        row -> counts.merge(row.getLong(1), countRecords(row.getBytes(2)), Long::sum));
    return new Batch(
        range.id(),
        page.size() < MAX_ZONES_PER_BATCH ? range.lastZoneId() : page.getLast().zoneId(),
        zones,
        counts);
  }

  private static long countRecords(byte[] segment) {
    long recordCount = 0;
    for (NameRecords name : Segment.decodeNames(segment)) {
      recordCount += RRset.countRecords(name.rrsets());
    }
    return recordCount;
  }

  private static void streamRows(
      Connection connection, String sql, Object parameter, Pipeline.RowHandler handler)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setFetchSize(FETCH_SIZE);
      statement.setObject(1, parameter);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          handler.handleRow(rows);
        }
      }
    }
  }

  /** Idempotent. One round trip, so that a paused node keeps no row lock. */
  void storeBatch(Batch batch) throws SQLException {
    List<ZoneCount> zones = batch.zones();
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      new Pipeline()
          .addCommand(
              "DELETE FROM uncounted_ranges WHERE id = ? AND last_zone_id <= ?",
              batch.rangeId(),
              batch.lastZoneId())
          .addCommand(
              "UPDATE uncounted_ranges SET first_zone_id = greatest(first_zone_id, ? + 1) WHERE id = ?",
              batch.lastZoneId(),
              batch.rangeId())
          .addCommand(
              CORRECT_COUNTS,
              Pipeline.toLongs(zones, ZoneCount::zoneId),
              Pipeline.toLongs(
                  zones,
                  zone ->
                      batch.countsByGeneration().getOrDefault(zone.generation(), 0L)
                          - zone.recordCount()),
              Pipeline.toLongs(zones, ZoneCount::generation),
              Pipeline.toLongs(zones, ZoneCount::recountToken))
          .execute(connection);
    }
  }
}
