package io.sablewire.zonedb.query;

import com.google.common.base.Strings;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the generations that imports and zone deletions have replaced. Methods block. */
public final class RollbackStore {
  private static final Statements STATEMENTS = Statements.create("rollback", 2);
  private static final int MAX_LIST_SIZE = 1_000;

  private static final String SELECT_POINTS =
      """
      SELECT point.*, zone.* FROM detached_generations AS point CROSS JOIN LATERAL (
        SELECT account, deleted AND version = replaced_version AS is_deletion
        FROM zones WHERE id = zone_id OFFSET 0) AS zone
      WHERE domain = ? AND replaced_at IS NOT NULL
      """;

  /**
   * The records of a zone before an import or its deletion.
   *
   * @param version the domain version of that import or deletion
   * @param undoSettings the JSON patch that undoes the import's changes to the settings
   */
  public record Point(
      long zoneId,
      String account,
      long version,
      boolean isDeletion,
      Instant replacedAt,
      long generation,
      long rrsetCount,
      String undoSettings) {}

  private final ZoneDatabase database;

  public RollbackStore(ZoneDatabase database) {
    this.database = database;
  }

  /** Returns the newest points of the domain's zones, of one account or of all. */
  public List<Point> listPoints(DnsName domain, @Nullable String account) throws SQLException {
    return STATEMENTS.readPartitionRows(
        database,
        Partitions.getPartition(domain),
        SELECT_POINTS + "AND ?::text IN ('', account) ORDER BY replaced_version DESC LIMIT ?",
        RollbackStore::readPoint,
        domain.toString(),
        Strings.nullToEmpty(account),
        MAX_LIST_SIZE);
  }

  private static Point readPoint(ResultSet row) throws SQLException {
    return new Point(
        row.getLong("zone_id"),
        row.getString("account"),
        row.getLong("replaced_version"),
        row.getBoolean("is_deletion"),
        row.getTimestamp("replaced_at").toInstant(),
        row.getLong("generation"),
        row.getLong("rrset_count"),
        row.getString("undo_settings"));
  }
}
