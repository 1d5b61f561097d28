package io.sablewire.zonedb;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.Set;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Classifies errors by SQLSTATE (PostgreSQL manual, appendix A). */
public final class SqlErrors {
  /** Connection, transaction state, rollback, resources, object state, shutdown, system. */
  private static final Set<String> TRANSIENT_CLASSES =
      Set.of("08", "25", "40", "53", "55", "57", "58");

  private SqlErrors() {}

  /** Returns whether the same statement may succeed later or on another server. */
  public static boolean isTransient(SQLException error) {
    String state = error.getSQLState();
    return error instanceof SQLTransientException
        || state == null
        || TRANSIENT_CLASSES.contains(state.substring(0, 2))
        || isPlanOutdated(error);
  }

  /**
   * A migration has changed a prepared statement's columns. The pool then closes the connection.
   */
  private static boolean isPlanOutdated(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException serverError ? serverError.getServerErrorMessage() : null;
    return message != null && "RevalidateCachedQuery".equals(message.getRoutine());
  }

  public static boolean isLockTimeout(SQLException error) {
    return "55P03".equals(error.getSQLState());
  }

  /** Returns whether {@code error} is a lock timeout or a deadlock. */
  public static boolean isLockConflict(Throwable error) {
    return error instanceof SQLException sql
        && (isLockTimeout(sql) || "40P01".equals(sql.getSQLState()));
  }

  /** Returns whether the fence of {@link Pipeline#addFence} caused {@code error}. */
  public static boolean isPartitionMoved(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(cause -> cause instanceof SQLException sql && "55M00".equals(sql.getSQLState()));
  }

  /** Returns whether a table, column or function is missing, as on a shard that lost its data. */
  public static boolean isSchemaMissing(SQLException error) {
    return isUndefinedTable(error)
        || "42703".equals(error.getSQLState())
        || "42883".equals(error.getSQLState());
  }

  static boolean isUndefinedTable(SQLException error) {
    return "42P01".equals(error.getSQLState());
  }
}
