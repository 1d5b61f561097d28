package io.sablewire.api.write;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Activations of other zones do not block a status change. */
class OwnerLockProgressTest {
  enum Fault {
    FROZEN_PRIMARY,
    MISSING_STANDBY
  }

  @ParameterizedTest
  @EnumSource
  void changesStatusesWhileOtherActivationsWaitForAShard(Fault fault) throws Exception {
    try (TestPostgres first = TestPostgres.startPrimary();
        TestPostgres second = TestPostgres.startPrimary();
        WriteFixture fixture = new WriteFixture(openDatabase(first, second))) {
      ZoneDatabase database = fixture.database;
      Shard healthyShard = database.getShard(DnsName.parse("."));
      Shard failedShard = database.getShard(1 - healthyShard.getIndex());
      TestPostgres failedServer = failedShard.getIndex() == 0 ? first : second;
      String healthyParent = listChildren(database, "", healthyShard).getFirst();
      String failedParent = listChildren(database, "", failedShard).getFirst();
      List<String> names = listChildren(database, failedParent, healthyShard);
      Zone activeZone = fixture.createZone(names.getFirst());
      Zone pendingZone =
          fixture.createZone(
              listChildren(database, healthyParent, healthyShard).getFirst(),
              "alice",
              ZoneStatus.PENDING);

      switch (fault) {
        case FROZEN_PRIMARY -> failedServer.sendSignal("STOP");
        case MISSING_STANDBY -> {
          failedServer.requireStandby();
          awaitUnconfirmedRead(failedShard);
        }
      }
      List<CompletableFuture<WriteResult>> blockedReplies = new ArrayList<>();
      for (String name : names.subList(1, 9)) {
        blockedReplies.add(
            fixture.writer.submit(
                new CreateZone(
                    DnsName.parse(name),
                    "alice",
                    ZoneStatus.ACTIVE,
                    WriteFixture.parseJson("{}"))));
        // Separate batches occupy every thread of the pool.
        Thread.sleep(20);
      }

      UpdateZone suspension = createUpdate(activeZone, ZoneStatus.SUSPENDED);
      for (var reply :
          IntStream.range(0, 8).mapToObj(_ -> fixture.writer.submit(suspension)).toList()) {
        assertThat(reply.get(60, SECONDS).zone().status()).isEqualTo(ZoneStatus.SUSPENDED);
      }
      assertThat(fixture.execute(createUpdate(pendingZone, ZoneStatus.ACTIVE)).getVersion())
          .isEqualTo(2);
      assertThat(blockedReplies).noneMatch(CompletableFuture::isDone);

      failedServer.sendSignal("CONT");
      failedServer.execute("ALTER SYSTEM RESET synchronous_standby_names");
      failedServer.execute("SELECT pg_reload_conf()");
      assertThat(fixture.createZone(names.getLast()).status()).isEqualTo(ZoneStatus.ACTIVE);
    }
  }

  @Test
  void suspendsAParentWhoseSharedLocksOverlap() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        Connection first = fixture.database.getShard(0).getPrimaryConnection();
        Connection second = fixture.database.getShard(0).getPrimaryConnection()) {
      Zone parent = fixture.createZone("parent.test");
      Pipeline sharedLock =
          new Pipeline()
              .addCommand(
                  "SELECT pg_try_advisory_xact_lock_shared(371486, hashtext('parent.test.'))");
      first.setAutoCommit(false);
      second.setAutoCommit(false);
      sharedLock.execute(first);

      var reply =
          fixture.writer.submit(createUpdate(parent, ZoneStatus.SUSPENDED)).orTimeout(60, SECONDS);
      while (!reply.isDone()) {
        sharedLock.execute(second);
        first.rollback();
        sharedLock.execute(first);
        second.rollback();
        Thread.sleep(10);
      }

      assertThat(reply.get().zone().status()).isEqualTo(ZoneStatus.SUSPENDED);
    }
  }

  /** Returns once a probe has found that {@code shard} requires a standby. */
  private static void awaitUnconfirmedRead(Shard shard) {
    var profile = new SessionProfile("test", 1, Duration.ofSeconds(1), Map.of());
    assertThatThrownBy(
            () -> {
              try (var connection = shard.getUnconfirmedConnection(profile)) {
                for (int attempt = 0; attempt < 3000; attempt++) {
                  connection.confirmReads();
                  Thread.sleep(10);
                }
              }
            })
        .isInstanceOf(SQLException.class);
  }

  private static ZoneDatabase openDatabase(TestPostgres... servers) throws Exception {
    List<String> urls = new ArrayList<>();
    for (TestPostgres server : servers) {
      urls.add(TestPostgres.formatUrl(server.createDatabase(), server));
    }
    ZoneDatabase database = ZoneDatabase.open(urls);
    database.migrateSchema();
    return database;
  }

  private static List<String> listChildren(ZoneDatabase database, String parent, Shard shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "c" + index + "." + parent)
        .filter(name -> database.getShard(DnsName.parse(name)).equals(shard))
        .toList();
  }

  private static UpdateZone createUpdate(Zone zone, ZoneStatus status) throws Exception {
    return new UpdateZone(new ZoneTarget(zone.id(), null), status, WriteFixture.parseJson("{}"));
  }
}
