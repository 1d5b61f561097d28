package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.snapshot.SnapshotPlanTest.explainStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.recordid.RecordIdUpdates;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session keeps the plans that it made for nearly empty tables, so none may scan a table. */
class WritePlanTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        WriteStatements.UPDATE_RRSETS,
        WriteStatements.DELETE_RRSETS,
        WriteTransaction.FIND_CHANGES,
        RecordIdUpdates.DELETE
      })
  void findsEachRowByItsKey(String sql) throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        Connection connection =
            database.getShard(0).getPrimaryConnection(WriteTransaction.PROFILE);
        Statement statement = connection.createStatement()) {
      for (String setup :
          List.of(
              "VACUUM ANALYZE rrsets, changes, record_ids",
              "INSERT INTO rrsets SELECT 1, 1, 0, int4send(i), '' FROM generate_series(1, 5) i",
              "ANALYZE rrsets")) {
        statement.execute(setup);
        assertThat(explainStatement(statement, sql))
            .as("after %s", setup)
            .containsPattern("(TID|Index) Cond")
            .doesNotContain("Seq Scan", "Join Filter", "Materialize");
      }
    }
  }
}
