package io.sablewire.systemtests;

import static io.sablewire.store.TestBatches.createBatch;
import static io.sablewire.store.TestBatches.createKey;
import static io.sablewire.store.TestBatches.createPuts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Token;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.SyncStatus;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;

/**
 * Two roots and three relays, as processes, with one child each. The test writes the edge log
 * itself, so that it knows every key that each node must hold.
 */
final class EdgeTreeTest {
  private static final int EDGE_COUNT = 5;
  private static final String ROOT = "edge-2";
  private static final String RELAY = "edge-5";
  private static final SortedMap<Bytes, Bytes> EXPECTED_KEYS = new TreeMap<>();

  private static TestCluster cluster;
  private static EdgeLogWriter writer;
  private static StoreClient store;
  private static long zoneCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "--small",
            "--edges=" + EDGE_COUNT,
            "--root-edges=2",
            "--set=edge:max-children=1",
            "--set=edge:digest-interval-seconds=1");
    for (String name : List.of("builder-1", "api-1", "database-1")) {
      cluster.killNode(name);
    }
    writer = new KafkaLogWriter(cluster.readFile().createKafkaOptions(), "test", 1, Duration.ZERO);
    store = createClient(cluster.readFile().storeAddresses());
  }

  @AfterAll
  static void stopCluster() {
    store.close();
    writer.close();
    cluster.close();
  }

  @BeforeEach
  @AfterEach
  void assertAllNodesHoldTheExpectedKeys() {
    long position = appendZone(10);
    waitForSyncStatus(position, EDGE_COUNT);
    List<KeyValue> expected =
        EXPECTED_KEYS.entrySet().stream()
            .map(entry -> new KeyValue(entry.getKey(), entry.getValue()))
            .toList();
    for (ClusterFile.NodeEntry node : cluster.readFile().findNodes(Role.EDGE)) {
      try (StoreClient client = createClient(List.of(node.storeAddress()))) {
        assertThat(readZoneKeys(client, position)).as(node.name()).isEqualTo(expected);
      }
    }
  }

  private static List<KeyValue> readZoneKeys(StoreClient client, long minPosition) {
    List<KeyValue> entries = new ArrayList<>();
    for (KeyRange range = EdgeKeys.ALL_ZONE_KEYS; range.contains(range.from()); ) {
      List<StoreReader.RangeQuery> ranges = List.of(new StoreReader.RangeQuery(range, 20_000));
      StoreReader.Page page =
          client
              .read(new StoreReader.Query(minPosition, List.of(), List.of(), ranges))
              .pages()
              .getFirst();
      entries.addAll(page.entries());
      range = new KeyRange(page.next(), range.to());
    }
    return entries;
  }

  @Test
  void relaysASpanningBatchAndSkipsAForeignRecord() throws Exception {
    long keysBefore = readMetric(RELAY, "keys_written_total");
    try (var producer =
        new KafkaProducer<byte[], byte[]>(
            cluster.readFile().createKafkaOptions().createProducerProperties("foreign"))) {
      producer
          .send(new ProducerRecord<>(KafkaTopics.EDGE_LOG, "not a frame".getBytes(UTF_8)))
          .get();
    }
    waitForSyncStatus(appendZone(25_000), EDGE_COUNT);
    awaitCondition().until(() -> readMetric(RELAY, "keys_written_total") == keysBefore + 25_000);
  }

  /** Like an exhausted quota, a file size limit fails writes with another error than ENOSPC. */
  @Test
  void keepsAnsweringWhileItsDiskRefusesWrites() throws Exception {
    setFileSizeLimit(RELAY, "4096");
    try {
      // The zones exceed the write buffers of the replica and the frame cache.
      for (int index = 0; index < 8; index++) {
        long position = appendZone(25_000);
        store.read(StoreReader.Query.ofDomains(position, List.of()));
      }
      await()
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.isNodeReady(RELAY));
      // It stays behind the other nodes, and so leaves the load balancer. It still answers.
      awaitCondition().until(() -> !cluster.isNodeReady(RELAY));
      assertThat(readMetric(RELAY, "stale")).isOne();
      assertThat(
              cluster.sendAdminRequest(RELAY, ApiRequest.get("/v1/domains/zone-1.test")).status())
          .isEqualTo(200);
    } finally {
      setFileSizeLimit(RELAY, "unlimited");
    }
    awaitCondition().until(() -> cluster.isNodeReady(RELAY));
  }

  private static void setFileSizeLimit(String node, String limit) throws Exception {
    String pid = "--pid=" + cluster.readFile().findNode(node).pid();
    CommandResult.runProgram(List.of("prlimit", pid, "--fsize=" + limit + ":"), "").requireOutput();
  }

  @Test
  void reportsANameConflictOnEveryRoot() {
    StoreTransport transport =
        new StoreTransport(new Token(cluster.readFile().clusterToken()), null);
    ProbeRequest request =
        ProbeRequest.newBuilder()
            .setName(RELAY)
            .setAddress("other:1")
            .setListsVacancies(true)
            .build();
    for (String root : cluster.readFile().storeAddresses()) {
      ManagedChannel channel = transport.openChannel(HostAndPort.fromString(root));
      try {
        awaitCondition()
            .until(
                () ->
                    ReplicationGrpc.newBlockingStub(channel).probe(request).getConflictingAddress(),
                findSite(RELAY).getAddress()::equals);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  @Test
  void replacesAFrozenParent() throws Exception {
    String parent = findRelayWithChild();
    cluster.pauseNode(parent);
    waitForSyncStatus(appendZone(10), EDGE_COUNT - 1);
    awaitCondition().until(() -> !findSite(parent).getIsReachable());
    cluster.resumeNode(parent);
  }

  @Test
  void bootstrapsEmptyRootAndRelayAfterRetentionHasPassed() throws Exception {
    for (String name : List.of(ROOT, RELAY)) {
      cluster.killNode(name);
      cluster.emptyDataDirectory(name);
    }
    long position = appendZone(1000);
    waitForSyncStatus(position, EDGE_COUNT - 2);
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      admin
          .deleteRecords(
              Map.of(
                  new TopicPartition(KafkaTopics.EDGE_LOG, 0),
                  RecordsToDelete.beforeOffset(position)))
          .all()
          .get();
    }
    cluster.startNodeWithoutWaiting(ROOT);
    cluster.startNode(RELAY);
    cluster.startNode(ROOT);
    assertThat(readMetric(ROOT, "checkpoints_installed_total")).isPositive();
  }

  @Test
  void answersNothingAfterARebootWithoutABarrier() throws Exception {
    cluster.stopNode(RELAY);
    cluster.clearEdgeMemory(RELAY);
    appendZone(10);
    cluster.pauseNode("log-1");
    try {
      cluster.startNodeWithoutWaiting(RELAY);
      // The node catches up with its parent, which is not enough.
      awaitCondition()
          .ignoreExceptions()
          .until(() -> readMetric(RELAY, "keys_written_total") >= 10);
      awaitCondition()
          .until(
              () -> cluster.sendAdminRequest(RELAY, ApiRequest.get("/ready")).body(),
              body -> body.contains("this machine has no record"));
      assertThat(
              cluster.sendAdminRequest(RELAY, ApiRequest.get("/v1/domains/zone-1.test")).status())
          .isEqualTo(503);
      assertThat(cluster.isNodeReady(RELAY)).isFalse();
    } finally {
      cluster.resumeNode("log-1");
    }
    cluster.startNode(RELAY);
    ApiResponse keys =
        cluster.sendAdminRequest(
            RELAY, ApiRequest.get("/v1/domains/zone-1.test/keys?min_sequence=1"));
    assertThat(keys.headers().get("Sablewire-Sequence")).isEqualTo("1");
    assertThat(
            cluster
                .sendAdminRequest(RELAY, ApiRequest.get("/v1/domains/zone-1.test/keys?name="))
                .status())
        .isEqualTo(400);
    assertThat(
            cluster
                .sendAdminRequest(
                    RELAY, ApiRequest.get("/v1/domains/zone-1.test/keys?min_sequence=2"))
                .status())
        .isEqualTo(503);
  }

  @Test
  void findsAndRepairsAKeyThatWasAlteredOnOneNode() throws Exception {
    cluster.stopNode(RELAY);
    String replica = cluster.getDataDirectory(RELAY).resolve("replica").toString();
    RocksDB.loadLibrary();
    try (RocksDB database =
        RocksDB.open(
            replica,
            List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
                new ColumnFamilyDescriptor("builds".getBytes(UTF_8))),
            new ArrayList<>())) {
      database.put(createKey(1, 0).array(), "altered".getBytes(UTF_8));
    }
    cluster.startNode(RELAY);
    awaitCondition().until(() -> readMetric(RELAY, "quarantines_total") == 1);
    assertThat(readMetric("edge-1", "quarantines_total")).isZero();
  }

  /** Appends a batch that creates a zone, and returns its position. */
  private static long appendZone(int keyCount) {
    List<Mutation> puts = createPuts(++zoneCount, keyCount, 32);
    for (Mutation put : puts) {
      EXPECTED_KEYS.put(((Mutation.Put) put).key(), ((Mutation.Put) put).value());
    }
    return writer.append(List.of(createBatch("zone-" + zoneCount + ".test", 1, puts))).join();
  }

  private static void waitForSyncStatus(long position, int reachableCount) {
    SyncStatus expected =
        new SyncStatus(true, reachableCount, EDGE_COUNT, EDGE_COUNT - reachableCount);
    awaitCondition()
        .until(() -> store.awaitPosition(position, Duration.ofSeconds(1)).join(), expected::equals);
  }

  /** Three relays below two roots with one child each always include a parent of a relay. */
  private static String findRelayWithChild() {
    return awaitCondition()
        .until(
            () ->
                store.listSites().stream()
                    .filter(Site::getIsReachable)
                    .map(Site::getParent)
                    .filter(parent -> !parent.isEmpty() && !findSite(parent).getParent().isEmpty())
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static Site findSite(String name) {
    return Iterables.find(store.listSites(), site -> site.getName().equals(name));
  }

  private static ConditionFactory awaitCondition() {
    return await().atMost(TestCluster.TIMEOUT).pollDelay(Duration.ZERO);
  }

  private static StoreClient createClient(List<String> addresses) {
    return new StoreClient(
        Lists.transform(addresses, HostAndPort::fromString),
        new StoreTransport(new Token(cluster.readFile().clusterToken()), null));
  }

  private static long readMetric(String node, String name) {
    return Iterables.getOnlyElement(cluster.listSamples("sablewire_edge_" + name + " ", node))
        .longValue();
  }
}
