package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import io.sablewire.systemtests.harness.TestShard;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Cuts the primary's site off from the other two. Clients still reach all three. */
@ExtendWith(InTestNetwork.class)
class SiteLossTest {
  @Test
  void movesClientsAndLeadersToAnotherSite() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--three-sites");
        EditLoad load = new EditLoad(cluster.readFile());
        Admin admin =
            Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      TestShard shard = new TestShard(cluster);
      TestPartitions partitions = new TestPartitions(cluster);
      String lostPrimary = shard.waitForReplicatedPrimary();
      String lostSite = cluster.readFile().findNode(lostPrimary).site();
      Map<Boolean, List<String>> sides =
          cluster.readFile().nodes().stream()
              .collect(
                  partitioningBy(
                      node -> Objects.equals(node.site(), lostSite),
                      mapping(NodeEntry::name, toList())));

      partitions.dropPackets(sides.get(true), sides.get(false));
      partitions.dropPackets(sides.get(false), sides.get(true));

      String lostApi = lostPrimary.replace("database", "api");
      // A probe can also fail by its timeout, before the node has noticed the partition.
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.readLog(lostApi).contains("cannot reach a majority"));
      await().atMost(TIMEOUT).until(() -> !cluster.isNodeReady(lostApi));
      load.waitForMoreSavedEdits();
      partitions.healLinks();

      await().atMost(TIMEOUT).until(() -> cluster.isNodeReady(lostApi));
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                String site = cluster.readFile().findNode(shard.waitForPrimary()).site();
                for (String topic : List.of(KafkaTopics.CHANGES, KafkaTopics.EDGE_LOG)) {
                  assertThat(KafkaTopics.describePartitions(admin, topic))
                      .allSatisfy(
                          info -> assertThat(info.replicas().getFirst().rack()).isEqualTo(site));
                }
              });
      load.assertSavedEditsVisible();
    }
  }
}
