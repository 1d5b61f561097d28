package io.sablewire.zonedb.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.store.DomainState;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.usage.RecordCounter;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.StalledSessions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The database's side of a backup and a restore, with one shard and the domain {@code a.}. */
class ShardRestoreTest {
  private static final String REQUEST_IDS =
      "SELECT version FROM changes WHERE request_id IS NOT NULL";

  @TempDir private Path directory;
  @AutoClose private ZoneDatabase database;
  private DumpTools tools;
  private ShardDump dump;

  @BeforeEach
  void writeDump() throws Exception {
    tools = TestPostgres.createDumpTools();
    database = TestPostgres.openDatabase(1);
    executeSql(
        "INSERT INTO domains VALUES ('a.', 0); INSERT INTO zones VALUES (256, 'a.', 'acme', 'active', '{}', 256, 0, 0)");
    executeSql(
        """
        INSERT INTO detached_generations (generation, zone_id, state, replaced_at)
          VALUES (512, 256, 'retired', now());
        INSERT INTO retained_record_ids VALUES (512, 1, '', '', 'id', '')
        """);
    executeSql(
        """
        INSERT INTO signed_updates (request_id, deadline_epoch_ms, partition, rcode)
        SELECT gen_random_uuid(), extract(epoch FROM now() + lifetime) * 1000, 0, rcode
        FROM (VALUES (0, interval '1 hour'), (8, '1 hour'), (5, '-1 day')) AS outcome(rcode, lifetime)
        """);
    saveKeyedWrite();
    try (DatabaseDump dumper = new DatabaseDump()) {
      dumper.exportSnapshots(database.getShards());
      dump = dumper.writeDump(database.getShard(0), tools, directory);
    }
    reopenDatabase();
  }

  @Test
  void clearsOnlyTheIdempotencyKeysOfUndoneWrites() throws Exception {
    saveKeyedWrite();
    restoreDump(database);
    assertThat(queryNumbers(database, REQUEST_IDS)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAnImportJob(boolean isDomainChanged) throws Exception {
    ImportJobStore jobs = new ImportJobStore(database);
    ImportJob job =
        requireNonNull(
            jobs.startJob(256, new RequestId(UUID.randomUUID(), 0), null).orElseThrow().job());
    long generation = jobs.createGeneration(job, 1, false).orElseThrow();
    assertThat(jobs.markLoaded(job, 1, generation, true, "{}")).isTrue();
    if (isDomainChanged) {
      saveKeyedWrite();
    }

    restoreDump(database);

    assertThat(jobs.findJob(256, job.id()).orElseThrow().outcome()).contains("was restored");
    assertThat(
            queryNumbers(database, "SELECT 1 FROM detached_generations WHERE state = 'importing'"))
        .isEmpty();
  }

  @Test
  void restoresTheExpiryTimerOfASecondaryZone() throws Exception {
    executeSql(
        """
        UPDATE zones SET settings = '{"transfer_primaries": [{"address": "primary.invalid:53"}]}';
        UPDATE zone_refreshes SET expires_at = to_timestamp(1000), last_success_at = to_timestamp(900)""");
    directory = Files.createDirectory(directory.resolve("secondary"));
    try (DatabaseDump dumper = new DatabaseDump()) {
      dumper.exportSnapshots(database.getShards());
      dump = dumper.writeDump(database.getShard(0), tools, directory);
    }
    try (ZoneDatabase empty = TestPostgres.openDatabase(1)) {
      restoreDump(empty);
      assertThat(queryNumbers(empty, "SELECT extract(epoch FROM expires_at) FROM zone_refreshes"))
          .containsExactly(1000);
    }
  }

  @Test
  void keepsZoneWhoseRecordsWereCountedAfterTheBackup() throws Exception {
    assertThat(new RecordCounter(database.getShard(0)).countBatch()).isTrue();
    assertThat(restoreDump(database)).isZero();
  }

  @Test
  void continuesTheSerialsOfTheShardAndOfTheEdge() throws Exception {
    String serials = "SELECT version + serial_offset FROM zones";
    saveKeyedWrite();
    executeSql("UPDATE zones SET serial_offset = 5000");
    restoreDump(database);
    assertThat(queryNumbers(database, serials).getFirst()).isGreaterThan(5002);

    DomainState served =
        new DomainState(
            DnsName.parse("a."),
            new DomainVersion(9, 9),
            1,
            1,
            1,
            List.of(),
            List.of(),
            null,
            null,
            2026120101);
    try (ZoneDatabase empty = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(empty.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.stageEdgeVersions(List.of(served));
      // The test's rows are in partition 0, whatever their name.
      restore.executeSql("UPDATE edge_versions SET partition = 0");
      restore.replaceDomains(true);
      assertThat(queryNumbers(empty, serials).getFirst()).isGreaterThan(2026120101);
    }
  }

  @Test
  void keepsTheSerialOfAnOwnerThatTheBackupLacks() throws Exception {
    executeSql(
        "INSERT INTO domains VALUES ('b.', 0, 1, 1); INSERT INTO zones (id, domain, account, status, generation, version, serial_offset) VALUES (768, 'b.', 'acme', 'active', 768, 1, 5000)");
    restoreDump(database);
    assertThat(
            queryNumbers(database, "SELECT former_serial FROM domains WHERE name = 'b.'")
                .getFirst())
        .isGreaterThanOrEqualTo(5001);
  }

  @Test
  void keepsTheSerialOfABackupThatPredatesSerialOffsets() throws Exception {
    executeSql(
        "UPDATE domains SET version = 40; DELETE FROM flyway_schema_history WHERE version = '27'");
    directory = Files.createDirectory(directory.resolve("older"));
    try (DatabaseDump dumper = new DatabaseDump()) {
      dumper.exportSnapshots(database.getShards());
      dump = dumper.writeDump(database.getShard(0), tools, directory);
    }
    try (ZoneDatabase empty = TestPostgres.openDatabase(1)) {
      restoreDump(empty);
      assertThat(queryNumbers(empty, "SELECT version + serial_offset FROM zones"))
          .containsExactly(40);
    }
  }

  @Test
  void recordsTheVersionsThatEachRestoreUndoes() throws Exception {
    saveKeyedWrite();
    restoreDump(database);
    saveKeyedWrite();
    Path laterDirectory = Files.createDirectory(directory.resolve("later"));
    reopenDatabase();
    try (DatabaseDump dumper = new DatabaseDump()) {
      dumper.exportSnapshots(database.getShards());
      dump = dumper.writeDump(database.getShard(0), tools, laterDirectory);
    }
    directory = laterDirectory;
    reopenDatabase();
    saveKeyedWrite();

    restoreDump(database);

    assertThat(
            queryNumbers(
                database,
                "SELECT n FROM domains, generate_series(1, version) AS n WHERE undone_versions @> n"))
        .containsExactly(2, 3, 6, 7);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO zones VALUES (512, 'b.', 'acme', 'active', '{}', 512, 0, 0)",
        "INSERT INTO accounts VALUES ('new'); INSERT INTO credentials (id, account, kind, secret, description) VALUES ('id', 'new', 'TOKEN', '', '')"
      })
  void keepsDataThatAnEmptyShardReceivesDuringAnUnconfirmedRestore(String write) throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(empty.getShard(0))) {
      restore.requireEmptyShard();
      restore.stageDumps(List.of(dump), tools, directory);
      queryNumbers(empty, "SELECT 1;" + write);

      assertThatThrownBy(() -> restore.replaceDomains(true)).hasMessageContaining("--yes");
    }
  }

