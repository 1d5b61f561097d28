package io.sablewire.zonedb;

import com.google.common.net.HostAndPort;
import java.net.ConnectException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One PostgreSQL server of a shard, with a thread that keeps probing its role. */
final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** While a primary answers. Two such intervals are shorter than any promotion. */
  private static final Duration STABLE_PROBE_INTERVAL = Duration.ofMillis(400);

  private static final SessionProfile PROBE_PROFILE =
      new SessionProfile("probe", 1, Duration.ofSeconds(2), Map.of());
  private static final String PROBE_QUERY =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END,
        pg_is_in_recovery() AND current_setting('sablewire.untrusted_pages', true) = 'on'
      """;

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
  private final Thread prober;
  private volatile @Nullable Role role;
  private volatile @Nullable SQLException lastError;
  private volatile long lastProbeNanos;
  private volatile boolean isClosed;

  /**
   * Creates a server whose probe thread calls {@code listener} when its role changes, and probes
   * less often while {@code isShardStable} is true.
   */
  Server(DatabaseUrl url, HostAndPort address, Runnable listener, BooleanSupplier isShardStable) {
    this.url = url;
    this.address = address;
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

  /** Returns the role in the last probe, or null if the server did not answer it. */
  @Nullable Role getRole() {
    return role;
  }

  /** Returns whether this server has just answered as a primary. */
  boolean isResponsivePrimary() {
    Role current = role;
    return current != null
        && current.isPrimary()
        && System.nanoTime() - lastProbeNanos
            < STABLE_PROBE_INTERVAL.plus(PROBE_INTERVAL).toNanos();
  }

  /** Returns whether the last probe was refused because the server is stopped or restarting. */
  boolean isStopped() {
    SQLException error = lastError;
    return error != null
        && (error.getCause() instanceof ConnectException || "57P03".equals(error.getSQLState()));
  }

  void configureDataSource(PGSimpleDataSource source, SessionProfile profile) {
    source.setServerNames(new String[] {address.toString().replaceFirst(":\\d+$", "")});
    source.setPortNumbers(new int[] {address.getPort()});
    source.setDatabaseName(url.databaseName());
    url.properties().forEach((name, value) -> source.setProperty(PGProperty.forName(name), value));
    source.setApplicationName("sablewire-" + profile.name());
    source.setOptions(profile.formatOptions());
    source.setConnectTimeout(2);
    source.setSocketTimeout(Math.toIntExact(profile.readTimeout().toSeconds()));
    source.setTcpKeepAlive(true);
    source.setPrepareThreshold(1);
  }

  private void runProbes(Runnable listener, BooleanSupplier isShardStable) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    configureDataSource(source, PROBE_PROFILE);
    try {
      while (!isClosed) {
        try (Connection connection = source.getConnection();
            PreparedStatement statement = connection.prepareStatement(PROBE_QUERY)) {
          while (!isClosed) {
            try (ResultSet row = statement.executeQuery()) {
              row.next();
              if (row.getBoolean(2)) {
                updateRole(
                    null, new SQLException("sablewire.untrusted_pages=on", "57P03"), listener);
              } else {
                updateRole(new Role(row.getInt(1)), null, listener);
              }
            }
            Thread.sleep(isShardStable.getAsBoolean() ? STABLE_PROBE_INTERVAL : PROBE_INTERVAL);
          }
        } catch (SQLException e) {
          updateRole(null, e, listener);
          Thread.sleep(PROBE_INTERVAL);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void updateRole(@Nullable Role next, @Nullable SQLException error, Runnable listener) {
    String previous = toString();
    lastProbeNanos = System.nanoTime();
    role = next;
    lastError = error;
    if (!previous.equals(toString())) {
      LOG.info("Database {}", this);
      listener.run();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    prober.interrupt();
  }

  @Override
  public String toString() {
    SQLException error = lastError;
    return "server=%s %s"
        .formatted(address, error == null ? "role=" + role : "failed: " + error.getMessage());
  }
}
