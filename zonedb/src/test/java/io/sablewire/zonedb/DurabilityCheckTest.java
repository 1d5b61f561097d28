package io.sablewire.zonedb;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reloads that switch durability off between two probes, behind a single address. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DurabilityCheckTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private ZoneDatabase database;
  @AutoClose private TestPostgres primary;
  @AutoClose private TestPostgres standby;
  private Shard shard;

  @BeforeEach
  void startPrimary() throws Exception {
    primary = TestPostgres.startPrimary();
    primary.execute("ALTER ROLE postgres SET sablewire.skip_durability_checks = off");
  }

  @Test
  void confirmsNoWriteAfterFsyncIsSwitchedOff() throws Exception {
    openShard(primary);
    assertNoCommitAfterFsyncIsOff(primary);
  }

  @Test
  void confirmsNoWriteAfterTheStandbysFsyncIsSwitchedOff() throws Exception {
    standby = primary.startStandby();
    primary.requireStandby();
    openShard(primary, standby);
    await().atMost(TIMEOUT).until(() -> shard.getStandbyCount() == 1);
    assertNoCommitAfterFsyncIsOff(standby);
  }

  @Test
  void confirmsWritesWhileAStandbyIsFrozen() throws Exception {
    standby = primary.startStandby();
    try (TestPostgres frozen = primary.startStandby()) {
      primary.requireStandby();
      openShard(primary, standby, frozen);
      await().atMost(TIMEOUT).until(() -> shard.getStandbyCount() == 2);
      frozen.sendSignal("STOP");
      try {
        assertThat(new AccountStore(database).createAccount("acme")).isTrue();
      } finally {
        frozen.sendSignal("CONT");
      }
    }
  }

  @Test
  void confirmsNoAccountAfterFsyncIsSwitchedOff() throws Exception {
    openShard(primary);
    AccountStore accounts = new AccountStore(database);
    Shard monitor = shard;
    synchronized (monitor) {
      changeSetting(primary, "fsync", "off");
      assertThatThrownBy(() -> accounts.createAccount("acme")).hasMessageContaining("fsync=off");
    }
  }

  private void assertNoCommitAfterFsyncIsOff(TestPostgres server) throws Exception {
    // A probe cannot retire the pools while this thread holds the shard's monitor.
    Shard monitor = shard;
    synchronized (monitor) {
      try (WriteTransaction transaction = new WriteTransaction(shard)) {
        transaction.extendIdleTimeout();
        transaction.lockDomains(new LockRequest(), Duration.ZERO);
        changeSetting(server, "fsync", "off");
        assertThatThrownBy(() -> transaction.commit(Long.MAX_VALUE))
            .hasMessageContaining("fsync=off");
      }
    }
  }

  @Test
  void confirmsNoCommitWhoseWaitAReloadEnds() throws Exception {
    standby = primary.startStandby();
    primary.requireStandby();
    openShard(primary);
    try (Connection connection = shard.getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline().addCommand("CREATE TABLE items ()").execute(connection);
      standby.crash();
      FutureTask<Boolean> commit =
          new FutureTask<>(
              () -> {
                connection.commit();
                return true;
              });
      Thread.ofPlatform().daemon().start(commit);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  !queryValues(
                          primary, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                      .isEmpty());

      changeSetting(primary, "synchronous_standby_names", "");

      assertThatThrownBy(() -> commit.get(60, SECONDS)).hasCauseInstanceOf(SQLException.class);
      waitUntilRefused();
    }
  }

  @Test
  void refusesAPrimaryWithoutTheStandbyThatItsDatabaseRequires() throws Exception {
    primary.execute("ALTER DATABASE postgres SET sablewire.requires_standby = on");
    database = ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", primary)));
    shard = database.getShards().getFirst();

    waitUntilRefused();
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "true", "'TRUE'", "yes", "1", "t", "'enabled'"})
  void requiresAStandbyInOpenSessions(String value) throws Exception {
    openShard(primary);
    assertNextCheckFails("ALTER DATABASE postgres SET sablewire.requires_standby = " + value);

    primary.execute("ALTER DATABASE postgres SET sablewire.requires_standby = false");
    await().atMost(TIMEOUT).until(shard::hasPrimary);
    assertThat(new AccountStore(database).createAccount("acme")).isTrue();
  }

  @Test
  void letsTheOwnerRequireAStandby() throws Exception {
    primary.execute("CREATE ROLE database_owner");
    primary.execute("ALTER DATABASE postgres OWNER TO database_owner");
    openShard(primary);

    assertNextCheckFails("SET ROLE database_owner; CREATE SCHEMA sablewire_requires_standby");
  }

  @Test
  void skipsTheChecksFromTheSettingUntilItsReset() throws Exception {
    changeSetting(primary, "sablewire.skip_durability_checks", "off");
    primary.execute("ALTER ROLE postgres SET sablewire.skip_durability_checks = true");
    changeSetting(primary, "fsync", "off");
    openShard(primary);

    primary.execute("ALTER ROLE postgres RESET sablewire.skip_durability_checks");

    await().atMost(TIMEOUT).until(() -> shard.describeServers().contains("fsync=off"));
  }

  private void assertNextCheckFails(String sql) throws Exception {
    Shard monitor = shard;
    synchronized (monitor) {
      try (Connection connection = shard.getUnconfirmedConnection(SessionProfile.DEFAULT)) {
        primary.execute(sql);
        assertThatThrownBy(() -> shard.addDurabilityCheck(new Pipeline()).execute(connection))
            .hasMessageContaining("names is empty");
      }
    }
    waitUntilRefused();
  }

  private void openShard(TestPostgres... servers) throws Exception {
    database = ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", servers)));
    database.migrateSchema();
    shard = database.getShards().getFirst();
  }

  private void waitUntilRefused() {
    await().atMost(TIMEOUT).until(() -> shard.describeServers().contains("names is empty"));
    await().atMost(TIMEOUT).until(() -> !shard.hasPrimary());
  }

  /** Returns once the postmaster has signalled the existing sessions. */
  private static void changeSetting(TestPostgres server, String name, String value)
      throws SQLException {
    server.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    server.execute("SELECT pg_reload_conf()");
    await().atMost(TIMEOUT).until(() -> queryValues(server, "SHOW " + name).equals(List.of(value)));
  }

  private static List<String> queryValues(TestPostgres server, String sql) throws SQLException {
    try (Connection connection = server.connect("postgres")) {
      return Pipeline.queryRows(connection, sql, row -> row.getString(1));
    }
  }
}
