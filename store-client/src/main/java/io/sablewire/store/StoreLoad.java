package io.sablewire.store;

import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.List;

/**
 * The inputs for pacing bulk writes, over the nodes that are reachable and serving.
 *
 * @param commonSiteLag the median lag, or the 90th percentile of the apply lag if that is higher
 * @param compactionDebtBytes the largest amount of pending compaction on a root
 */
public record StoreLoad(Duration maxRootLag, Duration commonSiteLag, long compactionDebtBytes) {
  static StoreLoad computeLoad(List<Site> knownSites) {
    List<Site> sites = knownSites.stream().filter(ClusterMonitor::isAnswering).toList();
    List<Site> rootSites = sites.stream().filter(site -> site.getParent().isEmpty()).toList();
    long[] lagMillis = sites.stream().mapToLong(Site::getLagMillis).sorted().toArray();
    long[] applyLagMillis = sites.stream().mapToLong(Site::getApplyLagMillis).sorted().toArray();
    int lastIndex = sites.size() - 1;
    return new StoreLoad(
        Duration.ofMillis(rootSites.stream().mapToLong(Site::getLagMillis).max().orElse(0)),
        Duration.ofMillis(
            sites.isEmpty()
                ? 0
                : Math.max(lagMillis[lastIndex / 2], applyLagMillis[lastIndex * 9 / 10])),
        rootSites.stream().mapToLong(Site::getCompactionDebtBytes).max().orElse(0));
  }
}
