package io.sablewire.zonedb.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** Rollback points in a database on which API nodes of format 1 have run. */
class RollbackPointUpgradeTest {
  private static final String POINTS =
      "SELECT generation FROM detached_generations WHERE replaced_at IS NOT NULL";
  private static final String FORMAT_1_GARBAGE =
      "SELECT generation FROM detached_generations WHERE state = 'retired' OR updated_at < now()";

  private final PGSimpleDataSource source = new PGSimpleDataSource();
  @AutoClose private Connection connection;

  @BeforeEach
  void upgradeToMigration10() throws Exception {
    connection = TestPostgres.getShared().connect(TestPostgres.getShared().createDatabase());
    source.setUrl(connection.getMetaData().getURL());
    migrateTo("10");
    executeSql("UPDATE flyway_schema_history SET installed_on = '2020-01-01' WHERE version = '4'");
  }

  @Test
  void hidesPointsFromTheCleanerOfFormat1UntilTheyAreReleased() throws Exception {
    insertPoint(1, 10, 10);
    migrateTo("latest");
    insertPoint(2, 10, 10);
    assertThat(queryGenerations(POINTS)).containsExactlyInAnyOrder(1, 2);
    assertThat(queryGenerations(FORMAT_1_GARBAGE)).isEmpty();

    executeSql("UPDATE detached_generations SET replaced_at = NULL WHERE generation = 1");
    assertThat(queryGenerations(FORMAT_1_GARBAGE)).containsExactly(1);
  }

  @Test
  void releasesOnlyThePointsThatWerePartlyDeleted() throws Exception {
    insertPoint(1, 10, 10);
    insertPoint(2, 0, 5);
    insertPoint(3, 10, 8);
    executeSql(
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, name_keys, types)
        VALUES ('3.', 8, 1, 1, 3, 'edit_records', '{a,b}', '{1}')""");
    insertPoint(4, 10, 8);
    // Edits created this zone, so only the cleaner's row lock shows the damage.
    insertPoint(5, 0, 5);
    executeSql("SELECT FROM detached_generations WHERE generation IN (1, 5) FOR UPDATE");

    migrateTo("latest");

    assertThat(queryGenerations(POINTS)).containsExactlyInAnyOrder(1, 2, 3);
  }

  private void insertPoint(int generation, int importedCount, int rowCount) throws SQLException {
    executeSql(
        """
        INSERT INTO detached_generations
          (generation, zone_id, state, replaced_at, replaced_version, domain, rrset_count)
        VALUES (%d, %1$d, 'retired', now(), 9, '%1$d.', %2$d);
        INSERT INTO rrsets SELECT %1$d, type, 60, '', '' FROM generate_series(1, %3$d) AS type"""
            .formatted(generation, importedCount, rowCount));
  }

  private void migrateTo(String version) {
    Flyway.configure()
        .dataSource(source)
        .placeholderReplacement(false)
        .target(version)
        .load()
        .migrate();
  }

  private List<Integer> queryGenerations(String sql) throws SQLException {
    return Pipeline.queryRows(connection, sql, row -> row.getInt(1));
  }

  private void executeSql(String sql) throws SQLException {
    new Pipeline().addCommand(sql).execute(connection);
  }
}
