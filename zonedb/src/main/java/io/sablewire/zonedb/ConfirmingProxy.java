package io.sablewire.zonedb;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link PrimaryConnection} around a pooled connection, and withholds each statement's
 * result until it is confirmed. {@code COPY} through the driver's own interface is not intercepted.
 */
final class ConfirmingProxy extends AbstractInvocationHandler {
  /** The statements that are confirmed, besides a commit whose wait for a standby was cancelled. */
  enum Scope {
    EVERY_STATEMENT,
    /** For REPEATABLE READ, in which a transaction's first query fixes its snapshot. */
    EVERY_SNAPSHOT,
    NONE
  }

  @FunctionalInterface
  interface Confirmation {
    void awaitStandby() throws SQLException;
  }

  private final Connection connection;
  private final Scope scope;
  private final boolean confirmsCommits;
  private final Confirmation confirmation;
  private boolean isSuspended;

  private ConfirmingProxy(
      Connection connection, Scope scope, boolean confirmsCommits, Confirmation confirmation) {
    this.confirmsCommits = confirmsCommits;
    this.connection = connection;
    this.scope = scope;
    this.confirmation = confirmation;
  }

  /** {@code confirmsCommits} is for a server on which a reload can end a commit's wait silently. */
  static PrimaryConnection wrapConnection(
      Connection connection, Scope scope, boolean confirmsCommits, Confirmation confirmation) {
    return Reflection.newProxy(
        PrimaryConnection.class,
        new ConfirmingProxy(connection, scope, confirmsCommits, confirmation));
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
    String name = method.getName();
    if (name.equals("confirmReads")) {
      confirmation.awaitStandby();
      return null;
    }
    if (name.equals("suspendConfirmation")) {
      isSuspended = !connection.getAutoCommit();
      return null;
    }
    if (name.equals("commit")
        || name.equals("rollback")
        || (name.equals("setAutoCommit") && Boolean.TRUE.equals(arguments[0]))) {
      isSuspended = false;
    }
    Object result = invokeMethod(connection, method, arguments);
    if (name.equals("commit") && (confirmsCommits || connection.getWarnings() != null)) {
      confirmation.awaitStandby();
    }
    return result instanceof Statement statement
        ? Reflection.newProxy(method.getReturnType(), new StatementHandler(statement))
        : result;
  }

  static @Nullable Object invokeMethod(Object target, Method method, @Nullable Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private final class StatementHandler extends AbstractInvocationHandler {
    private final Statement statement;

    StatementHandler(Statement statement) {
      this.statement = statement;
    }

    @Override
    protected @Nullable Object handleInvocation(
        Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
      if (!method.getName().startsWith("execute")) {
        return invokeMethod(statement, method, arguments);
      }
      boolean needsConfirmation = scope != Scope.NONE && !isSuspended;
      Object result;
      try {
        result = invokeMethod(statement, method, arguments);
      } catch (SQLException e) {
        // An error such as a unique violation is a result too.
        if (needsConfirmation && !SqlErrors.isTransient(e)) {
          confirmation.awaitStandby();
        }
        throw e;
      }
      if (needsConfirmation || statement.getWarnings() != null) {
        confirmation.awaitStandby();
        boolean isQuery = result instanceof ResultSet || Boolean.TRUE.equals(result);
        isSuspended = scope == Scope.EVERY_SNAPSHOT && isQuery && !connection.getAutoCommit();
      }
      return result;
    }
  }
}
