package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.query.RollbackStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A rollback finds, uses and replaces its point in one transaction. */
class RollbackTransactionTest {
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void leavesALaterPointOfTheSameGenerationAlone() throws Exception {
    Zone zone = fixture.createZone("late-rollback.test");
    long version = importEmptyFile(zone);
    WriteRequest rollback = new WriteRequest.RollBack(createKeyedTarget(zone), version);
    long rollbackVersion = fixture.execute(rollback).getVersion();
    long laterVersion = importEmptyFile(zone);

    assertThat(fixture.execute(rollback).getVersion()).isEqualTo(rollbackVersion);
    fixture.assertRefused(
        new WriteRequest.RollBack(new ZoneTarget(zone.id(), null), version),
        Reason.NOT_FOUND,
        "no rollback point");

    assertThat(new RollbackStore(fixture.database).listPoints(zone.domain(), null))
        .map(RollbackStore.Point::version)
        .containsExactly(laterVersion, rollbackVersion);
  }

  @Test
  void restoresADeletedZoneCompletelyWithoutTheChangeLog() throws Exception {
    Zone zone = fixture.createZone("restored.test");
    fixture.execute(WriteFixture.createEdit(zone, "www", 1));
    fixture.execute(new WriteRequest.DeleteZone(new ZoneTarget(zone.id(), null)));
    WriteRequest restore =
        new WriteRequest.RestoreZone(createKeyedTarget(zone), zone.domain(), 3, true);

    fixture.events.clear();
    fixture.acknowledgement = CompletableFuture.failedFuture(new IOException("no broker"));
    fixture.assertRefused(restore, Reason.OUTCOME_UNKNOWN, "change log");
    fixture.acknowledgement = CompletableFuture.completedFuture(null);
    Zone successor = fixture.execute(restore).zone();

    assertThat(fixture.events)
        .map(event -> event.version().number())
        .containsExactly(4L, 5L, 6L, 6L);
    assertThat(successor.status()).isEqualTo(ZoneStatus.ACTIVE);
    assertThat(fixture.countRRsets(successor)).isEqualTo(1);
    fixture.assertHistory(zone, 6);
  }

  private static ZoneTarget createKeyedTarget(Zone zone) {
    return new ZoneTarget(zone.id(), null)
        .withGuard(new RetryGuard(RetryGuard.generateRequestId(), RetryGuard.NO_DEADLINE));
  }

  private static long importEmptyFile(Zone zone) throws Exception {
    long generation =
        GenerationLoader.createGeneration(fixture.database, zone.id(), false).getGeneration();
    return fixture
        .execute(
            new WriteRequest.SwitchGeneration(
                new ZoneTarget(zone.id(), null), generation, 0, WriteFixture.parseJson("{}")))
        .getVersion();
  }
}
