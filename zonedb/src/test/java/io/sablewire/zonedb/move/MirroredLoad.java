package io.sablewire.zonedb.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Inserts, updates and deletes rows of every moved table, and repeats each committed transaction on
 * a database that never moves. Each of the first partitions has one domain and one writer.
 */
final class MirroredLoad implements AutoCloseable {
  static final int PARTITION_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The zones {@code <id>} and {@code <id> + 256} take turns as the domain's owner. */
  private static final String SEED =
      """
      INSERT INTO domains (name, partition) VALUES ('<id>.', <id> & 255);
      INSERT INTO zones (id, domain, account, status, generation, version, recount_token) VALUES
        (<id>, '<id>.', 'a', 'active', <id>, 0, 1), (<id> + 256, '<id>.', 'a', 'moved', -<id>, 0, 1);
      INSERT INTO rrsets SELECT <id>, 1, 60, int4send(i), int4send(i) FROM generate_series(1, 1500) i;
      INSERT INTO name_segments SELECT -<id>, 1, false, false, false, int4send(i), sha512(int4send(i))
        FROM generate_series(1, 1500) i
      """;

  private static final String EDIT =
      """
      UPDATE domains SET version = <version> WHERE name = '<id>.';
      INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, created_at)
        VALUES ('<id>.', <version>, 1, 1, <id>, 'rebuild', '2027-01-01');
      DELETE FROM changes WHERE domain = '<id>.' AND version = <version> - 50;
      UPDATE zones SET status = CASE status WHEN 'active' THEN 'moved' ELSE 'active' END
        WHERE domain = '<id>.';
      INSERT INTO rrsets VALUES (<id>, 1, <version>, int4send(<key>), '') ON CONFLICT (generation, name_key, type)
        DO UPDATE SET ttl = excluded.ttl;
      DELETE FROM rrsets WHERE generation = <id> AND name_key = int4send(<key> + 1);
      UPDATE name_segments SET last_key = last_key || '\\x00'::bytea
        WHERE generation = -<id> AND last_key = int4send(<key>);
      INSERT INTO record_ids VALUES (<id>, 1, int4send(<version>), '', 'id', '');
      DELETE FROM detached_generations WHERE zone_id = <id>;
      INSERT INTO detached_generations VALUES (<id> + 512 * <version>, <id>, 'importing', '2027-01-01')
      """;

  private final ZoneDatabase database;
  private final ZoneDatabase mirror = TestPostgres.openDatabase(1);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> writers = new ArrayList<>();
  private final AtomicIntegerArray versions = new AtomicIntegerArray(PARTITION_COUNT);
  private volatile boolean isStopping;

  MirroredLoad(ZoneDatabase database) throws Exception {
    this.database = database;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String seed = SEED.replace("<id>", String.valueOf(getZoneId(partition)));
      executeSql(database.getShardOfPartition(partition), seed);
      executeSql(mirror.getShard(0), seed);
    }
    IntStream.range(0, PARTITION_COUNT)
        .forEach(partition -> writers.add(executor.submit(() -> writeEdits(partition))));
  }

  static long getZoneId(int partition) {
    return (1L << 40) + partition;
  }

  static void executeSql(Shard shard, String sql) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline().addCommand(sql).execute(connection);
    }
  }

  static List<String> queryTexts(Shard shard, String sql) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      return Pipeline.queryRows(connection, sql, row -> row.getString(1));
    }
  }

  private boolean writeEdits(int partition) throws Exception {
    Random random = new Random(partition);
    while (!isStopping) {
      int version = versions.get(partition) + 1;
      String edit =
          EDIT.replace("<id>", String.valueOf(getZoneId(partition)))
              .replace("<version>", String.valueOf(version))
              .replace("<key>", String.valueOf(random.nextInt(2000)));
      while (!commitEdit(partition, version, edit)) {
        Thread.sleep(5);
      }
      executeSql(mirror.getShard(0), edit);
      versions.set(partition, version);
      Thread.sleep(2);
    }
    return true;
  }

  /** Returns false after a transient error. The next call finds out whether it had committed. */
  private boolean commitEdit(int partition, int version, String edit) throws SQLException {
    Shard shard = database.getShardOfPartition(partition);
    try (Connection connection = shard.getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline().addFence(shard, IntStream.of(partition)).execute(connection);
      String lock = "SELECT version FROM domains WHERE partition = ? FOR NO KEY UPDATE";
      List<Integer> stored = Pipeline.queryRows(connection, lock, row -> row.getInt(1), partition);
      if (!stored.equals(List.of(version))) {
        assertThat(stored).as("version of partition=%d", partition).containsExactly(version - 1);
        new Pipeline().addCommand(edit).execute(connection);
      }
      connection.commit();
      return true;
    } catch (SQLException e) {
      if (!SqlErrors.isTransient(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns when every partition has committed more edits. */
  void awaitEdits() {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partition = index;
      int expectedVersion = versions.get(partition) + 3;
      await("edits of partition=" + partition)
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(
              () -> versions.get(partition) >= expectedVersion || writers.get(partition).isDone());
    }
  }

  /** Stops the writers, and asserts that each shard has exactly the rows of its partitions. */
  void assertShardsEqualMirror() throws Exception {
    awaitEdits();
    isStopping = true;
    for (Future<?> writer : writers) {
      writer.get();
    }
    database.loadPartitionMap();
    List<MovedTable> tables;
    try (Connection connection = mirror.getShard(0).getPrimaryConnection()) {
      tables = MovedTable.readTables(connection);
    }
    for (Shard shard : database.getShards()) {
      List<Integer> partitions = database.getPartitionMap().listPartitions(shard.getIndex());
      for (MovedTable table : tables) {
        String sql =
            "SELECT (%s)::text FROM %s WHERE %%s ORDER BY %s"
                .formatted(String.join(",", table.columns()), table.name(), table.formatKeys());
        assertThat(queryTexts(shard, sql.formatted("true")))
            .as("table=%s on shard=%d", table.name(), shard.getIndex())
            .isEqualTo(
                queryTexts(
                    mirror.getShard(0), sql.formatted(table.formatPartitionFilter(partitions))));
      }
      assertThat(
              queryTexts(
                  shard,
                  """
                  SELECT tgname FROM pg_trigger WHERE starts_with(tgname, 'capture')
                  UNION SELECT tablename FROM pg_tables WHERE starts_with(tablename, 'captured')
                  UNION SELECT state FROM partition_move"""))
          .isEmpty();
    }
  }

  @Override
  public void close() {
    isStopping = true;
    executor.shutdownNow();
    executor.close();
    mirror.close();
  }
}
