package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.move.PartitionMover;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.ZoneQueries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneDatabaseTest {
  @Test
  void parsesMultiHostUrlAndHidesPassword() {
    DatabaseUrl url =
        DatabaseUrl.parse(
            "postgresql://app:p%40s+s@db1:5433,[::1]/zones?sslmode=require&target_session_attrs=any");
    assertThat(url.servers())
        .containsExactly(HostAndPort.fromParts("db1", 5433), HostAndPort.fromParts("::1", 5432));
    assertThat(url.properties())
        .isEqualTo(Map.of("user", "app", "password", "p@s+s", "sslmode", "require"));
    assertThat(url.toString()).doesNotContain("p@s");
    assertThatThrownBy(() -> DatabaseUrl.parse("postgresql://db/zones?sslmod=require"))
        .hasMessageContaining("'sslmod'");
    assertThatThrownBy(() -> DatabaseUrl.parse("postgresql://app:secret@db"))
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesChangedShardOrderDeploymentOrFormat() throws Exception {
    String first = createUrl();
    String second = createUrl();
    String foreign = createUrl();
    String empty = createUrl();
    migrateSchema(first, second);
    migrateSchema(first, second);
    migrateSchema(createUrl(), foreign);

    assertThatThrownBy(() -> migrateSchema(second, first)).hasMessageContaining("as shard 1 of 2");
    assertThatThrownBy(() -> migrateSchema(second)).hasMessageContaining("as shard 0 of 1");
    assertThatThrownBy(() -> migrateSchema(first, empty, second))
        .hasMessageContaining("as shard 2 of 3");
    assertThatThrownBy(() -> migrateSchema(first, foreign)).hasMessageContaining("deployment_id");

    try (ZoneDatabase database = ZoneDatabase.open(List.of(empty))) {
      database.migrateSchema();
      try (Connection connection = database.getShard(0).getPrimaryConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("UPDATE shard_identity SET format_version = 99");
      }
      assertThatThrownBy(database::awaitSchema).hasMessageContaining("format_version=99");
    }
  }

  @Test
  void waitsForTheLastMigrationOfThisRelease() throws Exception {
    String url = createUrl();
    migrateSchema(url);
    try (ZoneDatabase database = ZoneDatabase.open(List.of(url))) {
      database.awaitPrimaries();
      try (Connection connection = database.getShard(0).getPrimaryConnection()) {
        new Pipeline()
            .addCommand(
                """
                CREATE TABLE last_migration AS
                SELECT * FROM flyway_schema_history ORDER BY installed_rank DESC LIMIT 1""")
            .execute(connection);
        new Pipeline()
            .addCommand(
                "DELETE FROM flyway_schema_history WHERE version = (SELECT version FROM last_migration)")
            .execute(connection);
        CompletableFuture<Boolean> schema = new CompletableFuture<>();
        Thread.ofPlatform()
            .daemon()
            .start(
                new FutureTask<>(
                    () -> {
                      database.awaitSchema();
                      return schema.complete(true);
                    }));
        await().during(Duration.ofSeconds(3)).until(() -> !schema.isDone());

        new Pipeline()
            .addCommand("INSERT INTO flyway_schema_history TABLE last_migration")
            .execute(connection);
        assertThat(schema).succeedsWithin(Duration.ofMinutes(1));
      }
    }
  }

  @Test
  void discoversAddedShardWhichHasNoPartitions() throws Exception {
    String first = createUrl();
    String second = createUrl();
    try (ZoneDatabase running = ZoneDatabase.open(List.of(first))) {
      running.migrateSchema();
      List<Integer> notified = new CopyOnWriteArrayList<>();
      running.addShardListener(shard -> notified.add(shard.getIndex()));
      migrateSchema(first, second);
      await().atMost(Duration.ofMinutes(1)).until(() -> running.getShards().size() == 2);
      assertThat(notified).containsExactly(0, 1);
      assertThat(running.getPartitionMap()).isEqualTo(PartitionMap.createInitial(1));
    }
    try (ZoneDatabase restarted = ZoneDatabase.open(List.of(first, second))) {
      restarted.awaitSchema();
      assertThat(restarted.getPartitionMap()).isEqualTo(PartitionMap.createInitial(1));
    }
  }

  @Test
  void refusesTransactionsOfAReplacedShardUntilItIsRestored() throws Exception {
    String second = createUrl();
    String replacement = createUrl();
    migrateSchema(createUrl(), second);
    try (ZoneDatabase restore = ZoneDatabase.open(List.of(replacement, second))) {
      restore.migrateSchemaForRestore();
    }

    try (ZoneDatabase node = ZoneDatabase.open(List.of(replacement, second));
        Connection product = node.getShard(0).getPrimaryConnection()) {
      node.migrateSchema();
      assertThatThrownBy(() -> new ZoneQueries(node).findZone(256))
          .hasMessageContaining("restore --shard 0");
      assertThatThrownBy(() -> new AccountStore(node).findTsigKey("key"))
          .hasMessageContaining("restore --shard 0");
      assertThatThrownBy(
              () ->
                  new Pipeline()
                      .addCommand("SELECT update_zone_settings(256, '{}')")
                      .execute(product))
          .hasMessageContaining("restore --shard 0");
      assertThat(new ZoneQueries(node).findZone(257)).isEmpty();
    }
  }

  @Test
  void refusesAnEmptyFirstShardThatHadOnlyAccounts() throws Exception {
    String second = createUrl();
    try (ZoneDatabase database = ZoneDatabase.open(List.of(createUrl(), second))) {
      database.migrateSchema();
      new PartitionMover(database, (_, _, _) -> {}, Long.MAX_VALUE)
          .movePartitions(Partitions.ALL, 1);
    }
    assertThatThrownBy(() -> migrateSchema(createUrl(), second))
        .hasMessageContaining("shard=0 is empty");
  }

  @Test
  void doesNotWaitForAConfiguredShardThatIsNotAddedYet() throws Exception {
    String first = createUrl();
    migrateSchema(first);
    try (ZoneDatabase builder = ZoneDatabase.open(List.of(first, createUrl()))) {
      Assertions.assertTimeoutPreemptively(Duration.ofSeconds(30), builder::awaitSchema);
      assertThat(builder.getPartitionMap()).isEqualTo(PartitionMap.createInitial(1));
    }
  }

  @Test
  void returnsTheAddressOfAnAddedShardToAShardThatLostIt() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(2);
        Connection connection = database.getShard(0).getPrimaryConnection()) {
      new Pipeline()
          .addCommand("UPDATE partition_map SET shard_addresses = shard_addresses[1:1]")
          .execute(connection);
      PartitionMover.acceptMergedMap(database);
      assertThat(StoredMap.read(connection).shardAddresses()).hasSize(2);
    }
  }

  @Test
  void letsWritersPassWhileAMigrationWaitsForALock() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    String name = server.createDatabase();
    try (Connection holder = server.connect(name);
        Connection writer = server.connect(name)) {
      Flyway.configure()
          .dataSource(holder.getMetaData().getURL(), "postgres", "")
          .placeholderReplacement(false)
          .target("4")
          .load()
          .migrate();
      holder.setAutoCommit(false);
      new Pipeline().addCommand("TABLE changes").execute(holder);
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () -> {
                migrateSchema(TestPostgres.formatUrl(name, server));
                return true;
              });
      Thread.ofPlatform().start(migration);
      String sql = "SELECT FROM pg_locks WHERE relation = 'changes'::regclass AND NOT granted";
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !Pipeline.queryRows(writer, sql, _ -> true).isEmpty());

      new Pipeline()
          .addCommand("SET lock_timeout = '20s'")
          .addCommand("DELETE FROM changes")
          .execute(writer);

      holder.commit();
      assertThat(migration.get()).isTrue();
    }
  }

  @Test
  void opensARecordedShardThatShard0NoLongerLists(@TempDir Path dataDirectory) throws Exception {
    String name = TestPostgres.getShared().createDatabase();
    String first = TestPostgres.formatUrl(name, TestPostgres.getShared());
    migrateSchema(first, createUrl());
    for (int start = 0; start < 2; start++) {
      try (ZoneDatabase node = ZoneDatabase.open(List.of(first))) {
        node.migrateSchema();
        node.trackAddedShards(dataDirectory);
        assertThat(node.getShards()).hasSize(2);
      }
      try (Connection connection = TestPostgres.getShared().connect(name)) {
        new Pipeline()
            .addCommand("UPDATE partition_map SET shard_addresses = shard_addresses[1:1]")
            .execute(connection);
      }
    }
  }

  @Test
  void discoversAShardAtTheAddressThatTheLastApiNodeWasGiven(@TempDir Path dataDirectory)
      throws Exception {
    String first = createUrl();
    String second = createUrl();
    String relocated = second.replace("127.0.0.1", "localhost");
    // The last node knows the second shard only from the database, and so changes nothing.
    for (List<String> urls :
        List.of(List.of(first, second), List.of(first, relocated), List.of(first))) {
      try (ZoneDatabase node = ZoneDatabase.open(urls)) {
        node.migrateSchema();
        node.trackAddedShards(dataDirectory);
      }
    }

    try (ZoneDatabase tool = ZoneDatabase.open(List.of(first));
        Stream<Path> files = Files.list(dataDirectory)) {
      tool.awaitSchema();
      assertThat(tool.getShards().getLast().getUrl()).isEqualTo(DatabaseUrl.parse(relocated));
      assertThat(files.findAny().orElseThrow()).content().contains("localhost");
    }
  }

  @Test
  void reportsATransientErrorForAStatementWhoseColumnsAMigrationChanged() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        Connection connection = database.getShard(0).getPrimaryConnection()) {
      readChanges(connection);
      try (Connection migration = database.getShard(0).getPrimaryConnection()) {
        new Pipeline().addCommand("ALTER TABLE changes ADD COLUMN added int").execute(migration);
      }

      assertThatThrownBy(() -> readChanges(connection))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(SqlErrors.isTransient(error)).isTrue());
    }
  }

  /** The driver repeats a single statement by itself, but not one that follows a fence. */
  private static void readChanges(Connection connection) throws SQLException {
    new Pipeline().addCommand("SELECT 'fence'").addCommand("TABLE changes").execute(connection);
  }

  private static String createUrl() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    return TestPostgres.formatUrl(server.createDatabase(), server);
  }

  private static void migrateSchema(String... urls) throws InterruptedException {
    try (ZoneDatabase database = ZoneDatabase.open(List.of(urls))) {
      database.migrateSchema();
    }
  }
}
