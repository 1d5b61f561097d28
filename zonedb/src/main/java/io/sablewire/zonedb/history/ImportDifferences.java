package io.sablewire.zonedb.history;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a new generation differs from the zone that it replaces, for the history. The write that
 * switches to it compares the names again that were edited after {@code comparedVersion}.
 *
 * @param comparedVersion a version of the domain that every read of the comparison included
 * @param rrsets in any order; null if there are too many to list
 * @param revertedVersion the version whose records a revert has loaded, or 0 for a zone file
 */
public record ImportDifferences(
    long comparedVersion,
    @Nullable List<RRsetChange> rrsets,
    ChangeCounts counts,
    long revertedVersion) {
  public static final int MAX_LISTED_RRSET_COUNT = 10_000;
  public static final long MAX_LISTED_BYTES = 8 << 20;

  public ImportDifferences withRevertedVersion(long version) {
    return new ImportDifferences(comparedVersion, rrsets, counts, version);
  }

  /** Returns whether the history lists {@code rrsets}, and does not only count them. */
  public static boolean canList(List<RRsetChange> rrsets) {
    return rrsets.size() <= MAX_LISTED_RRSET_COUNT
        && rrsets.stream().mapToLong(RRsetChange::estimateBytes).sum() <= MAX_LISTED_BYTES;
  }

  /** Keeps the differences of one comparison until they are too many. Thread-safe. */
  public static final class Collector {
    private final List<RRsetChange> rrsets = new ArrayList<>();
    private long byteCount;
    private volatile boolean isFull;

    /** Returns whether further differences are ignored, so that the caller need only count them. */
    public boolean isFull() {
      return isFull;
    }

    public synchronized void addChange(RRsetChange change) {
      byteCount += change.estimateBytes();
      isFull |= rrsets.size() == MAX_LISTED_RRSET_COUNT || byteCount > MAX_LISTED_BYTES;
      if (isFull) {
        rrsets.clear();
      } else {
        rrsets.add(change);
      }
    }

    public synchronized ImportDifferences finish(long comparedVersion, ChangeCounts counts) {
      return new ImportDifferences(comparedVersion, isFull ? null : List.copyOf(rrsets), counts, 0);
    }
  }
}
