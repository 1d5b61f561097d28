package io.sablewire.edge.transfer;

import java.util.Locale;

/**
 * The fields of the log line that explains the duration of one download. Not thread-safe.
 *
 * <ul>
 *   <li>A large {@code farRelayMb} or {@code farRootMb} means that near peers lacked the chunks.
 *   <li>{@code offerWaitMs} is the time in which peers had nothing new to send.
 *   <li>{@code frameDelayMs} is the time in which the node yielded to late frames.
 *   <li>{@code windowWaitMs} is the time in which the link, the peers' upload limits or the node
 *       itself set the rate.
 *   <li>A large {@code storeMs} with a small {@code idleMs} means that the node's disk or CPU set
 *       the rate.
 * </ul>
 */
final class DownloadStatistics {
  /** Indexed by {@link PieceSelector#computeCost}. */
  final long[] bytesByCost = new long[4];

  long duplicateBytes;
  long sliceCount;
  int openedSessionCount;
  int failedSessionCount;
  // These three divide the elapsed time, by the state of the average peer.
  long offerWaitNanos;
  long frameDelayNanos;
  long windowWaitNanos;
  // It overlaps the three above.
  long storeNanos;

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "nearRelayMb=%d nearRootMb=%d farRelayMb=%d farRootMb=%d duplicateMb=%d sliceCount=%d"
            + " sessionCount=%d failedSessionCount=%d offerWaitMs=%d frameDelayMs=%d"
            + " windowWaitMs=%d storeMs=%d",
        bytesByCost[0] / 1_000_000,
        bytesByCost[1] / 1_000_000,
        bytesByCost[2] / 1_000_000,
        bytesByCost[3] / 1_000_000,
        duplicateBytes / 1_000_000,
        sliceCount,
        openedSessionCount,
        failedSessionCount,
        offerWaitNanos / 1_000_000,
        frameDelayNanos / 1_000_000,
        windowWaitNanos / 1_000_000,
        storeNanos / 1_000_000);
  }
}
