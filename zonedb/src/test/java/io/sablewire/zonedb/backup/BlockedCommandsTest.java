package io.sablewire.zonedb.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.move.MoveListener;
import io.sablewire.zonedb.move.PartitionMover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, migrations and restores beside a frozen backup or a vacuum that does not yield. */
class BlockedCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String DUMP_SESSIONS =
      """
      SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'ClientWrite'
      """;

  @TempDir private Path directory;
  @AutoClose private ZoneDatabase database;
  private List<String> urls;

  @ParameterizedTest
  @ValueSource(strings = {"move", "migration"})
  void endsAFrozenBackupOnlyAfterItsStallTimeout(String command) throws Exception {
    openDatabase(TestPostgres.createUrlWithTestClock(), command);
    executeSql(
        "INSERT INTO rrsets SELECT 258, n, 60, '', repeat(md5(n::text), 50)::bytea FROM generate_series(1, 30000) AS n");
    // After the schema, which exceeds a pipe, nothing reads the dump until the script is deleted.
    DumpTools tools =
        createDumpScript(
            """
            %s "$1" "$2" "$3" | { head -c 200000 >/dev/null; while [ -e dump-script ]; do sleep 0.1; done; }
            echo >shard-0.dump; exit 1""");
    FutureTask<ShardDump> backup = startTask(() -> writeDump(tools));
    try {
      await().atMost(TIMEOUT).until(() -> hasRows(DUMP_SESSIONS));
      FutureTask<?> blocked = startTask(() -> runCommand(command));
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  hasRows(
                      "SELECT FROM pg_locks WHERE NOT granted AND pid IN (SELECT pid FROM pg_stat_activity WHERE datname = current_database())"));
      StalledBackups.terminateSessions(getFirstShard());
      assertThat(hasRows(DUMP_SESSIONS)).isTrue();

      executeSql("UPDATE test_clock.state SET skew = '61 s'");

      blocked.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } finally {
      Files.delete(directory.resolve("dump-script"));
    }
    assertThatThrownBy(backup::get).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void sendsHeartbeatsWhileTheDumpGrows() throws Exception {
    openDatabase(createUrl(TestPostgres.getShared()));
    DumpTools tools =
        createDumpScript(
            "while [ -e dump-script ]; do echo >>shard-0.dump; sleep 0.1; done; exec %s \"$@\"");
    FutureTask<ShardDump> backup = startTask(() -> writeDump(tools));
    try {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  hasRows(
                      """
                      SELECT FROM pg_stat_activity WHERE datname = current_database()
                        AND application_name = 'sablewire-backup' AND state_change > xact_start + '2 s'"""));
    } finally {
      Files.delete(directory.resolve("dump-script"));
    }
    backup.get();
  }

  @Test
  void repeatsADumpWhoseLoginFailed() throws Exception {
    openDatabase(createUrl(TestPostgres.getShared()));
    ShardDump dump =
        writeDump(createDumpScript("mkdir attempted 2>/dev/null && exit 1; exec %s \"$@\""));
    assertThat(directory.resolve(dump.formatFileName())).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "migration", "restore"})
  void cancelsAVacuumThatPreventsWraparound(String command) throws Exception {
    try (TestPostgres server = TestPostgres.startPrimary()) {
      openDatabase(createUrl(server), command);
      executeSql(
          """
          ALTER TABLE changes SET (autovacuum_enabled = false, autovacuum_freeze_max_age = 100000,
            autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
          INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind)
          SELECT 'a.', n, 1, 1, 258, repeat('x', 1900) FROM generate_series(1, 20000) AS n""");
      server.execute(
          "DO $$ BEGIN FOR n IN 1..100100 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$");
      server.execute("ALTER SYSTEM SET autovacuum_naptime = 1");
      server.execute("SELECT pg_reload_conf()");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  hasRows(
                      "SELECT FROM pg_stat_activity WHERE query ~ '^autovacuum.*changes.*wraparound'"));

      startTask(() -> runCommand(command)).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private boolean runCommand(String command) throws Exception {
    try (ZoneDatabase operator = ZoneDatabase.open(urls)) {
      switch (command) {
        case "move" -> {
          MoveListener listener = (_, _, _) -> {};
          new PartitionMover(operator, listener, 1 << 30).movePartitions(List.of(0), 1);
        }
        case "migration" -> operator.migrateSchema();
        default -> {
          DumpTools tools = TestPostgres.createDumpTools();
          ShardDump dump = writeDump(tools);
          try (ShardRestore restore = new ShardRestore(operator.getShard(0))) {
            restore.stageDumps(List.of(dump), tools, directory);
            restore.replaceDomains(true);
          }
        }
      }
    }
    return true;
  }

  private void openDatabase(String firstUrl) throws Exception {
    urls = List.of(firstUrl, createUrl(TestPostgres.getShared()));
    database = ZoneDatabase.open(urls);
    database.migrateSchema();
  }

  /** Opens a database on which {@code command} has work to do. */
  private void openDatabase(String firstUrl, String command) throws Exception {
    if (!command.equals("migration")) {
      openDatabase(firstUrl);
      return;
    }
    urls = List.of(firstUrl);
    database = ZoneDatabase.open(urls);
    try (Connection connection = getFirstShard().getPrimaryConnection()) {
      TestPostgres.createPreviousSchema(connection, 0);
    }
  }

  private static String createUrl(TestPostgres server) throws SQLException {
    return TestPostgres.formatUrl(server.createDatabase(), server);
  }

  /** {@code body} runs in the test's directory, and its {@code %s} is the real program. */
  private DumpTools createDumpScript(String body) throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("dump-script"),
            "#!/bin/sh\ncd '%s'\n".formatted(directory)
                + body.replace("%s", TestPostgres.findProgram("pg_dump")));
    assertThat(script.toFile().setExecutable(true)).isTrue();
    return new DumpTools(_ -> script.toString());
  }

  private ShardDump writeDump(DumpTools tools) throws Exception {
    try (ZoneDatabase operator = ZoneDatabase.open(urls);
        DatabaseDump dumper = new DatabaseDump()) {
      dumper.exportSnapshots(operator.getShards());
      return dumper.writeDump(operator.getShard(0), tools, directory);
    }
  }

  private static <T> FutureTask<T> startTask(Callable<T> action) {
    FutureTask<T> task = new FutureTask<>(action);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private Shard getFirstShard() {
    return database.getShards().getFirst();
  }

  private void executeSql(String sql) throws SQLException {
    hasRows(sql);
  }

  private boolean hasRows(String sql) throws SQLException {
    try (Connection connection = getFirstShard().getPrimaryConnection()) {
      return !Pipeline.queryRows(connection, sql, _ -> true).isEmpty();
    }
  }
}
