package io.sablewire.zonedb.move;

import com.google.common.base.Stopwatch;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.StoredMap;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.StalledBackups;
import io.sablewire.zonedb.move.Move.State;
import io.sablewire.zonedb.move.MoveListener.Event;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Takes one move from its stored state to its end. Every step can be repeated. */
final class MoveRunner {
  private static final Duration INITIAL_LOCK_TIMEOUT = Duration.ofMillis(100);
  private static final Duration MAX_LOCK_TIMEOUT = Duration.ofMillis(800);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final String INVALIDATE_COPY = "has_all_rows = false, step_count = -1";
  private static final String LIST_FENCED_TRANSACTIONS =
      """
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = 'partition_map'::regclass
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private interface TableChange {
    void apply(Connection transaction, MovedTable table, Duration lockTimeout) throws SQLException;
  }

  private final ZoneDatabase database;
  private final Move move;
  private final MoveListener listener;
  private final long bytesPerSecond;
  private final MoveSession source;
  private final MoveSession target;
  private final List<MovedTable> tables;
  private Duration lockTimeout = INITIAL_LOCK_TIMEOUT;

  MoveRunner(ZoneDatabase database, Move move, MoveListener listener, long bytesPerSecond)
      throws SQLException, InterruptedException {
    this.database = database;
    this.move = move;
    this.listener = listener;
    this.bytesPerSecond = bytesPerSecond;
    source = createSession(database.getShards().get(move.sourceShard()));
    target = createSession(database.getShards().get(move.targetShard()));
    tables = source.runWithRetries(MovedTable::readTables);
  }

  /** An abort skips this, so that the source stops capturing while the target is down. */
  private void checkTargetTables() throws SQLException, InterruptedException {
    if (!tables.equals(target.runWithRetries(MovedTable::readTables))) {
      throw new UsageException(
          "shard=%d and shard=%d have different columns; restart an API node to migrate both",
          move.sourceShard(), move.targetShard());
    }
  }

  private MoveSession createSession(Shard shard) {
    return new MoveSession(
        shard, move.moverId(), warning -> listener.onEvent(move, Event.RETRYING, warning));
  }

  void startMove() throws SQLException, InterruptedException {
    checkTargetTables();
    if (source.runWithRetries(move::register).isEmpty()) {
      throw createBusyError(source);
    }
    listener.onEvent(move, Event.REGISTERED, "");
    continueMove(false);
  }

  /** Takes the move over. A move that has switched is finished even if {@code aborts}. */
  void resumeMove(boolean aborts) throws SQLException, InterruptedException {
    if (!aborts) {
      checkTargetTables();
    }
    if (resumeOnSource(aborts)) {
      return;
    }
    if (aborts) {
      // Only the target has the move, as after a restore of the source from a backup.
      cleanTarget();
      listener.onEvent(move, Event.ABORTED, "");
    } else if (target.takeOver(move)) {
      throw new UsageException("The source does not have the move of %s; abort it", move);
    }
  }

  /** Returns false, and changes nothing, if the source does not have the move. */
  boolean resumeOnSource(boolean aborts) throws SQLException, InterruptedException {
    boolean isFound = source.takeOver(move);
    if (isFound) {
      continueMove(aborts);
    }
    return isFound;
  }

  private void continueMove(boolean aborts) throws SQLException, InterruptedException {
    State state = source.runWithRetries(source::lockMove).state();
    if (state == State.ABORTED || (aborts && state != State.SWITCHED)) {
      abortMove();
      return;
    }
    if (state == State.PREPARING) {
      prepareMove();
    }
    if (state != State.SWITCHED) {
      if (!target.takeOver(move)) {
        throw new UsageException("The target has lost the move of %s; abort it", move);
      }
      copyAndSwitch();
    }
    finishMove(aborts);
  }

  private void copyAndSwitch() throws SQLException, InterruptedException {
    while (true) {
      try {
        new PartitionCopier(move, tables, source, target, listener, bytesPerSecond).copyAndSwitch();
        return;
      } catch (PartitionCopier.DivergedCopyException _) {
        listener.onEvent(
            move, Event.RETRYING, "a shard may have lost commits, so the copy starts again");
        resetCopy();
      }
    }
  }

  /** The target's step count is invalid until the end, so an interrupted reset is repeated. */
  private void resetCopy() throws SQLException, InterruptedException {
    target.updateMove(INVALIDATE_COPY);
    List<Integer> owned =
        target.runWithRetries(StoredMap::read).map().listPartitions(move.targetShard());
    if (!Collections.disjoint(owned, move.partitions())) {
      throw new UsageException(
          "The source has lost the switch of %s; run 'shards abort' and 'shards accept-map'", move);
    }
    deleteRows(target, _ -> {});
    source.updateMove("step_count = 0, cursor_table = '', cursor_file_node = 0, cursor_page = 0");
    target.updateMove("step_count = 0");
  }

  private void prepareMove() throws SQLException, InterruptedException {
    // No map can change for these partitions now that the source has the move.
    PartitionMap latest =
        source.runWithRetries(
            _ -> {
              database.loadPartitionMap();
              return database.getPartitionMap();
            });
    StoredMap stored = source.runWithRetries(StoredMap::read);
    if (!stored.map().listPartitions(move.sourceShard()).containsAll(move.partitions())
        || !latest.listPartitions(move.sourceShard()).containsAll(move.partitions())
        || stored.shardAddresses().size() <= move.targetShard()) {
      abortMove();
      throw new UsageException(
          "Cannot move %s: the source does not have them all or does not know the target", move);
    }
    // A source that went back in time may have lower epochs than the others, which its switch must
    // exceed.
    source.commitWithRetries(
        transaction ->
            StoredMap.updateMap(
                transaction, own -> own.merge(latest, move.partitions()::contains)));
    if (target.runWithRetries(move::register).isEmpty()) {
      abortMove();
      throw createBusyError(target);
    }
    // A target that was restored from a backup may have old rows of these partitions.
    deleteRows(target, _ -> {});
    alterTables(
        (transaction, table, timeout) ->
            ChangeCapture.createTriggers(transaction, table, move.partitions(), timeout));
    source.commitWithRetries(transaction -> MoveSession.updateState(transaction, State.COPYING));
    listener.onEvent(move, Event.CAPTURING, "");
  }

  private void finishMove(boolean aborts) throws SQLException, InterruptedException {
    PartitionMap switched = source.runWithRetries(StoredMap::read).map();
    PartitionMap activated =
        target
            .runWithRetries(
                connection ->
                    StoredMap.activatePartitions(connection, move.targetShard(), switched))
            .map();
    for (int partition : move.partitions()) {
      if (switched.getShardIndex(partition) == move.targetShard()
          && activated.epochs().get(partition) < switched.epochs().get(partition)) {
        undoSwitch(aborts);
        return;
      }
    }
    if (!activated.listPartitions(move.targetShard()).containsAll(move.partitions())
        && target.takeOver(move)) {
      throw new UsageException(
          "The target's map contradicts the move of %s, so the source keeps its rows", move);
    }
    reclaimReturnedPartitions(activated.merge(database.getPartitionMap(), _ -> true));
    listener.onEvent(move, Event.ACTIVATED, "");
    publishMap(switched);
    ExpiryTimers.copyTimers(source, target, move.partitions());
    if (target.takeOver(move)) {
      target.deleteMove();
    }
    source.runWithRetries(this::awaitFencedTransactions);
    alterTables(ChangeCapture::dropTriggers);
    deleteRows(source, this::reportDeletion);
    source.deleteMove();
    listener.onEvent(move, Event.FINISHED, "");
  }

  /**
   * A source that went back into this move has the last copy of the partitions that later returned
   * to it, unless that later move has not ended. It keeps them if they are whole.
   */
  private void reclaimReturnedPartitions(PartitionMap latest)
      throws SQLException, InterruptedException {
    Set<Integer> returned = new HashSet<>(latest.listPartitions(move.sourceShard()));
    returned.retainAll(move.partitions());
    if (returned.isEmpty() || !hasAllSourceRows()) {
      return;
    }
    for (Move other : PartitionMover.listMoves(database)) {
      if (!other.id().equals(move.id()) && other.targetShard() == move.sourceShard()) {
        other.partitions().forEach(returned::remove);
      }
    }
    source.commitWithRetries(
        transaction ->
            StoredMap.updateMap(transaction, own -> own.merge(latest, returned::contains)));
  }

  /** The source deletes no row before it has dropped the last triggers. */
  private boolean hasAllSourceRows() throws SQLException, InterruptedException {
    return source.runWithRetries(
        connection -> ChangeCapture.hasTriggers(connection, tables.getLast()));
  }

  /**
   * Returns the partitions to the source, because the target has gone back to before the switch.
   */
  private void undoSwitch(boolean aborts) throws SQLException, InterruptedException {
    if (!aborts) {
      throw new UsageException("The target has lost the move of %s; abort it", move);
    }
    cleanTarget();
    if (!hasAllSourceRows()) {
      throw new UsageException(
          "Neither shard has all rows of the move of %s; run 'shards accept-map', and abort it again",
          move);
    }
    source.commitWithRetries(
        transaction -> {
          StoredMap.updateMap(
              transaction, map -> map.movePartitions(move.partitions(), move.sourceShard()));
          MoveSession.updateState(transaction, State.ABORTED);
        });
    publishMap(source.runWithRetries(StoredMap::read).map());
    abortMove();
  }

  private void abortMove() throws SQLException, InterruptedException {
    source.commitWithRetries(transaction -> MoveSession.updateState(transaction, State.ABORTED));
    alterTables(ChangeCapture::dropTriggers);
    cleanTarget();
    source.deleteMove();
    listener.onEvent(move, Event.ABORTED, "");
  }

  private void cleanTarget() throws SQLException, InterruptedException {
    if (target.takeOver(move)) {
      target.updateMove(INVALIDATE_COPY);
      deleteRows(target, this::reportDeletion);
      target.deleteMove();
    }
  }

  /**
   * Tells the other shards, so that nodes and products learn the map before a fence refuses them.
   */
  private void publishMap(PartitionMap latest) throws InterruptedException {
    for (Shard shard : database.getShards()) {
      int index = shard.getIndex();
      try {
        createSession(shard)
            .runOnce(
                connection ->
                    StoredMap.updateMap(
                        connection,
                        own ->
                            own.merge(
                                latest,
                                p ->
                                    own.getShardIndex(p) != index
                                        && latest.getShardIndex(p) != index)));
      } catch (SQLException e) {
        listener.onEvent(
            move,
            Event.RETRYING,
            "shard=%d keeps a stale map: %s".formatted(index, e.getMessage()));
      }
    }
  }

  /**
   * Waits for the transactions that may have passed the fence before the switch. The triggers must
   * still refuse their writes, and their reads must still find the rows.
   */
  private boolean awaitFencedTransactions(Connection connection)
      throws SQLException, InterruptedException {
    Set<String> remaining = listFencedTransactions(connection);
    Stopwatch waiting = Stopwatch.createStarted();
    while (!remaining.isEmpty()) {
      if (waiting.elapsed().compareTo(MoveSession.RETRY_TIMEOUT) > 0) {
        throw new UsageException(
            "virtual_transactions=%s of the source are open since before the switch; end them, and run 'shards resume'",
            remaining);
      }
      StalledBackups.terminateSessions(source.shard());
      Thread.sleep(POLL_INTERVAL);
      remaining.retainAll(listFencedTransactions(connection));
    }
    return true;
  }

  private static Set<String> listFencedTransactions(Connection connection) throws SQLException {
    return new HashSet<>(
        Pipeline.queryRows(connection, LIST_FENCED_TRANSACTIONS, row -> row.getString(1)));
  }

  /** Changes one table in each transaction, which thus cannot deadlock with a writer. */
  private void alterTables(TableChange change) throws SQLException, InterruptedException {
    for (MovedTable table : tables) {
      lockTimeout = INITIAL_LOCK_TIMEOUT;
      source.commitWithRetries(
          transaction -> {
            try {
              change.apply(transaction, table, lockTimeout);
            } catch (SQLException e) {
              if (SqlErrors.isLockTimeout(e) && lockTimeout.compareTo(MAX_LOCK_TIMEOUT) < 0) {
                lockTimeout = lockTimeout.multipliedBy(2);
              }
              throw e;
            }
          });
    }
  }

  private void deleteRows(MoveSession session, Consumer<String> progressListener)
      throws SQLException, InterruptedException {
    RowDeleter deleter = new RowDeleter(session, move.partitions(), progressListener);
    for (MovedTable table : tables) {
      deleter.deleteRows(table);
    }
  }

  private void reportDeletion(String detail) {
    listener.onEvent(move, Event.DELETED_ROWS, detail);
  }

  private static UsageException createBusyError(MoveSession session) {
    return new UsageException(
        "shard=%d already has a move; wait for it, resume it or abort it",
        session.shard().getIndex());
  }
}
