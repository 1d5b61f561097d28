package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * The upgrade from format 1, during which old API nodes deleted rollback points. Only the shards
 * that existed then record it, but their points may have moved to others.
 */
public final class FormatUpgrade {
  /** Migration 4 is the last of format 1. A new database gets migration 5 right after it. */
  private static final String READ_TIME =
      """
      SELECT coalesce(max(extract(epoch FROM upgrade.installed_on::timestamptz)), 0)::bigint
      FROM flyway_schema_history AS upgrade, flyway_schema_history AS previous
      WHERE upgrade.version = '5' AND previous.version = '4'
        AND upgrade.installed_on > previous.installed_on + interval '3 seconds'
      """;

  private FormatUpgrade() {}

  /** Returns the time of the upgrade in epoch seconds, or 0 if this shard has had none. */
  public static long readTime(Connection connection) throws SQLException {
    try {
      return Pipeline.queryRows(connection, READ_TIME, row -> row.getLong(1)).getFirst();
    } catch (SQLException e) {
      if (SqlErrors.isUndefinedTable(e)) {
        return 0;
      }
      throw e;
    }
  }
}
