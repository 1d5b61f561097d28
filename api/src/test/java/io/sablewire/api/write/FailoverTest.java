package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.api.write.GroupCommitWriter.Limits;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults of a primary with one synchronous standby, while a COMMIT waits for that standby. */
class FailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private TestPostgres primary;
  private TestPostgres standby;
  private WriteFixture fixture;
  private Zone zone;

  @BeforeEach
  void startServers() throws Exception {
    primary = TestPostgres.startPrimary();
    standby = primary.startStandby();
    primary.requireStandby();
    ZoneDatabase database =
        ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", standby, primary)));
    database.migrateSchema();
    fixture = new WriteFixture(database, new Limits(2, 1000, 1 << 24, TIMEOUT));
    zone = fixture.createZone("failover.test");
  }

  @AfterEach
  void stopServers() {
    fixture.close();
    standby.close();
    primary.close();
  }

  @Test
  void hidesAnUnreplicatedCommitAfterARestartAndThenConfirmsItOnce() throws Exception {
    CompletableFuture<WriteResult> reply = submitUnreplicatedEdit();
    primary.crash();
    primary.start();
    assertThat(queryPrimary("SELECT max(version) FROM domains")).containsExactly("2");

    SessionProfile reader = new SessionProfile("reader", 1, Duration.ZERO, Map.of());
    assertThatThrownBy(() -> fixture.database.getShard(0).getPrimaryConnection(reader))
        .isInstanceOf(SQLException.class);
    assertThat(reply).isNotDone();

    standby.start();
    assertThat(reply.get(60, SECONDS).getVersion()).isEqualTo(2);
    fixture.assertHistory(zone, 2);
    assertThat(fixture.events).hasSize(2);
  }

  @Test
  void repeatsOnTheNewPrimaryAWriteThatAFrozenOneNeverReplicated() throws Exception {
    CompletableFuture<WriteResult> reply = submitUnreplicatedEdit();
    primary.sendSignal("STOP");
    standby.start();
    standby.promote();
    assertThat(reply.get(60, SECONDS).getVersion()).isEqualTo(2);

    // The old primary answers again, but its timeline is lower.
    primary.sendSignal("CONT");
    for (int i = 0; i < 30; i++) {
      fixture.execute(createEdit(zone, "n" + i, i));
      Thread.sleep(20);
    }
    fixture.assertHistory(zone, 32);
    assertThat(fixture.countRRsets(zone)).isEqualTo(31);
    assertThat(queryPrimary("SELECT max(version) FROM domains")).containsExactly("1");
  }

  private CompletableFuture<WriteResult> submitUnreplicatedEdit() throws Exception {
    standby.crash();
    CompletableFuture<WriteResult> reply = fixture.writer.submit(createEdit(zone, "www", 1));
    String waiting =
        "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'";
    await().atMost(TIMEOUT).until(() -> !queryPrimary(waiting).isEmpty());
    assertThatThrownBy(() -> reply.get(1, SECONDS)).isInstanceOf(TimeoutException.class);
    return reply;
  }

  private List<String> queryPrimary(String sql) throws SQLException {
    try (Connection connection = primary.connect("postgres")) {
      return Pipeline.queryRows(connection, sql, row -> row.getString(1));
    }
  }
}
