package io.sablewire.zonedb.bulk;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.Closeable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a new, detached generation in short transactions, without the domain lock. One batch is
 * written while the next is encoded. Not thread-safe, but see {@link #createSibling}.
 */
public final class GenerationLoader {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationLoader.class);
  private static final SessionProfile PROFILE =
      new SessionProfile("import", 4, Duration.ofSeconds(30), Map.of());

  /** Small, because another zone's commit may have to wait for one batch to reach a standby. */
  private static final int BATCH_BYTES = 256 << 10;

  /** A standby replays a row and its index entry in a few microseconds, on one thread. */
  private static final int BATCH_ROW_COUNT = 1_000;

  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The switch compares {@code rrset_count}, because a shard that goes back in time loses batches.
   */
  private static final String UPDATE_STATE =
      """
      UPDATE detached_generations SET state = ?, rrset_count = rrset_count + ?,
        record_count = record_count + ?, updated_at = now()
      WHERE generation = ? AND state = 'importing'
      """;

  private final ZoneDatabase database;
  private final int partition;
  private final long generation;
  private CopyBuffer batch;
  private Segment.Builder segment = new Segment.Builder();
  private @Nullable FutureTask<?> pendingWrite;
  private long rrsetCount;
  private long batchRRsetCount;
  private long batchRecordCount;
  private long segmentRecordCount;

  private GenerationLoader(ZoneDatabase database, int partition, long generation) {
    this.database = database;
    this.partition = partition;
    this.generation = generation;
    batch = createBatch();
  }

  /** Registers an {@code importing} generation; see {@link SegmentStore} for {@code isPacked}. */
  public static GenerationLoader createGeneration(
      ZoneDatabase database, long zoneId, boolean isPacked) throws SQLException {
    int partition = Partitions.getPartition(zoneId);
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(zoneId);
          long[] generation = new long[1];
          try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
            new Pipeline()
                .addFence(shard, IntStream.of(partition))
                .addQuery(
                    """
                    INSERT INTO detached_generations (generation, zone_id, state, rrset_count, record_count)
                    VALUES (? * generate_zone_id(?), ?, 'importing', 0, 0) RETURNING generation
                    """,
                    row -> generation[0] = row.getLong(1),
                    isPacked ? -1 : 1,
                    partition,
                    zoneId)
                .execute(connection);
          }
          return new GenerationLoader(database, partition, generation[0]);
        });
  }

  /**
   * Creates a loader of the zone's {@code importing} generation, as {@link #createSibling} does.
   */
  public static GenerationLoader openGeneration(
      ZoneDatabase database, long zoneId, long generation) {
    return new GenerationLoader(database, Partitions.getPartition(zoneId), generation);
  }

  /**
   * Creates a loader for another thread. The loaders of a generation must receive disjoint key
   * ranges.
   */
  public GenerationLoader createSibling() {
    return new GenerationLoader(database, partition, generation);
  }

  /**
   * Keeps the generation from expiring until the result is closed. An import writes no batch while
   * it reads the zone that it replaces.
   */
  public Closeable startHeartbeat() {
    CountDownLatch stopped = new CountDownLatch(1);
    Thread.ofVirtual()
        .name("import-heartbeat")
        .start(
            () -> {
              while (!Uninterruptibles.awaitUninterruptibly(stopped, HEARTBEAT_INTERVAL)) {
                refreshGeneration();
              }
            });
    return stopped::countDown;
  }

  private void refreshGeneration() {
    Shard shard = database.getShardOfPartition(partition);
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      // One round trip, so that a paused node does not keep the row's lock.
      new Pipeline()
          .addFence(shard, IntStream.of(partition))
          .addCommand(UPDATE_STATE, "importing", 0L, 0L, generation)
          .execute(connection);
    } catch (SQLException e) {
      LOG.warn("Cannot refresh generation={}: {}", generation, e.toString());
    }
  }

  public long getGeneration() {
    return generation;
  }

  public long getRRsetCount() {
    return rrsetCount;
  }

  /** Adds a name that has at least one RRset and follows the previous name in key order. */
  public void addName(NameRecords records) throws SQLException, InterruptedException {
    rrsetCount += records.rrsets().size();
    if (SegmentStore.isPacked(generation)) {
      if (!segment.hasCapacity(records)) {
        closeSegment();
      }
      segment.addName(records);
      segmentRecordCount += RRset.countRecords(records.rrsets());
    } else {
      batch.addRRsets(generation, records);
      batchRRsetCount += records.rrsets().size();
      batchRecordCount += RRset.countRecords(records.rrsets());
    }
    if (batch.getByteCount() >= BATCH_BYTES || batch.getRowCount() >= BATCH_ROW_COUNT) {
      startWrite();
    }
  }

  /** Returns when every added name is committed. */
  public void finishLoad() throws SQLException, InterruptedException {
    if (!segment.isEmpty()) {
      closeSegment();
    }
    startWrite();
    awaitWrite();
  }

  /** Hands the generation to {@link GenerationCleaner}, unless it has become live. */
  public void abandonGeneration() {
    Shard shard = database.getShardOfPartition(partition);
    try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
      beginTransaction(shard, connection);
      updateState(connection, "retired", 0, 0);
      connection.commit();
    } catch (SQLException e) {
      LOG.warn("Cannot retire generation={}; it will expire: {}", generation, e.toString());
    }
  }

  private CopyBuffer createBatch() {
    return SegmentStore.isPacked(generation)
        ? CopyBuffer.createForSegments()
        : CopyBuffer.createForRRsets();
  }

  private void closeSegment() {
    Segment closed = segment.build();
    batch.addSegment(generation, closed);
    batchRRsetCount += closed.rrsetCount();
    batchRecordCount += segmentRecordCount;
    segmentRecordCount = 0;
    segment = new Segment.Builder();
  }

  private void startWrite() throws SQLException, InterruptedException {
    awaitWrite();
    CopyBuffer rows = batch;
    long count = batchRRsetCount;
    long recordCount = batchRecordCount;
    batchRecordCount = 0;
    batch = createBatch();
    batchRRsetCount = 0;
    pendingWrite =
        new FutureTask<>(
            () -> {
              writeBatchWithRetries(rows, count, recordCount);
              return rows.getByteCount();
            });
    Thread.ofVirtual().name("import-copy").start(pendingWrite);
  }

  private void awaitWrite() throws SQLException, InterruptedException {
    try {
      if (pendingWrite != null) {
        pendingWrite.get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw new IllegalStateException("Cannot load generation=" + generation, e);
    }
  }

  private void writeBatchWithRetries(CopyBuffer rows, long count, long recordCount)
      throws SQLException, InterruptedException {
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    for (boolean isRetry = false; ; isRetry = true) {
      Shard shard = database.getShardOfPartition(partition);
      try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
        StandbyPacer.awaitStandbys(connection);
        beginTransaction(shard, connection);
        long addedCount = 0;
        try {
          rows.copyRows(connection);
          addedCount = count;
        } catch (SQLException e) {
          if (!isRetry || !PSQLState.UNIQUE_VIOLATION.getState().equals(e.getSQLState())) {
            throw e;
          }
          // An earlier attempt committed and its reply was lost, perhaps before a standby had it.
          // A commit of only the heartbeat, on the same server, waits for the standby.
          connection.rollback();
          beginTransaction(shard, connection);
        }
        // The row lock fences this batch against the cleaner, and the time is the heartbeat. It is
        // taken last, so that sibling loaders copy their rows meanwhile.
        if (!updateState(connection, "importing", addedCount, addedCount == 0 ? 0 : recordCount)) {
          connection.rollback();
          break;
        }
        connection.commit();
        return;
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
        backoff.sleep();
      }
    }
    throw new SQLTransientException(
        "The import into generation=%d stalled and has expired".formatted(generation));
  }

  private void beginTransaction(Shard shard, Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    new Pipeline().addFence(shard, IntStream.of(partition)).execute(connection);
  }

  private boolean updateState(
      Connection connection, String state, long addedCount, long addedRecordCount)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(UPDATE_STATE)) {
      statement.setString(1, state);
      statement.setLong(2, addedCount);
      statement.setLong(3, addedRecordCount);
      statement.setLong(4, generation);
      return statement.executeUpdate() == 1;
    }
  }
}
