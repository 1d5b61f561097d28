package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Token;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.TestBatches;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A root that has lost Kafka, but not the other root. */
@ExtendWith(InTestNetwork.class)
class CutOffRootTest {
  private static final String CHILD_COUNT = "sablewire_edge_children";

  @Test
  void bootstrapsAgainAfterAQuarantineDuringPeerReads() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--small", "--edges=2", "--set=edge:digest-interval-seconds=1")) {
      try (EdgeLogWriter writer =
          new KafkaLogWriter(cluster.readFile().createKafkaOptions(), "test", 1, Duration.ZERO)) {
        cluster.killNode("builder-1");
        long position =
            writer
                .append(
                    List.of(
                        TestBatches.createBatch("a.test", 1, TestBatches.createPuts(1, 400, 1000))))
                .join();
        await()
            .atMost(TIMEOUT)
            .until(() -> cluster.readMetric("sablewire_edge_position", "edge-2") >= position);
      }
      // A clean stop flushes the keys to a table file.
      cluster.stopNode("edge-2");
      cluster.startNode("edge-2");
      TestPartitions partitions = new TestPartitions(cluster);
      partitions.cutLinks("edge-2", List.of("log-1"));
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.readLog("edge-2").contains("reading other roots"));

      Path table =
          Iterables.find(
              MoreFiles.listFiles(cluster.getDataDirectory("edge-2").resolve("replica")),
              file -> file.toString().endsWith(".sst") && file.toFile().length() > 400_000);
      try (FileChannel file = FileChannel.open(table, StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.allocate(16), 200_000);
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.readLog("edge-2").contains("Discarding the replica"));
      partitions.healLinks();

      await().atMost(TIMEOUT).until(() -> cluster.isNodeReady("edge-2"));
    }
  }

  @Test
  void isCountedByAClientOfAnotherRootThatItHasNeverReached() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--edges=2")) {
      cluster.killNode("edge-1");
      cluster.killNode("edge-2");
      new TestPartitions(cluster).cutLinks("edge-1", List.of("edge-2"));
      cluster.startNode("edge-1");
      cluster.startNode("edge-2");

      try (StoreClient client =
          new StoreClient(
              List.of(HostAndPort.fromString(cluster.readFile().storeAddresses().getFirst())),
              new StoreTransport(new Token(cluster.readFile().clusterToken()), null))) {
        await()
            .atMost(TIMEOUT)
            .until(() -> client.awaitPosition(1, Duration.ZERO).join().inSyncCount() == 2);
      }
    }
  }

  @Test
  void losesItsRelayWhenItStallsWithoutKnowingIt() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--edges=3", "--root-edges=2")) {
      List<String> roots = List.of("edge-1", "edge-2");
      roots = cluster.readMetric(CHILD_COUNT, "edge-1") == 1 ? roots : roots.reversed();
      new TestPartitions(cluster)
          .cutLinks(roots.getFirst(), List.of("log-1", "api-1", "builder-1", roots.getLast()));

      try (EditLoad load = new EditLoad(cluster.readFile())) {
        load.waitForMoreSavedEdits();
        load.assertSavedEditsVisible(List.of(cluster.readFile().findNode("edge-3")));
      }
    }
  }

  @Test
  void readsAnotherRootAndLosesItsRelayUntilKafkaReturns() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--small", "--tls", "--edges=3", "--root-edges=2")) {
      List<String> roots = List.of("edge-1", "edge-2");
      roots = cluster.readMetric(CHILD_COUNT, "edge-1") == 1 ? roots : roots.reversed();
      String root = roots.getFirst();
      TestPartitions partitions = new TestPartitions(cluster);
      try (EditLoad load = new EditLoad(cluster.readFile())) {
        partitions.cutLinks(root, List.of("log-1"));
        await().atMost(TIMEOUT).until(() -> cluster.readMetric(CHILD_COUNT, root) == 0);
        load.waitForMoreSavedEdits();
        load.assertSavedEditsVisible();
      }

      partitions.healLinks();
      cluster.killNode(roots.getLast());
      try (EditLoad load = new EditLoad(cluster.readFile())) {
        load.assertSavedEditsVisible(
            List.of(cluster.readFile().findNode(root), cluster.readFile().findNode("edge-3")));
      }
    }
  }
}
