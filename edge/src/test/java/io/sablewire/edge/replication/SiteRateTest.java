package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The site lists that a root sends to its store clients. */
final class SiteRateTest {
  @Test
  void omitsSitesFromHeartbeatsUnlessTheCountChanges(@TempDir Path directory) {
    try (EdgeStore store = new EdgeStore(directory, new RocksSettings(64 << 20, 1 << 20, true))) {
      EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
      NodeStatus status =
          new NodeStatus(
              "root",
              HostAndPort.fromString("root:1"),
              true,
              store,
              new CpuMeter(() -> 0),
              metrics);
      Subtree subtree = new Subtree(status, 16, metrics);
      Subtree.Child child = new Subtree.Child("site-0", () -> {});
      assertThat(subtree.tryAddChild(child, 0)).isTrue();
      subtree.recordReport(child, createReport(300), 0);
      List<Integer> limitedCounts = new ArrayList<>();
      List<Integer> unlimitedCounts = new ArrayList<>();
      subtree
          .addWatcher(report -> limitedCounts.add(report.getSitesCount()), Duration.ZERO)
          .limitSiteRate(100);
      subtree.addWatcher(report -> unlimitedCounts.add(report.getSitesCount()), Duration.ZERO);

      subtree.sendHeartbeats();
      subtree.recordReport(child, createReport(301), 0);
      subtree.sendHeartbeats();

      assertThat(limitedCounts).containsExactly(301, 0, 302, 0);
      assertThat(unlimitedCounts).containsExactly(301, 301, 302, 302);
    }
  }

  private static Report createReport(int siteCount) {
    Report.Builder report = Report.newBuilder().setServingCount(siteCount);
    for (int index = 0; index < siteCount; index++) {
      report.addSites(Site.newBuilder().setName("site-" + index));
    }
    return report.build();
  }
}
