package io.sablewire.zonedb.bulk;

import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.ExpiryClock;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.transfer.GenerationLease;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the records of retired generations that are no rollback points, and retires imports whose
 * node has stopped. Several cleaners may work on one shard. Snapshots that still read a generation
 * are not affected.
 */
public final class GenerationCleaner {
  /** An import refreshes its row every few seconds. */
  public static final Duration IMPORT_EXPIRY = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(GenerationCleaner.class);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("cleanup", 1, Duration.ofMinutes(1), Map.of());
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_GENERATIONS_PER_BATCH = 64;

  /** Each limit covers about 40 pages, which the WAL may have to hold as full-page images. */
  private static final int MAX_ROWS_PER_BATCH = 2_000;

  private static final int ROWS_PER_SEGMENT = 12;

  /** A loaded job keeps its generation or its rollback point, even while no API node runs. */
  private static final String HAS_NO_JOB =
      """
      NOT EXISTS (SELECT FROM import_jobs AS job
        WHERE job.zone_id = detached_generations.zone_id AND ended_at IS NULL
          AND job.generation = detached_generations.generation AND job.state = 'loaded')""";

  /** Starts at a key, so that a batch does not rescan the index entries of earlier batches. */
  private static final String DELETE_TEMPLATE =
      """
      WITH deleted AS (
        DELETE FROM TABLE_NAME WHERE ctid = ANY (ARRAY(
          SELECT ctid FROM TABLE_NAME WHERE ID_COLUMN = ? AND KEY_COLUMN >= ?
          ORDER BY KEY_COLUMN LIMIT ?))
        RETURNING KEY_COLUMN AS key)
      SELECT count(*) OVER (), key FROM deleted ORDER BY key DESC LIMIT 1
      """;

  /** {@code rowVersion} changes when a restore or a move brings deleted rows back. */
  private record Retired(long generation, long zoneId, long rowVersion, boolean isZoneDeleted) {}

  private final Shard shard;
  private final Duration importExpiry;
  private final Duration rollbackRetention;

  private final Table rrsets = new Table("rrsets", "generation", "name_key");
  private final Table segments = new Table("name_segments", "generation", "last_key");
  private final Table recordIds = new Table("record_ids", "zone_id", "name_key");
  private final Table retainedIds = new Table("retained_record_ids", "generation", "name_key");

  /** Creates a cleaner that keeps no rollback point. */
  public GenerationCleaner(Shard shard, Duration importExpiry) {
    this(shard, importExpiry, Duration.ZERO);
  }

  public GenerationCleaner(Shard shard, Duration importExpiry, Duration rollbackRetention) {
    this.rollbackRetention = rollbackRetention;
    this.shard = shard;
    this.importExpiry = importExpiry;
  }

