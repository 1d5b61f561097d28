package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.outbox.OutboxSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry on a primary whose wall clock steps. */
class ClockStepTest {
  private static final Duration RETENTION = Duration.ofMinutes(5);
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(20);
  private static final String EXPIRING_ROWS =
      """
      SELECT 'change' FROM changes UNION ALL SELECT 'update' FROM signed_updates
      UNION ALL SELECT state FROM detached_generations
      """;

  @AutoClose private ZoneDatabase database;

  @BeforeEach
  void openDatabase() throws Exception {
    database = ZoneDatabase.open(List.of(TestPostgres.createUrlWithTestClock()));
    database.migrateSchema();
  }

  @Test
  void keepsRowsThroughAForwardStepAndBack() throws Exception {
    insertRows();
    stepClock(Duration.ofDays(8));
    stepClock(Duration.ofDays(-8));
    assertThat(queryTexts(EXPIRING_ROWS)).contains("change", "update", "retained", "importing");

    passTime(RETENTION.multipliedBy(3).dividedBy(2));
    assertThat(queryTexts(EXPIRING_ROWS)).isSubsetOf("update");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresRowsOneRetentionAfterALastingForwardStep(boolean wasBehind) throws Exception {
    stepClock(Duration.ofDays(wasBehind ? -8 : 0));
    insertRows();
    stepClock(Duration.ofDays(8));
    passTime(RETENTION.dividedBy(2));
    assertThat(queryTexts(EXPIRING_ROWS)).contains("change", "update", "retained");

    passTime(RETENTION);
    assertThat(queryTexts(EXPIRING_ROWS)).isSubsetOf("update");
  }

  @Test
  void neitherExpiryNorTheBacklogWaitsForRowsFromTheFuture() throws Exception {
    stepClock(Duration.ofDays(8));
    insertChange("future.");
    queryTexts("INSERT INTO outbox_backlog VALUES ('pending.', 1, 0, 0)");
    stepClock(Duration.ofDays(-8));
    insertChange("present.");

    passTime(RETENTION.multipliedBy(3).dividedBy(2));

    assertThat(queryTexts("SELECT domain FROM changes")).containsExactly("future.");
    try (OutboxSession outbox = new OutboxSession(database.getShard(0))) {
      assertThat(outbox.readOverdueBacklog(Duration.ofSeconds(3), 10)).hasSize(1);
    }
  }

  private void insertRows() throws SQLException {
    insertChange("a.");
    queryTexts(
        """
        INSERT INTO detached_generations (generation, zone_id, state, replaced_at)
        VALUES (256, 256, 'retired', now()), (512, 256, 'importing', NULL);
        INSERT INTO signed_updates VALUES (gen_random_uuid(), extract(epoch FROM now()) * 1000 + 300000, 0)""");
  }

  private void insertChange(String domain) throws SQLException {
    queryTexts(
        "INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind) VALUES ('%s', 1, 1, 0, 256, 'rebuild')"
            .formatted(domain));
  }

  private void passTime(Duration duration) throws Exception {
    for (long tick = 0; tick < duration.dividedBy(TICK_INTERVAL); tick++) {
      stepClock(TICK_INTERVAL);
    }
  }

  /** Then runs every kind of expiry. */
  private void stepClock(Duration step) throws Exception {
    Shard shard = database.getShard(0);
    queryTexts("UPDATE test_clock.state SET skew = skew + '%d s'".formatted(step.toSeconds()));
    new GenerationCleaner(shard, GenerationCleaner.IMPORT_EXPIRY, RETENTION).cleanBatch();
    try (OutboxSession outbox = new OutboxSession(shard)) {
      outbox.countBacklog(1);
      outbox.expireSignedUpdates();
      long position = 0;
      do {
        position = outbox.expireChanges(position, outbox.readSnapshot(), RETENTION);
      } while (position != 0);
    }
  }

  private List<String> queryTexts(String sql) throws SQLException {
    try (Connection connection = database.getShard(0).getPrimaryConnection()) {
      return Pipeline.queryRows(connection, sql, row -> row.getString(1));
    }
  }
}
