package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createAddress;
import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.createPatch;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.GroupCommitWriter.Limits;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Concurrent writes: merging, isolation from each other, and admission. */
class GroupCommitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture =
        new WriteFixture(TestPostgres.openDatabase(1), new Limits(4, 150_000, 1 << 28, TIMEOUT));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void mergesABurstThroughTwoNodesAndRefusesOnlyItsInvalidRequests() throws Exception {
    Zone zone = fixture.createZone("burst.test");
    fixture.execute(createEdit(zone, "taken", 0));
    List<CompletableFuture<WriteResult>> valid = new ArrayList<>();
    List<CompletableFuture<WriteResult>> invalid = new ArrayList<>();
    try (GroupCommitWriter second =
        new WriteFixture(fixture.database, new Limits(4, 150_000, 1 << 28, TIMEOUT)).writer) {
      for (int i = 0; i < 10_000; i++) {
        ZoneWriter writer = i % 2 == 0 ? fixture.writer : second;
        valid.add(writer.submit(createEdit(zone, "n" + i, i)));
        if (i % 99 == 0) {
          invalid.add(
              writer.submit(createEdit(zone, createPatch(zone, "taken", Type.CNAME, new byte[1]))));
        }
      }
      assertThat(awaitOutcomes(valid)).containsOnly("ok");
      assertThat(awaitOutcomes(invalid)).containsOnly("INVALID");
    }
    assertThat(valid).map(reply -> reply.join().getVersion()).doesNotHaveDuplicates();
    fixture.assertHistory(zone, 10_002);
    assertThat(fixture.countRRsets(zone)).isEqualTo(10_001);
    String transactions = "SELECT DISTINCT transaction_id FROM changes WHERE zone_id = ?";
    assertThat(fixture.queryTexts(zone, transactions, zone.id())).hasSizeLessThan(1000);
  }

  @Test
  void createsOneZonePerAccountAndOneOwnerUnderConcurrency() throws Exception {
    List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      DnsName domain = DnsName.parse("race" + i % 5 + ".test");
      replies.add(
          fixture.writer.submit(
              new CreateZone(
                  domain,
                  "a" + i % 20,
                  ZoneStatus.ACTIVE,
                  parseJson("{}"),
                  true,
                  RetryGuard.NONE)));
    }
    assertThat(awaitOutcomes(replies))
        .containsOnly("ok", "CONFLICT")
        .filteredOn("ok"::equals)
        .hasSize(20);
    assertThat(
            fixture.queryTexts(
                replies.getFirst().get().zone(),
                "SELECT domain FROM zones WHERE domain LIKE 'race%' AND status = 'active'"))
        .hasSize(5)
        .doesNotHaveDuplicates();
  }

  @Test
  void commitsOtherDomainsWhileManyAreLocked() throws Exception {
    Zone free = fixture.createZone("free.test");
    List<CompletableFuture<WriteResult>> blocked = new ArrayList<>();
    try (Connection holder = openTransaction()) {
      for (int i = 0; i < 20; i++) {
        Zone zone = fixture.createZone("locked" + i + ".test");
        lockZone(holder, zone);
        blocked.add(fixture.writer.submit(createEdit(zone, "www", i)));
      }
      for (int i = 0; i < 20; i++) {
        fixture.execute(createEdit(free, "www", i));
      }
      assertThat(blocked).noneMatch(CompletableFuture::isDone);
      holder.commit();
    }
    assertThat(awaitOutcomes(blocked)).containsOnly("ok");
    assertThat(blocked).allMatch(reply -> reply.join().getVersion() == 3);
  }

  @Test
  void failsOnlyTheRequestsThatTheDatabaseOrTheReadLimitRefuses() throws Exception {
    Zone zone = fixture.createZone("large.test");
    List<RRsetPatch> patches =
        IntStream.range(0, 600)
            .mapToObj(i -> createPatch(zone, "n" + i, 999, new byte[60_000]))
            .toList();
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    fixture.execute(new PatchRRsets(target, patches));
    fixture.assertRefused(new PatchRRsets(target, patches), Reason.TOO_LARGE, "fewer names");

    List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      String account = i == 25 ? "nul\0" : "a" + i;
      DnsName domain = DnsName.parse("isolated" + i + ".test");
      replies.add(
          fixture.writer.submit(
              new CreateZone(domain, account, ZoneStatus.PENDING, parseJson("{}"))));
    }
    List<String> outcomes = awaitOutcomes(replies);
    assertThat(outcomes.remove(25)).isNotEqualTo("ok");
    assertThat(outcomes).containsOnly("ok");
  }

  @Test
  void patchesTenThousandRRsetsInOneVersion() throws Exception {
    Zone zone = fixture.createZone("wide.test");
    RRsetPatch[] patches =
        IntStream.range(0, 10_000)
            .mapToObj(i -> createAddress(zone, "n" + i, i))
            .toArray(RRsetPatch[]::new);
    assertThat(fixture.execute(createEdit(zone, patches)).getVersion()).isEqualTo(2);
    assertThat(fixture.countRRsets(zone)).isEqualTo(10_000);
  }

  @Test
  void refusesOnlyTheZoneAndAccountThatCauseOverload() throws Exception {
    Zone hot = fixture.createZone("hot.test");
    Zone sibling = fixture.createZone("sibling.test");
    Zone foreign = fixture.createZone("foreign.test", "bob", ZoneStatus.ACTIVE);
    List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
    try (GroupCommitWriter writer =
        new WriteFixture(fixture.database, new Limits(2, 300, 1 << 28, TIMEOUT)).writer) {
      try (Connection holder = openTransaction()) {
        lockZone(holder, hot);
        for (int i = 0; i < 150; i++) {
          replies.add(writer.submit(new Rebuild(new ZoneTarget(hot.id(), "alice"))));
        }
        assertThat(replies.subList(100, 150)).allMatch(CompletableFuture::isDone);
        assertThat(
                awaitOutcomes(
                    List.of(
                        writer.submit(new Rebuild(new ZoneTarget(sibling.id(), "alice"))),
                        writer.submit(new Rebuild(new ZoneTarget(foreign.id(), "bob"))))))
            .containsOnly("ok");
      }
      assertThat(awaitOutcomes(replies.subList(0, 100))).containsOnly("ok");
      assertThat(awaitOutcomes(replies.subList(100, 150))).containsOnly("OVERLOADED");
    }
    fixture.assertHistory(hot, 101);
  }

  @Test
  void dropsAQueuedWriteWhoseClientDisconnected() throws Exception {
    Zone zone = fixture.createZone("abandoned.test");
    try (Connection holder = openTransaction()) {
      lockZone(holder, zone);
      fixture.assertRefused(
          new Rebuild(new ZoneTarget(zone.id(), null, null, () -> true)),
          Reason.UNAVAILABLE,
          "disconnected");
    }
    fixture.assertHistory(zone, 1);
  }

  @Test
  void reportsWhetherATimedOutWriteMayHaveCommitted() throws Exception {
    Zone zone = fixture.createZone("timeout.test");
    WriteFixture shortTimeout =
        new WriteFixture(fixture.database, new Limits(1, 100, 1 << 20, Duration.ofSeconds(2)));
    try (GroupCommitWriter _ = shortTimeout.writer) {
      try (Connection holder = openTransaction()) {
        lockZone(holder, zone);
        shortTimeout.assertRefused(
            createEdit(zone, "www", 1), Reason.UNAVAILABLE, "nothing changed");
      }
      shortTimeout.acknowledgement = CompletableFuture.failedFuture(new IllegalStateException());
      shortTimeout.assertRefused(createEdit(zone, "www", 1), Reason.OUTCOME_UNKNOWN, "change log");
    }
    fixture.assertHistory(zone, 2);
  }

  private static Connection openTransaction() throws Exception {
    Connection connection = fixture.database.getShard(0).getPrimaryConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  private static void lockZone(Connection connection, Zone zone) throws Exception {
    new Pipeline()
        .addCommand("SELECT update_zone_settings(?, '{}')", zone.id())
        .execute(connection);
  }

  private static List<String> awaitOutcomes(List<CompletableFuture<WriteResult>> replies)
      throws Exception {
    List<String> outcomes = new ArrayList<>();
    for (CompletableFuture<WriteResult> reply : replies) {
      outcomes.add(
          reply
              .handle(
                  (_, error) -> error == null ? "ok" : ((WriteException) error).getReason().name())
              .get(90, SECONDS));
    }
    return outcomes;
  }
}
