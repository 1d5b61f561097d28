package io.sablewire.zonedb.move;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.history.HistoryBlocks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A table whose rows belong to logical partitions. Its columns are read from the catalog. */
public record MovedTable(String name, List<String> keyColumns, List<String> columns) {
  /** The advisory lock that backups share, and that a move takes before it alters a table. */
  public static final long ALTERATION_LOCK_KEY = 0x5AB1E_BAC0FFL;

  private static final String GENERATION_PARTITION = "abs(get_global_generation(generation)) & 255";

  /**
   * Each table of the schema must be here, in {@link #SHARD_TABLES} or in {@link
   * HistoryBlocks#TABLES}, or no move starts.
   */
  private static final Map<String, String> PARTITION_EXPRESSIONS =
      Map.ofEntries(
          Map.entry("activation_intents", "partition"),
          Map.entry("changes", "zone_id & 255"),
          Map.entry("detached_generations", "zone_id & 255"),
          Map.entry("domains", "partition"),
          Map.entry("import_jobs", "zone_id & 255"),
          Map.entry("name_segments", GENERATION_PARTITION),
          Map.entry("record_ids", "zone_id & 255"),
          Map.entry("retained_record_ids", GENERATION_PARTITION),
          Map.entry("rrsets", GENERATION_PARTITION),
          Map.entry("signed_updates", "partition"),
          Map.entry("version_skips", "partition"),
          Map.entry("zones", "id & 255"));

  /** Tables that stay. The target's outbox scans the copied changes, and so has its own backlog. */
  private static final Set<String> SHARD_TABLES =
      Set.of(
          "account_usage",
          "accounts",
          "clock_periods",
          "copied_transactions",
          "credentials",
          "dnssec_steps",
          "flyway_schema_history",
          "generation_leases",
          "legacy_generations",
          "notifications",
          "outbox_backlog",
          "outbox_cursor",
          "partition_fences",
          "partition_map",
          "partition_move",
          "revocations",
          "setting_formats",
          "shard_identity",
          "uncounted_ranges",
          "usage_cursor",
          "usage_deltas",
          "usage_edits",
          "zone_refreshes");

  public static final String CAPTURE_PREFIX = "captured_";

  /** Transaction ids are local to a cluster, so the target assigns that column's default. */
  private static final String READ_CATALOG =
      """
      SELECT relname,
        ARRAY(SELECT quote_ident(attname) FROM pg_index JOIN pg_attribute ON attrelid = indrelid
          WHERE indrelid = pg_class.oid AND indisprimary AND attnum = ANY (indkey) ORDER BY attname),
        ARRAY(SELECT quote_ident(attname) FROM pg_attribute
          WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
            AND atttypid <> 'xid8'::regtype ORDER BY attname)
      FROM pg_class
      WHERE relnamespace = current_schema()::regnamespace AND relkind IN ('r', 'p')
        AND NOT starts_with(relname, ?)
      ORDER BY relname
      """;

  /**
   * Returns the tables in name order.
   *
   * @throws UsageException if the schema has a table that is not classified
   */
  public static List<MovedTable> readTables(Connection connection) throws SQLException {
    List<MovedTable> tables =
        Pipeline.queryRows(connection, READ_CATALOG, MovedTable::readRow, CAPTURE_PREFIX);
    Set<String> unknown =
        Sets.symmetricDifference(
            Set.copyOf(tables.stream().map(MovedTable::name).toList()),
            Sets.union(
                Sets.union(PARTITION_EXPRESSIONS.keySet(), Set.copyOf(HistoryBlocks.TABLES)),
                SHARD_TABLES));
    if (!unknown.isEmpty()) {
      throw new UsageException(
          "tables=%s are in only one of the database and this program's MovedTable lists: use the"
              + " same version as the API nodes, and keep other tables in another schema",
          unknown);
    }
    return tables.stream().filter(table -> !SHARD_TABLES.contains(table.name)).toList();
  }

  private static MovedTable readRow(ResultSet row) throws SQLException {
    return new MovedTable(
        row.getString(1),
        List.of((String[]) row.getArray(2).getArray()),
        List.of((String[]) row.getArray(3).getArray()));
  }

  /** Returns the name of the source's table of changed keys, and of its trigger function. */
  String getCaptureName() {
    return CAPTURE_PREFIX + name;
  }

  /** Returns the condition that a row is in one of {@code partitions}. */
  public String formatPartitionFilter(List<Integer> partitions) {
    return "(%s)::int = ANY ('{%s}'::int[])"
        .formatted(
            HistoryBlocks.TABLES.contains(name) ? "zone_id & 255" : PARTITION_EXPRESSIONS.get(name),
            partitions.stream().map(String::valueOf).collect(joining(",")));
  }

  /** Returns the text after FROM that selects the rows of {@code partitions} in {@code pages}. */
  String formatRows(PageRange pages, List<Integer> partitions) {
    return "%s WHERE %s AND %s"
        .formatted(name, pages.formatFilter(), formatPartitionFilter(partitions));
  }

  /** Returns the condition that a row has its key in {@code keyTable}: one index probe per key. */
  String formatKeyFilter(String keyTable) {
    return """
        ctid = ANY (ARRAY(SELECT found.ctid FROM %s AS listed, LATERAL (
          SELECT ctid FROM %s WHERE (%s) = (%s) OFFSET 0) AS found))"""
        .formatted(keyTable, name, formatKeys(), joinColumns(keyColumns, key -> "listed." + key));
  }

  public String formatKeys() {
    return String.join(", ", keyColumns);
  }

  /** Returns a select list of the values that {@code selected} columns get on another shard. */
  static String formatExportedValues(List<String> selected) {
    return joinColumns(
        selected,
        column -> column.equals("generation") ? "get_global_generation(generation)" : column);
  }

  public static String joinColumns(List<String> selected, UnaryOperator<String> formatter) {
    return selected.stream().map(formatter).collect(joining(", "));
  }
}
