package io.sablewire.zonedb;

import com.google.common.collect.MapMaker;
import com.google.common.reflect.Reflection;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.sablewire.zonedb.ConfirmingProxy.Scope;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/** The connection pools of one server, for as long as it keeps its role. */
final class ServerPools implements AutoCloseable {
  /** Short, so that a caller that waits for a connection notices a failover. */
  private static final int BORROW_TIMEOUT_MS = 250;

  /** Bounds the wait for a standby in a profile that has no read timeout. */
  private static final Duration MAX_CONFIRMATION_TIMEOUT = Duration.ofMinutes(30);

  /**
   * A session's own value outlasts a reload. Only remote_apply is stronger than "on", and the
   * failover agent, which sets the run id, keeps only replayed commits.
   */
  private static final String FORCE_SYNCHRONOUS_COMMIT =
      """
      SELECT set_config('synchronous_commit', CASE
        WHEN current_setting('synchronous_commit') = 'remote_apply'
          OR current_setting('sablewire.run_id', true) <> '' THEN 'remote_apply' ELSE 'on' END, false)
      """;

  private final Server server;
  private final Server.Role role;
  private final Map<SessionProfile, HikariDataSource> pools = new ConcurrentHashMap<>();
  private final ConnectionShares shares =
      new ConnectionShares(Duration.ofMillis(BORROW_TIMEOUT_MS));
  private final SocketGroup sockets = new SocketGroup();
  private final ReplicationBarrier barrier;

  /** The server identity of each connection to a primary, by the driver's connection. */
  private final Map<PGConnection, String> identities = new MapMaker().weakKeys().makeMap();

  private volatile boolean isClosed;

  ServerPools(Server server, Server.Role role, ConfirmingProxy.Confirmation standbyCheck) {
    this.server = server;
    this.role = role;
    barrier = new ReplicationBarrier(server, this::openBarrierConnection, standbyCheck);
  }

  Server getServer() {
    return server;
  }

  Server.Role getRole() {
    return role;
  }

  /** On a primary, each statement returns only once a standby has confirmed what it has read. */
  Connection borrowConnection(SessionProfile profile) throws SQLException {
    if (!role.isPrimary()) {
      return borrowPooledConnection(profile);
    }
    return borrowPrimaryConnection(
        profile, profile.isRepeatableRead() ? Scope.EVERY_SNAPSHOT : Scope.EVERY_STATEMENT);
  }

  PrimaryConnection borrowPrimaryConnection(SessionProfile profile, Scope scope)
      throws SQLException {
    Connection connection = borrowPooledConnection(profile);
    return ConfirmingProxy.wrapConnection(
        connection,
        scope,
        scope != Scope.NONE && !server.hasAgent(),
        () -> confirmReads(connection, profile));
  }

  private Connection borrowPooledConnection(SessionProfile profile) throws SQLException {
    HikariDataSource pool = pools.get(profile);
    return tolerateClosedPool(
        shares.borrowConnection(profile, pool != null ? pool : createPool(profile)));
  }

  /**
   * HikariCP resets a connection's state on its return, although a closed pool has discarded it.
   */
  private Connection tolerateClosedPool(Connection connection) {
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          try {
            return ConfirmingProxy.invokeMethod(connection, method, arguments);
          } catch (NullPointerException | SQLException e) {
            if (isClosed && method.getName().equals("close")) {
              return null;
            }
            throw e;
          }
        });
  }

  private void confirmReads(Connection connection, SessionProfile profile) throws SQLException {
    if (!server.requiresStandby()) {
      return;
    }
    String expectedIdentity = identities.get(connection.unwrap(PGConnection.class));
    if (!awaitBarrier(profile).equals(expectedIdentity)) {
      connection.abort(Runnable::run);
      throw barrier.createException("it has restarted, or its address has moved", null);
    }
  }

  private String awaitBarrier(SessionProfile profile) throws SQLException {
    return barrier.awaitCommit(
        profile.readTimeout().isZero() ? MAX_CONFIRMATION_TIMEOUT : profile.readTimeout());
  }

  private Connection openBarrierConnection() throws SQLException {
    PGSimpleDataSource source = new PGSimpleDataSource();
    server.configureDataSource(source, ReplicationBarrier.PROFILE);
    return initializeConnection(sockets.openConnection(source::getConnection));
  }

  private synchronized HikariDataSource createPool(SessionProfile profile) throws SQLException {
    checkOpen();
    return pools.computeIfAbsent(
        profile,
        _ -> {
          HikariConfig config = new HikariConfig();
          config.setPoolName(profile.name() + "-" + server.getAddress().getPort());
          config.setDataSource(createDataSource(profile));
          config.setMaximumPoolSize(profile.maxConnections());
          config.setMinimumIdle(1);
          config.setConnectionTimeout(BORROW_TIMEOUT_MS);
          config.setInitializationFailTimeout(-1);
          return new HikariDataSource(config);
        });
  }

  /** Returns a source of unpooled connections that {@link #close} aborts too. */
  DataSource createDataSource(SessionProfile profile) {
    PGSimpleDataSource source =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            if (role.isPrimary() && server.requiresStandby()) {
              // Without a standby, each session that commits would leave a waiting backend behind.
              awaitBarrier(profile);
            }
            return initializeConnection(sockets.openConnection(super::getConnection));
          }

          @Override
          public void setLoginTimeout(int seconds) {
            // HikariCP derives this from BORROW_TIMEOUT_MS, which is too short for a login.
          }

          // HikariCP waits this many seconds for its own threads when it closes.
          @Override
          public int getLoginTimeout() {
            return 5;
          }
        };
    server.configureDataSource(source, profile);
    return source;
  }

  private Connection initializeConnection(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (role.isPrimary()) {
        statement.execute(FORCE_SYNCHRONOUS_COMMIT);
        ResultSet row = statement.executeQuery("SELECT " + ReplicationBarrier.SERVER_IDENTITY);
        row.next();
        identities.put(connection.unwrap(PGConnection.class), row.getString(1));
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private void checkOpen() throws SQLException {
    if (isClosed) {
      throw new SQLTransientConnectionException(
          "Database server=%s no longer has role=%s".formatted(server.getAddress(), role), "08003");
    }
  }

  /**
   * Closes every socket, so that calls that wait for a frozen server fail at once. Never blocks.
   */
  @Override
  public synchronized void close() {
    isClosed = true;
    barrier.close();
    sockets.close();
    pools.values().forEach(pool -> Thread.ofPlatform().daemon().start(pool::close));
  }
}
