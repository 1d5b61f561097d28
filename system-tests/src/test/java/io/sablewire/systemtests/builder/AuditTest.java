package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static io.sablewire.systemtests.builder.BuilderFixture.formatHost;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.verify.Verifier;
import io.sablewire.cli.verify.VerifyReport;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.Shard;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.xbill.DNS.Type;

/** {@code verify} finds drift, and the auditor, the backfill and the digests remove it. */
class AuditTest {
  private static final String ADDRESS = "192.0.2.1";
  private static final int LARGE_HOST_COUNT = 5000;
  private static final List<TestZone> SMALL_ZONES = new ArrayList<>();
  private static BuilderFixture fixture;
  private static TestZone largeZone;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new BuilderFixture(
            "--small",
            "--edges=3",
            "--shards=2",
            "--set=builder:audit-interval-seconds=1",
            "--set=edge:digest-interval-seconds=1");
    for (int i = 0; i < 8; i++) {
      SMALL_ZONES.add(fixture.createZone());
      fixture.importHosts(SMALL_ZONES.getLast(), 3, ADDRESS);
    }
    largeZone = fixture.createZone();
    fixture.importHosts(largeZone, LARGE_HOST_COUNT, ADDRESS);
    fixture.assertIdentical();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void reportsAndRepairsRowsThatWereChangedByHand() throws Exception {
    TestZone small = SMALL_ZONES.get(0);
    TestZone changing = SMALL_ZONES.get(1);
    TestZone deleted = SMALL_ZONES.get(2);
    fixture.cluster.stopNode("builder-1");
    fixture.setAddress(changing, "www", ADDRESS).join();
    CommandResult result = fixture.cluster.runSablewire("verify", "--settle-timeout=0");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(3);
    assertThat(result.output()).contains("changing: " + changing.domain());
    result = fixture.cluster.runSablewire("verify", "--hashes", "--settle-timeout=0");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(3);
    assertThat(result.errors()).contains("hashes differ in 1 partitions");

    changeRows(small, "DELETE FROM rrsets", 1);
    changeRows(largeZone, "UPDATE rrsets SET ttl = 7", LARGE_HOST_COUNT - 1);
    changeRows(changing, "UPDATE rrsets SET ttl = 7", 2);
    fixture.executeSql(deleted, "UPDATE zones SET deleted = true WHERE id = " + deleted.id());
    result = fixture.cluster.runSablewire("verify");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    // Three names, and the deleted zone's domain key, metadata, apex and three names.
    assertThat(result.output())
        .contains(
            "differing_keys=" + 3 * 9,
            "name=" + small.qualify(formatHost(1)),
            "name=" + largeZone.qualify(formatHost(LARGE_HOST_COUNT - 1)),
            "name=" + changing.qualify(formatHost(2)),
            "node=edge-3 zone=" + deleted.id());
    assertThat(verifyHashes("edge-1").differenceCount()).isEqualTo(9);
    assertThat(verifyZone(deleted).differenceCount()).isEqualTo(3 * 6);
    assertThat(verifyZone(SMALL_ZONES.get(3)).getExitCode()).isZero();

    fixture.cluster.startNode("builder-1");
    waitUntilIdentical();
    assertThat(fixture.queryAddresses(small, formatHost(1))).isEmpty();
    assertThat(fixture.cluster.readMetric("sablewire_audit_drift_keys_total", "builder-1"))
        .isGreaterThanOrEqualTo(4);
    assertThat(fixture.cluster.readLog("builder-1")).contains("Drift in 1 edge keys");
    assertThat(fixture.listBuilds(largeZone).getFirst().get("reason").asText()).isEqualTo("audit");
  }

  @Test
  void reportsAndRepairsCorruptAndOrphanKeysOnOneNode() throws Exception {
    TestZone zone = SMALL_ZONES.get(4);
    fixture.cluster.stopNode("builder-1");
    fixture.cluster.stopNode("edge-3");
    assertThat(fixture.verifyCluster(Duration.ZERO).errors())
        .singleElement()
        .asString()
        .contains("node=edge-3");

    // With edge-2 stopped, no digest has a majority, so the damage stays until it is reported.
    fixture.cluster.stopNode("edge-2");
    Bytes value =
        NameValue.encode(
            new NameRecords(
                NameKey.APEX, List.of(new RRset(Type.A, 1, List.of(Bytes.parseHex("00000000"))))));
    writeKeys(
        fixture.cluster,
        "edge-3",
        value,
        EdgeKeys.getNameKey(Long.parseLong(zone.id()), DnsName.parse(formatHost(0)).key()),
        EdgeKeys.getMetadataKey(12_345),
        // An overlay key is no orphan.
        ImageKeys.getOverlayKey(Long.parseLong(zone.id()), 1, NameKey.WILDCARD),
        EdgeKeys.getDomainKey(DnsName.parse("unknown.test")));
    fixture.cluster.startNode("edge-3");
    VerifyReport report = fixture.verifyCluster(Duration.ZERO);
    assertThat(report.getExitCode()).isEqualTo(1);
    assertThat(report.differences()).hasSize(3).allMatch(line -> line.startsWith("node=edge-3 "));
    assertThat(report.toString())
        .contains("name=" + zone.qualify(formatHost(0)), "orphan", "domain=unknown.test.");
    assertThat(verifyHashes("edge-3").differences()).isEqualTo(report.differences());
    assertThat(verifyHashes("edge-1").isIdentical()).isTrue();

    fixture.cluster.startNode("edge-2");
    waitUntilIdentical();
    fixture.cluster.startNode("builder-1");
  }

