package io.sablewire.store;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The inputs for pacing bulk writes, over the nodes that are reachable and serving.
 *
 * @param commonSiteLag the median lag, or the 90th percentile of the apply lag if that is higher
 * @param relayApplyLag the largest apply lag below the roots, if there are such nodes. Link delays
 *     and nodes that have fallen far behind are omitted: those nodes get priority batches
 * @param compactionDebtBytes the largest amount of pending compaction on a root
 * @param queryNodeCpuPercent the highest CPU usage among the nodes that spend at least a quarter of
 *     their cores on queries, if there are any
 */
public record StoreLoad(
    Duration maxRootLag,
    Duration commonSiteLag,
    Optional<Duration> relayApplyLag,
    long compactionDebtBytes,
    OptionalInt queryNodeCpuPercent) {}
