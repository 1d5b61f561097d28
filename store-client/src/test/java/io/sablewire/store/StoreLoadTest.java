package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.store.proto.StoreRpc.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreLoadTest {
  private static Site createSite(int cpuPercent, int queryCpuPercent, boolean isReachable) {
    return Site.newBuilder()
        .setIsServing(true)
        .setIsReachable(isReachable)
        .setCpuPercent(cpuPercent)
        .setQueryCpuPercent(queryCpuPercent)
        .build();
  }

  @Test
  void countsTheCpuUsageOfReachableNodesWithManyQueries() {
    Site fewQueries = createSite(100, 24, true);
    Site unreachable = createSite(100, 90, false);
    assertThat(ClusterMonitor.computeLoad(List.of(fewQueries, unreachable)).queryNodeCpuPercent())
        .isEmpty();
    List<Site> sites =
        List.of(fewQueries, unreachable, createSite(70, 25, true), createSite(60, 55, true));
    assertThat(ClusterMonitor.computeLoad(sites).queryNodeCpuPercent()).hasValue(70);
  }
}
