package io.sablewire.zonedb.backup;

import io.sablewire.zonedb.Pipeline;
import java.sql.Connection;
import java.sql.SQLException;

/** The data format of a shard, and the number of migrations that it has had. */
public record SchemaVersion(int formatVersion, int migrationCount) {
  private static final int MIGRATION_COUNT_AT_V10 = 12;

  static SchemaVersion read(Connection connection) throws SQLException {
    return Pipeline.queryRows(
            connection,
            """
            SELECT format_version, (SELECT count(*) FROM flyway_schema_history WHERE type = 'SQL')
            FROM shard_identity
            """,
            row -> new SchemaVersion(row.getInt(1), row.getInt(2)))
        .getFirst();
  }

  /** Earlier schemas may hold rollback points that a cleaner of format 1 has partly deleted. */
  boolean protectsRollbackPoints() {
    return migrationCount > MIGRATION_COUNT_AT_V10;
  }

  /** Within one format, an older program's rows are valid in a newer schema. */
  boolean canLoad(SchemaVersion dumped) {
    return dumped.formatVersion == formatVersion && dumped.migrationCount <= migrationCount;
  }
}
