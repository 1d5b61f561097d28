package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Commits an empty WAL record on a primary. A synchronous standby's acknowledgement proves that it
 * has every commit that was visible before, and that the primary had no successor by then.
 * Concurrent callers share one commit, on one session. Thread-safe.
 */
final class ReplicationBarrier implements AutoCloseable {
  static final SessionProfile PROFILE =
      new SessionProfile(
          "barrier", 1, Duration.ofSeconds(15), Map.of("client_min_messages", "warning"));

  /** An SQL expression that differs after a restart or a promotion, and fails on a standby. */
  static final String SERVER_IDENTITY =
      "extract(epoch FROM pg_postmaster_start_time()) || '/'"
          + " || left(pg_walfile_name(pg_current_wal_lsn()), 8)";

  private static final String COMMIT_RECORD =
      "SELECT " + SERVER_IDENTITY + ", pg_logical_emit_message(true, 'sablewire', '')";

  /** A backend that waits for a standby does not notice that its client has disconnected. */
  private static final String TERMINATE_ABANDONED_SESSIONS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE usename = current_user AND application_name = current_setting('application_name')
        AND wait_event = 'SyncRep' AND query_start < clock_timestamp() - ? * interval '1 second'
      """;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final Server server;
  private final ScopedValue.CallableOp<Connection, SQLException> connector;
  private final ConfirmingProxy.Confirmation standbyCheck;

  // Guarded by this.
  private @Nullable CompletableFuture<String> nextCommit;
  private boolean isStarted;
  private boolean isClosed;

  /** {@code connector} opens a session of {@link #PROFILE} whose commits are synchronous. */
  ReplicationBarrier(
      Server server,
      ScopedValue.CallableOp<Connection, SQLException> connector,
      ConfirmingProxy.Confirmation standbyCheck) {
    this.standbyCheck = standbyCheck;
    this.server = server;
    this.connector = connector;
  }

  /** Waits for a commit that starts after this call, and returns its {@link #SERVER_IDENTITY}. */
  String awaitCommit(Duration timeout) throws SQLException {
    long deadline = System.nanoTime() + timeout.toNanos();
    Throwable lastError = null;
    while (true) {
      try {
        return requestCommit().get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        lastError = e.getCause();
        if (!(lastError instanceof SQLException error && SqlErrors.isTransient(error))) {
          throw createException(String.valueOf(lastError), lastError);
        }
      } catch (TimeoutException e) {
        throw createException("timeout=" + timeout, lastError == null ? e : lastError);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw createException("the thread was interrupted", e);
      }
    }
  }

  SQLException createException(String reason, @Nullable Throwable cause) {
    return new SQLTransientConnectionException(
        "No standby has confirmed the state of database server=%s: %s"
            .formatted(server.getAddress(), reason),
        "08006",
        cause);
  }

  private synchronized CompletableFuture<String> requestCommit() throws SQLException {
    if (isClosed) {
      throw createException("it is no longer the primary", null);
    }
    if (!isStarted) {
      Thread.ofPlatform()
          .daemon()
          .name("database-barrier-" + server.getAddress())
          .start(this::runCommits);
      isStarted = true;
    }
    if (nextCommit == null) {
      nextCommit = new CompletableFuture<>();
      notifyAll();
    }
    return nextCommit;
  }

  /** Returns null once this barrier is closed and has no request left. */
  private synchronized @Nullable CompletableFuture<String> takeRequest()
      throws InterruptedException {
    while (nextCommit == null && !isClosed) {
      wait();
    }
    CompletableFuture<String> request = nextCommit;
    nextCommit = null;
    return request;
  }

  private void runCommits() {
    try {
      for (var request = takeRequest(); request != null; request = takeRequest()) {
        try (Connection connection = connector.call();
            PreparedStatement statement = connection.prepareStatement(COMMIT_RECORD)) {
          new Pipeline()
              .addCommand(TERMINATE_ABANDONED_SESSIONS, PROFILE.readTimeout().toSeconds())
              .execute(connection);
          for (; request != null; request = takeRequest()) {
            request.complete(commitRecord(statement));
          }
        } catch (SQLException | RuntimeException e) {
          if (request != null) {
            request.completeExceptionally(e);
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String commitRecord(PreparedStatement statement) throws SQLException {
    try (ResultSet row = statement.executeQuery()) {
      // A commit whose wait is cancelled succeeds with a warning.
      if (statement.getWarnings() != null) {
        throw createException("the commit returned a warning", statement.getWarnings());
      }
      if (!server.hasAgent()) {
        DurabilityCheck.addCheck(new Pipeline(), server.expectsStandby())
            .execute(statement.getConnection());
        standbyCheck.awaitStandby();
      }
      row.next();
      return row.getString(1);
    }
  }

  /** The caller closes the session's socket, which fails the commit in progress. */
  @Override
  public synchronized void close() {
    isClosed = true;
    notifyAll();
  }
}
