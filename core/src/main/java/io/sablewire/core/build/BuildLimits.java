package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.SplitBuild;

/**
 * Bounds on one build.
 *
 * @param maxFullRows a full build of more RRsets becomes a sweep. Stored keys beyond this many are
 *     not compared, but deleted as a range.
 * @param maxNames the changed names of the owner, and of all other zones together. Zones that
 *     exceed it go to a {@link SplitBuild}.
 * @param stepKeys the keys that one batch of a sweep or a split build writes
 * @param maxReadBytes the data that one read may hold in memory, and the writes of a build that is
 *     not {@link BuildMode#LARGE}
 * @param maxBatchBytes the budget of one batch. A build that exceeds it is repeated with fewer
 *     rows, and a sweep or a split build writes the rest.
 * @param maxPointDeletes a purge of more keys is a range delete. Many small range deletes slow
 *     reads.
 */
public record BuildLimits(
    int maxFullRows,
    int maxNames,
    int stepKeys,
    long maxReadBytes,
    long maxBatchBytes,
    int maxPointDeletes) {
  public static final BuildLimits DEFAULT =
      new BuildLimits(20_000, 50_000, 4096, 4L << 20, EdgeBatch.MAX_BYTES, 128);

  public BuildLimits {
    checkArgument(
        maxFullRows > 0 && maxNames > 0 && stepKeys > 0 && maxReadBytes > 0 && maxPointDeletes > 0,
        "Build limits must be positive: maxFullRows=%s maxNames=%s stepKeys=%s",
        maxFullRows,
        maxNames,
        stepKeys);
    checkArgument(
        maxReadBytes <= maxBatchBytes && maxBatchBytes <= EdgeBatch.MAX_BYTES,
        "Expected maxReadBytes=%s <= maxBatchBytes=%s <= %s",
        maxReadBytes,
        maxBatchBytes,
        EdgeBatch.MAX_BYTES);
  }

  BuildLimits limitNames(int nameCount) {
    return new BuildLimits(
        maxFullRows,
        Math.min(maxNames, nameCount),
        stepKeys,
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
        Math.min(stepKeys, names),
        maxReadBytes,
        maxBatchBytes,
        maxPointDeletes);
  }
}
