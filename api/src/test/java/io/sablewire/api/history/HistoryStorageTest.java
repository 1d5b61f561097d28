package io.sablewire.api.history;

import static io.sablewire.api.history.HistoryFixture.createHosts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DatabaseDump;
import io.sablewire.zonedb.backup.ShardDump;
import io.sablewire.zonedb.backup.ShardRestore;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.HistoryBlocks;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.move.PartitionMover;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history through archiving, expiry, moves, restores and forks. */
class HistoryStorageTest {
  private static final Duration RETENTION = Duration.ofDays(7);

  @TempDir private Path directory;
  @AutoClose private WriteFixture writes;
  private HistoryFixture fixture;

  @Test
  void archivesLaterChangesWithTheFirstThatExpires() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    for (int i = 0; i < 300; i++) {
      fixture.setAddress("h0", i);
    }
    // In one time partition, whenever this test runs.
    executeSql(
        "UPDATE changes SET created_at = '2020-01-01Z'::timestamptz + version * interval '1.5 ms'");
    executeSql("UPDATE changes SET created_at = created_at + interval '1 hour' WHERE version > 1");
    List<ZoneChange> expected = fixture.readChanges();
    Instant firstTime = expected.getFirst().time();

    fixture.expireChanges(Duration.between(firstTime.plusSeconds(1800), Instant.now()));

