package io.sablewire.zonedb;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A primary that shows commits which no standby has. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConfirmedReadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String WAITING_SESSIONS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
  private static final SnapshotSource SNAPSHOTS = new SnapshotSource("test", 1, TIMEOUT);

  @AutoClose private ZoneDatabase database;
  @AutoClose private TestPostgres primary;
  @AutoClose private TestPostgres standby;
  private Shard shard;

  @BeforeEach
  void startShard() throws Exception {
    primary = TestPostgres.startPrimary();
    standby = primary.startStandby();
    primary.requireStandby();
    database = ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", primary, standby)));
    database.migrateSchema();
    primary.execute("CREATE TABLE items (id int PRIMARY KEY)");
    shard = database.getShards().getFirst();
  }

  @Test
  void returnsNoResultThatAFailoverDiscards() throws Exception {
    List<Callable<Object>> reads =
        List.of(
            this::countItems,
            () -> queryNumber(SessionProfile.DEFAULT, "SELECT 1 / (1 - count(*)) FROM items"),
            this::readSnapshot,
            this::commitWithoutChanges);
    openPooledConnections(reads);
    exposeUnreplicatedCommit();

    List<FutureTask<Object>> calls = reads.stream().map(ConfirmedReadTest::startCall).toList();
    Thread.sleep(1000);
    primary.crash();

    for (FutureTask<Object> call : calls) {
      assertThatThrownBy(() -> call.get(60, SECONDS))
          .hasCauseInstanceOf(Exception.class)
          .hasMessageNotContaining("division by zero");
    }
  }

  @Test
  void waitsForTheStandbyAlthoughTheWaitIsCancelled() throws Exception {
    countItems();
    exposeUnreplicatedCommit();

    FutureTask<Object> call = startCall(this::countItems);
    await().atMost(TIMEOUT).until(() -> call.isDone() || !listWaitingPids().isEmpty());
    primary.execute("SELECT pg_cancel_backend(pid)" + WAITING_SESSIONS);
    Thread.sleep(500);

    assertThat(call).isNotDone();
    standby.start();
    assertThat(call.get(60, SECONDS)).isEqualTo(1L);
  }

  @Test
  void confirmsAnUnconfirmedSnapshotOnlyOnRequest() throws Exception {
    try (PostgresSnapshot snapshot = SNAPSHOTS.openUnconfirmed(shard)) {
      exposeUnreplicatedCommit();
      snapshot.readDomain(DnsName.parse("example.com."));

      FutureTask<Object> call = startCall(Executors.callable(snapshot::confirmReads));
      await().atMost(TIMEOUT).until(() -> call.isDone() || !listWaitingPids().isEmpty());

      assertThat(call).isNotDone();
      standby.start();
      call.get(60, SECONDS);
    }
  }

  @Test
  void acknowledgesNoCancelledCommitBeforeTheStandbyHasIt() throws Exception {
    try (Connection connection = shard.getUnconfirmedConnection(SessionProfile.DEFAULT)) {
      standby.crash();
      String sql = "INSERT INTO items VALUES (1) RETURNING id";
      FutureTask<Object> call =
          startCall(() -> Pipeline.queryRows(connection, sql, row -> row.getInt(1)));
      signalWaitingInsert("pg_cancel_backend");
      Thread.sleep(500);

      assertThat(call).isNotDone();
      standby.start();
      assertThat(call.get(60, SECONDS)).isEqualTo(List.of(1));
    }
  }

  @Test
  void accumulatesNoBackendsWithoutAStandby() throws Exception {
    standby.crash();
    SessionProfile profile = new SessionProfile("test", 4, Duration.ofSeconds(1), Map.of());
    assertThatThrownBy(() -> queryNumber(profile, "SELECT 1")).isInstanceOf(SQLException.class);

    List<Integer> pids = await().atMost(TIMEOUT).until(this::listWaitingPids, p -> !p.isEmpty());

    assertThat(pids).hasSize(1);
    await().atMost(TIMEOUT).until(() -> !listWaitingPids().contains(pids.getFirst()));
  }

  @Test
  void leavesAPrimaryThatRefusesClients() throws Exception {
    try (Connection connection = primary.connect("template1")) {
      new Pipeline()
          .addCommand(
              """
              DO $$ BEGIN EXECUTE format('COPY (SELECT ''host all all all reject'') TO %L',
                current_setting('hba_file')); END $$
              """)
          .addCommand("SELECT pg_reload_conf()")
          .execute(connection);
      String sql = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ?";
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                new Pipeline().addCommand(sql, "postgres").execute(connection);
                return !shard.hasPrimary();
              });
    }
  }

  /** A new connection waits for a standby by itself. */
  private void openPooledConnections(List<Callable<Object>> reads) throws Exception {
    try (Connection _ = shard.getPrimaryConnection();
        Connection _ = shard.getPrimaryConnection()) {
      for (Callable<Object> read : reads) {
        read.call();
      }
    }
  }

  private void exposeUnreplicatedCommit() throws Exception {
    standby.crash();
    FutureTask<Object> insert =
        startCall(
            () -> {
              primary.execute("INSERT INTO items VALUES (1)");
              return true;
            });
    signalWaitingInsert("pg_terminate_backend");
    assertThatThrownBy(() -> insert.get(60, SECONDS)).hasCauseInstanceOf(SQLException.class);
    assertThat(queryDirectly("SELECT id FROM items")).containsExactly(1);
  }

  private void signalWaitingInsert(String function) {
    String sql = "SELECT %s(pid)::int %s AND query LIKE 'INSERT%%'";
    await()
        .atMost(TIMEOUT)
        .until(() -> !queryDirectly(sql.formatted(function, WAITING_SESSIONS)).isEmpty());
  }

  private List<Integer> listWaitingPids() throws SQLException {
    return queryDirectly("SELECT pid" + WAITING_SESSIONS);
  }

  private List<Integer> queryDirectly(String sql) throws SQLException {
    try (Connection connection = primary.connect("postgres")) {
      return Pipeline.queryRows(connection, sql, row -> row.getInt(1));
    }
  }

  private long countItems() throws SQLException {
    return queryNumber(SessionProfile.DEFAULT, "SELECT count(*) FROM items");
  }

  private long queryNumber(SessionProfile profile, String sql) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection(profile)) {
      return Pipeline.queryRows(connection, sql, row -> row.getLong(1)).getFirst();
    }
  }

  private Object readSnapshot() {
    try (PostgresSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      return snapshot.readDomain(DnsName.parse("example.com."));
    }
  }

  private boolean commitWithoutChanges() throws SQLException {
    try (WriteTransaction transaction = new WriteTransaction(shard)) {
      transaction.lockDomains(new LockRequest(), Duration.ZERO);
      transaction.commit(Long.MAX_VALUE);
      return true;
    }
  }

  private static FutureTask<Object> startCall(Callable<Object> call) {
    FutureTask<Object> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
