package io.sablewire.zonedb;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.jdbc.PgConnection;

/** Server settings that lose commits, and servers that stop answering over TLS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Longer than the test's timeout, so that a close that waits for it fails the test. */
  private static final SessionProfile PROFILE =
      new SessionProfile("test", 4, Duration.ofHours(1), Map.of());

  @AutoClose private TestPostgres primary;
  @TempDir private Path directory;

  @BeforeEach
  void startPrimary() throws Exception {
    primary = TestPostgres.startPrimary();
  }

  @Test
  void forcesSynchronousCommitAndKeepsAStrongerLevel() throws Exception {
    for (String level : List.of("off", "local", "remote_write", "remote_apply")) {
      primary.execute("ALTER ROLE postgres SET synchronous_commit = " + level);
      try (Shard shard = openShard("", primary);
          Connection connection = shard.getPrimaryConnection()) {
        assertThat(queryValue(connection, "SHOW synchronous_commit"))
            .isEqualTo(level.equals("remote_apply") ? level : "on");
      }
    }
  }

  @Test
  void keepsSynchronousCommitAcrossAReload() throws Exception {
    try (Shard shard = openShard("", primary);
        Connection connection = shard.getPrimaryConnection()) {
      primary.execute("ALTER SYSTEM SET synchronous_commit = off");
      changeSetting(primary, "work_mem", "5MB");
      await().atMost(TIMEOUT).until(() -> queryValue(connection, "SHOW work_mem").equals("5MB"));
      assertThat(queryValue(connection, "SHOW synchronous_commit")).isEqualTo("on");
    }
  }

  @Test
  void refusesTheShardWhileASettingCanLoseCommits() throws Exception {
    primary.execute("ALTER ROLE postgres SET sablewire.skip_durability_checks = off");
    try (TestPostgres standby = primary.startStandby();
        Shard shard = openShard("", primary, standby)) {
      assertRefused(shard, "synchronous_standby_names is empty");
      primary.requireStandby();
      waitUntilConnected(shard);
      changeSetting(standby, "fsync", "off");
      assertRefused(shard, "fsync=off");
      changeSetting(standby, "fsync", "on");
      waitUntilConnected(shard);
      changeSetting(primary, "full_page_writes", "off");
      assertRefused(shard, "full_page_writes=off");
    }
  }

  @Test
  void leavesAFrozenPrimaryWithIdleReadingAndWritingTlsConnections() throws Exception {
    primary.enableTls();
    try (TestPostgres standby = primary.startStandby();
        Shard shard = openShard("?sslmode=require", primary, standby);
        Connection idle = shard.getPrimaryConnection(PROFILE)) {
      Connection reading = shard.getPrimaryConnection(PROFILE);
      Connection writing = shard.getPrimaryConnection(PROFILE);
      primary.sendSignal("STOP");
      List<FutureTask<String>> calls =
          List.of(
              new FutureTask<>(() -> queryValue(reading, "SELECT 1")),
              // Larger than the socket buffers.
              new FutureTask<>(() -> queryValue(writing, "SELECT ?", "x".repeat(32 << 20))));
      calls.forEach(call -> Thread.ofPlatform().daemon().start(call));
      standby.promote();

      for (FutureTask<String> call : calls) {
        assertThatThrownBy(() -> call.get(60, SECONDS)).hasCauseInstanceOf(SQLException.class);
      }
      assertThatThrownBy(() -> queryValue(idle, "SELECT 1")).isInstanceOf(SQLException.class);
      try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
        assertThat(queryValue(connection, "SELECT pg_walfile_name(pg_current_wal_lsn())"))
            .startsWith("00000002");
      }
    }
  }

  @Test
  void closesAManualCommitConnectionAfterItsPoolWasRetired() throws Exception {
    Connection connection;
    try (Shard shard = openShard("", primary)) {
      connection = shard.getPrimaryConnection();
      connection.setAutoCommit(false);
    }
    await().atMost(TIMEOUT).until(connection.unwrap(PgConnection.class)::isClosed);

    connection.close();

    assertThat(connection.isClosed()).isTrue();
  }

  @Test
  void abortsATlsConnectionWithoutWaitingForAFrozenServer() throws Exception {
    primary.enableTls();
    try (Shard shard = openShard("?sslmode=require", primary)) {
      waitUntilConnected(shard);
      Connection connection = shard.createPrimaryDataSource(PROFILE).getConnection();
      primary.sendSignal("STOP");
      // The driver does the same after a read timeout.
      connection.abort(Runnable::run);
      assertThat(connection.isClosed()).isTrue();
    }
  }

  @Test
  void verifiesTheServerInModeRequireIfARootCertificateIsGiven() throws Exception {
    String parameters = "?sslmode=require&sslrootcert=";
    Path oldCertificate = Files.copy(primary.enableTls(), directory.resolve("old.crt"));
    Path certificate = primary.enableTls();
    try (Shard trusting = openShard(parameters + certificate, primary);
        Shard distrusting = openShard(parameters + oldCertificate, primary)) {
      waitUntilConnected(trusting);
      assertRefused(distrusting, "PKIX");
    }
  }

  @Test
  void verifiesTheCertificateOfAnIpv6Address() throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null,
        "This host has no IPv6");
    primary.execute("ALTER SYSTEM SET listen_addresses = '127.0.0.1,::1'");
    String url =
        TestPostgres.formatUrl("postgres", primary).replace("127.0.0.1", "[::1]")
            + "?sslmode=verify-full&sslrootcert="
            + primary.enableTls();
    try (Shard shard = ZoneDatabase.open(List.of(url)).getShards().getFirst()) {
      waitUntilConnected(shard);
    }
  }

  private static Shard openShard(String parameters, TestPostgres... servers) {
    String url = TestPostgres.formatUrl("postgres", servers) + parameters;
    return ZoneDatabase.open(List.of(url)).getShards().getFirst();
  }

  private static void assertRefused(Shard shard, String cause) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> shard.createPrimaryDataSource(PROFILE))
                    .hasMessageContaining(cause));
  }

  private static void waitUntilConnected(Shard shard) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> shard.getPrimaryConnection().close());
  }

  private static void changeSetting(TestPostgres server, String name, String value)
      throws SQLException {
    server.execute("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    server.execute("SELECT pg_reload_conf()");
  }

  private static String queryValue(Connection connection, String query, Object... values)
      throws SQLException {
    return Pipeline.queryRows(connection, query, row -> row.getString(1), values).getFirst();
  }
}
