package io.sablewire.zonedb.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DatabaseDump;
import io.sablewire.zonedb.backup.DumpTools;
import io.sablewire.zonedb.backup.ShardDump;
import io.sablewire.zonedb.backup.ShardRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollback points in a database on which API nodes of format 1 have run. */
class RollbackPointUpgradeTest {
  private static final String KEPT_POINTS =
      "SELECT generation FROM detached_generations WHERE replaced_at IS NOT NULL";
  private static final String LISTED_POINTS = KEPT_POINTS + " AND domain IS NOT NULL";
  private static final String FORMAT_1_GARBAGE =
      "SELECT generation FROM detached_generations WHERE state = 'retired' OR updated_at < now()";

  @TempDir private Path directory;
  @AutoClose private Connection connection;
  private String url;

  @BeforeEach
  void upgradeToMigration10() throws Exception {
    createShard(0);
    executeSql("UPDATE flyway_schema_history SET installed_on = '2020-01-01' WHERE version = '4'");
  }

  @Test
  void hidesPointsFromTheCleanerOfFormat1UntilTheyAreReleased() throws Exception {
    insertPoint(1, 10, 10);
    migrateShards(url);
    insertPoint(2, 10, 10);
    assertThat(queryGenerations(LISTED_POINTS)).containsExactlyInAnyOrder(1, 2);
    assertThat(queryGenerations(FORMAT_1_GARBAGE)).isEmpty();

    executeSql("UPDATE detached_generations SET replaced_at = NULL WHERE generation = 1");
    assertThat(queryGenerations(FORMAT_1_GARBAGE)).containsExactly(1);
  }

