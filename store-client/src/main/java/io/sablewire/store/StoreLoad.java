package io.sablewire.store;

import java.time.Duration;
import java.util.Optional;

/**
 * The inputs for pacing bulk writes, over the nodes that are reachable and serving.
 *
 * @param relayQueueDelay the 90th percentile over the nodes below the roots, if there are any
 * @param compactionDebtBytes the largest amount of pending compaction on a root
 */
public record StoreLoad(
    Duration maxRootLag,
    Duration maxSiteLag,
    Optional<Duration> relayQueueDelay,
    long compactionDebtBytes) {}
