package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.move.PartitionMover;
import io.sablewire.zonedb.usage.RecordCounter;
import io.sablewire.zonedb.usage.Usage;
import io.sablewire.zonedb.usage.UsageStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** The usage that the write path maintains, on two shards. */
class UsageTest {
  @AutoClose private final WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2));

  UsageTest() throws Exception {}

  @Test
  void followsImportsRollbacksAndDeletions() throws Exception {
    Zone zone = fixture.createZone("a.test", "alice", ZoneStatus.PENDING);
    fixture.createZone("a.test", "bob", ZoneStatus.ACTIVE);
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    fixture.execute(createEdit(zone, createAddresses(zone, 0, 3)));
    assertUsage(1, 3);

    long importVersion = fixture.execute(loadNames(fixture, target, 500, true)).getVersion();
    assertUsage(1, 1000);
    fixture.execute(createEdit(zone, createAddresses(zone, 7, 5), createAddresses(zone, 8, 0)));
    assertUsage(1, 1001);
    long rollbackVersion = fixture.execute(new RollBack(target, importVersion)).getVersion();
    assertUsage(1, 3);
    fixture.execute(new RollBack(target, rollbackVersion));
    assertUsage(1, 1001);
    fixture.execute(loadNames(fixture, target, 1500, false));
    assertUsage(1, 3000);

    long deletionVersion = fixture.execute(new DeleteZone(target)).getVersion();
    assertUsage(0, 0);
    fixture.execute(new RestoreZone(target, zone.domain(), deletionVersion, false));
    assertUsage(1, 3000);
    assertThat(UsageStore.readTotalUsage(fixture.database, "bob")).isEqualTo(new Usage(1, 0));
  }

  @Test
  void staysExactUnderConcurrentEditsFoldsAndRecounts() throws Exception {
    List<Zone> zones = createZones(8);
    Map<String, Integer> expectedCounts = new HashMap<>();
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      forgetCounts(zones.get(random.nextInt(zones.size())));
      List<CompletableFuture<?>> replies = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        Zone zone = zones.get(random.nextInt(zones.size()));
        int recordCount = random.nextInt(4);
        RRsetPatch patch = createAddresses(zone, random.nextInt(5), recordCount);
        expectedCounts.put(patch.name().toString(), recordCount);
        replies.add(fixture.writer.submit(createEdit(zone, patch)));
      }
      for (Shard shard : fixture.database.getShards()) {
        new RecordCounter(shard).countBatch();
        UsageStore.foldDeltas(shard);
      }
      replies.forEach(CompletableFuture::join);
    }
    countAll();
    assertUsage(8, expectedCounts.values().stream().mapToInt(count -> count).sum());
  }

  @Test
  void countsEachPartitionOnceDuringAMove() throws Exception {
    List<Zone> zones = createZones(8);
    for (Zone zone : zones) {
      fixture.execute(loadNames(fixture, new ZoneTarget(zone.id(), null), 50, true));
    }
    List<Long> zoneCounts = new ArrayList<>();
    forgetCounts(zones.getFirst());
    int targetShard = 1 - fixture.database.getShard(zones.getFirst().id()).getIndex();
    new PartitionMover(
            fixture.database,
            (_, _, _) -> {
              try {
                new RecordCounter(fixture.database.getShards().get(targetShard)).countBatch();
                zoneCounts.add(UsageStore.readTotalUsage(fixture.database, "alice").zoneCount());
              } catch (SQLException e) {
                throw new IllegalStateException(e);
              }
            },
            1 << 30)
        .movePartitions(IntStream.range(0, 256).boxed().toList(), targetShard);

    assertThat(zoneCounts).hasSizeGreaterThan(3).containsOnly(8L);
    countAll();
    assertUsage(8, 800);
  }

  @Test
  void countsRollbackPointOfEarlierRelease() throws Exception {
    Zone zone = fixture.createZone("a.test");
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    fixture.execute(loadNames(fixture, target, 300, true));
    long version = fixture.execute(loadNames(fixture, target, 1, false)).getVersion();
    fixture.queryTexts(zone, "UPDATE detached_generations SET record_count = NULL RETURNING 1");

    fixture.execute(new RollBack(target, version));

    assertThat(readUsage()).isEqualTo(new Usage(1, 300, 1));
    countAll();
    assertUsage(1, 600);
  }

  @Test
  void countsAgainAfterWriteOfEarlierRelease() throws Exception {
    Zone zone = fixture.createZone("a.test");
    fixture.execute(createEdit(zone, createAddresses(zone, 0, 2), createAddresses(zone, 1, 3)));
    String databaseName = fixture.database.getShard(zone.id()).getUrl().databaseName();
    try (Connection connection = TestPostgres.getShared().connect(databaseName)) {
      new Pipeline()
          .addCommand("SET application_name = 'sablewire-write'")
          .addCommand("DELETE FROM rrsets WHERE length(rdata) = 12")
          .addCommand("UPDATE zones SET version = version + 1")
          .execute(connection);
    }
    countAll();
    assertUsage(1, 3);
  }

  /** Returns a patch of the name with {@code nameIndex}, which deletes it for 0 records. */
  static RRsetPatch createAddresses(Zone zone, int nameIndex, int recordCount) {
    return new RRsetPatch(
        DnsName.parse("n%05d.%s".formatted(nameIndex, zone.domain())),
        Type.A,
        recordCount == 0 ? null : createRRset(recordCount));
  }

  /** Loads names of two records each, and returns the request that makes them live. */
  static SwitchGeneration loadNames(
      WriteFixture node, ZoneTarget target, int nameCount, boolean isPacked) throws Exception {
    GenerationLoader loader =
        GenerationLoader.createGeneration(node.database, target.zoneId(), isPacked);
    for (int index = 0; index < nameCount; index++) {
      loader.addName(
          new NameRecords(DnsName.parse("n%05d".formatted(index)).key(), List.of(createRRset(2))));
    }
    loader.finishLoad();
    return new SwitchGeneration(target, loader.getGeneration(), nameCount, parseJson("{}"));
  }

  private static RRset createRRset(int recordCount) {
    return new RRset(
        Type.A,
        60,
        IntStream.range(0, recordCount).mapToObj(i -> Bytes.wrap(Ints.toByteArray(i))).toList());
  }

  private List<Zone> createZones(int zoneCount) throws Exception {
    List<Zone> zones = new ArrayList<>();
    for (int index = 0; index < zoneCount; index++) {
      zones.add(fixture.createZone("zone" + index + ".test"));
    }
    return zones;
  }

  /** Gives the zone the columns that a row of an earlier release gets. */
  private void forgetCounts(Zone zone) throws SQLException {
    fixture.queryTexts(
        zone,
        "UPDATE zones SET record_count = DEFAULT, recount_token = DEFAULT WHERE id = ? RETURNING id",
        zone.id());
  }

  private void countAll() throws SQLException {
    for (Shard shard : fixture.database.getShards()) {
      RecordCounter counter = new RecordCounter(shard);
      while (counter.countBatch()) {}
    }
  }

  private Usage readUsage() throws SQLException {
    return UsageStore.readTotalUsage(fixture.database, "alice");
  }

  /** Asserts alice's usage before and after the deltas are folded. */
  private void assertUsage(long zoneCount, long recordCount) throws SQLException {
    assertThat(readUsage()).isEqualTo(new Usage(zoneCount, recordCount));
    ZoneDatabase database = fixture.database;
    for (Shard shard : database.getShards()) {
      UsageStore.foldDeltas(shard);
      try (Connection connection = shard.getPrimaryConnection()) {
        assertThat(
                Pipeline.queryRows(
                    connection,
                    "SELECT FROM usage_deltas UNION ALL SELECT FROM usage_edits",
                    _ -> true))
            .isEmpty();
      }
    }
    assertThat(readUsage()).isEqualTo(new Usage(zoneCount, recordCount));
  }
}
