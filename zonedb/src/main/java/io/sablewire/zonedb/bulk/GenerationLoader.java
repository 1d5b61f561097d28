package io.sablewire.zonedb.bulk;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.Closeable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
 * written while the next is encoded. Not thread-safe, but see {@link #openGeneration}.
 *
 * <p>Only a loader's last batch updates the generation's row, whose lock would otherwise serialize
 * the commits of all loaders (journal/import-jobs.md).
 */
public final class GenerationLoader {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationLoader.class);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("import", 4, Duration.ofSeconds(30), Map.of());

  /** Small, because another zone's commit may have to wait for one batch to reach a standby. */
  private static final int BATCH_BYTES = 256 << 10;

  /** A standby replays a row and its index entry in a few microseconds, on one thread. */
  private static final int BATCH_ROW_COUNT = 1_000;

  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final String UPDATE_STATE =
      """
      UPDATE detached_generations SET state = ?, updated_at = now()
      WHERE generation = ? AND state = 'importing'
      """;

  /**
   * Fences a batch against the cleaner, but against no other batch or update. Unless the generation
   * is importing, it divides by zero, which rolls the batch back without another round trip.
   */
  private static final String SHARE_GENERATION =
      """
      SELECT (1 / count(*))::int FROM (SELECT FROM detached_generations
        WHERE generation = ? AND state = 'importing' FOR KEY SHARE) AS locked
      """;

  private static final String DIVISION_BY_ZERO = "22012";

  /**
   * Adds the counts if each batch has its last key, because a shard that goes back in time loses
   * batches. The switch compares {@code rrset_count}. Takes the table and its key column.
   */
  private static final String ADD_COUNTS =
      """
      UPDATE detached_generations AS loaded
      SET rrset_count = rrset_count + ?, record_count = record_count + ?, updated_at = now()
      WHERE generation = ? AND (
        SELECT bool_and(EXISTS (SELECT FROM %s WHERE generation = loaded.generation AND %s = key OFFSET 0))
        FROM unnest(?::bytea[]) AS key)
      """;

  /** What the batches since the last {@link #finishLoad} hold. */
  private static final class Totals {
    final List<NameKey> lastKeys = new ArrayList<>();
    long rrsetCount;
    long recordCount;
  }

  private final ZoneDatabase database;
  private final int partition;
  private final long generation;
  private final SegmentEncoder segment = new SegmentEncoder();
  private final CommitPacer pacer = new CommitPacer();
  private @Nullable LoadRateLimiter rateLimiter;
  private RowBatch batch = new RowBatch();
  private @Nullable FutureTask<?> pendingWrite;
  private long rrsetCount;
  private Totals totals = new Totals();

  private GenerationLoader(ZoneDatabase database, int partition, long generation) {
    this.database = database;
    this.partition = partition;
    this.generation = generation;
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
   * Creates a loader of the zone's {@code importing} generation. Those of one generation must
   * receive disjoint key ranges.
   */
  public static GenerationLoader openGeneration(
      ZoneDatabase database, long zoneId, long generation) {
    return new GenerationLoader(database, Partitions.getPartition(zoneId), generation);
  }

  /**
   * Keeps the generation from expiring until the result is closed. A job's heartbeat does the same.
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
          .addCommand(UPDATE_STATE, "importing", generation)
          .execute(connection);
    } catch (SQLException e) {
      LOG.warn("Cannot refresh generation={}: {}", generation, e.toString());
    }
  }

  /** Call it before the first name is added. */
  public void setRateLimiter(LoadRateLimiter limiter) {
    rateLimiter = limiter;
  }

  public long getGeneration() {
    return generation;
  }

  public long getRRsetCount() {
    return rrsetCount;
  }

  /** Adds a name that has at least one RRset and follows the previous name in key order. */
  public void addName(NameRecords records) throws SQLException, InterruptedException {
    addNames(NameList.from(List.of(records)));
  }

  /** Adds names in key order, which follow the previous name. */
  public void addNames(NameList names) throws SQLException, InterruptedException {
    for (int i = 0; i < names.getNameCount(); i++) {
      // First, so that the last batch is never empty, and a retry can tell whether it is committed.
      if (batch.getByteCount() >= getBatchBytes() || batch.getRowCount() >= BATCH_ROW_COUNT) {
        startWrite(false);
      }
      if (SegmentStore.isPacked(generation)) {
        if (!segment.hasCapacity(names, i)) {
          batch.addSegment(segment.closeSegment());
        }
        segment.addName(names, i);
      } else {
        batch.addRRsets(names.getRecords(i));
      }
    }
    rrsetCount += names.getRRsetCount();
    totals.rrsetCount += names.getRRsetCount();
    totals.recordCount += names.countRecords();
  }

  /** Beside edits a batch is smaller, unless round trips would then limit the load. */
  private int getBatchBytes() {
    return rateLimiter != null && rateLimiter.hasEdits() && pacer.hasFastCommits()
        ? BATCH_BYTES / 2
        : BATCH_BYTES;
  }

  /** Returns when every added name is committed and counted. */
  public void finishLoad() throws SQLException, InterruptedException {
    if (!segment.isEmpty()) {
      batch.addSegment(segment.closeSegment());
    }
    if (batch.getRowCount() > 0) {
      startWrite(true);
    }
    awaitWrite();
  }

  /** Hands the generation to {@link GenerationCleaner}, unless it has become live. */
  public void abandonGeneration() {
    Shard shard = database.getShardOfPartition(partition);
    try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
      new Pipeline()
          .addFence(shard, IntStream.of(partition))
          .addCommand(UPDATE_STATE, "retired", generation)
          .execute(connection);
    } catch (SQLException e) {
      LOG.warn("Cannot retire generation={}; it will expire: {}", generation, e.toString());
    }
  }

  private void startWrite(boolean isLast) throws SQLException, InterruptedException {
    awaitWrite();
    RowBatch rows = batch;
    batch = new RowBatch();
    totals.lastKeys.add(rows.getLastKey());
    Totals counted = isLast ? totals : null;
    if (isLast) {
      totals = new Totals();
    }
    pendingWrite =
        new FutureTask<>(
            () -> {
              writeBatchWithRetries(rows, counted);
              return rows.getByteCount();
            });
    // A platform thread inherits this thread's priority.
    Thread.ofPlatform().daemon().name("import-batch").start(pendingWrite);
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

  private void writeBatchWithRetries(RowBatch rows, @Nullable Totals counted)
      throws SQLException, InterruptedException {
    if (rateLimiter != null) {
      Thread.sleep(rateLimiter.reserveBytes(rows.getByteCount(), System.nanoTime()));
    }
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    for (boolean isRetry = false; ; isRetry = true) {
      Shard shard = database.getShardOfPartition(partition);
      try (PrimaryConnection connection = shard.getUnconfirmedConnection(PROFILE)) {
        writeBatch(shard, connection, rows, counted, isRetry);
        return;
      } catch (SQLException e) {
        if (DIVISION_BY_ZERO.equals(e.getSQLState())) {
          throw new SQLTransientException(
              "The import into generation=%d stalled and has expired".formatted(generation));
        }
        if (!SqlErrors.isTransient(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
        backoff.sleep();
      }
    }
  }

  /** The transaction is one round trip, so a slow or paused node holds no lock. */
  private void writeBatch(
      Shard shard,
      PrimaryConnection connection,
      RowBatch rows,
      @Nullable Totals counted,
      boolean isRetry)
      throws SQLException, InterruptedException {
    Pipeline pipeline =
        new Pipeline()
            .addFence(shard, IntStream.of(partition))
            .addCommand(SHARE_GENERATION, generation);
    if (rateLimiter != null) {
      rateLimiter.addEditCheck(pipeline);
    }
    boolean[] isLagging = {false};
    rows.addInsertions(StandbyPacer.addLagCheck(pipeline, () -> isLagging[0] = true), generation);
    if (counted != null) {
      pipeline.addCommand(
          SegmentStore.isPacked(generation)
              ? ADD_COUNTS.formatted("name_segments", "last_key")
              : ADD_COUNTS.formatted("rrsets", "name_key"),
          counted.rrsetCount,
          counted.recordCount,
          generation,
          Pipeline.toByteArrays(counted.lastKeys, key -> key.bytes().array()));
    }
    long startNanos = System.nanoTime();
    try {
      pipeline.execute(connection);
    } catch (SQLException e) {
      if (!isRetry || !PSQLState.UNIQUE_VIOLATION.getState().equals(e.getSQLState())) {
        throw e;
      }
      // An earlier attempt committed and its reply was lost, perhaps before a standby had it.
      connection.confirmReads();
    }
    Duration delay = pacer.computeDelay(System.nanoTime() - startNanos);
    if (rateLimiter != null && delay.isPositive()) {
      rateLimiter.recordSlowCommit(delay, System.nanoTime());
    }
    // The connection is kept meanwhile, so that no other loader takes its turn.
    Thread.sleep(delay);
    if (isLagging[0]) {
      StandbyPacer.awaitStandbys(connection);
    }
  }
}
