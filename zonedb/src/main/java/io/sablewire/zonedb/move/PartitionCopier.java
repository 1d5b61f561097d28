package io.sablewire.zonedb.move;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.StoredMap;
import io.sablewire.zonedb.bulk.StandbyPacer;
import io.sablewire.zonedb.move.MoveListener.Event;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a move from COPYING to SWITCHED, in steps of one short source snapshot and one target
 * transaction. Each step copies the next pages of the initial copy, and all captured rows of the
 * tables that it has reached.
 *
 * <p>Invariant: a row before the cursor is equal on both shards, or its key is captured. The target
 * commits first, so a crash only repeats a step.
 */
final class PartitionCopier {
  private static final int TARGET_STEP_BYTES = 1 << 20;
  private static final int MAX_STEP_PAGES = 512;

  /** The most by which captured rows multiply a step's pages. */
  private static final int MAX_STEP_SCALE = 16;

  /** Reading a page of the source counts as copying this much. */
  private static final int PAGE_COST_BYTES = 1024;

  private static final Duration VACUUM_INTERVAL = Duration.ofSeconds(1);

  /** The switch follows a step that was this fast, or the last of {@link #MAX_CATCH_UP_STEPS}. */
  private static final Duration CAUGHT_UP_STEP_DURATION = Duration.ofMillis(100);

  private static final int MAX_CATCH_UP_STEPS = 10;

  /** Leaves a blocked write the time to commit on the target before its own 15 s have passed. */
  private static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(8);

  private static final Duration STEP_STALL_TIMEOUT = Duration.ofMinutes(1);

  /** The timeouts release the lock if the mover or the target stalls. */
  private static final String LOCK_WRITERS =
      """
      SET LOCAL lock_timeout = '500ms'; SET LOCAL idle_in_transaction_session_timeout = '2s';
      SET LOCAL tcp_user_timeout = '2s'; LOCK TABLE partition_move IN EXCLUSIVE MODE
      """;

  private static final String RECORD_SOURCE_STEP =
      """
      UPDATE partition_move SET step_count = step_count + 1
      RETURNING step_count, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint
      """;

  /**
   * Only the same run of the source's server may repeat a step. Another may lack rows that it
   * copied.
   */
  private static final String RECORD_TARGET_STEP =
      """
      UPDATE partition_move SET step_count = number, source_start_time = start_time, has_all_rows = ?
      FROM (VALUES (?::bigint, ?::bigint)) AS step(number, start_time)
      WHERE (number = step_count + 1 OR number = step_count AND start_time = source_start_time)
        AND NOT partitions && get_owned_partitions()
      RETURNING step_count
      """;

  /** The target's rows may not be those that the source's cursor and captured keys assume. */
  static final class DivergedCopyException extends RuntimeException {}

  private final Move move;
  private final List<MovedTable> tables;
  private final MoveSession source;
  private final MoveSession target;
  private final MoveListener listener;
  private final RateLimiter byteRate;
  private final Stopwatch sinceVacuum = Stopwatch.createStarted();
  private Duration drainTimeout = MAX_DRAIN_DURATION.dividedBy(4);
  private int basePageCount = 8;
  private int stepPageCount = basePageCount;
  private long totalBytes;
  private String progress = "";

  /** The pages of the current table when its scan began. Rows of later pages are captured. */
  private @Nullable PageRange scannedTable;

  PartitionCopier(
      Move move,
      List<MovedTable> tables,
      MoveSession source,
      MoveSession target,
      MoveListener listener,
      long bytesPerSecond) {
    this.move = move;
    this.tables = tables;
    this.source = source;
    this.target = target;
    this.listener = listener;
    byteRate = RateLimiter.create((double) bytesPerSecond);
  }

  void copyAndSwitch() throws SQLException, InterruptedException {
    while (source.runWithRetries(this::runStep)) {
      listener.onEvent(move, Event.COPIED_ROWS, progress);
    }
    String detail = source.runWithRetries(this::switchPartitions);
    listener.onEvent(move, Event.SWITCHED, detail);
  }

