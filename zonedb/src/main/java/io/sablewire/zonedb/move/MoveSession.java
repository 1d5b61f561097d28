package io.sablewire.zonedb.move;

import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.backup.StalledBackups;
import io.sablewire.zonedb.bulk.StandbyPacer;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One process's access to one shard of a move. Each transaction first locks the shard's row of
 * {@code partition_move}, and fails if another process has taken the move over.
 */
record MoveSession(Shard shard, UUID moverId, Consumer<String> warningListener) {
  /** The stall timeout of a transaction that blocks writers. */
  static final Duration BLOCKING_STALL_TIMEOUT = Duration.ofSeconds(2);

  static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "move",
          2,
          Duration.ofMinutes(10),
          Map.of(
              "lock_timeout", "10s",
              // A paused mover must not hold back vacuum or the mover that takes over.
              "idle_in_transaction_session_timeout", "1min",
              "max_parallel_workers_per_gather", "0"));

  @FunctionalInterface
  interface Action<T> {
    T run(Connection connection) throws SQLException, InterruptedException;
  }

  @FunctionalInterface
  interface Command {
    void run(Connection transaction) throws SQLException, InterruptedException;
  }

  /** Runs {@code action} in auto-commit mode, once. */
  <T> T runOnce(Action<T> action) throws SQLException, InterruptedException {
    try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
      try {
        return action.run(connection);
      } catch (SQLException | InterruptedException | RuntimeException e) {
        // Also ends an open COPY, which would block a rollback.
        connection.abort(Runnable::run);
        throw e;
      }
    }
  }

  /** Runs {@code action} in auto-commit mode, and again after transient errors. */
  <T> T runWithRetries(Action<T> action) throws SQLException, InterruptedException {
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    for (boolean isBlocked = false; ; ) {
      try {
        if (isBlocked) {
          // The shard's writers queue behind each attempt.
          StalledSessions.terminateSessions(shard);
          StalledBackups.terminateSessions(shard);
        }
        return runOnce(action);
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
        isBlocked = SqlErrors.isLockTimeout(e);
        warningListener.accept(e.toString().lines().findFirst().orElse(""));
        backoff.sleep();
      }
    }
  }

  /** Runs {@code command}, which must be idempotent, in a transaction with retries. */
  void commitWithRetries(Command command) throws SQLException, InterruptedException {
    runWithRetries(
        connection -> {
          StandbyPacer.awaitStandbys(connection);
          connection.setAutoCommit(false);
          lockMove(connection);
          command.run(connection);
          connection.commit();
          return true;
        });
  }

  Move lockMove(Connection transaction) throws SQLException {
    return Move.queryMove(
            transaction,
            "UPDATE partition_move SET updated_at = now() WHERE mover_id = ? RETURNING *",
            moverId)
        .orElseThrow(
            () ->
                new UsageException(
                    "Another process has taken over or ended the move on shard=%d",
                    shard.getIndex()));
  }

  /** Makes this process the mover, and returns false if the shard does not have {@code move}. */
  boolean takeOver(Move move) throws SQLException, InterruptedException {
    String sql = "UPDATE partition_move SET mover_id = ? WHERE id = ? RETURNING *";
    return runWithRetries(connection -> Move.queryMove(connection, sql, moverId, move.id()))
        .isPresent();
  }

  void deleteMove() throws SQLException, InterruptedException {
    String sql = "DELETE FROM partition_move WHERE mover_id = ? RETURNING *";
    runWithRetries(connection -> Move.queryMove(connection, sql, moverId));
  }

  void updateMove(String assignments) throws SQLException, InterruptedException {
    commitWithRetries(
        transaction ->
            new Pipeline()
                .addCommand("UPDATE partition_move SET " + assignments)
                .execute(transaction));
  }

  static void updateState(Connection transaction, Move.State state) throws SQLException {
    new Pipeline()
        .addCommand("UPDATE partition_move SET state = ?", state.toString())
        .execute(transaction);
  }
}