  @Test
  void withholdsOnlyThePointsThatWerePartlyDeleted() throws Exception {
    insertPoint(1, 10, 10);
    insertPoint(2, 0, 5);
    insertPoint(3, 10, 8);
    insertChanges(3, "{a,b}");
    insertPoint(4, 10, 8);
    insertChanges(4, "{}");
    // Edits created this zone, so only the cleaner's row lock shows the damage.
    insertPoint(5, 0, 5);
    // The edits that made this zone smaller have expired.
    insertPoint(6, 10, 8);
    executeSql("SELECT FROM detached_generations WHERE generation IN (1, 5) FOR UPDATE");

    migrateShards(url);

    assertThat(queryGenerations(LISTED_POINTS)).containsExactlyInAnyOrder(1, 2, 3, 6);
    assertThat(queryGenerations(KEPT_POINTS)).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsEditedPointsThatTheCleanerCannotHaveReached(boolean isRestored) throws Exception {
    insertPoint(1, 10, 10);
    insertPoint(2, 10, 9);
    insertPoint(3, 5_000, 10);
    insertPackedPoint(-4, 30_000, 29_100);

    upgradeOrRestore(isRestored);

    assertThat(queryGenerations(LISTED_POINTS)).containsExactlyInAnyOrder(1, 2, 3, -4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsPointsWhoseEditsMayHideMissingRows(boolean isRestored) throws Exception {
    insertPoint(1, 10, 500);
    insertPoint(2, 10, 10);
    insertPackedPoint(-3, 30_000, 13_300);
    executeSql(
        "INSERT INTO rrsets SELECT -3, type, 60, '', '' FROM generate_series(1, 17000) type");
    insertPoint(4, 10, 500);
    executeSql("UPDATE detached_generations SET replaced_at = now() + '1 day' WHERE zone_id = 4");

    upgradeOrRestore(isRestored);

    assertThat(queryGenerations(LISTED_POINTS)).containsExactlyInAnyOrder(2, 4);
    assertThat(queryGenerations(KEPT_POINTS)).hasSize(4);
  }

  @Test
  void withholdsADamagedPointThatMovedToAnAddedShard() throws Exception {
    String firstUrl = url;
    connection.close();
    createShard(1);
    // An intact point of another partition may come from another shard, and so proves nothing.
    insertPoint(1, 10, 10);
    insertPoint(2, 5_000, 3_000);
    executeSql("UPDATE partition_map SET epochs[3] = 1");

    migrateShards(firstUrl, url);

    assertThat(queryGenerations(LISTED_POINTS)).containsExactly(1);
  }

  @Test
  void listsEditedPointsOfADeploymentThatNeverHadFormat1() throws Exception {
    executeSql("UPDATE flyway_schema_history SET installed_on = now()");
    insertPoint(1, 5_000, 3_000);
    migrateShards(url);
    assertThat(queryGenerations(LISTED_POINTS)).containsExactly(1);
  }

  /** Connects to a new database that is as the previous release left it. */
  private void createShard(int shardIndex) throws SQLException, IOException {
    String name = TestPostgres.getShared().createDatabase();
    url = TestPostgres.formatUrl(name, TestPostgres.getShared());
    connection = TestPostgres.getShared().connect(name);
    TestPostgres.createPreviousSchema(connection, shardIndex);
  }

  /** Each point has version 9, and the changes before it have expired. */
  private void insertPoint(int generation, int importedCount, int rowCount) throws SQLException {
    executeSql(
        """
        INSERT INTO domains (name, partition, version, history_token) VALUES ('%1$d.', abs(%1$d), 9, 1);
        INSERT INTO zones VALUES (abs(%1$d), '%1$d.', 'acme', 'active', '{}', 256 + abs(%1$d), 0, 9);
        INSERT INTO detached_generations
          (generation, zone_id, state, replaced_at, replaced_version, domain, rrset_count)
        VALUES (%1$d, abs(%1$d), 'retired', now(), 9, '%1$d.', %2$d);
        INSERT INTO rrsets SELECT %1$d, type, 60, '', '' FROM generate_series(1, %3$d) AS type"""
            .formatted(generation, importedCount, rowCount));
  }

  private void insertPackedPoint(int generation, int importedCount, int packedCount)
      throws SQLException {
    insertPoint(generation, importedCount, 0);
    executeSql(
        """
        INSERT INTO name_segments SELECT %d, 100, false, false, false, int4send(number), ''
        FROM generate_series(1, %d) AS number"""
            .formatted(generation, packedCount / 100));
  }

  /** Inserts the versions below 9, of which the last is an edit of {@code nameKeys}. */
  private void insertChanges(int generation, String nameKeys) throws SQLException {
    executeSql(
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, name_keys, types)
        SELECT '%d.', version, 1, 1, %1$d, 'edit_records',
          CASE version WHEN 8 THEN '%s'::bytea[] ELSE '{}' END, '{1}'
        FROM generate_series(1, 8) AS version"""
            .formatted(generation, nameKeys));
  }

  private static void migrateShards(String... urls) throws InterruptedException {
    try (ZoneDatabase database = ZoneDatabase.open(List.of(urls))) {
      database.migrateSchema();
    }
  }

  private void upgradeOrRestore(boolean isRestored) throws Exception {
    if (!isRestored) {
      migrateShards(url);
      return;
    }
    DumpTools tools = TestPostgres.createDumpTools();
    try (ZoneDatabase source = ZoneDatabase.open(List.of(url));
        DatabaseDump dumper = new DatabaseDump();
        ZoneDatabase target = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(target.getShard(0))) {
      dumper.exportSnapshots(source.getShards());
      ShardDump dump = dumper.writeDump(source.getShard(0), tools, directory);
      restore.stageDumps(List.of(dump), tools, directory);
      restore.replaceDomains(true);
      connection.close();
      connection = TestPostgres.getShared().connect(target.getShard(0).getUrl().databaseName());
    }
  }

  private List<Integer> queryGenerations(String sql) throws SQLException {
    return Pipeline.queryRows(connection, sql, row -> row.getInt(1));
  }

  private void executeSql(String sql) throws SQLException {
    new Pipeline().addCommand(sql).execute(connection);
  }
}
