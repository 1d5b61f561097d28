package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.sablewire.cli.SablewireCommand;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import io.sablewire.runtime.Timeouts;
import io.sablewire.systemtests.harness.BlackholeProxy;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second builder reaches the database and the root through proxies that can go silent. */
class BuilderHandoverTest {
  private static final int SHARE = 8;
  private static TestCluster cluster;
  private static BlackholeProxy databaseProxy;
  private static BlackholeProxy storeProxy;
  private static Process proxiedBuilder;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("--small", "--tls", "--builders=2");
    cluster.stopNode("builder-2");
    ClusterFile file = cluster.readFile();
    String databaseUrl = file.databaseUrls().getFirst();
    URI uri = URI.create(databaseUrl);
    HostAndPort databaseAddress = HostAndPort.fromParts(uri.getHost(), uri.getPort());
    databaseProxy = new BlackholeProxy(databaseAddress);
    storeProxy = new BlackholeProxy(HostAndPort.fromString(file.storeAddresses().getFirst()));
    List<String> arguments =
        List.of(
            "builder",
            "--config=" + cluster.getContext("builder-2").resolveFile("node.conf"),
            "--database-url="
                + databaseUrl.replace(
                    databaseAddress.toString(), databaseProxy.getAddress().toString()),
            "--store-addresses=" + storeProxy.getAddress());
    // Both builders need the same timeouts to notice a shared outage at the same time.
    int timeoutFactor = cluster.getContext("builder-2").computeTimeoutFactor();
    List<String> java =
        Installation.createJavaCommand(
            List.of("-D" + Timeouts.FACTOR_PROPERTY + "=" + timeoutFactor),
            SablewireCommand.class.getName());
    proxiedBuilder =
        new ProcessBuilder(Commands.concatenate(java, arguments))
            .redirectErrorStream(true)
            .redirectOutput(cluster.getContext("builder-2").getLogFile().toFile())
            .start();
  }

  @BeforeEach
  void waitUntilBalanced() {
    awaitCondition()
        .ignoreExceptions()
        .until(
            () -> countPartitions("builder-1") == SHARE && countPartitions("builder-2") == SHARE);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (var _ = cluster;
        var _ = databaseProxy;
        var _ = storeProxy) {
      proxiedBuilder.destroyForcibly().waitFor();
    }
  }

  @Test
  void handsOverWhileTheDatabaseIsSilent() throws Exception {
    assertHandover(databaseProxy);
  }

  @Test
  void handsOverWhileTheRootIsSilent() throws Exception {
    assertHandover(storeProxy);
  }

  @Test
  void keepsItsPartitionsWhileNoBuilderReachesTheRoot() throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      cluster.pauseNode("edge-1");
      try {
        for (String builder : List.of("builder-1", "builder-2")) {
          awaitCondition()
              .until(() -> cluster.readMetric("sablewire_builder_stalled_partitions", builder) > 0);
        }
        load.waitForMoreSavedEdits();
        load.waitForMoreSavedEdits();
        assertThat(List.of(countPartitions("builder-1"), countPartitions("builder-2")))
            .containsExactly(SHARE, SHARE);
      } finally {
        cluster.resumeNode("edge-1");
      }
      load.assertSavedEditsVisible();
    }
  }

  private static void assertHandover(BlackholeProxy proxy) throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      proxy.pauseForwarding();
      awaitCondition().until(() -> countPartitions("builder-1") == 2 * SHARE);
      load.assertSavedEditsVisible();
    } finally {
      proxy.resumeForwarding();
    }
    awaitCondition().until(() -> countPartitions("builder-2") == SHARE);
  }

  private static int countPartitions(String builder) {
    return cluster.listSamples("sablewire_builder_partition_lag_events", builder).size();
  }
}
