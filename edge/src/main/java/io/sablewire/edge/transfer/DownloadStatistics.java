package io.sablewire.edge.transfer;

import java.util.Locale;

/** What explains the duration of one download (docs/edge-store.md). Not thread-safe. */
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