  @Test
  void backfillsDomainsThatHaveNeitherEventsNorChanges() throws Exception {
    long domainCount = fixture.verifyCluster(Duration.ZERO).domainCount();
    fixture.cluster.stopNode("builder-1");
    for (Shard shard : fixture.database.getShards()) {
      List<DnsName> domains =
          IntStream.range(0, 3000)
              .mapToObj(i -> DnsName.parse("loaded-" + i + ".test"))
              .filter(domain -> Partitions.getIndex(domain, 2) == shard.getIndex())
              .toList();
      try (Connection connection = shard.getPrimaryConnection();
          PreparedStatement insert =
              connection.prepareStatement(
                  """
                  WITH d AS (
                    INSERT INTO domains SELECT *, 1, 42 FROM unnest(?::text[], ?::int[])
                    RETURNING name, generate_zone_id(partition) AS id),
                  z AS (
                    INSERT INTO zones (id, domain, account, status, generation, version)
                    SELECT id, name, 'first', 'active', id, 1 FROM d)
                  INSERT INTO rrsets SELECT id, 1, 300, '\\x77777700', '\\x0004c0000201' FROM d""")) {
        insert.setObject(1, domains.stream().map(DnsName::toString).toArray(String[]::new));
        insert.setObject(2, domains.stream().mapToInt(Partitions::getPartition).toArray());
        insert.execute();
      }
    }
    assertThat(fixture.verifyCluster(Duration.ZERO).changingCount()).isEqualTo(3000);

    // The auditor builds absent domains too, and can finish before the backfill's 2 s recheck.
    startBuilder(Duration.ofHours(1));
    try {
      awaitCondition()
          .until(
              () ->
                  fixture.cluster.readMetric("sablewire_backfill_domains_total", "builder-1") > 0);
      assertThat(waitUntilIdentical().domainCount()).isEqualTo(domainCount + 3000);
      assertThat(fixture.queryAddresses(new TestZone("", "loaded-2999.test"), "www"))
          .containsExactly(ADDRESS);
      assertThat(
              fixture
                  .cluster
                  .sendAdminRequest("builder-1", new ApiRequest("POST", "/v1/backfill", null))
                  .status())
          .isEqualTo(202);
    } finally {
      fixture.cluster.stopNode("builder-1");
      startBuilder(Duration.ofSeconds(1));
    }
  }

  private static void startBuilder(Duration auditInterval) throws Exception {
    CommandResult result =
        fixture.cluster.runSablewire(
            "local", "up", "--set=builder:audit-interval-seconds=" + auditInterval.toSeconds());
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  private static VerifyReport waitUntilIdentical() {
    return awaitCondition()
        .pollInterval(Duration.ofMillis(500))
        .until(() -> fixture.verifyCluster(Duration.ZERO), VerifyReport::isIdentical);
  }

  private static VerifyReport verifyHashes(String nodeName) throws InterruptedException {
    ClusterFile cluster = fixture.cluster.readFile();
    return Verifier.verifyNodes(
        cluster,
        List.of(cluster.findNode(nodeName)),
        new Verifier.Options(null, Duration.ZERO, 2, true),
        _ -> {});
  }

  private static VerifyReport verifyZone(TestZone zone) throws InterruptedException {
    return Verifier.verifyCluster(
        fixture.cluster.readFile(), Verifier.Options.DEFAULT.withZone(Long.parseLong(zone.id())));
  }

  private static void changeRows(TestZone zone, String statement, int hostIndex)
      throws SQLException {
    fixture.executeSql(
        zone,
        "%s WHERE generation = (SELECT generation FROM zones WHERE id = %s) AND name_key = '\\x%s'"
            .formatted(statement, zone.id(), DnsName.parse(formatHost(hostIndex)).key().bytes()));
  }

  /** Writes directly to the RocksDB replica of a stopped node. */
  static void writeKeys(TestCluster cluster, String nodeName, Bytes value, Bytes... keys)
      throws RocksDBException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    RocksDB.loadLibrary();
    try (RocksDB replica =
        RocksDB.open(
            cluster.getDataDirectory(nodeName).resolve("replica").toString(),
            Stream.of("default", "builds")
                .map(name -> new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8)))
                .toList(),
            handles)) {
      for (Bytes key : keys) {
        replica.put(key.array(), value.array());
      }
      handles.forEach(ColumnFamilyHandle::close);
    }
  }
}