  /** Returns false if the initial copy was already complete. */
  private boolean runStep(Connection from) throws SQLException, InterruptedException {
    if (sinceVacuum.elapsed().compareTo(VACUUM_INTERVAL) > 0) {
      ChangeCapture.vacuumKeys(from, tables);
      sinceVacuum.reset().start();
    }
    byteRate.acquire();
    return target.runOnce(
        to -> {
          StandbyPacer.awaitStandbys(to);
          beginSnapshot(from);
          beginStep(from, to, false);
          PageRange cursor = readCursor(from);
          ChangeCapture.deleteKeys(from, listUnreachedTables(cursor));
          RowCopier copier = copyCapturedRows(from, to, Long.MAX_VALUE);
          long capturedBytes = copier.getByteCount();
          PageRange pages = copyNextPages(from, copier, cursor);
          commit(to);
          commit(from);
          totalBytes += copier.getByteCount();
          if (pages == null) {
            return false;
          }
          paceSteps(pages, copier.getByteCount() - capturedBytes, capturedBytes);
          progress =
              "%s, page %d of %d; %d MB in all"
                  .formatted(
                      pages.table(),
                      pages.endPage(),
                      scannedTable == null ? 0 : scannedTable.endPage(),
                      totalBytes / 1_000_000);
          return true;
        });
  }

  /**
   * Returns the tables of which the target has no row, and whose scan will see every change so far.
   * The target may have committed a step that the source has lost, and so the next table's pages.
   */
  private List<MovedTable> listUnreachedTables(PageRange cursor) {
    return tables.stream()
        .filter(table -> table.name().compareTo(cursor.table()) > 0)
        .skip(1)
        .toList();
  }

  /**
   * The next step's pages match this step's captured rows in size, so writers cannot starve them.
   */
  private void paceSteps(PageRange pages, long pageBytes, long capturedBytes) {
    double scale = Math.clamp((double) capturedBytes / TARGET_STEP_BYTES, 1, MAX_STEP_SCALE);
    if (pages.countPages() > 0) {
      long fittingPageCount = pages.countPages() * TARGET_STEP_BYTES / Math.max(1, pageBytes);
      basePageCount = Math.clamp(fittingPageCount, 1, Math.min(2 * stepPageCount, MAX_STEP_PAGES));
    }
    stepPageCount = (int) (basePageCount * scale);
    // Guava charges a request to the next one, which the next step makes before its snapshot.
    byteRate.acquire(
        Math.clamp(pageBytes + pages.countPages() * PAGE_COST_BYTES, 1, Integer.MAX_VALUE));
  }

  private static void beginSnapshot(Connection from) throws SQLException {
    from.setAutoCommit(false);
    new Pipeline().addCommand("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ").execute(from);
  }

  private static void commit(Connection connection) throws SQLException {
    connection.commit();
    connection.setAutoCommit(true);
  }

  /** Locks the move on both shards, and checks that neither has lost an earlier step. */
  private void beginStep(Connection from, Connection to, boolean isLastStep) throws SQLException {
    source.lockMove(from);
    // The source's snapshot was confirmed with its lockMove, and writers may be waiting.
    ((PrimaryConnection) from).suspendConfirmation();
    record Step(long number, long sourceStartTime) {}
    List<Step> steps = new ArrayList<>();
    new Pipeline()
        .addCommand(
            StalledSessions.formatStallTimeout(
                isLastStep ? MoveSession.BLOCKING_STALL_TIMEOUT : STEP_STALL_TIMEOUT))
        .addQuery(RECORD_SOURCE_STEP, row -> steps.add(new Step(row.getLong(1), row.getLong(2))))
        .execute(from);
    Step step = steps.getFirst();
    to.setAutoCommit(false);
    ((PrimaryConnection) to).suspendConfirmation();
    target.lockMove(to);
    List<Long> updated = new ArrayList<>();
    new Pipeline()
        .addCommand(StalledSessions.formatStallTimeout(STEP_STALL_TIMEOUT))
        .addCommand("SET CONSTRAINTS ALL DEFERRED")
        .addQuery(
            RECORD_TARGET_STEP,
            row -> updated.add(row.getLong(1)),
            isLastStep,
            step.number(),
            step.sourceStartTime())
        .execute(to);
    if (updated.isEmpty()) {
      throw new DivergedCopyException();
    }
  }

