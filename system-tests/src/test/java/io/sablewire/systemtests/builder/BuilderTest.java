package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static io.sablewire.systemtests.builder.BuilderFixture.formatHost;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Setting;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.BlockedImages;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Builds on real processes, with a low image threshold and without the auditor's repairs. */
class BuilderTest {
  private static final String[] BUILDERS = {"builder-1", "builder-2"};
  private static final String OLD_ADDRESS = "192.0.2.1";
  private static final String NEW_ADDRESS = "192.0.2.2";
  private static BuilderFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture =
        new BuilderFixture(
            "--small",
            "--apis=2",
            "--builders=2",
            "--standbys=2",
            "--set=builder:targeted-reads=standby",
            "--set=builder:image-threshold=200",
            "--set=builder:audit-interval-seconds=86400");
  }

  @AfterEach
  void assertIdenticalToFullRebuild() throws InterruptedException {
    fixture.assertIdentical();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void writesNoUnchangedName() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, 500, OLD_ADDRESS));
    long writtenKeys = fixture.cluster.readMetric("sablewire_edge_keys_written_total", "edge-1");

    assertBuild(zone, fixture.setAddress(zone, formatHost(7), OLD_ADDRESS).join(), "names", 1, 0);
    assertBuild(zone, fixture.importHosts(zone, 500, OLD_ADDRESS), "names_and_metadata", 0, 0);
    assertBuild(zone, fixture.api.rebuildZone(zone.id()).join(), "full", 500, 0);
    // The closing batch reads the three differing names again.
    assertBuild(zone, fixture.importHosts(zone, 503, OLD_ADDRESS), "full", 503 + 3, 3);
    assertThat(fixture.cluster.readMetric("sablewire_edge_keys_written_total", "edge-1"))
        .isEqualTo(writtenKeys + 3);
  }

  @Test
  void flipsEverySettingOfAnOversizedZoneWithAtMostTwoKeysAndNoRow() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, 500, OLD_ADDRESS));
    for (Setting setting : Setting.listPublic()) {
      Object value =
          switch (setting.getFormat()) {
            case SECONDS, SERIAL -> 77;
            case ADDRESS_LIST, ARRAY -> List.of();
            case BOOLEAN -> true;
            case NAME, TEXT, KEY_SET -> "changed.example.";
            case NAME_LIST -> List.of("changed.example.");
          };
      long version =
          fixture.api.updateSettings(zone.id(), Map.of(setting.toString(), value)).join();
      switch (setting.toString()) {
        case "description", "soa_serial", "notify_targets" ->
            assertBuild(zone, version, "names", 0, 0);
        case "min_ttl", "flatten_cnames" -> assertBuild(zone, version, "names_and_metadata", 0, 1);
        case "nameservers", "ns_ttl" -> assertBuild(zone, version, "apex_and_metadata", 0, 1);
        default -> assertBuild(zone, version, "apex_and_metadata", 0, 2);
      }
    }
    assertBuild(zone, setStatus(zone, "suspended"), "names_and_metadata", 0, 1);
  }

  @Test
  void neverWritesFromAStandbyWhoseReplayIsPaused() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", OLD_ADDRESS).join());
    // Commits wait for the replay of one standby, which is hidden from the builders.
    TestShard shard = new TestShard(fixture.cluster);
    List<String> standbys = shard.listOtherDatabases(shard.waitForReplicatedPrimary());
    String paused = standbys.getFirst();
    shard.runSql(paused, "SELECT pg_wal_replay_pause()");
    try (AutoCloseable _ = shard.hideFromClients(standbys.getLast(), BUILDERS)) {
      long laggingReads =
          fixture.cluster.readMetric("sablewire_builder_lagging_reads_total", BUILDERS);
      for (String address : List.of(NEW_ADDRESS, OLD_ADDRESS, NEW_ADDRESS)) {
        assertBuild(zone, fixture.setAddress(zone, "www", address).join(), "names", 1, 1);
        assertThat(fixture.queryAddresses(zone, "www")).containsExactly(address);
      }
      assertThat(fixture.cluster.readMetric("sablewire_builder_lagging_reads_total", BUILDERS))
          .isGreaterThanOrEqualTo(laggingReads + 3);
      // A scan reads standbys, and must notice that they lack its start version.
      fixture.waitUntilInSync(zone, fixture.importHosts(zone, 500, OLD_ADDRESS));
      assertThat(fixture.queryAddresses(zone, formatHost(499))).containsExactly(OLD_ADDRESS);
      fixture.assertIdentical();
    } finally {
      shard.runSql(paused, "SELECT pg_wal_replay_resume()");
    }
  }

  @Test
  void backfillsADomainThatThePausedStandbyLacks() throws Exception {
    TestShard shard = new TestShard(fixture.cluster);
    List<String> standbys = shard.listOtherDatabases(shard.waitForReplicatedPrimary());
    TestZone zone = new TestZone("0", TestCluster.createDomainName());
    shard.runSql(standbys.getFirst(), "SELECT pg_wal_replay_pause()");
    try (AutoCloseable _ = shard.hideFromClients(standbys.getLast(), BUILDERS)) {
      // Without a change there is no event, as for the domains of a refill.
      fixture.executeSql(
          zone,
          """
          WITH d AS (INSERT INTO domains VALUES ('%s', %d, 1, 42) RETURNING name, generate_zone_id(partition) AS id)
          INSERT INTO zones (id, domain, account, status, generation, version) SELECT id, name, 'first', 'active', id, 1 FROM d"""
              .formatted(
                  DnsName.parse(zone.domain()),
                  Partitions.getPartition(DnsName.parse(zone.domain()))));
      for (String builder : BUILDERS) {
        fixture.cluster.sendAdminRequest(builder, new ApiRequest("POST", "/v1/backfill", null));
      }
      awaitCondition().until(() -> fixture.readState(zone).version().number() == 1);
    } finally {
      shard.runSql(standbys.getFirst(), "SELECT pg_wal_replay_resume()");
    }
  }

  @Test
  void replacesAnOversizedZoneWithASmallFileInOneBatch() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, 500, OLD_ADDRESS));
    long sequence = fixture.readState(zone).sequence();
    byte[] file = (formatHost(400) + " 300 A " + NEW_ADDRESS).getBytes(StandardCharsets.UTF_8);

    fixture.waitUntilInSync(
        zone,
        fixture
            .api
            .importZoneFile(
                zone.id(), new ByteArrayInputStream(file), Map.of("allow_mass_deletion", "true"))
            .get("version")
            .asLong());

    assertThat(fixture.readState(zone).sequence()).isEqualTo(sequence + 1);
    assertThat(fixture.queryAddresses(zone, formatHost(400))).containsExactly(NEW_ADDRESS);
    assertThat(fixture.queryAddresses(zone, formatHost(499))).isEmpty();
  }

  @Test
  void rejectsTheBatchOfABuilderThatWasPausedReplacedAndResumed() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", OLD_ADDRESS).join());
    String owner = findOwner(zone);
    String rejectedMetric = "sablewire_builder_batches_total{outcome=\"rejected\"}";
    long rejectedCount = fixture.cluster.readMetric(rejectedMetric, owner);
    long buildCount = fixture.cluster.readMetric("sablewire_builds_total", owner);

    // The lock holds the build after it has read the store and fixed its snapshot.
    try (Connection connection = fixture.database.getShard(0).getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLE rrsets");
      fixture.api.updateSettings(zone.id(), Map.of("min_ttl", 1000)).join();
      awaitCondition()
          .until(
              () ->
                  !queryServers(
                          "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name = 'sablewire-build'")
                      .isEmpty());
      fixture.cluster.pauseNode(owner);
    }
    fixture.waitUntilInSync(
        zone, fixture.api.updateSettings(zone.id(), Map.of("min_ttl", 2000)).join());
    DomainState replacedState = fixture.readState(zone);

    // Without the broker, the builder finishes its batch before it learns that it was replaced.
    fixture.cluster.pauseNode("log-1");
    fixture.cluster.resumeNode(owner);
    awaitCondition()
        .until(() -> fixture.cluster.readMetric("sablewire_builds_total", owner) > buildCount);
    fixture.cluster.resumeNode("log-1");
    awaitCondition().until(() -> fixture.cluster.readMetric(rejectedMetric, owner) > rejectedCount);
    assertThat(fixture.readState(zone)).isEqualTo(replacedState);
  }

  @Test
  void servesThePreviousOwnerUntilAZoneActivatedDuringItsImportIsComplete() throws Exception {
    TestZone previous = fixture.createZone();
    fixture.waitUntilInSync(previous, fixture.importHosts(previous, 1, OLD_ADDRESS));
    TestZone next = fixture.createZone(previous.domain(), "second", "pending");
    assertThat(fixture.queryAddresses(previous, formatHost(0))).containsExactly(OLD_ADDRESS);

    long activation;
    try (var _ = blockImages()) {
      fixture.importHosts(next, 4000, NEW_ADDRESS);
      activation = setStatus(next, "active");
      awaitCondition()
          .until(() -> fixture.readState(next).withheldZoneId() == Long.parseLong(next.id()));
      assertThat(fixture.queryAddresses(next, formatHost(0))).containsExactly(OLD_ADDRESS);
    }
    List<String> answer =
        awaitCondition()
            .until(
                () -> fixture.queryAddresses(next, formatHost(0)),
                addresses -> !addresses.equals(List.of(OLD_ADDRESS)));

    assertThat(answer).containsExactly(NEW_ADDRESS);
    assertThat(fixture.queryAddresses(next, formatHost(3999))).containsExactly(NEW_ADDRESS);
    fixture.waitUntilInSync(next, activation);
  }

  @Test
  void servesNoEditOfThePreviousOwnerAndBuildsItAfterTheSwitch() throws Exception {
    TestZone previous = fixture.createZone();
    fixture.waitUntilInSync(previous, fixture.importHosts(previous, 1, OLD_ADDRESS));
    TestZone next = fixture.createZone(previous.domain(), "second", "pending");
    long edit;
    try (var _ = blockImages()) {
      fixture.importHosts(next, 3000, NEW_ADDRESS);
      setStatus(next, "active");
      edit = fixture.setAddress(previous, formatHost(0), "192.0.2.3").join();
      awaitCondition().until(() -> fixture.readState(next).retainedZoneId() != 0);
    }

    assertThat(
            awaitCondition()
                .until(
                    () -> fixture.queryAddresses(next, formatHost(0)),
                    answer -> !answer.equals(List.of(OLD_ADDRESS))))
        .containsExactly(NEW_ADDRESS);
    fixture.waitUntilInSync(previous, edit);
  }

  @Test
  void servesAHeldZoneWholeUntilAnotherBuilderReleasesItWithItsEdits() throws Exception {
    int hostCount = 8000;
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, hostCount, "192.0.2.3"));
    long serial = fixture.readState(zone).serial();
    String owner = findOwner(zone);
    long editVersion;
    try (var _ = blockImages()) {
      long importVersion = fixture.importHosts(zone, hostCount, OLD_ADDRESS);
      List<RRsetEdit> edits = new ArrayList<>();
      for (int index : new int[] {0, hostCount - 2}) {
        edits.add(RRsetEdit.replace(zone.qualify(formatHost(index)), "A", 300, NEW_ADDRESS));
        edits.add(RRsetEdit.remove(zone.qualify(formatHost(index + 1)), "A"));
      }
      editVersion = fixture.api.editRRsets(zone.id(), edits).join();
      waitUntilDelayed(zone, importVersion);
      waitUntilDelayed(zone, editVersion);
      for (int index : new int[] {0, 1, 2, hostCount - 1}) {
        assertThat(fixture.queryAddresses(zone, formatHost(index))).containsExactly("192.0.2.3");
      }
      assertThat(fixture.readState(zone).serial()).isEqualTo(serial);
      JsonNode status =
          fixture.api.fetchJson(ApiRequest.get("/v1/zones/" + zone.id())).join().get("build");
      assertThat(status.get("state").asText()).isEqualTo("delayed");
      assertThat(status.get("reason").asText()).contains("import");
      assertThat(status.get("progress").asDouble(-1)).isZero();
      awaitCondition()
          .until(() -> fixture.cluster.readMetric("sablewire_builder_delayed_domains", owner) == 1);
      fixture.cluster.killNode(owner);
    }

    JsonNode build = fixture.waitUntilInSync(zone, editVersion);
    fixture.cluster.startNode(owner);
    assertEditsAreServed(zone, hostCount);
    assertThat(fixture.queryAddresses(zone, formatHost(2))).containsExactly(OLD_ADDRESS);
    assertThat(build.get("reason").asText()).isEqualTo("import");
    assertThat(build.get("rows_read").asInt()).isEqualTo(hostCount - 2);
  }

  @Test
  void stagesMoreZonesThanThreadsWithoutTheirNamesInTheLog() throws Exception {
    List<TestZone> zones = createZonesOnOnePartition(10);
    List<Long> versions = new ArrayList<>();
    // The zones are held together, however long the imports take.
    fixture.cluster.pauseNode("edge-1");
    try {
      for (TestZone zone : zones) {
        versions.add(fixture.importHosts(zone, 1500, OLD_ADDRESS));
      }
    } finally {
      fixture.cluster.resumeNode("edge-1");
    }

    for (int i = 0; i < zones.size(); i++) {
      // The pointer, and the range of the names that it hides.
      assertBuild(zones.get(i), versions.get(i), "full", 1500, 2);
    }
  }

  @Test
  void servesEveryKindOfChangeOnThePartitionOfAHeldZone() throws Exception {
    List<TestZone> zones = createZonesOnOnePartition(2);
    TestZone giant = zones.getFirst();
    TestZone neighbor = zones.getLast();
    try (var _ = blockImages()) {
      long importVersion = fixture.importHosts(giant, 6000, OLD_ADDRESS);
      waitUntilDelayed(giant, importVersion);

      fixture.waitUntilInSync(neighbor, fixture.importHosts(neighbor, 100, OLD_ADDRESS));
      fixture.waitUntilInSync(
          neighbor, fixture.api.updateSettings(neighbor.id(), Map.of("min_ttl", 1000)).join());
      fixture.waitUntilInSync(neighbor, fixture.setAddress(neighbor, "www", NEW_ADDRESS).join());

      assertThat(fixture.queryAddresses(neighbor, formatHost(99))).containsExactly(OLD_ADDRESS);
      assertThat(fixture.queryAddresses(neighbor, "www")).containsExactly(NEW_ADDRESS);
      assertThat(
              fixture
                  .api
                  .getChangeStatus(giant.id(), importVersion, 0)
                  .join()
                  .get("status")
                  .asText())
          .isEqualTo("delayed");
    } finally {
      fixture.waitUntilInSync(giant, fixture.api.deleteZone(giant.id()).join());
    }
  }

  @Test
  void purgesAHeldZoneWithRangeDeletesAndRecreatesItsDomain() throws Exception {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, 500, OLD_ADDRESS));
    TestZone recreated;
    try (var _ = blockImages()) {
      waitUntilDelayed(zone, fixture.importHosts(zone, 5000, NEW_ADDRESS));
      long deletion = fixture.api.deleteZone(zone.id()).join();
      recreated = fixture.createZone(zone.domain(), "first", "active");
      // The domain key, the zone's range, the pointer and the overlay's range.
      assertBuild(zone, deletion, "purge", 0, 4);
    }
    fixture.waitUntilInSync(recreated, fixture.setAddress(recreated, "www", NEW_ADDRESS).join());
    assertThat(fixture.queryAddresses(recreated, "www")).containsExactly(NEW_ADDRESS);
    assertThat(fixture.queryAddresses(recreated, formatHost(0))).isEmpty();
  }

  @Test
  void mergesABurstOnAnOversizedZoneIntoFewTargetedBuilds() throws Exception {
    int editCount = 2000;
    TestZone zone = fixture.createZone();
    long importVersion = fixture.importHosts(zone, 500, OLD_ADDRESS);
    fixture.waitUntilInSync(zone, importVersion);
    long sequence = fixture.readState(zone).sequence();

    // No build can finish meanwhile, so the count does not depend on the speed of the machine.
    fixture.cluster.pauseNode("edge-1");
    try {
      for (List<Integer> indexes :
          Lists.partition(IntStream.range(0, editCount).boxed().toList(), 500)) {
        indexes.stream()
            .map(i -> fixture.setAddress(zone, formatHost(i), NEW_ADDRESS))
            .toList()
            .forEach(CompletableFuture::join);
      }
    } finally {
      fixture.cluster.resumeNode("edge-1");
    }
    fixture.waitUntilInSync(zone, importVersion + editCount);

    assertThat(fixture.readState(zone).sequence() - sequence).isBetween(1L, 5L);
    List<JsonNode> builds =
        fixture.listBuilds(zone).stream()
            .filter(build -> build.get("to_version").asLong() > importVersion)
            .toList();
    assertThat(builds).allMatch(build -> build.get("scope").asText().equals("names"));
    for (String total : List.of("event_count", "keys_written")) {
      assertThat(builds.stream().mapToInt(build -> build.get(total).asInt()).sum())
          .isEqualTo(editCount);
    }
  }

  @Test
  void reportsNoChangeInSyncBecauseAForkedEdgeHasAHigherVersion() throws Exception {
    TestZone zone = fixture.createZone();
    for (int i = 0; i < 3; i++) {
      fixture.waitUntilInSync(zone, fixture.setAddress(zone, formatHost(i), OLD_ADDRESS).join());
    }
    for (String builder : BUILDERS) {
      fixture.cluster.pauseNode(builder);
    }
    try {
      discardChangesAfterCreation(zone);
      long version = fixture.setAddress(zone, "www", NEW_ADDRESS).join();
      assertThat(fixture.api.getChangeStatus(zone.id(), version, 0).join().get("status").asText())
          .isEqualTo("pending");
      assertThat(
              fixture
                  .api
                  .fetchJson(ApiRequest.get("/v1/zones/" + zone.id()))
                  .join()
                  .at("/build/state")
                  .asText())
          .isEqualTo("pending");
    } finally {
      for (String builder : BUILDERS) {
        fixture.cluster.resumeNode(builder);
      }
    }
    acceptFlaggedFork(zone);
  }

  @Test
  void flagsAHeldZoneWhoseImportTheDatabaseHasLost() throws Exception {
    TestZone zone = fixture.createZone();
    try (var _ = blockImages()) {
      waitUntilDelayed(zone, fixture.importHosts(zone, 6000, OLD_ADDRESS));
      // After this, no event or outbox pass starts a build.
      Thread.sleep(Duration.ofSeconds(6));
      for (String builder : BUILDERS) {
        fixture.cluster.killNode(builder);
      }
    }
    discardChangesAfterCreation(zone);
    for (String builder : BUILDERS) {
      fixture.cluster.startNode(builder);
    }
    acceptFlaggedFork(zone);
  }

  @Test
  void commitsOffsetsWithTheLeaderEpochThatDetectsATruncatedLog() throws Exception {
    fixture.createZone();
    try (Admin admin =
        Admin.create(
            fixture.cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      assertThat(
              awaitCondition()
                  .until(
                      () ->
                          admin
                              .listConsumerGroupOffsets(ChangeLogProducer.CONSUMER_GROUP)
                              .partitionsToOffsetAndMetadata()
                              .get()
                              .values(),
                      offsets -> !offsets.isEmpty()))
          .allMatch(offset -> offset.leaderEpoch().isPresent());
    }
  }

  @Test
  void acceptsAForkThatIsNotFlagged() throws SQLException {
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", OLD_ADDRESS).join());
    discardChangesAfterCreation(zone);
    fixture.executeSql(zone, "DELETE FROM rrsets WHERE generation = " + zone.id());

    acceptFork(zone);

    assertThat(fixture.queryAddresses(zone, "www")).isEmpty();
  }

  private static BlockedImages blockImages() throws IOException {
    return new BlockedImages(fixture.cluster, "edge-1");
  }

  private static void waitUntilDelayed(TestZone zone, long version) {
    awaitCondition()
        .until(
            () -> fixture.api.getChangeStatus(zone.id(), version, 0).join().get("status").asText(),
            "delayed"::equals);
  }

  /** Leaves the history that a physical restore would. */
  private static void discardChangesAfterCreation(TestZone zone) throws SQLException {
    fixture.executeSql(
        zone,
        """
        DELETE FROM changes WHERE zone_id = %1$s AND version > 1;
        UPDATE zones SET version = 1, generation = id WHERE id = %1$s;
        UPDATE domains SET version = 1, history_token = changes.history_token
        FROM changes WHERE zone_id = %1$s AND name = domain"""
            .formatted(zone.id()));
  }

  private static void acceptFlaggedFork(TestZone zone) {
    awaitCondition().until(() -> fixture.readState(zone).failure() != null);
    acceptFork(zone);
  }

  private static void acceptFork(TestZone zone) {
    fixture.waitUntilInSync(
        zone,
        fixture
            .api
            .fetchJson(
                new ApiRequest("POST", "/v1/domains/" + zone.domain() + "/accept-history", null))
            .join()
            .get("version")
            .asLong());
  }

  private static List<TestZone> createZonesOnOnePartition(int zoneCount) {
    return Stream.generate(TestCluster::createDomainName)
        .filter(
            domain ->
                Partitions.getIndex(DnsName.parse(domain), KafkaTopics.CHANGE_PARTITION_COUNT) == 0)
        .limit(zoneCount)
        .map(domain -> fixture.createZone(domain, "first", "active"))
        .toList();
  }

  private static void assertEditsAreServed(TestZone zone, int hostCount) {
    for (int index : new int[] {0, hostCount - 2}) {
      assertThat(fixture.queryAddresses(zone, formatHost(index))).containsExactly(NEW_ADDRESS);
      assertThat(fixture.queryAddresses(zone, formatHost(index + 1))).isEmpty();
    }
  }

  private static void assertBuild(
      TestZone zone, long version, String scope, int rowsRead, int keysWritten) {
    JsonNode build = fixture.waitUntilInSync(zone, version);
    assertThat(
            List.of(
                build.get("scope").asText(),
                build.get("rows_read").asInt(),
                build.get("keys_written").asInt()))
        .as("%s", build)
        .isEqualTo(List.of(scope, rowsRead, keysWritten));
  }

  private static long setStatus(TestZone zone, String status) {
    return fixture
        .api
        .updateZone(zone.id(), Map.of("status", status, "allow_takeover", true))
        .join()
        .get("version")
        .asLong();
  }

  /** Returns the zone's builder, once both builders have their share of the partitions. */
  private static String findOwner(TestZone zone) {
    for (String builder : BUILDERS) {
      awaitCondition()
          .until(
              () ->
                  fixture
                          .cluster
                          .listSamples("sablewire_builder_partition_lag_events", builder)
                          .size()
                      == 8);
    }
    return awaitCondition()
        .until(
            () -> fixture.cluster.probeStatus(Long.parseLong(zone.id())).builder(),
            Objects::nonNull);
  }

  /** Runs a query on the primary and on each standby, and returns the first column of all rows. */
  private static List<String> queryServers(String sql) throws SQLException {
    Shard shard = fixture.database.getShard(0);
    awaitCondition().until(() -> shard.getStandbyCount() == 2);
    List<String> values = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      try (Connection connection =
              i == 0
                  ? shard.getPrimaryConnection()
                  : shard.getStandbyConnection(SessionProfile.DEFAULT);
          Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(sql)) {
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }
}