  /**
   * Cleans until the thread is interrupted. Its WAL slows every commit, so it works a fifth of the
   * time, or half of the time while several generations wait (journal/disk-stalls.md).
   */
  public void runCleanup() throws InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      Duration delay = IDLE_INTERVAL;
      try {
        int generationCount = cleanBatch();
        if (generationCount > 0) {
          delay =
              Duration.ofNanos((System.nanoTime() - startNanos) * (generationCount > 1 ? 1 : 4));
        }
      } catch (SQLException e) {
        LOG.warn("Cannot clean generations of shard={}: {}", shard.getIndex(), e.toString());
      }
      Thread.sleep(delay);
    }
  }

  /** Runs one transaction. Returns the number of retired generations that it locked. */
  public int cleanBatch() throws SQLException, InterruptedException {
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      // Committed first, because a write that trims rollback points may wait for these rows.
      releaseExpiredPoints(connection);
      new Pipeline()
          .addCommand(
              "DELETE FROM generation_leases WHERE renewed_at < ?",
              ExpiryClock.readCutoff(connection, GenerationLease.EXPIRY))
          .execute(connection);
      OffsetDateTime importCutoff = ExpiryClock.readCutoff(connection, importExpiry);
      connection.setAutoCommit(false);
      List<Retired> generations = lockGenerations(connection, importCutoff);
      int rowBudget = MAX_ROWS_PER_BATCH;
      List<Long> emptied = new ArrayList<>();
      for (Retired retired : generations) {
        long generation = retired.generation();
        if (SegmentStore.isPacked(generation)) {
          int limit = Math.ceilDiv(rowBudget, ROWS_PER_SEGMENT);
          rowBudget -=
              ROWS_PER_SEGMENT * segments.deleteRows(connection, retired, generation, limit);
        }
        if (rowBudget > 0) {
          rowBudget -= rrsets.deleteRows(connection, retired, generation, rowBudget);
        }
        if (rowBudget > 0) {
          rowBudget -= retainedIds.deleteRows(connection, retired, generation, rowBudget);
        }
        if (rowBudget > 0 && retired.isZoneDeleted()) {
          rowBudget -= recordIds.deleteRows(connection, retired, retired.zoneId(), rowBudget);
        }
        if (rowBudget <= 0) {
          break;
        }
        emptied.add(generation);
      }
      new Pipeline()
          .addCommand(
              "DELETE FROM detached_generations WHERE generation = ANY (?)",
              Pipeline.toLongs(emptied, generation -> generation))
          .execute(connection);
      connection.commit();
      connection.setAutoCommit(true);
      if (!generations.isEmpty()) {
        StandbyPacer.awaitStandbys(connection);
      }
      return generations.size();
    } catch (SQLException e) {
      // The batch may have been rolled back, so rows may remain before the cursors.
      rrsets.resetCursor();
      segments.resetCursor();
      recordIds.resetCursor();
      retainedIds.resetCursor();
      throw e;
    }
  }

  private void releaseExpiredPoints(Connection connection) throws SQLException {
    new Pipeline()
        .addCommand(
            """
            UPDATE detached_generations SET replaced_at = NULL WHERE generation = ANY (ARRAY(
              SELECT generation FROM detached_generations
              WHERE replaced_at < ? AND %s
                AND zone_id & 255 = ANY ((SELECT get_owned_partitions())::int[])
              ORDER BY replaced_at LIMIT ? FOR UPDATE SKIP LOCKED))
            """
                .formatted(HAS_NO_JOB),
            ExpiryClock.readCutoff(connection, rollbackRetention),
            MAX_GENERATIONS_PER_BATCH)
        .execute(connection);
  }

  private List<Retired> lockGenerations(Connection connection, OffsetDateTime importCutoff)
      throws SQLException {
    return Pipeline.queryRows(
        connection,
        """
            WITH locked AS (
              SELECT generation, zone_id, state, xmin::text::bigint AS row_version FROM detached_generations
              WHERE (state = 'retired' OR updated_at < ? AND %s)
                AND zone_id & 255 = ANY ((SELECT get_owned_partitions())::int[])
                AND NOT EXISTS (SELECT FROM generation_leases AS lease
                  WHERE lease.generation = detached_generations.generation OFFSET 0)
              AND replaced_at IS NULL ORDER BY generation LIMIT ? FOR UPDATE SKIP LOCKED),
            expired AS (
              UPDATE detached_generations SET state = 'retired'
              WHERE generation = ANY (ARRAY(SELECT generation FROM locked WHERE state <> 'retired')))
            SELECT generation, zone_id, row_version,
              (SELECT deleted FROM zones WHERE id = zone_id) AND NOT EXISTS (
              SELECT FROM zones JOIN detached_generations AS point USING (domain)
              WHERE zones.id = locked.zone_id AND point.zone_id = zones.id AND replaced_at IS NOT NULL)
            FROM locked ORDER BY generation
            """
            .formatted(HAS_NO_JOB),
        row -> new Retired(row.getLong(1), row.getLong(2), row.getLong(3), row.getBoolean(4)),
        importCutoff,
        MAX_GENERATIONS_PER_BATCH);
  }

  /** A table and the position of the last full batch in it. No rows remain before that position. */
  private static final class Table {
    private final String deleteSql;
    private @Nullable Retired cursorOwner;
    private Bytes cursorKey = Bytes.EMPTY;

    Table(String name, String idColumn, String keyColumn) {
      deleteSql =
          DELETE_TEMPLATE
              .replace("TABLE_NAME", name)
              .replace("ID_COLUMN", idColumn)
              .replace("KEY_COLUMN", keyColumn);
    }

    void resetCursor() {
      cursorKey = Bytes.EMPTY;
    }

    int deleteRows(Connection connection, Retired retired, long id, int limit) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(deleteSql)) {
        statement.setLong(1, id);
        statement.setBytes(2, (retired.equals(cursorOwner) ? cursorKey : Bytes.EMPTY).array());
        statement.setInt(3, limit);
        try (ResultSet row = statement.executeQuery()) {
          int rowCount = row.next() ? row.getInt(1) : 0;
          if (rowCount == limit) {
            cursorOwner = retired;
            cursorKey = Bytes.wrap(row.getBytes(2));
          }
          return rowCount;
        }
      }
    }
  }
}
