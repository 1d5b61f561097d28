package io.sablewire.systemtests;

import static io.sablewire.store.TestBatches.createBatch;
import static io.sablewire.store.TestBatches.createPuts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.Mutation;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.Secret;
import io.sablewire.runtime.Token;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.ImageUpload;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.SyncStatus;
import io.sablewire.store.image.ImageWriter;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Images on two roots and two relays, as processes. The test uploads the files and writes the edge
 * log itself, so that it decides when a zone switches.
 */
final class ImageTreeTest {
  private static final int EDGE_COUNT = 4;
  private static final String RELAY = "edge-4";
  private static final SyncStatus IN_SYNC = new SyncStatus(true, EDGE_COUNT, EDGE_COUNT, 0);
  private static final int NAME_COUNT = 300_000;
  private static final int VALUE_BYTES = 80;

  private static TestCluster cluster;
  private static EdgeLogWriter writer;
  private static StoreClient store;
  private static long zoneCount;

  /** A zone that owns its domain. */
  private static final class Zone {
    final long id = ++zoneCount;
    final String name = "zone-" + id + ".test";
    final DnsName domain = DnsName.parse(name);
    final List<Mutation> names = createPuts(id, NAME_COUNT, VALUE_BYTES);
    long batchCount;

    Zone() {
      appendPut(new KeyValue(EdgeKeys.getDomainKey(domain), new DomainValue(id, false).encode()));
    }

    long appendPut(KeyValue entry) {
      List<Mutation> put = List.of(new Mutation.Put(entry.key(), entry.value()));
      return writer.append(List.of(createBatch(name, ++batchCount, put))).join();
    }

    ImageFile writeImage(OutputStream output, IntPredicate isEdited) {
      ImageWriter image = new ImageWriter(output);
      for (int index = 0; index < NAME_COUNT; index++) {
        Mutation.Put put = (Mutation.Put) names.get(isEdited.test(index) ? 0 : index);
        image.addName(EdgeKeys.decodeName(names.get(index).key()).bytes(), put.value());
      }
      return image.finish();
    }

    ImagePointer uploadImage(boolean isLive, IntPredicate isEdited) {
      Token token =
          new Token(Secret.APPEND_TOKEN.readValue(cluster.getContext("edge-1").getDirectory()));
      try (ImageUpload upload = store.createUploader(token).startUpload()) {
        ImageFile file = writeImage(upload, isEdited);
        upload.commit(file);
        return new ImagePointer(domain, id, batchCount, file, isLive);
      }
    }

    Bytes readFirstValue(StoreClient client, long position) {
      StoreReader.RangeQuery range = new StoreReader.RangeQuery(EdgeKeys.getZoneRange(id), 1);
      StoreReader.Query query =
          new StoreReader.Query(position, List.of(), List.of(), List.of(range));
      return client.read(query).pages().getFirst().entries().getFirst().value();
    }

    void assertReadableOnEveryNode(long position) {
      for (ClusterFile.NodeEntry node : cluster.readFile().findNodes(Role.EDGE)) {
        try (StoreClient client = createClient(List.of(node.storeAddress()))) {
          assertThat(readFirstValue(client, position))
              .as(node.name())
              .isEqualTo(((Mutation.Put) names.getFirst()).value());
        }
      }
    }

    SyncStatus getStatus(long position) {
      return store.awaitPosition(domain, position, Duration.ofMillis(300)).join();
    }

    void waitUntilInSync(long position) {
      awaitCondition().until(() -> getStatus(position), IN_SYNC::equals);
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "--small", "--edges=" + EDGE_COUNT, "--root-edges=2", "--set=edge:max-children=1");
    for (String name : List.of("builder-1", "api-1", "database-1")) {
      cluster.killNode(name);
    }
    writer = new KafkaLogWriter(cluster.readFile().createKafkaOptions(), "test", 1, Duration.ZERO);
    store = createClient(cluster.readFile().storeAddresses());
    awaitCondition().until(() -> store.awaitPosition(0, Duration.ZERO).join(), IN_SYNC::equals);
  }

  @AfterAll
  static void stopCluster() {
    store.close();
    writer.close();
    cluster.close();
  }

