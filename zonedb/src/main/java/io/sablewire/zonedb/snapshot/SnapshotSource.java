package io.sablewire.zonedb.snapshot;

import io.sablewire.core.build.StandbySelector;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Opens snapshots from its own connection pool on each server. Opening makes no round trip: the
 * first read fixes the snapshot. Thread-safe.
 */
public final class SnapshotSource {
  private final SessionProfile profile;

  /** Creates a source that holds up to {@code maxConnections} open snapshots on each server. */
  public SnapshotSource(String name, int maxConnections, Duration readTimeout) {
    profile =
        SessionProfile.createIndexed(
            name,
            maxConnections,
            readTimeout,
            Map.of(
                "default_transaction_isolation", "repeatable\\ read",
                // A paused process must not hold back vacuum.
                "idle_in_transaction_session_timeout", "2min",
                "enable_sort", "off",
                "enable_memoize", "off",
                "max_parallel_workers_per_gather", "0"));
  }

  SessionProfile getProfile() {
    return profile;
  }

  public PostgresSnapshot openOnPrimary(Shard shard) {
    try {
      return new PostgresSnapshot(shard, shard.getPrimaryConnection(profile), true);
    } catch (SQLException e) {
      throw new SnapshotException(e);
    }
  }

  /** Opens a snapshot on the primary that waits for a standby only in {@code confirmReads}. */
  public PostgresSnapshot openUnconfirmed(Shard shard) {
    try {
      return PostgresSnapshot.createUnconfirmed(shard, shard.getUnconfirmedConnection(profile));
    } catch (SQLException e) {
      throw new SnapshotException(e);
    }
  }

  /** Opens a snapshot on the next standby in turn; empty if no standby answers. It may lag. */
  public Optional<PostgresSnapshot> openOnStandby(Shard shard) {
    if (shard.getStandbyCount() == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(new PostgresSnapshot(shard, shard.getStandbyConnection(profile), false));
    } catch (SQLException e) {
      throw new SnapshotException(e);
    }
  }

  /** Returns an unconfirmed WAL position, so that a slow standby fails no liveness probe. */
  public String probePrimary(Shard shard) {
    try (PostgresSnapshot snapshot = openUnconfirmed(shard)) {
      return snapshot.readWalPosition().lsn();
    }
  }

  /** Returns the WAL position of the primary, which includes every acknowledged commit. */
  public WalPosition readWalPosition(Shard shard) {
    try (PostgresSnapshot snapshot = openOnPrimary(shard)) {
      return snapshot.readWalPosition();
    }
  }

  /**
   * Opens a snapshot on the next standby if it has replayed {@code walPosition}, else the primary.
   */
  public PostgresSnapshot openAtOrAfter(Shard shard, WalPosition walPosition) {
    Optional<PostgresSnapshot> standby = openOnStandby(shard);
    if (standby.isPresent() && standby.get().hasReplayed(walPosition)) {
      return standby.get();
    }
    standby.ifPresent(PostgresSnapshot::close);
    return openOnPrimary(shard);
  }

  /** Opens a snapshot, preferably on a standby, with a saved version from {@code minVersion} on. */
  public ZoneSnapshot openAtSavedVersion(Shard shard, DnsName domain, long minVersion) {
    return new StandbySelector(() -> openPreferringStandby(shard), () -> openOnPrimary(shard))
        .openSnapshot(domain, minVersion);
  }

  /** Opens a snapshot on a standby, or on the primary if no standby answers. */
  public PostgresSnapshot openPreferringStandby(Shard shard) {
    return openOnStandby(shard).orElseGet(() -> openOnPrimary(shard));
  }
}