  @Test
  void givesAnEmptyShardTheIdempotencyKeysOfTheBackup() throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1)) {
      restoreDump(empty);
      assertThat(queryNumbers(empty, REQUEST_IDS)).containsExactly(1);
    }
  }

  @Test
  void givesAnEmptyShardTheUnexpiredOutcomesOfSignedUpdates() throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1)) {
      restoreDump(empty);
      assertThat(queryNumbers(empty, "SELECT rcode FROM signed_updates"))
          .containsExactlyInAnyOrder(0, 8);
    }
  }

  @Test
  void keepsTheLiveOutcomesOfSignedUpdates() throws Exception {
    executeSql(
        """
        DELETE FROM signed_updates WHERE rcode <> 0;
        INSERT INTO signed_updates SELECT gen_random_uuid(), deadline_epoch_ms, 0, 3 FROM signed_updates
        """);
    restoreDump(database);
    assertThat(queryNumbers(database, "SELECT rcode FROM signed_updates"))
        .containsExactlyInAnyOrder(0, 3, 8);
  }

  @Test
  void restoresTheRecordIdsOfRollbackPoints() throws Exception {
    executeSql("UPDATE retained_record_ids SET type = 2");
    saveKeyedWrite();
    restoreDump(database);
    assertThat(queryNumbers(database, "SELECT type FROM retained_record_ids")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheIdempotencyKeysOverAnotherHistory(boolean hasOtherChange) throws Exception {
    executeSql("UPDATE domains SET version = 4, history_token = 4");
    executeSql(
        hasOtherChange
            ? "UPDATE changes SET history_token = 1, request_id = NULL"
            : "DELETE FROM changes");
    try (ShardRestore restore = new ShardRestore(database.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.executeSql("INSERT INTO edge_versions TABLE domains");
      restore.replaceDomains(true);
    }
    assertThat(queryNumbers(database, REQUEST_IDS)).containsExactly(1);
  }

  @Test
  void raisesVersionsAboveThoseOfAnEarlierRestoreAfterALostEdgeLog() throws Exception {
    int writeCount = 20;
    assertThat(restoreWithoutEdgeLog(Duration.ofMinutes(2)))
        .isGreaterThan(restoreWithoutEdgeLog(Duration.ofMinutes(1)) + writeCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "5, 7", "9223372036854775807, 100000003"})
  void raisesVersionsAboveUnbuiltOnes(long unbuiltVersion, int expectedVersion) throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(empty.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.executeSql(
          "INSERT INTO unbuilt_versions VALUES ('a.', 0, 1), ('a.', 0, %d)"
              .formatted(unbuiltVersion));
      restore.stageUnbuiltVersions(Map.of(DnsName.parse("created-later."), 2L));
      restore.replaceDomains(true);
      assertThat(queryNumbers(empty, "SELECT version FROM domains ORDER BY name"))
          .containsExactly(expectedVersion, 4);
    }
  }

  @Test
  void skipsVersionsIfTheChangeLogIsUnreadable() throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(empty.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.assumeUnbuiltVersions();
      restore.replaceDomains(true);
      assertThat(queryNumbers(empty, "SELECT version FROM zones")).containsExactly(100_000_003);
    }
  }

  private int restoreWithoutEdgeLog(Duration backupAge) throws Exception {
    try (ZoneDatabase empty = TestPostgres.openDatabase(1);
        ShardRestore restore = new ShardRestore(empty.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.assumeLostVersions(backupAge);
      restore.replaceDomains(true);
      return queryNumbers(empty, "SELECT version FROM domains").getFirst();
    }
  }

  @Test
  void losesItsLocksWhenItStalls() throws Exception {
    try (ShardRestore restore = new ShardRestore(database.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      restore.blockWriters();

      String write = "SET LOCAL lock_timeout = '%s'; SELECT update_zone_settings(256, '{}')";
      assertThatThrownBy(() -> executeSql(write.formatted("1ms")))
          .hasMessageContaining("lock timeout");
      executeSql(write.formatted("1min"));
    }
  }

  @Test
  void yieldsToAnImportThatLocksInTheOppositeOrder() throws Exception {
    saveKeyedWrite();
    FutureTask<Long> restore = new FutureTask<>(() -> restoreDump(database));
    try (Connection importer = database.getShard(0).getPrimaryConnection()) {
      importer.setAutoCommit(false);
      new Pipeline()
          .addCommand("SET LOCAL deadlock_timeout = '1min'")
          .addCommand("DELETE FROM rrsets")
          .execute(importer);
      Thread.ofPlatform().start(restore);
      String sql = "SELECT 1 FROM pg_locks WHERE relation = 'rrsets'::regclass AND NOT granted";
      await().atMost(Duration.ofMinutes(1)).until(() -> !queryNumbers(database, sql).isEmpty());
      new Pipeline().addCommand("DELETE FROM detached_generations").execute(importer);
      importer.commit();
    }
    assertThat(restore.get()).isOne();
  }

  @Test
  void isNotTakenForStalledWhileItLoadsTheDump() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("slow-restore"),
            """
            #!/bin/sh
            %s "$@" | awk '{ print } /^COPY public.zones / { fflush(); system("sleep 3") }'
            """
                .formatted(TestPostgres.findProgram("pg_restore")));
    assertThat(script.toFile().setExecutable(true)).isTrue();
    tools = new DumpTools(_ -> script.toString());
    FutureTask<Long> restore = new FutureTask<>(() -> restoreDump(database));
    Thread.ofPlatform().start(restore);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> StalledSessions.terminateSessions(database.getShard(0)) > 0 || restore.isDone());

    assertThat(restore.get()).isZero();
  }

  private long restoreDump(ZoneDatabase target) throws Exception {
    try (ShardRestore restore = new ShardRestore(target.getShard(0))) {
      restore.stageDumps(List.of(dump), tools, directory);
      return restore.replaceDomains(true);
    }
  }

  /** A command aborts its only backup connection, and does not return it to the pool. */
  private void reopenDatabase() throws IOException {
    String url =
        TestPostgres.formatUrl(
            database.getShard(0).getUrl().databaseName(), TestPostgres.getShared());
    database.close();
    database = ZoneDatabase.open(List.of(url));
  }

  private void saveKeyedWrite() throws SQLException {
    executeSql(
        "SELECT update_zone_settings(256, '{}'); UPDATE changes SET request_id = gen_random_uuid() WHERE request_id IS NULL");
  }

  private void executeSql(String sql) throws SQLException {
    queryNumbers(database, "SELECT 1;" + sql);
  }

  private static List<Integer> queryNumbers(ZoneDatabase target, String sql) throws SQLException {
    try (Connection connection = target.getShard(0).getPrimaryConnection()) {
      return Pipeline.queryRows(connection, sql, row -> row.getInt(1));
    }
  }
}
