package io.sablewire.api.write;

import static io.sablewire.api.TestTickers.createTicker;
import static io.sablewire.api.write.WriteFixture.createAddress;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Idempotency keys and deadlines. */
class RetryGuardTest {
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
  void savesConcurrentAndLateCopiesOnce() throws Exception {
    Zone zone = fixture.createZone("copies.test");
    PatchRRsets first = createEdit(zone, createGuard("first", 1), 1);
    try (GroupCommitWriter otherNode = new WriteFixture(fixture.database).writer) {
      List<CompletableFuture<WriteResult>> copies =
          IntStream.range(0, 40)
              .mapToObj(i -> (i % 2 == 0 ? otherNode : fixture.writer).submit(first))
              .toList();
      assertThat(copies).allMatch(copy -> copy.join().getVersion() == 2);
    }
    fixture.execute(createEdit(zone, createGuard("second", 2), 2));
    fixture.events.clear();

    WriteResult lateCopy = fixture.execute(first);
    assertThat(lateCopy.getVersion()).isEqualTo(2);
    assertThat(fixture.events).containsExactly(lateCopy.change());
    fixture.assertRefused(
        createEdit(zone, createGuard("first", 3), 3), Reason.INVALID, "version 2");
    fixture.assertHistory(zone, 3);
  }

  @Test
  void repeatsTheResultOfACreationAnImportAndADeletion() throws Exception {
    CreateZone creation =
        new CreateZone(
            DnsName.parse("lifecycle.test"),
            "alice",
            ZoneStatus.ACTIVE,
            parseJson("{}"),
            false,
            createGuard("create", 0));
    Zone zone = fixture.execute(creation).zone();
    assertThat(fixture.execute(creation).zone()).isEqualTo(zone);

    for (int generation = 1; generation <= 2; generation++) {
      fixture.queryTexts(
          zone,
          "INSERT INTO detached_generations VALUES (?, ?, 'importing') RETURNING 1",
          generation,
          zone.id());
      ZoneTarget target = createTarget(zone, createGuard("import", 0));
      WriteResult result =
          fixture.execute(new SwitchGeneration(target, generation, 0, parseJson("{}")));
      assertThat(result.zone().generation()).isEqualTo(1);
    }
    assertThat(
            fixture.queryTexts(zone, "SELECT state FROM detached_generations WHERE generation = 2"))
        .containsExactly("retired");

    DeleteZone deletion = new DeleteZone(createTarget(zone, createGuard("delete", 0)));
    assertThat(fixture.execute(deletion).getVersion()).isEqualTo(3);
    assertThat(fixture.execute(deletion).getVersion()).isEqualTo(3);
    assertThat(fixture.execute(creation).getVersion()).isEqualTo(1);
    fixture.assertHistory(zone, 3);
  }

  @Test
  void answersACopyAfterItsDeadline() throws Exception {
    Zone zone = fixture.createZone("late-copy.test");
    RetryGuard guard = createGuard("late-copy", 0);
    fixture.execute(createEdit(zone, guard, 1));

    assertThat(
            fixture.execute(createEdit(zone, new RetryGuard(guard.requestId(), 1), 1)).getVersion())
        .isEqualTo(2);
  }

  @Test
  void answersACopyWhoseNamesExceedTheReadLimit() throws Exception {
    Zone zone = fixture.createZone("large-copy.test");
    List<PatchRRsets> edits = new ArrayList<>();
    for (int type : List.of(65_280, 65_281, 65_282, 65_283)) {
      edits.add(
          new PatchRRsets(
              createTarget(zone, createGuard("large-" + type, 0)),
              IntStream.range(0, 150)
                  .mapToObj(
                      index -> WriteFixture.createPatch(zone, "n" + index, type, new byte[60_000]))
                  .toList()));
      fixture.execute(edits.getLast());
    }

    assertThat(fixture.execute(edits.getLast()).getVersion()).isEqualTo(5);
  }

