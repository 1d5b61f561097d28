package io.sablewire.zonedb.move;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.StoredMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes the rows of a move's partitions from a shard that does not own them, in short
 * transactions. Nothing updates those rows, so one scan finds them all.
 */
final class RowDeleter {
  /** After a checkpoint, the WAL holds each of these pages in full. */
  private static final int STEP_PAGES = 128;

  /** Pages without a row to delete write no WAL, so a step passes this many of them. */
  private static final int MAX_SKIPPED_PAGES = 4096;

  private final MoveSession session;
  private final List<Integer> partitions;
  private final Consumer<String> progressListener;
  private PageRange deleted = new PageRange("", 0, 0, 0);
  private PageRange attempted = deleted;
  private long pageCount;
  private boolean wasStepEmpty;

  RowDeleter(MoveSession session, List<Integer> partitions, Consumer<String> progressListener) {
    this.session = session;
    this.partitions = partitions;
    this.progressListener = progressListener;
  }

  /** Works half of the time, because all commits of the shard share its WAL. */
  void deleteRows(MovedTable table) throws SQLException, InterruptedException {
    long firstPageCount = -1;
    do {
      long startNanos = System.nanoTime();
      session.commitWithRetries(transaction -> deleteNextPages(transaction, table));
      deleted = attempted;
      if (deleted.firstPage() == 0) {
        firstPageCount = pageCount;
      }
      progressListener.accept(
          "%s, page %d of %d".formatted(table.name(), deleted.endPage(), firstPageCount));
      Thread.sleep(Duration.ofNanos(Math.min(System.nanoTime() - startNanos, 100_000_000)));
    } while (deleted.endPage() < Math.min(firstPageCount, pageCount));
  }

  private void deleteNextPages(Connection transaction, MovedTable table) throws SQLException {
    List<Integer> owned =
        StoredMap.read(transaction).map().listPartitions(session.shard().getIndex());
    List<Integer> foreign = partitions.stream().filter(p -> !owned.contains(p)).toList();
    PageRange all = PageRange.lockTable(transaction, table.name());
    pageCount = all.endPage();
    int skippedCount = 0;
    if (wasStepEmpty) {
      PageRange ahead = all.selectNext(deleted, MAX_SKIPPED_PAGES);
      String sql =
          "SELECT coalesce((min(ctid)::text::point)[0]::bigint, %d) - %d FROM %s"
              .formatted(ahead.endPage(), ahead.firstPage(), table.formatRows(ahead, foreign));
      skippedCount = Pipeline.queryRows(transaction, sql, row -> row.getInt(1)).getFirst();
    }
    attempted = all.selectNext(deleted, skippedCount + STEP_PAGES);
    try (Statement statement = transaction.createStatement()) {
      wasStepEmpty =
          statement.executeUpdate("DELETE FROM " + table.formatRows(attempted, foreign)) == 0;
    }
  }
}
