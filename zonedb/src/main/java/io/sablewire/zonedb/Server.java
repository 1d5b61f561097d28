package io.sablewire.zonedb;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.DistanceTracker;
import io.sablewire.runtime.JdbcAddresses;
import io.sablewire.runtime.LocalSite;
import io.sablewire.runtime.Timeouts;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One PostgreSQL server of a shard, with a thread that keeps probing its role. */
final class Server implements AutoCloseable, StandbyProbes.Target {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** While a primary answers. Two such intervals are shorter than any promotion. */
  private static final Duration STABLE_PROBE_INTERVAL = Duration.ofMillis(400);

  /** For a reply, and then for a new connection: a silent server fails after twice this time. */
  static final Duration PROBE_TIMEOUT = Timeouts.scaleMillis(1000);

  /**
   * For a primary's replies after the first. A late one costs only a new connection, which alone
   * can show that the primary is cut off.
   */
  private static final Duration PRIMARY_REPLY_TIMEOUT = Timeouts.scaleMillis(400);

  private static final SessionProfile PROBE_PROFILE =
      new SessionProfile("probe", 1, PROBE_TIMEOUT, Map.of());
  private static final String PROBE_QUERY =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END,
        pg_is_in_recovery() AND current_setting('sablewire.untrusted_pages', true) = 'on',
        %s,
        set_config('application_name', ?, false),
        current_setting('synchronous_standby_names') <> '',
        current_setting('sablewire.run_id', true) <> '',
        coalesce(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn()
          ELSE pg_current_wal_flush_lsn() END - '0/0', 0)::bigint,
        %s
      """
          .formatted(DurabilityCheck.UNSAFE_SETTING, DurabilityCheck.STORED_OPTIONS);

  /** A standby if {@code timeline} is 0, or else a primary. Each promotion raises the timeline. */
  record Role(int timeline) {
    boolean isPrimary() {
      return timeline != 0;
    }

    @Override
    public String toString() {
      return isPrimary() ? "primary on timeline " + timeline : "standby";
    }
  }

  private final DatabaseUrl url;
  private final HostAndPort address;
  private final Supplier<String> sessionName;
  private final Thread prober;
  private final SocketGroup probeSockets = new SocketGroup();
  private final Semaphore probeRequests = new Semaphore(0);
  private final DistanceTracker distance;

  /** The outcome of the next probe that starts. */
  private volatile CompletableFuture<Long> nextProbe = new CompletableFuture<>();

  private volatile boolean isAnswering;
  private volatile @Nullable Role role;
  private volatile @Nullable SQLException lastError;
  private volatile long lastPrimaryNanos = System.nanoTime();
  private volatile long lastAnswerNanos = System.nanoTime();
  private volatile boolean requiresStandby = true;
  private volatile boolean expectsStandby;
  private volatile boolean hasAgent;
  private volatile boolean isClosed;

  /**
   * Creates a server whose probe thread calls {@code listener} when its role changes, and probes
   * less often while {@code isShardStable} is true. Each probe sets its session's name to {@code
   * sessionName}.
   */
  Server(
      DatabaseUrl url,
      HostAndPort address,
      Runnable listener,
      BooleanSupplier isShardStable,
      Supplier<String> sessionName) {
    this.sessionName = sessionName;
    this.url = url;
    this.address = address;
    distance = new DistanceTracker(LocalSite.CURRENT, address);
    expectsStandby = url.servers().size() > 1;
    prober =
        Thread.ofPlatform()
            .daemon()
            .name("database-probe-" + address)
            .unstarted(() -> runProbes(listener, isShardStable));
  }

  void startProbing() {
    prober.start();
  }

  HostAndPort getAddress() {
    return address;
  }

  /** Returns whether this server is in another site than this process. */
  boolean isDistant() {
    return distance.isDistant();
  }

  /** Returns the role in the last probe, or null if the server did not answer it. */
  @Nullable Role getRole() {
    return role;
  }

  /** Returns whether this server has just answered as a primary. */
  boolean isResponsivePrimary() {
    Role current = role;
    return current != null
        && current.isPrimary()
        && getPrimarySilence().compareTo(STABLE_PROBE_INTERVAL.plus(PROBE_INTERVAL)) < 0;
  }

  /** Returns the time since this server last answered a probe, or since its creation. */
  Duration getSilence() {
    return Duration.ofNanos(System.nanoTime() - lastAnswerNanos);
  }

  /** Returns the time since this server last answered as a primary, or since its creation. */
  Duration getPrimarySilence() {
    return Duration.ofNanos(System.nanoTime() - lastPrimaryNanos);
  }

  /**
   * Returns whether the server is stopped, restarting or cut off. A slow or frozen one is not,
   * because its kernel still accepts connections.
   */
  boolean isUnreachable() {
    SQLException error = lastError;
    return error != null
        && (error.getCause() instanceof ConnectException
            || error.getCause() instanceof NoRouteToHostException
            || "57P03".equals(error.getSQLState()));
  }

  /** Returns whether pg_hba.conf rejected the last probe, as that of an isolated primary does. */
  boolean refusesClients() {
    SQLException error = lastError;
    return error != null && "28000".equals(error.getSQLState());
  }

  /** Returns whether commits waited for a synchronous standby at the last successful probe. */
  boolean requiresStandby() {
    return requiresStandby;
  }

  /** Returns whether the URL lists several servers, or this one has had synchronous standbys. */
  boolean expectsStandby() {
    return expectsStandby;
  }

  /**
   * Returns whether the failover agent runs this server, so that no reload removes its standbys.
   */
  boolean hasAgent() {
    return hasAgent;
  }

  /** Returns whether the last probe found a setting with which a crash can lose commits. */
  boolean hasUnsafeSetting() {
    SQLException error = lastError;
    return error != null && DurabilityCheck.NOT_DURABLE_STATE.equals(error.getSQLState());
  }

  /** Throws the error of the last probe if {@link #hasUnsafeSetting} is true. */
  void refuseUnsafeSetting() throws SQLException {
    SQLException error = lastError;
    if (error != null && DurabilityCheck.NOT_DURABLE_STATE.equals(error.getSQLState())) {
      throw new SQLException(
          "server=%s: %s".formatted(address, error.getMessage()), error.getSQLState(), error);
    }
  }

  /** Concurrent callers share a probe. Fails at once if the last one had no answer in time. */
  @Override
  public CompletableFuture<Long> requestProbe() {
    CompletableFuture<Long> probe = nextProbe;
    if (!isAnswering) {
      return CompletableFuture.completedFuture(StandbyProbes.NO_POSITION);
    }
    probeRequests.release();
    return probe;
  }

  /** Connections of {@code source} must be opened through a {@link SocketGroup}. */
  void configureDataSource(PGSimpleDataSource source, SessionProfile profile) {
    source.setServerNames(new String[] {JdbcAddresses.formatHost(address)});
    source.setPortNumbers(new int[] {address.getPort()});
    source.setDatabaseName(url.databaseName());
    url.properties().forEach((name, value) -> source.setProperty(PGProperty.forName(name), value));
    source.setApplicationName(profile.formatSessionName());
    source.setOptions(profile.formatOptions());
    source.setSocketFactory(SocketGroup.Factory.class.getName());
    source.setConnectTimeout(2);
    source.setSocketTimeout(Math.toIntExact(profile.readTimeout().toSeconds()));
    source.setTcpKeepAlive(true);
    source.setPrepareThreshold(1);
  }

  private void runProbes(Runnable listener, BooleanSupplier isShardStable) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    configureDataSource(source, PROBE_PROFILE);
    source.setConnectTimeout(Math.toIntExact(PROBE_TIMEOUT.toSeconds()));
    try {
      while (!isClosed) {
        boolean hasAnswered = false;
        CompletableFuture<Long> probe = nextProbe;
        try (Connection connection = probeSockets.openConnection(source::getConnection);
            PreparedStatement statement = connection.prepareStatement(PROBE_QUERY)) {
          String previousOptions = null;
          while (!isClosed) {
            probe = nextProbe;
            nextProbe = new CompletableFuture<>();
            statement.setBoolean(1, expectsStandby);
            statement.setString(2, sessionName.get());
            long startNanos = System.nanoTime();
            try (ResultSet row = statement.executeQuery()) {
              distance.recordProbe(startNanos, System.nanoTime());
              row.next();
              hasAnswered = true;
              lastAnswerNanos = System.nanoTime();
              DurabilityCheck.refuseSetting(row.getString(3));
              isAnswering = true;
              probe.complete(row.getLong(7));
              if (previousOptions != null && !previousOptions.equals(row.getString(8))) {
                // After a RESET, only a new session loses the value.
                break;
              }
              previousOptions = row.getString(8);
              requiresStandby = row.getBoolean(5);
              hasAgent = row.getBoolean(6);
              if (requiresStandby) {
                expectsStandby = true;
              }
              if (row.getBoolean(2)) {
                updateRole(
                    null, new SQLException("sablewire.untrusted_pages=on", "57P03"), listener);
              } else {
                Role next = new Role(row.getInt(1));
                updateRole(next, null, listener);
                Duration timeout = next.isPrimary() ? PRIMARY_REPLY_TIMEOUT : PROBE_TIMEOUT;
                connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
              }
            }
            Duration interval =
                isShardStable.getAsBoolean() ? STABLE_PROBE_INTERVAL : PROBE_INTERVAL;
            if (probeRequests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS)) {
              probeRequests.drainPermits();
            }
          }
        } catch (SQLException e) {
          // After a late reply, a new connection tells a slow server from an unreachable one.
          boolean hasFailed = !hasAnswered || !(e.getCause() instanceof SocketTimeoutException);
          boolean hasChanged = hasFailed && storeRole(null, e);
          isAnswering = false;
          probe.complete(StandbyProbes.NO_POSITION);
          nextProbe.complete(StandbyProbes.NO_POSITION);
          nextProbe = new CompletableFuture<>();
          if (hasChanged) {
            listener.run();
          }
          if (hasFailed) {
            Thread.sleep(PROBE_INTERVAL);
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateRole(@Nullable Role next, @Nullable SQLException error, Runnable listener) {
    if (storeRole(next, error)) {
      listener.run();
    }
  }

  /** Returns whether the listener must be called. */
  private boolean storeRole(@Nullable Role next, @Nullable SQLException error) {
    String previous = toString();
    if (next != null && next.isPrimary()) {
      lastPrimaryNanos = System.nanoTime();
    }
    role = next;
    lastError = error;
    boolean hasChanged = !isClosed && !previous.equals(toString());
    if (hasChanged) {
      LOG.atLevel(hasUnsafeSetting() ? Level.ERROR : Level.INFO).log("Database {}", this);
    }
    return hasChanged;
  }

  @Override
  public void close() {
    isClosed = true;
    prober.interrupt();
    probeSockets.close();
  }

  @Override
  public String toString() {
    SQLException error = lastError;
    if (error == null) {
      return "server=%s role=%s".formatted(address, role);
    }
    return "server=%s failed: %s%s"
        .formatted(
            address, error.getMessage(), error.getCause() == null ? "" : " " + error.getCause());
  }
}
