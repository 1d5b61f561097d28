package io.sablewire.zonedb.move;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.outbox.OutboxSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * Streams rows from a snapshot of the source into a transaction of the target, in constant memory.
 * Each copy first deletes the target's rows with the same keys, so it can be repeated.
 */
final class RowCopier {
  private final Connection source;
  private final Connection target;
  private long byteCount;

  RowCopier(Connection source, Connection target) {
    this.source = source;
    this.target = target;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Copies the changed rows, and deletes their captured keys in the source's transaction. */
  void copyCapturedRows(MovedTable table) throws SQLException {
    String keyTable = table.getCaptureName();
    replaceRows(
        table,
        keyTable + " GROUP BY " + table.formatKeys(),
        table.name() + " WHERE " + table.formatKeyFilter(keyTable));
    ChangeCapture.deleteKeys(source, List.of(table));
  }

  void copyPages(MovedTable table, PageRange pages, List<Integer> partitions) throws SQLException {
    String rows = table.formatRows(pages, partitions);
    replaceRows(table, rows, rows);
    if (table.name().equals("changes")) {
      new Pipeline().addCommand(OutboxSession.RECORD_COPIED_TRANSACTION).execute(target);
    }
  }

  private void replaceRows(MovedTable table, String keySource, String rowSource)
      throws SQLException {
    String keyTable = "replaced_" + table.name();
    try (Statement statement = target.createStatement()) {
      statement.execute(
          """
          CREATE TEMPORARY TABLE IF NOT EXISTS %s ON COMMIT DELETE ROWS
            AS SELECT %s FROM %s WITH NO DATA; DELETE FROM %1$s"""
              .formatted(keyTable, table.formatKeys(), table.name()));
      if (streamRows(table.keyColumns(), keySource, keyTable) > 0) {
        statement.execute(
            "DELETE FROM %s WHERE %s".formatted(table.name(), table.formatKeyFilter(keyTable)));
        streamRows(table.columns(), rowSource, table.name());
      }
    }
  }

  /** After an exception a COPY may be open, so the caller must abort both connections. */
  private long streamRows(List<String> columns, String from, String into) throws SQLException {
    CopyOut output =
        source
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT %s FROM %s) TO STDOUT (FORMAT binary)"
                    .formatted(MovedTable.formatExportedValues(columns), from));
    CopyIn input =
        target
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY %s (%s) FROM STDIN (FORMAT binary)"
                    .formatted(into, String.join(", ", columns)));
    for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
      input.writeToCopy(row, 0, row.length);
      byteCount += row.length;
    }
    return input.endCopy();
  }
}