  /** Makes the target's rows a subset of the snapshot's, so its constraints hold at the commit. */
  private RowCopier copyCapturedRows(Connection from, Connection to, long timeoutNanos)
      throws SQLException {
    long startNanos = System.nanoTime();

    RowCopier copier = new RowCopier(from, to);
    for (MovedTable table : ChangeCapture.listChangedTables(from, tables)) {
      if (System.nanoTime() - startNanos > timeoutNanos) {
        String message = "The last changes took over " + drainTimeout + " to copy";
        // On a slow link, the round trips alone would exceed the same timeout in every attempt.
        drainTimeout = Comparators.min(drainTimeout.multipliedBy(2), MAX_DRAIN_DURATION);
        throw new SQLTransientException(message);
      }
      copier.copyCapturedRows(table);
    }
    return copier;
  }

  private static PageRange readCursor(Connection from) throws SQLException {
    return Pipeline.queryRows(
            from,
            "SELECT cursor_table, cursor_file_node, cursor_page FROM partition_move",
            row -> new PageRange(row.getString(1), row.getLong(2), 0, row.getLong(3)))
        .getFirst();
  }

  /** Advances the cursor by at most one table. Returns null if it has passed all tables. */
  private @Nullable PageRange copyNextPages(Connection from, RowCopier copier, PageRange cursor)
      throws SQLException {
    for (MovedTable table : tables) {
      if (table.name().compareTo(cursor.table()) < 0) {
        continue;
      }
      PageRange all = PageRange.lockTable(from, table.name());
      if (scannedTable == null || scannedTable.fileNode() != all.fileNode()) {
        scannedTable = all;
      }
      PageRange pages = scannedTable.selectNext(cursor, stepPageCount);
      // An empty range still advances the cursor to a new table.
      if (pages.countPages() > 0 || !table.name().equals(cursor.table())) {
        copier.copyPages(table, pages, move.partitions());
        new Pipeline()
            .addCommand(
                "UPDATE partition_move SET cursor_table = ?, cursor_file_node = ?, cursor_page = ?",
                pages.table(),
                pages.fileNode(),
                pages.endPage())
            .execute(from);
        return pages;
      }
    }
    return null;
  }

  /** Blocks the partitions' writers, copies their last changes, and commits the source's map. */
  private String switchPartitions(Connection from) throws SQLException, InterruptedException {
    if (source.lockMove(from).state() == Move.State.SWITCHED) {
      return "confirmed after a lost reply";
    }
    for (int i = 0; i < MAX_CATCH_UP_STEPS; i++) {
      Stopwatch step = Stopwatch.createStarted();
      runStep(from);
      if (step.elapsed().compareTo(CAUGHT_UP_STEP_DURATION) < 0) {
        break;
      }
    }
    return target.runOnce(
        to -> {
          beginSnapshot(from);
          Stopwatch pause = Stopwatch.createStarted();
          // None of these statements fixes the snapshot, so it includes every earlier writer.
          new Pipeline().addCommand(LOCK_WRITERS).execute(from);
          beginStep(from, to, true);
          copyCapturedRows(from, to, drainTimeout.minus(pause.elapsed()).toNanos());
          commit(to);
          listener.onEvent(move, Event.DRAINED, "");
          StoredMap.updateMap(
              from, map -> map.movePartitions(move.partitions(), move.targetShard()));
          MoveSession.updateState(from, Move.State.SWITCHED);
          commit(from);
          return "writers were blocked for %d ms".formatted(pause.elapsed().toMillis());
        });
  }
}
