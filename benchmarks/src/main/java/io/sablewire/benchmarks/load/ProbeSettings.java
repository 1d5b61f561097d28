package io.sablewire.benchmarks.load;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/**
 * How changes are observed.
 *
 * @param pollInterval the shortest time between two polls of one change
 * @param maxTimedRate the most changes per second of one Poisson stream that are polled
 * @param visibilityTimeout a change that is not visible after this time has infinite latency
 * @param isFreshData whether this run seeded the zones, so that every initial value is known
 * @param subtractsNetworkDelay whether each node's one-way delay is subtracted from its latency
 * @param probePort the port of the {@link SiteProbe} on each node's host, or 0 to poll directly
 */
public record ProbeSettings(
    List<InetSocketAddress> nodes,
    Duration pollInterval,
    int maxTimedRate,
    Duration visibilityTimeout,
    boolean isFreshData,
    boolean subtractsNetworkDelay,
    int probePort) {}