  @Test
  void refusesAWriteWhoseDeadlineHasPassed() throws Exception {
    Zone zone = fixture.createZone("deadline.test");
    long nowMillis = System.currentTimeMillis();
    fixture.assertRefused(
        createEdit(zone, new RetryGuard(null, nowMillis), 1),
        Reason.UNAVAILABLE,
        "nothing changed");
    fixture.execute(createEdit(zone, new RetryGuard(null, nowMillis + 600_000), 2));
    fixture.assertHistory(zone, 2);
  }

  @Test
  void rollsBackATransactionThatRunsPastItsDeadline() throws Exception {
    Zone zone = fixture.createZone("past-deadline.test");
    WriteRequest deletion = new DeleteZone(createTarget(zone, RetryGuard.NONE));
    LockRequest locks = ReadSet.createLockRequest(List.of(new PendingWrite(deletion)));
    try (WriteTransaction transaction = new WriteTransaction(fixture.database.getShard(0))) {
      WorkingSet rows = transaction.lockDomains(locks, Duration.ofSeconds(5));
      new RequestExecutor(rows).executeRequest(deletion);
      Thread.sleep(20);
      assertThatThrownBy(() -> transaction.commit(rows.getLockEpochMillis() + 10))
          .hasMessageContaining("deadline_epoch_ms");
    }
    fixture.assertHistory(zone, 1);
  }

  @Test
  void datesRequestsAfterAPauseToItsStart() {
    AtomicLong tickCount = new AtomicLong();
    ArrivalClock clock = new ArrivalClock(createTicker(() -> tickCount.get() * 1_000_000_000 / 4));
    tickCount.set(1);
    clock.recordTick();
    tickCount.set(100);
    for (int i = 0; i < 8; i++) {
      assertThat(clock.getArrivalNanos()).isEqualTo(250_000_000);
      assertThat(clock.isDraining()).isTrue();
      clock.recordTick();
      tickCount.incrementAndGet();
    }
    assertThat(clock.getArrivalNanos()).isEqualTo(27_000_000_000L);
    assertThat(clock.isDraining()).isFalse();
  }

  @Test
  void drainsAPauseAcrossLaterOnes() {
    AtomicLong tickCount = new AtomicLong();
    ArrivalClock clock = new ArrivalClock(createTicker(() -> tickCount.get() * 1_000_000_000 / 4));
    // The process alternates between a pause of 1 s and 1 s of work.
    for (int cycle = 0; cycle < 100; cycle++) {
      tickCount.addAndGet(3);
      for (int tick = 0; tick < 5; tick++) {
        tickCount.incrementAndGet();
        clock.recordTick();
      }
    }

    assertThat(clock.getArrivalNanos()).isEqualTo(198_000_000_000L);
    tickCount.addAndGet(4);
    assertThat(clock.getArrivalNanos()).isEqualTo(198_000_000_000L);
  }

  @Test
  void keepsTheTimePrefixOfAVersion7Uuid() {
    String key = "019a1b2c-3d4e-7abc-8def-0123456789ab";
    assertThat(RetryGuard.createRequestId(key, "alice", 0).id().toString())
        .startsWith("019a1b2c-3d4e-")
        .isNotEqualTo(RetryGuard.createRequestId(key, "bob", 0).id().toString());
  }

  private static RetryGuard createGuard(String key, int fingerprint) {
    return new RetryGuard(RetryGuard.createRequestId(key, "", fingerprint), RetryGuard.NO_DEADLINE);
  }

  private static ZoneTarget createTarget(Zone zone, RetryGuard guard) {
    return new ZoneTarget(zone.id(), null, null, () -> false, guard);
  }

  private static PatchRRsets createEdit(Zone zone, RetryGuard guard, int address) {
    return new PatchRRsets(createTarget(zone, guard), List.of(createAddress(zone, "www", address)));
  }
}
