package io.sablewire.api.write;

import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the sessions of stalled API nodes when a write of one shard stays blocked. Thread-safe. */
final class StalledLockMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StalledLockMonitor.class);
  private static final long MIN_STALL_NANOS = Duration.ofMillis(200).toNanos();

  private final ZoneDatabase database;
  private final Shard shard;
  private final RateLimiter stallChecks = RateLimiter.create(4);

  StalledLockMonitor(ZoneDatabase database, Shard shard) {
    this.database = database;
    this.shard = shard;
  }

  void freeStalledLocks(Batch batch) throws SQLException {
    long nowNanos = System.nanoTime();
    List<PendingWrite> blocked = batch.listWrites();
    blocked.removeIf(write -> !write.isBlocked || nowNanos - write.submitNanos <= MIN_STALL_NANOS);
    if (blocked.isEmpty() || !shard.hasPrimary() || !stallChecks.tryAcquire()) {
      return;
    }
    terminateStalledSessions(shard);
    if (blocked.stream().noneMatch(write -> write.locksAncestors || write.awaitsOwnerLock)) {
      return;
    }
    for (Shard other : database.getShards()) {
      if (!other.equals(shard) && other.isResponsive()) {
        long startNanos = System.nanoTime();
        try {
          terminateStalledSessions(other);
        } catch (SQLException e) {
          LOG.warn("Cannot end stalled sessions on shard={}: {}", other.getIndex(), e.toString());
          other.startBackoff(startNanos);
        }
      }
    }
  }

  private void terminateStalledSessions(Shard holder) throws SQLException {
    int sessionCount =
        holder.equals(shard)
            ? StalledSessions.terminateSessions(holder)
            : StalledSessions.terminateSessionsOnOtherShard(holder);
    if (sessionCount > 0) {
      LOG.warn(
          "Ended session_count={} of a stalled API node on shard={}",
          sessionCount,
          holder.getIndex());
    }
  }
}
