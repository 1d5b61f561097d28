package io.sablewire.zonedb.move;

import io.sablewire.zonedb.Pipeline;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Heap pages {@code [firstPage, endPage)} of a table. No index orders rows by partition, so a move
 * scans by page. Page numbers are the same on every server of a shard, until a rewrite such as
 * VACUUM FULL changes {@code fileNode}.
 */
record PageRange(String table, long fileNode, long firstPage, long endPage) {
  /** Returns all current pages. The table cannot be rewritten until the transaction ends. */
  static PageRange lockTable(Connection transaction, String table) throws SQLException {
    new Pipeline().addCommand("LOCK TABLE " + table + " IN ACCESS SHARE MODE").execute(transaction);
    return Pipeline.queryRows(
            transaction,
            """
            SELECT pg_relation_filenode(name),
              pg_relation_size(name) / current_setting('block_size')::int
            FROM (SELECT ?::text::regclass) AS relation(name)
            """,
            row -> new PageRange(table, row.getLong(1), 0, row.getLong(2)),
            table)
        .getFirst();
  }

  /** Returns up to {@code pageCount} of these pages that follow {@code previous}. */
  PageRange selectNext(PageRange previous, int pageCount) {
    boolean isSameFile = table.equals(previous.table) && fileNode == previous.fileNode;
    long start = isSameFile ? previous.endPage : 0;
    return new PageRange(table, fileNode, start, Math.clamp(endPage, start, start + pageCount));
  }

  long countPages() {
    return endPage - firstPage;
  }

  String formatFilter() {
    return "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(firstPage, endPage);
  }
}