    assertThat(fixture.countRows("changes")).isEqualTo(300);
    assertThat(writes.queryTexts(fixture.zone, "SELECT last_version FROM history_blocks"))
        .containsExactly("256");
    assertThat(fixture.readChanges()).isEqualTo(expected);
    fixture.expireChanges(Duration.ZERO);
    assertThat(fixture.countRows("changes")).isZero();
    assertThat(fixture.countRows("history_blocks")).isEqualTo(2);
    assertThat(fixture.readChanges()).isEqualTo(expected);
  }

  @Test
  void archivesTheActorOfEachChange() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    Actor token = new Actor("00ff00ff00ff00ff", InetAddress.ofLiteral("::1"), Actor.Interface.HTTP);
    Actor key = new Actor("00FF", null, Actor.Interface.RFC2136);
    for (Actor actor : List.of(token, token, key, token)) {
      RetryGuard guard =
          new RetryGuard(null, RetryGuard.NO_DEADLINE, null, CredentialCheck.NONE.withActor(actor));
      writes.execute(new WriteRequest.Rebuild(fixture.target.withGuard(guard)));
    }
    writes.queryTexts(fixture.zone, "SELECT update_zone_settings(?, '{}')", fixture.zone.id());
    Actor role = new Actor("postgres", InetAddress.ofLiteral("127.0.0.1"), Actor.Interface.SQL);

    fixture.expireChanges(Duration.ZERO);

    assertThat(fixture.countRows("changes")).isZero();
    assertThat(fixture.readChanges())
        .map(change -> change.details().actor())
        .containsExactly(Actor.SYSTEM, token, token, key, token, role);
  }

  @Test
  void expiresWholePartitionsAfterTheRetention() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    for (int i = 1; i <= 3; i++) {
      fixture.setAddress("h0", i);
    }
    executeSql(
        """
        UPDATE changes SET created_at = now() - interval '1 hour'
          * CASE version WHEN 4 THEN 0 WHEN 3 THEN 167 ELSE 196 END""");
    fixture.expireChanges(Duration.ZERO);
    HistoryBlocks blocks = new HistoryBlocks(writes.database.getShard(0), RETENTION);

    try (DatabaseDump backup = new DatabaseDump()) {
      backup.exportSnapshots(writes.database.getShards());
      blocks.expirePartitions();
      assertThat(fixture.readChanges()).as("During a backup").hasSize(4);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              blocks.expirePartitions();
              assertThat(fixture.readChanges()).map(ZoneChange::version).containsExactly(3L, 4L);
            });

    assertThat(readResult(1)).isInstanceOf(ZoneHistory.NotRetained.class);
    assertThatThrownBy(() -> fixture.revertZone(1, true)).hasMessageContaining("has expired");
    fixture.revertZone(2, false);
    assertThat(fixture.readRecords()).isEqualTo(createHosts(1, 1));
  }

  @Test
  void movesWithItsPartition() throws Exception {
    createZone(TestPostgres.openDatabase(2));
    fixture.expireChanges(fixture.setAddress("h0", 1));
    fixture.setAddress("h0", 2);
    List<ZoneChange> expected = fixture.readChanges();
    int sourceIndex = writes.database.getShard(fixture.zone.id()).getIndex();

    new PartitionMover(writes.database, (_, _, _) -> {}, 1 << 30)
        .movePartitions(List.of(Partitions.getPartition(fixture.zone.id())), 1 - sourceIndex);

    assertThat(fixture.readChanges()).hasSize(3).isEqualTo(expected);
    assertThat(writes.database.getShard(fixture.zone.id()).getIndex()).isNotEqualTo(sourceIndex);
    assertThat(fixture.countRows("history_blocks")).isPositive();
  }

  @Test
  void returnsFromABackupIntoAnEmptyShard() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    fixture.expireChanges(fixture.setAddress("h0", 1));
    fixture.setAddress("h0", 2);
    fixture.setAddress("h0", 3);
    ShardDump dump = writeDump();

    try (WriteFixture empty = new WriteFixture(TestPostgres.openDatabase(1))) {
      restoreDump(dump, empty.database);

      HistoryFixture restored = new HistoryFixture(empty, fixture.zone);
      assertThat(restored.readChanges()).hasSize(4).isEqualTo(fixture.readChanges());
      restored.revertZone(2, false);
      assertThat(restored.readRecords()).isEqualTo(createHosts(1, 1));
    }
  }

  @Test
  void leavesOutTheChangesThatARestoreHasUndone() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    List<String> urls = List.of(TestPostgres.formatUrl(server.createDatabase(), server));
    ZoneDatabase database = ZoneDatabase.open(urls);
    database.migrateSchema();
    createZone(database);
    fixture.setAddress("h0", 1);
    fixture.setAddress("h0", 2);
    ShardDump dump = writeDump();
    long undoneVersion = fixture.setAddress("undone", 3);
    fixture.expireChanges(undoneVersion);
    fixture.setAddress("h0", 3);

    // Each command has its own pool, and aborts its only connection.
    try (ZoneDatabase command = ZoneDatabase.open(urls)) {
      command.migrateSchema();
      restoreDump(dump, command);
    }
    fixture.setAddress("later", 4);

    for (int round = 0; round < 2; round++) {
      assertThat(fixture.readChanges())
          .map(change -> change.details().kind().toString())
          .containsExactly(
              "create_zone", "edit_records", "edit_records", "restore", "edit_records");
      assertThat(fixture.replayChanges(Long.MAX_VALUE)).isEqualTo(fixture.readRecords());
      fixture.expireChanges(Duration.ZERO);
    }
    assertThat(readResult(2)).isInstanceOf(ZoneHistory.NotListed.class);
    assertThat(readResult(undoneVersion)).isInstanceOf(ZoneHistory.NotRetained.class);
    assertThatThrownBy(() -> fixture.revertZone(undoneVersion, true))
        .hasMessageContaining("has undone it");
    fixture.revertZone(2, false);
    assertThat(fixture.readRecords()).isEqualTo(createHosts(1, 1));
  }

  @Test
  void continuesAcrossAnAcceptedFork() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    fixture.setAddress("h0", 1);
    long acceptedVersion =
        writes
            .execute(
                new WriteRequest.AcceptHistory(fixture.zone.domain(), new DomainVersion(50, 1)))
            .getVersion();
    fixture.setAddress("h0", 2);
    fixture.expireChanges(Duration.ZERO);

    assertThat(readResult(2)).isInstanceOf(ZoneHistory.NotListed.class);
    assertThat(readResult(acceptedVersion)).isInstanceOf(ZoneHistory.Listed.class);
    assertThatThrownBy(() -> fixture.revertZone(50, true)).hasMessageContaining("has undone it");
    fixture.revertZone(2, false);
    assertThat(fixture.replayChanges(Long.MAX_VALUE)).isEqualTo(createHosts(1, 1));
  }

  @Test
  void takesTheChangeOfAnOlderProgramAsNotListed() throws Exception {
    createZone(TestPostgres.openDatabase(1));
    fixture.setAddress("h0", 1);
    fixture.setAddress("h0", 2);
    executeSql("UPDATE changes SET details = NULL WHERE version > 1");
    fixture.expireChanges(Duration.ZERO);

    assertThat(fixture.readChanges().getLast().details().kind())
        .isEqualTo(HistoryKind.EDIT_RECORDS);
    assertThat(readResult(1)).isInstanceOf(ZoneHistory.NotListed.class);
    assertThatThrownBy(() -> fixture.revertZone(1, true)).hasMessageContaining("is not listed");
  }

  private void createZone(ZoneDatabase database) throws Exception {
    writes = new WriteFixture(database);
    fixture = new HistoryFixture(writes, writes.createZone("storage.test"));
  }

  private ZoneHistory.Result readResult(long afterVersion) throws Exception {
    return fixture.history.readChanges(
        fixture.zone.id(), afterVersion, fixture.readVersion(), Long.MAX_VALUE);
  }

  private void executeSql(String update) throws Exception {
    writes.queryTexts(fixture.zone, update + " RETURNING 1");
  }

  private ShardDump writeDump() throws Exception {
    try (DatabaseDump backup = new DatabaseDump()) {
      backup.exportSnapshots(writes.database.getShards());
      return backup.writeDump(
          writes.database.getShard(0), TestPostgres.createDumpTools(), directory);
    }
  }

  private void restoreDump(ShardDump dump, ZoneDatabase database) throws Exception {
    try (ShardRestore restore = new ShardRestore(database.getShard(0))) {
      restore.stageDumps(List.of(dump), TestPostgres.createDumpTools(), directory);
      restore.replaceDomains(true);
    }
  }
}
