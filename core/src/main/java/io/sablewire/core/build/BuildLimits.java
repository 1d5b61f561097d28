package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.store.Backlog;

/**
 * Bounds on one build.
 *
 * @param maxFullRows a full build of more RRsets or edge keys becomes a sweep
 * @param maxNames changed names beyond this count go to a {@link Backlog}
 * @param stepKeys the keys that one batch of a sweep or a backlog writes
 * @param maxReadBytes the RDATA that one read may hold in memory
 * @param maxPointDeletes a purge of more keys is a range delete. Many small range deletes slow
 *     reads.
 */
public record BuildLimits(
    int maxFullRows, int maxNames, int stepKeys, long maxReadBytes, int maxPointDeletes) {
  public static final BuildLimits DEFAULT = new BuildLimits(20_000, 50_000, 4096, 32L << 20, 128);

  public BuildLimits {
    checkArgument(
        maxFullRows > 0 && maxNames > 0 && stepKeys > 0 && maxReadBytes > 0 && maxPointDeletes > 0,
        "Build limits must be positive: maxFullRows=%s maxNames=%s stepKeys=%s",
        maxFullRows,
        maxNames,
        stepKeys);
  }

  /** Returns limits with an eighth of the names, for a retry after {@link ReadLimitException}. */
  BuildLimits reduceNames() {
    int names = Math.max(1, maxNames / 8);
    return new BuildLimits(
        maxFullRows, names, Math.min(stepKeys, names), maxReadBytes, maxPointDeletes);
  }
}
