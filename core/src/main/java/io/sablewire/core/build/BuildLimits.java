package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.store.EdgeBatch;

/**
 * Bounds on one build.
 *
 * @param maxFullRows a full build of more RRsets is left to a {@link ZoneStager}. Stored keys
 *     beyond this many are not compared, but deleted as a range.
 * @param maxNames the changed names of the owner, and of all other zones together. Zones that
 *     exceed it are built in full.
 * @param scanRows the RRsets in one page of a {@link ZoneScan}
 * @param maxReadBytes the data that one read may hold in memory, and the writes of a build that is
 *     not {@link BuildMode#LARGE}
 * @param maxBatchBytes the budget of one batch. A build that exceeds it is repeated with fewer
 *     rows, which defers more of it.
 * @param maxPointDeletes a purge of more keys is a range delete. Many small range deletes slow
 *     reads.
 */
public record BuildLimits(
    int maxFullRows,
    int maxNames,
    int scanRows,
    long maxReadBytes,
    long maxBatchBytes,
    int maxPointDeletes) {
  public static final BuildLimits DEFAULT =
      new BuildLimits(20_000, 50_000, 32_768, 4L << 20, EdgeBatch.MAX_BYTES, 128);

  public BuildLimits {
    checkArgument(
        maxFullRows > 0 && maxNames > 0 && scanRows > 0 && maxReadBytes > 0 && maxPointDeletes > 0,
        "Build limits must be positive: maxFullRows=%s maxNames=%s scanRows=%s",
        maxFullRows,
        maxNames,
        scanRows);
    checkArgument(
        maxReadBytes <= maxBatchBytes && maxBatchBytes <= EdgeBatch.MAX_BYTES,
        "Expected maxReadBytes=%s <= maxBatchBytes=%s <= %s",
        maxReadBytes,
        maxBatchBytes,
        EdgeBatch.MAX_BYTES);
  }

  /** Returns the most names that a scan's differences may have without becoming an image. */
  int getMaxDifferences() {
    return Math.min(maxFullRows / 2, maxNames);
  }

  /** Returns the size at which an overlay is folded; from half of it on, a count may decide so. */
  long computeFoldThreshold(long imageNameCount) {
    return Math.max(5L * maxFullRows, imageNameCount / 4);
  }

  BuildLimits limitNames(int nameCount) {
    return new BuildLimits(
        maxFullRows,
        Math.min(maxNames, nameCount),
        scanRows,
        maxReadBytes,
        maxBatchBytes,
        maxPointDeletes);
  }

  /** Returns limits with an eighth of the rows, for a retry after a byte limit was exceeded. */
  BuildLimits reduceRows() {
    int names = Math.max(1, maxNames / 8);
    return new BuildLimits(
        Math.max(1, maxFullRows / 8),
        names,
        scanRows,
        maxReadBytes,
        maxBatchBytes,
        maxPointDeletes);
  }
}
