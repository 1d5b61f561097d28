package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.KnownBug;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.Pipeline;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Kafka and every root lose their data, while the builder and the API node keep running. */
class LostRootsTest {
  private static final String OLD_ADDRESS = "198.51.100.1";
  private static final int MAX_PRODUCER_COUNT = 16;
  private static final int LOST_WRITE_COUNT = 50;

  @AutoClose
  private final BuilderFixture fixture =
      new BuilderFixture("--small", "--set=builder:audit-interval-seconds=10000");

  private final TestCluster cluster = fixture.cluster;
  private final TestZone zone = fixture.createZone();

  @Test
  void refillsTheStoreWithoutARestartOfTheBuilder() throws Exception {
    long version = writeAddresses(500);
    long sequence = fixture.readState(zone).sequence();
    emptyNodes("edge-1", "log-1");
    cluster.startNode("log-1");
    KafkaTopics.ensureTopics(cluster.readFile().createKafkaOptions());
    cluster.startNodeWithoutWaiting("edge-1");

    NodeProcess root = new NodeProcess(cluster.getContext("edge-1"));
    assertThat(root.waitUntilReady(Duration.ofSeconds(60))).as("the store is filled").isTrue();
    assertThat(fixture.readState(zone).sequence()).isGreaterThan(sequence);
    fixture.waitUntilInSync(zone, version);
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.9").join());
    assertThat(fixture.queryAddresses(zone, "www")).containsExactly("192.0.2.9");
  }

  @Test
  void servesNothingOlderAfterALossOfRecordsThatNoEdgeNodeHolds() throws Exception {
    assertRecoveryFromLostTail(List.of());
  }

  @Test
  @KnownBug("edge-9")
  void servesNothingOlderAfterALossOfRecordsThatNoRunningNodeHasSeen() throws Exception {
    assertRecoveryFromLostTail(List.of("api-1", "builder-1"));
  }

  @Test
  void recomputesLostRecordsThatOnlyTheDatabaseKnowsOf() throws Exception {
    loseTail(List.of("api-1", "builder-1"));
    cluster.startAll();

    awaitLastAddress();
    assertThat(readSequence()).isGreaterThan(LOST_WRITE_COUNT);
  }

  @Test
  void continuesTheSequencesInANewLogThatOnlyTheDatabaseKnowsToBeNew() throws Exception {
    fixture.store.close();
    writeAddresses(LOST_WRITE_COUNT);
    long sequence = readSequence();
    awaitOutboxScan();
    cluster.killNode("api-1");
    cluster.killNode("builder-1");
    emptyNodes("edge-1", "log-1");
    cluster.startNode("log-1");
    cluster.startNodeWithoutWaiting("edge-1");
    cluster.startNodeWithoutWaiting("builder-1");

    awaitLastAddress();
    assertThat(readSequence()).isGreaterThan(sequence);
  }

  private void assertRecoveryFromLostTail(List<String> restartedNodes) throws Exception {
    long version = loseTail(restartedNodes);

    List<String> firstAddresses =
        awaitCondition()
            .ignoreExceptions()
            .until(() -> fixture.queryAddresses(zone, "www"), list -> !list.isEmpty());
    assertThat(firstAddresses).containsExactly("192.0.2.1");
    cluster.startAll();
    fixture.waitUntilInSync(zone, version);
  }

  /** Returns the last lost version. {@code restartedNodes} are left stopped. */
  private long loseTail(List<String> restartedNodes) throws Exception {
    // This client would report the lost position too.
    fixture.store.close();
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", OLD_ADDRESS).join());
    cluster.stopNode("log-1");
    Path oldDisk = cluster.copyDataDirectory("log-1");
    cluster.startNode("log-1");
    long version = writeAddresses(LOST_WRITE_COUNT);
    if (!restartedNodes.isEmpty()) {
      awaitOutboxScan();
    }
    for (String name : restartedNodes) {
      cluster.killNode(name);
    }

    emptyNodes("edge-1", "log-1");
    cluster.replaceDataDirectory("log-1", oldDisk);
    cluster.startNode("log-1");
    cluster.startNodeWithoutWaiting("edge-1");
    return version;
  }

  @Test
  void appendsTheRecordOfAProducerThatOutlivesItsKafkaCluster() throws Exception {
    try (EdgeLogWriter survivor = openWriter()) {
      survivor.appendBarrier().join();
      cluster.killNode("api-1");
      cluster.killNode("builder-1");
      emptyNodes("edge-1", "log-1");
      cluster.startNode("log-1");
      KafkaTopics.ensureTopics(cluster.readFile().createKafkaOptions());
      long position = 0;
      // One of these would get the survivor's producer id, and use its next sequence number.
      for (int index = 0; index < MAX_PRODUCER_COUNT; index++) {
        try (EdgeLogWriter writer = openWriter()) {
          writer.appendBarrier().join();
          position = writer.appendBarrier().join();
        }
      }

      assertThat(survivor.appendBarrier().join()).isGreaterThan(position);
    }
  }

  private void awaitLastAddress() {
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(fixture.queryAddresses(zone, "www")).containsExactly("192.0.2.1"));
  }

  /** Its client ends with the call, and so reports no lost position later. */
  private long readSequence() {
    try (StoreClient client = fixture.openStoreClient()) {
      return BuilderFixture.readState(client, zone).sequence();
    }
  }

  /** Waits until the outbox has seen every change applied, and so will publish none again. */
  private void awaitOutboxScan() throws SQLException {
    String sql =
        """
        SELECT FROM outbox_cursor
        WHERE cardinality(open_transaction_ids) = 0 AND NOT EXISTS (SELECT FROM outbox_backlog)
          AND NOT EXISTS (SELECT FROM changes WHERE transaction_id >= next_transaction_id::text::xid8)
        """;
    try (Connection connection = fixture.database.getShard(0).getPrimaryConnection()) {
      awaitCondition().until(() -> !Pipeline.queryRows(connection, sql, _ -> true).isEmpty());
    }
  }

  private EdgeLogWriter openWriter() {
    return new KafkaLogWriter(cluster.readFile().createKafkaOptions(), "test", 1, Duration.ZERO);
  }

  /** Returns the last version. */
  private long writeAddresses(int writeCount) {
    long version = 0;
    for (int index = 0; index < writeCount; index++) {
      version = fixture.setAddress(zone, "www", "192.0.2." + index % 2).join();
      fixture.api.waitUntilInSync(zone.id(), version, TestCluster.TIMEOUT);
    }
    return version;
  }

  private void emptyNodes(String... names) throws Exception {
    for (String name : names) {
      cluster.killNode(name);
      cluster.emptyDataDirectory(name);
    }
  }
}
