package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.LagTracker;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.Collection;

/**
 * Decides whether this node is far behind the <i>majority position</i>, which more than half of all
 * sites serve. That cannot hold for half of them or more, whatever happens to the origin or however
 * fast the log grows (journal/stale-sites.md). Thread-safe.
 */
final class MajorityProgress {
  /** A node is stale once it lacks a position that the majority had this long ago. */
  static final Duration STALE_LAG = Duration.ofSeconds(30);

  /** It stays so until its lag is below this. */
  static final Duration RECOVERED_LAG = Duration.ofSeconds(5);

  /** Without news, the majority may be gone. This is long enough to download a checkpoint. */
  static final Duration EVIDENCE_TIMEOUT = Duration.ofMinutes(10);

  /** Older evidence is not passed on, or nodes would renew it for each other. */
  private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(2);

  private final Ticker ticker;
  private final LagTracker lagTracker;
  private long latestPosition;
  private long latestNanos;
  private boolean isStale;

  MajorityProgress(Ticker ticker) {
    this.ticker = ticker;
    lagTracker = new LagTracker(ticker);
  }

  /** Returns the majority position in the log {@code logId}; 0 if no majority answers from it. */
  static long computePosition(Collection<Site> allSites, long logId) {
    long[] positions =
        allSites.stream()
            .mapToLong(
                site ->
                    ClusterMonitor.isAnswering(site)
                            && !site.getIsOutdated()
                            && site.getLogId() == logId
                        ? site.getPosition()
                        : 0)
            .sorted()
            .toArray();
    return positions.length == 0 ? 0 : positions[(positions.length - 1) / 2];
  }

  /** A {@code position} of 0 is no evidence. */
  synchronized void recordPosition(long position) {
    if (position > 0) {
      if (position != latestPosition) {
        lagTracker.recordHead(position);
      }
      latestPosition = position;
      latestNanos = ticker.read();
    }
  }

  /** Returns the position to tell other nodes; 0 without recent evidence. */
  synchronized long getRecentPosition() {
    return ticker.read() - latestNanos < FORWARDING_TIMEOUT.toNanos() ? latestPosition : 0;
  }

  synchronized boolean checkStale(long appliedPosition) {
    isStale =
        appliedPosition < latestPosition
            && ticker.read() - latestNanos < EVIDENCE_TIMEOUT.toNanos()
            && lagTracker.getLag(appliedPosition).compareTo(isStale ? RECOVERED_LAG : STALE_LAG)
                > 0;
    return isStale;
  }

  /** Forgets the positions of a previous log. */
  synchronized void forgetPositions() {
    lagTracker.clear();
    latestPosition = 0;
  }
}
