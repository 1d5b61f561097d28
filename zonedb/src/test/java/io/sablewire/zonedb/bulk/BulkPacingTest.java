package io.sablewire.zonedb.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Bulk writes follow a standby's replay, also for a user who cannot read its statistics. */
class BulkPacingTest {
  @Test
  void waitsForReplayWithoutPrivileges() throws Exception {
    try (TestPostgres primary = TestPostgres.startPrimary();
        TestPostgres standby = primary.startStandby()) {
      primary.execute("CREATE ROLE plain LOGIN");
      primary.execute("CREATE DATABASE plain OWNER plain");
      primary.requireStandby();
      String url = TestPostgres.formatUrl("plain", primary).replace("postgres@", "plain@");
      try (ZoneDatabase database = ZoneDatabase.open(List.of(url));
          Connection connection = primary.connect("plain");
          Statement statement = connection.createStatement()) {
        database.migrateSchema();
        GenerationCleaner cleaner =
            new GenerationCleaner(database.getShard(1), Duration.ofMinutes(1));
        statement.execute("INSERT INTO detached_generations VALUES (2, 1, 'retired')");
        assertThat(cleaner.cleanBatch()).isEqualTo(1);
        standby.execute("SELECT pg_wal_replay_pause()");
        statement.execute("INSERT INTO detached_generations VALUES (1, 1, 'retired')");

        FutureTask<Integer> batch = new FutureTask<>(cleaner::cleanBatch);
        Thread.ofVirtual().start(batch);

        while (!batch.isDone() && !isCommitWaiting(statement)) {
          Thread.sleep(10);
        }
        // This commit needs only the standby's flush, which then covers the batch too.
        statement.execute("SELECT pg_logical_emit_message(true, 'test', '')");
        assertThat(isCommitWaiting(statement)).isTrue();
        standby.execute("SELECT pg_wal_replay_resume()");
        assertThat(batch.get(1, TimeUnit.MINUTES)).isEqualTo(1);
      }
    }
  }

  @Test
  void spacesBatchesOnlyWhileTheShardHasEdits() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        Connection loader = database.getShards().getFirst().getPrimaryConnection();
        Connection writer = database.getShards().getFirst().getPrimaryConnection();
        Statement statement = writer.createStatement()) {
      LoadRateLimiter limiter = new LoadRateLimiter(1_000);
      long nowNanos = System.nanoTime();
      limiter.addEditCheck(new Pipeline()).execute(loader);
      assertThat(limiter.reserveBytes(1_000, nowNanos)).isZero();
      assertThat(limiter.reserveBytes(1_000, nowNanos)).isZero();

      while (!limiter.hasEdits()) {
        statement.execute("SET application_name = 'sablewire-write'");
        limiter.addEditCheck(new Pipeline()).execute(loader);
      }
      assertThat(limiter.reserveBytes(500, nowNanos)).hasMillis(1_000);
      assertThat(limiter.reserveBytes(500, nowNanos)).hasMillis(1_500);
      long afterStallNanos = nowNanos + Duration.ofMinutes(1).toNanos();
      assertThat(limiter.reserveBytes(500, afterStallNanos)).isZero();
      assertThat(limiter.reserveBytes(500, afterStallNanos)).hasMillis(500);

      long slowNanos = afterStallNanos + Duration.ofMinutes(1).toNanos();
      limiter.recordSlowCommit(Duration.ofMillis(100), slowNanos);
      limiter.recordSlowCommit(Duration.ofMillis(50), slowNanos);
      assertThat(limiter.reserveBytes(0, slowNanos)).hasMillis(400);
      limiter.recordSlowCommit(Duration.ofMinutes(1), slowNanos);
      assertThat(limiter.reserveBytes(0, slowNanos)).as("the budget of pauses").hasSeconds(5);
    }
  }

  private static boolean isCommitWaiting(Statement statement) throws SQLException {
    try (ResultSet rows =
        statement.executeQuery(
            "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'plain'")) {
      return rows.next();
    }
  }
}
