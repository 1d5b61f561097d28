package io.sablewire.zonedb.usage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.AccountStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upgraded database with 2,500 live zones of two records each, and 500 deleted ones. */
class RecordCounterTest {
  private static final String ADD_RECORD =
      "INSERT INTO rrsets VALUES (1, 16, 60, '', '\\x000100');";

  @AutoClose private Connection connection;
  @AutoClose private ZoneDatabase database;
  private RecordCounter counter;

  @BeforeEach
  void upgradeDatabase() throws Exception {
    String name = TestPostgres.getShared().createDatabase();
    connection = TestPostgres.getShared().connect(name);
    TestPostgres.createPreviousSchema(connection, 0);
    executeSql(
        """
        INSERT INTO accounts VALUES ('acme');
        INSERT INTO zones (id, domain, account, status, generation, version, deleted)
        SELECT id, id || '.', 'acme', 'pending', id, 1, id > 2500 FROM generate_series(1, 3000) AS id;
        INSERT INTO rrsets SELECT id, 1, 60, '', '\\x000400000001000400000002' FROM zones
        """);
    database = ZoneDatabase.open(List.of(TestPostgres.formatUrl(name, TestPostgres.getShared())));
    database.migrateSchema();
    counter = new RecordCounter(database.getShard(0));
  }

  @Test
  void countsAllZonesAndSetsNoLimit() throws Exception {
    assertThat(readUsage()).isEqualTo(new Usage(2500, 0, 2500));
    assertThat(countAll()).isEqualTo(new Usage(2500, 5000));
    assertThat(new AccountStore(database).findPolicy("acme")).contains(AccountPolicy.UNLIMITED);
  }

  @Test
  void keepsEditAfterItsSnapshotAndAppliesOneOfTwoCounts() throws Exception {
    RecordCounter.Batch batch = requireNonNull(counter.readBatch());
    executeSql(
        ADD_RECORD
            + "UPDATE zones SET record_count = record_count + 1, deleted = false WHERE id = 1");
    counter.storeBatch(batch);
    counter.storeBatch(batch);
    assertThat(countAll()).isEqualTo(new Usage(2500, 5001));
  }

  @Test
  void discardsCountAfterWriteOfEarlierRelease() throws Exception {
    RecordCounter.Batch batch = requireNonNull(counter.readBatch());
    executeSql(
        "SET application_name = 'sablewire-write';"
            + ADD_RECORD
            + "UPDATE zones SET version = 2 WHERE id = 1");
    counter.storeBatch(batch);
    assertThat(countAll()).isEqualTo(new Usage(2500, 5001));
  }

  @Test
  void returnsToZoneThatAWriterHadLocked() throws Exception {
    executeSql("BEGIN; SELECT FROM zones WHERE id = 1 FOR NO KEY UPDATE");
    counter.countBatch();
    executeSql("COMMIT");
    assertThat(readUsage()).isEqualTo(new Usage(2500, 1998, 1501));
    assertThat(countAll()).isEqualTo(new Usage(2500, 5000));
  }

  /** A vacuum before the first zone, after the warm-up's rollbacks, leaves such statistics. */
  @Test
  void countsZonesOfATableThatThePlannerTakesForEmpty() throws Exception {
    executeSql(
        """
        ALTER TABLE zones SET (autovacuum_enabled = false);
        UPDATE pg_class SET reltuples = 0, relpages = 1 WHERE oid = 'zones'::regclass
        """);
    assertThat(countAll()).isEqualTo(new Usage(2500, 5000));
  }

  @Test
  void foldsDeltaThatCommitsAfterALaterOne() throws Exception {
    countAll();
    executeSql("BEGIN; UPDATE zones SET record_count = 3, recount_token = 0 WHERE id = 1");
    try (Connection other = database.getShard(0).getPrimaryConnection();
        Statement statement = other.createStatement()) {
      statement.execute("UPDATE zones SET record_count = 3, recount_token = 0 WHERE id = 2");
    }
    UsageStore.foldDeltas(database.getShard(0));
    executeSql("COMMIT");
    assertThat(readUsage()).isEqualTo(new Usage(2500, 5002));
    UsageStore.foldDeltas(database.getShard(0));
    assertThat(readUsage()).isEqualTo(new Usage(2500, 5002));
  }

  @Test
  void foldsBacklogInSeveralTransactions() throws Exception {
    countAll();
    for (int index = 0; index < 600; index++) {
      executeSql("INSERT INTO usage_edits VALUES ('{acme,other}', '{1,2}', '{1,5}')");
    }
    executeSql("INSERT INTO usage_deltas SELECT 'acme', 1, 0, 1, 0 FROM generate_series(1, 50000)");
    for (boolean hasMore = true; hasMore; ) {
      hasMore = UsageStore.foldDeltas(database.getShard(0));
      assertThat(readUsage()).isEqualTo(new Usage(2500, 55_600));
    }
  }

  private Usage countAll() throws SQLException {
    while (counter.countBatch()) {}
    return readUsage();
  }

  private Usage readUsage() throws SQLException {
    return UsageStore.readTotalUsage(database, "acme");
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
