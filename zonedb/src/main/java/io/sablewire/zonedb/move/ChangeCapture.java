package io.sablewire.zonedb.move;

import static java.util.stream.Collectors.joining;

import io.sablewire.zonedb.Autovacuums;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Triggers on the source that record the key of each changed row of the moving partitions, in the
 * writer's transaction. They exist only during a move.
 *
 * <p>They are also the fence for transactions in progress: a writer of those rows holds a lock on
 * {@code partition_move} that conflicts with the switch's, and checks the map once it has the lock.
 */
final class ChangeCapture {
  private static final Map<String, String> TRANSITION_TABLES =
      Map.of(
          "INSERT", "NEW TABLE AS new_rows",
          "UPDATE", "OLD TABLE AS old_rows NEW TABLE AS new_rows",
          "DELETE", "OLD TABLE AS old_rows");

  private static final String CREATE_FUNCTION =
      """
      CREATE TABLE <capture> WITH (autovacuum_enabled = false, vacuum_truncate = false)
        AS SELECT <keys> FROM <table> WITH NO DATA;
      CREATE FUNCTION <capture>() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF TG_OP = 'INSERT' THEN
          INSERT INTO <capture> SELECT <keys> FROM new_rows WHERE <filter>;
        ELSIF TG_OP = 'DELETE' THEN
          INSERT INTO <capture> SELECT <keys> FROM old_rows WHERE <filter>;
        ELSE
          INSERT INTO <capture> SELECT <keys> FROM old_rows WHERE <filter>
            UNION SELECT <keys> FROM new_rows WHERE <filter>;
        END IF;
        IF FOUND THEN
          LOCK TABLE partition_move IN ROW EXCLUSIVE MODE;
          PERFORM check_partition(<partition>);
        END IF;
        RETURN NULL;
      END
      $$
      """;

  private ChangeCapture() {}

  /** Waits for the table's current writers, so every later commit is captured. Idempotent. */
  static void createTriggers(
      Connection transaction, MovedTable table, List<Integer> partitions, Duration lockTimeout)
      throws SQLException {
    if (hasTriggers(transaction, table)) {
      return;
    }
    String triggers =
        TRANSITION_TABLES.entrySet().stream()
            .map(
                event ->
                    ("; CREATE TRIGGER capture_%s AFTER %1$s ON <table> REFERENCING %s"
                            + " EXECUTE FUNCTION <capture>()")
                        .formatted(event.getKey(), event.getValue()))
            .collect(joining());
    alterTable(
        transaction,
        table,
        lockTimeout,
        (CREATE_FUNCTION + triggers)
            .replace("<capture>", table.getCaptureName())
            .replace("<table>", table.name())
            .replace("<keys>", table.formatKeys())
            .replace("<filter>", table.formatPartitionFilter(partitions))
            // All partitions of a move have the same shard at any time.
            .replace("<partition>", partitions.getFirst().toString()));
  }

  /** Idempotent. */
  static void dropTriggers(Connection transaction, MovedTable table, Duration lockTimeout)
      throws SQLException {
    if (hasTriggers(transaction, table)) {
      String sql = "DROP FUNCTION %s CASCADE; DROP TABLE %1$s".formatted(table.getCaptureName());
      alterTable(transaction, table, lockTimeout, sql);
    }
  }

  /** Returns those of {@code tables} that have captured keys in the transaction's snapshot. */
  static List<MovedTable> listChangedTables(Connection transaction, List<MovedTable> tables)
      throws SQLException {
    String sql =
        tables.stream()
            .map(
                table ->
                    "SELECT %d WHERE EXISTS (SELECT FROM %s)"
                        .formatted(tables.indexOf(table), table.getCaptureName()))
            .collect(joining(" UNION ALL "));
    return Pipeline.queryRows(transaction, sql, row -> tables.get(row.getInt(1)));
  }

  /** Deletes the captured keys of {@code tables} that the transaction's snapshot has. */
  static void deleteKeys(Connection transaction, List<MovedTable> tables) throws SQLException {
    if (!tables.isEmpty()) {
      Pipeline pipeline = new Pipeline();
      tables.forEach(table -> pipeline.addCommand("DELETE FROM " + table.getCaptureName()));
      pipeline.execute(transaction);
    }
  }

  /** Keeps the key tables small, because each step scans them. Needs auto-commit mode. */
  static void vacuumKeys(Connection connection, List<MovedTable> tables) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          tables.stream().map(MovedTable::getCaptureName).collect(joining(", ", "VACUUM ", "")));
    }
  }

  static boolean hasTriggers(Connection connection, MovedTable table) throws SQLException {
    return Pipeline.queryRows(
            connection,
            "SELECT to_regclass(?) IS NOT NULL",
            row -> row.getBoolean(1),
            table.getCaptureName())
        .getFirst();
  }

  /**
   * Other transactions queue behind the lock of {@code sql}, for up to {@code lockTimeout}. The
   * first lock blocks none of them, and waits long enough for PostgreSQL to cancel an autovacuum.
   */
  private static void alterTable(
      Connection transaction, MovedTable table, Duration lockTimeout, String sql)
      throws SQLException {
    try (Statement statement = transaction.createStatement()) {
      statement.execute(StalledSessions.formatStallTimeout(MoveSession.BLOCKING_STALL_TIMEOUT));
      // Otherwise each attempt would block the writers behind a backup's table locks.
      statement.execute(
          "SELECT pg_advisory_xact_lock(%d)".formatted(MovedTable.ALTERATION_LOCK_KEY));
      statement.execute(Autovacuums.formatCancellation(table.name()));
      statement.execute(
          "LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = %d; %s"
              .formatted(table.name(), lockTimeout.toMillis(), sql));
    }
  }
}
