package io.sablewire.store;

import java.time.Duration;

/**
 * The inputs for pacing bulk writes, over the nodes that are reachable and serving.
 *
 * @param compactionDebtBytes the largest amount of pending compaction on a root
 */
public record StoreLoad(
    Duration maxRootLag, Duration medianSiteLag, Duration maxSiteLag, long compactionDebtBytes) {}
