package io.sablewire.store;

import java.time.Duration;

/**
 * The inputs for pacing bulk writes, over the nodes that are reachable and serving.
 *
 * @param commonSiteLag the median lag, or the 90th percentile of the apply lag if that is higher
 * @param compactionDebtBytes the largest amount of pending compaction on a root
 */
public record StoreLoad(Duration maxRootLag, Duration commonSiteLag, long compactionDebtBytes) {}
