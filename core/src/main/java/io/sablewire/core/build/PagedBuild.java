package io.sablewire.core.build;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.store.EdgeBatch;
import java.util.List;

/**
 * Diffs the zones of one domain in reads of bounded size. All zones share one budget of writes, so
 * the build's memory grows with neither their number nor their size.
 */
final class PagedBuild {
  /** The full builds of one batch together read this many times the limits of one. */
  private static final int READ_BUDGET_FACTOR = 4;

  private static final int MAX_NAMES_PER_READ = 8192;

  private final ZoneSnapshot snapshot;
  private final StoredValues stored;
  private final boolean isLarge;
  private final long maxReadBytes;
  private final long maxMutationBytes;
  private long mutationBytes;
  private long remainingRows;
  private long remainingReadBytes;

  PagedBuild(
      ZoneSnapshot snapshot,
      StoredValues stored,
      BuildLimits limits,
      BuildMode mode,
      int zoneCount) {
    this.snapshot = snapshot;
    this.stored = stored;
    isLarge = mode == BuildMode.LARGE;
    maxReadBytes = limits.maxReadBytes();
    maxMutationBytes =
        isLarge
            ? limits.maxBatchBytes() - (long) zoneCount * EdgeBatch.MAX_ZONE_OVERHEAD_BYTES
            : maxReadBytes;
    remainingRows = (long) READ_BUDGET_FACTOR * limits.maxFullRows();
    remainingReadBytes = READ_BUDGET_FACTOR * limits.maxBatchBytes();
  }

  /**
   * Builds the whole zone, or defers its build if it exceeds {@code maxRows} or a full batch.
   *
   * @throws BatchLimitException if only a {@link BuildMode#LARGE} build can tell
   */
  void buildWholeZone(ZoneBuild zone, int maxRows) {
    ZoneComparison comparison = new ZoneComparison(zone, maxRows);
    // The estimate is the zone's size at its import. A zone that has shrunk since costs a scan.
    boolean fitsBatch =
        remainingRows > 0
            && remainingReadBytes > 0
            && snapshot.estimateRowCount(zone.getZone().generation()) <= 2L * maxRows;
    while (fitsBatch && !comparison.isComplete()) {
      if (comparison.needsRows()) {
        comparison.addRows(
            snapshot.readRanges(List.of(comparison.createRowQuery()), maxReadBytes).getFirst());
      } else {
        comparison.addStoredKeys(
            stored.readPages(List.of(comparison.createStoreQuery()), false).getFirst());
        comparison.deleteExcessKeys();
      }
      long totalBytes = mutationBytes + comparison.getMutationBytes();
      if (!isLarge && !comparison.isOversized()) {
        checkBudget(totalBytes);
      }
      fitsBatch =
          !comparison.isOversized()
              && totalBytes <= maxMutationBytes
              && comparison.getReadBytes() <= remainingReadBytes;
    }
    remainingRows -= comparison.getRowCount();
    remainingReadBytes -= comparison.getReadBytes();
    if (fitsBatch) {
      mutationBytes += comparison.getMutationBytes();
      zone.completeFullBuild(comparison);
    } else {
      zone.deferFullBuild();
    }
  }

  /**
   * Diffs the zone's listed names.
   *
   * @throws BatchLimitException if their writes exceed the budget
   */
  void diffNames(ZoneBuild zone) {
    List<NameKey> remaining = zone.getNamesToRead().stream().sorted().toList();
    int pageSize = MAX_NAMES_PER_READ;
    int successCount = 0;
    while (!remaining.isEmpty()) {
      List<NameKey> names = remaining.subList(0, Math.min(pageSize, remaining.size()));
      try {
        diffPage(zone, names);
        remaining = remaining.subList(names.size(), remaining.size());
        // A refused read is wasted, so the page grows only after several reads that fit.
        if (++successCount % 4 == 0) {
          pageSize = Math.min(MAX_NAMES_PER_READ, 2 * pageSize);
        }
      } catch (ReadLimitException e) {
        if (names.size() == 1) {
          throw e;
        }
        pageSize = names.size() / 2;
      }
    }
  }

  private void diffPage(ZoneBuild zone, List<NameKey> names) {
    ZoneSnapshot.NameQuery query = new ZoneSnapshot.NameQuery(zone.getZone().generation(), names);
    List<NameRecords> records = snapshot.readNames(List.of(query), maxReadBytes).getFirst();
    List<Bytes> keys = zone.listKeysToRead(names);
    stored.startReadingMissing(keys).run();
    mutationBytes += zone.diffNames(names, records, stored);
    stored.releaseValues(keys);
    checkBudget(mutationBytes);
  }

  private void checkBudget(long sizeBytes) {
    if (sizeBytes > maxMutationBytes) {
      throw new BatchLimitException(sizeBytes, maxMutationBytes);
    }
  }
}
