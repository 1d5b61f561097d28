package io.sablewire.systemtests.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.KnownBug;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Kafka and every root lose their data, while the builder and the API node keep running. */
class LostRootsTest {
  @AutoClose private final BuilderFixture fixture = new BuilderFixture("--small");

  @Test
  @KnownBug("edge-8")
  void refillsTheStoreWithoutARestartOfTheBuilder() throws Exception {
    TestZone zone = fixture.createZone();
    for (int index = 0; index < 500; index++) {
      fixture.api.waitUntilInSync(
          zone.id(),
          fixture.setAddress(zone, "www", "192.0.2." + index % 2).join(),
          TestCluster.TIMEOUT);
    }
    for (String node : List.of("edge-1", "log-1")) {
      fixture.cluster.killNode(node);
      fixture.cluster.emptyDataDirectory(node);
    }
    fixture.cluster.startNode("log-1");
    KafkaTopics.ensureTopics(fixture.cluster.readFile().createKafkaOptions());
    fixture.cluster.startNodeWithoutWaiting("edge-1");

    NodeProcess root = new NodeProcess(fixture.cluster.getContext("edge-1"));
    assertThat(root.waitUntilReady(Duration.ofSeconds(60))).as("the store is filled").isTrue();
  }
}
