package io.sablewire.api.zonefile;

import io.sablewire.zonedb.history.ChangeCounts;

/** Applies the imports' rule for mass deletions to other writes. */
public final class MassDeletions {
  private MassDeletions() {}

  /** {@code resultCount} is the number of RRsets that the zone has after the write. */
  public static boolean needsConfirmation(ChangeCounts counts, long resultCount) {
    long unchangedCount = resultCount - counts.added() - counts.changed();
    return new RRsetCounts(counts.added(), counts.changed(), counts.removed(), unchangedCount)
        .needsConfirmation();
  }
}
