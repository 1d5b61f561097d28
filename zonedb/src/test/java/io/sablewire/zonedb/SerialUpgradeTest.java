package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.query.ZoneQueries;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class SerialUpgradeTest {
  @Test
  void keepsTheServedSerialOfAZoneThatDidNotChangeLast() throws Exception {
    String name = TestPostgres.getShared().createDatabase();
    try (Connection connection = TestPostgres.getShared().connect(name)) {
      TestPostgres.createPreviousSchema(connection, 0);
      new Pipeline()
          .addCommand("INSERT INTO domains VALUES ('a.', 0, 40, 1)")
          .addCommand("INSERT INTO zones VALUES (256, 'a.', 'alice', 'active', '{}', 256, 0, 7)")
          .addCommand("INSERT INTO zones VALUES (512, 'a.', 'bob', 'pending', '{}', 512, 0, 40)")
          .execute(connection);
    }
    try (ZoneDatabase database =
        ZoneDatabase.open(List.of(TestPostgres.formatUrl(name, TestPostgres.getShared())))) {
      database.migrateSchema();
      assertThat(new ZoneQueries(database).listZones(null, 0, 10))
          .map(row -> row.zone().serial())
          .containsExactly(40L, 40L);
    }
  }
}
