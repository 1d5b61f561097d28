package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;

import com.google.common.net.HostAndPort;
import io.sablewire.systemtests.harness.BlackholeProxy;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The first API node and the first builder reach the database through a proxy with a delay. */
class DistantPrimaryTest {
  @Test
  void leavesTheShardToTheNodesNearItsPrimary() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--apis=2", "--builders=2")) {
      String url = cluster.readFile().databaseUrls().getFirst();
      HostAndPort address =
          HostAndPort.fromParts(URI.create(url).getHost(), URI.create(url).getPort());
      try (BlackholeProxy proxy = new BlackholeProxy(address)) {
        String proxiedUrl = url.replace(address.toString(), proxy.getAddress().toString());
        cluster.stopNode("api-1");
        cluster.stopNode("builder-1");
        cluster.startAll(
            "--set=api-1:database-url=" + proxiedUrl, "--set=builder-1:database-url=" + proxiedUrl);
        awaitCondition().until(() -> countPartitions(cluster, "builder-1") == 8);

        proxy.setDelay(Duration.ofMillis(20));

        try (EditLoad load = new EditLoad(cluster.readFile())) {
          awaitCondition().until(() -> countPartitions(cluster, "builder-2") == 16);
          // The load is far below --forward-rate.
          awaitCondition()
              .until(() -> cluster.readMetric("sablewire_write_forwarded_total", "api-1") > 0);
          load.assertSavedEditsVisible();
        }

        proxy.setDelay(Duration.ZERO);
        awaitCondition().until(() -> countPartitions(cluster, "builder-1") == 8);
      }
    }
  }

  private static int countPartitions(TestCluster cluster, String builder) {
    return cluster.listSamples("sablewire_builder_partition_lag_events", builder).size();
  }
}