  @Test
  void stagesAPatchedImageOnEveryNodeAndGivesAnEmptyRelayAllImages() throws Exception {
    Zone zone = new Zone();
    ImagePointer live = zone.uploadImage(true, _ -> false);
    zone.waitUntilInSync(zone.appendPut(live.encode()));
    long bytesBefore = readReceivedBytes();

    ImagePointer staged = zone.uploadImage(false, index -> index % 100 == 50);
    long position = zone.appendPut(staged.encode());

    waitForAvailability(staged, position, EDGE_COUNT);
    assertThat(readReceivedBytes() - bytesBefore).isBetween(1L, staged.file().sizeBytes() / 50);

    cluster.killNode(RELAY);
    cluster.emptyDataDirectory(RELAY);
    cluster.startNode(RELAY);

    zone.assertReadableOnEveryNode(position);
    waitForAvailability(staged, position, EDGE_COUNT);
    assertThat(readReceivedBytes()).isGreaterThan(live.file().sizeBytes());
  }

  @Test
  void holdsUpOnlyTheDomainWhoseImageARelayCannotStore() throws Exception {
    Zone zone = new Zone();
    Zone neighbor = new Zone();
    long oldPosition = neighbor.appendPut(createNameEntry(neighbor));
    zone.waitUntilInSync(oldPosition);
    ImagePointer pointer = zone.uploadImage(true, _ -> false);
    long position;
    setFileSizeLimit(String.valueOf(pointer.file().sizeBytes() - 1));
    try {
      position = zone.appendPut(pointer.encode());
      waitForAvailability(pointer, position, EDGE_COUNT - 1);

      long laterPosition = neighbor.appendPut(createNameEntry(neighbor));
      neighbor.waitUntilInSync(laterPosition);
      assertThat(zone.getStatus(oldPosition)).isEqualTo(IN_SYNC);
      assertThat(zone.getStatus(position).isInSync()).isFalse();
      assertThat(store.awaitPosition(position, Duration.ZERO).join().isInSync()).isFalse();
      assertThat(cluster.isNodeReady(RELAY)).as("ready with a pin").isTrue();
      awaitCondition().until(() -> cluster.readLog(RELAY).contains("Cannot fetch the image"));
    } finally {
      setFileSizeLimit("unlimited");
    }

    zone.waitUntilInSync(position);
    zone.assertReadableOnEveryNode(position);
  }

  @Test
  void reportsAnImageThatNoNodeHasUntilItIsUploadedAgain() throws Exception {
    Zone zone = new Zone();
    ImageFile file = zone.writeImage(OutputStream.nullOutputStream(), _ -> false);
    ImagePointer pointer = new ImagePointer(zone.domain, zone.id, -5, file, true);

    long position = zone.appendPut(pointer.encode());

    awaitCondition().until(store::listLostImages, List.of(pointer)::equals);
    assertThat(store.getAvailability(pointer, position).isLost()).isTrue();
    assertThatThrownBy(() -> zone.readFirstValue(store, position))
        .isInstanceOf(MissingImageException.class);

    // A restart ends the pin.
    cluster.stopNode(RELAY);
    cluster.startNodeWithoutWaiting(RELAY);
    Zone neighbor = new Zone();
    neighbor.waitUntilInSync(neighbor.appendPut(createNameEntry(neighbor)));
    assertThat(cluster.isNodeReady(RELAY)).isFalse();
    assertThat(zone.getStatus(position - 1).isInSync()).isFalse();

    assertThat(zone.uploadImage(true, _ -> false).file()).isEqualTo(file);

    zone.waitUntilInSync(position);
    assertThat(cluster.isNodeReady(RELAY)).isTrue();
    awaitCondition().until(store::listLostImages, List::isEmpty);
  }

  private static KeyValue createNameEntry(Zone zone) {
    Mutation.Put put = (Mutation.Put) zone.names.getFirst();
    return new KeyValue(put.key(), put.value());
  }

  private static void waitForAvailability(ImagePointer pointer, long position, int completeCount) {
    awaitCondition()
        .until(
            () -> store.getAvailability(pointer, position),
            availability ->
                availability.servingCount() == EDGE_COUNT
                    && availability.completeCount() == completeCount
                    && !availability.isLost());
  }

  private static void setFileSizeLimit(String limit) throws Exception {
    String pid = "--pid=" + cluster.readFile().findNode(RELAY).pid();
    CommandResult.runProgram(List.of("prlimit", pid, "--fsize=" + limit + ":"), "").requireOutput();
  }

  private static long readReceivedBytes() {
    return cluster.readMetric("sablewire_edge_image_bytes_received_total ", RELAY);
  }

  private static ConditionFactory awaitCondition() {
    return await().atMost(TestCluster.TIMEOUT).pollDelay(Duration.ZERO);
  }

  private static StoreClient createClient(List<String> addresses) {
    return new StoreClient(
        Lists.transform(addresses, HostAndPort::fromString),
        new StoreTransport(new Token(cluster.readFile().clusterToken()), null));
  }
}
