package io.sablewire.failover.agent;

import io.sablewire.runtime.Timeouts;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The agent's connection to its own server, which is reopened after an error. Thread-safe. */
final class AgentSession implements AutoCloseable {
  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final AgentConfig config;
  private @Nullable Connection connection;
  private String publishedStatus = "";

  AgentSession(AgentConfig config) {
    this.config = config;
  }

  synchronized <T> List<T> queryRows(String sql, RowReader<T> reader) throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection = config.openConnection(config.address(), Timeouts.scaleMillis(10_000), true);
      publishedStatus = "";
    }
    List<T> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet result = statement.getResultSet(); result.next(); ) {
          rows.add(reader.readRow(result));
        }
      }
    }
    return rows;
  }

  <T> T queryRow(String sql, RowReader<T> reader) throws SQLException {
    return queryRows(sql, reader).getFirst();
  }

  void executeStatement(String sql) throws SQLException {
    queryRows(sql, _ -> true);
  }

  /** Shows readiness in the session's name, and a degraded disk in an advisory lock. */
  synchronized void publishStatus(boolean isReady, boolean isDiskDegraded) throws SQLException {
    String sql =
        "SELECT set_config('application_name', '%s', false), %s"
            .formatted(
                isReady ? FailoverAgent.READY_SESSION_NAME : "failover-agent",
                isDiskDegraded
                    ? "pg_advisory_lock(" + PrimaryProbe.DEGRADED_LOCK_KEY + ")"
                    : "pg_advisory_unlock_all()");
    if (connection != null && !sql.equals(publishedStatus)) {
      executeStatement(sql);
      publishedStatus = sql;
    }
  }

  @Override
  public synchronized void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
