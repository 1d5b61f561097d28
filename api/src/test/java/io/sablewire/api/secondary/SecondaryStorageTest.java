package io.sablewire.api.secondary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.dns.AddressPolicy;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.transfer.RefreshQueue;
import io.sablewire.zonedb.transfer.RefreshQueue.Claim;
import io.sablewire.zonedb.transfer.RefreshQueue.Outcome;
import io.sablewire.zonedb.write.RequestId;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The refresh queue and the write path of secondary zones. Nothing here connects to a primary. */
class SecondaryStorageTest {
  private static final Outcome SUCCESS =
      new Outcome(true, null, Duration.ofDays(1), Duration.ofHours(1));
  private static final RetryGuard TRANSFER =
      new RetryGuard(
          null,
          RetryGuard.NO_DEADLINE,
          null,
          CredentialCheck.NONE.withActor(new Actor(null, null, Actor.Interface.TRANSFER)));

  private WriteFixture fixture;
  private RefreshQueue queue;
  private Shard shard;
  private Zone zone;

  @BeforeEach
  void createZone() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    queue = new RefreshQueue(fixture.database);
    zone = fixture.createZone("secondary.test");
    shard = fixture.database.getShard(zone.id());
    patchSettings("{\"transfer_primaries\": [{\"address\": \"primary.invalid:53\"}]}");
  }

  @AfterEach
  void closeDatabase() {
    fixture.close();
  }

  @Test
  void keepsANotifyThatArrivesDuringARefresh() throws Exception {
    Claim claim = claimZone();
    queue.requestRefresh(zone.id(), 2, false);
    assertThat(queue.storeOutcome(shard, claim.lease(), SUCCESS)).isTrue();
    Claim next = claimZone();
    assertThat(next.notifiedMask()).isEqualTo(2);
    assertThat(queue.storeOutcome(shard, next.lease(), SUCCESS)).isFalse();
    assertThat(queue.claimDue(shard, 10)).isEmpty();
  }

  @Test
  void ignoresTheHolderOfAnEndedLease() throws Exception {
    Claim stale = claimZone();
    fixture.queryTexts(zone, "UPDATE zone_refreshes SET due_at = now() RETURNING 1");
    Claim current = claimZone();
    assertThat(queue.renewLeases(shard, List.of(stale.lease(), current.lease())))
        .containsExactly(stale.lease());
    queue.storeOutcome(shard, stale.lease(), SUCCESS);
    assertThat(queue.readStatuses(List.of(zone.id()))).containsValue(RefreshQueue.Status.NONE);
  }

  @Test
  void refreshesAZoneAgainThatAStaleLeaseHolderHasExpired() throws Exception {
    queue.storeOutcome(shard, claimZone().lease(), SUCCESS);
    patchSettings("{\"transfer_expired\": true}");
    claimZone();
  }

  /** A renewal skips a locked row, so a flood that locked it would end the lease. */
  @Test
  void doesNotLockTheRowForANotifyThatIsAlreadyStored() throws Exception {
    claimZone();
    queue.requestRefresh(zone.id(), 1, false);
    String readRowVersion = "SELECT xmin::text || '/' || xmax::text FROM zone_refreshes";
    List<String> rowVersion = fixture.queryTexts(zone, readRowVersion);
    queue.requestRefresh(zone.id(), 1, false);
    assertThat(fixture.queryTexts(zone, readRowVersion)).isEqualTo(rowVersion);
  }

  @Test
  void asksAllPrimariesAfterTheRefreshTimeAlthoughOneKeepsNotifying() throws Exception {
    queue.storeOutcome(
        shard, claimZone().lease(), new Outcome(true, null, Duration.ofDays(1), Duration.ZERO));
    for (int expectedMask : List.of(0, 1)) {
      queue.requestRefresh(zone.id(), 1, false);
      Claim claim = claimZone();
      assertThat(claim.notifiedMask()).isEqualTo(expectedMask);
      queue.storeOutcome(shard, claim.lease(), SUCCESS);
    }
  }

  @Test
  void resumesADeferredZoneWhenARefreshOfItsAccountEnds() throws Exception {
    Claim running = claimZone();
    zone = fixture.createZone("deferred.test");
    patchSettings("{\"transfer_primaries\": [{\"address\": \"primary.invalid:53\"}]}");
    fixture.queryTexts(zone, "UPDATE zone_refreshes SET deferral_count = 14 RETURNING 1");
    queue.deferClaims(shard, List.of(claimZone().lease()));
    assertThat(queue.storeOutcome(shard, running.lease(), SUCCESS)).isTrue();
    assertThat(claimZone().lease().zoneId()).isEqualTo(zone.id());
  }

  @Test
  void startsNoDownloadUntilTheImportOfADeadNodeHasStalled() throws Exception {
    ImportJobStore jobs = new ImportJobStore(fixture.database);
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    assertThat(jobs.startJob(zone.id(), new RequestId(UUID.randomUUID(), 0), null)).isPresent();
    assertThat(claimZone().hasImportJob()).isTrue();
    String setActiveTime = "UPDATE import_jobs SET active_at = now() + ?::interval RETURNING 1";

    fixture.queryTexts(zone, setActiveTime, "1 hour");
    assertThatThrownBy(() -> PrimaryClient.awaitRunningJob(jobs, target, Duration.ZERO))
        .hasMessageContaining("still being imported");

    fixture.queryTexts(zone, setActiveTime, "-11 seconds");
    PrimaryClient.awaitRunningJob(jobs, target, Duration.ZERO);
  }

  @Test
  void queuesExactlyTheSecondaryZones() throws Exception {
    fixture.createZone("primary.test");
    claimZone();
    patchSettings("{\"transfer_primaries\": [{\"address\": \"other.invalid:53\"}]}");
    claimZone();
    fixture.execute(new WriteRequest.DeleteZone(new ZoneTarget(zone.id(), null)));
    assertThat(fixture.queryTexts(zone, "TABLE zone_refreshes")).isEmpty();
  }

  @Test
  void refusesATransferThatBeganBeforeANewerOne() throws Exception {
    long version = patchSettings("{\"transfer_loaded\": true, \"soa_serial\": 1}").getVersion();
    assertThat(fixture.execute(createIxfr(version, 3)).zone().serial()).isEqualTo(3);
    assertThatThrownBy(() -> fixture.execute(createIxfr(version, 2)))
        .hasMessageContaining("changed at version");
  }

  @Test
  void keepsProductsFromChangingTheApexOrTheSerial() throws Exception {
    patchSettings("{\"transfer_loaded\": true, \"soa_serial\": 7}");
    String update = "SELECT update_zone_settings(?, ?::jsonb)";
    for (String patch :
        List.of("{\"soa_ttl\": 1}", "{\"soa_serial\": null}", "{\"transfer_primaries\": null}")) {
      assertThatThrownBy(() -> fixture.queryTexts(zone, update, zone.id(), patch))
          .hasMessageMatching("(?s).*(read-only|HTTP API).*");
    }
    fixture.queryTexts(zone, update, zone.id(), "{\"min_ttl\": 5}");
    assertThat(new ZoneQueries(fixture.database).findZone(zone.id()).orElseThrow().zone().serial())
        .isEqualTo(7);
  }

  @Test
  void resolvesNoHostToAnAddressThatIsNotAllowed() throws Exception {
    for (String host : List.of("localhost", "127.0.0.1")) {
      assertThatThrownBy(() -> new HostResolver(new AddressPolicy(List.of())).resolveHost(host))
          .hasMessageContaining("--allowed-networks");
      assertThat(new HostResolver(new AddressPolicy(List.of("127.0.0.0/8"))).resolveHost(host))
          .isNotEmpty();
    }
  }

  @Test
  void startsALookupWithoutBlockingAndEndsItAtTheTimeout() {
    CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
    HostResolver resolver =
        new HostResolver(new AddressPolicy(List.of("127.0.0.0/8")), _ -> answer.join());
    assertThat(resolver.startLookup("slow.invalid").join()).isEmpty();
    answer.complete(List.of(InetAddress.getLoopbackAddress()));
    assertThat(resolver.resolveHost("slow.invalid")).hasSize(1);
  }

  private Claim claimZone() throws Exception {
    return Iterables.getOnlyElement(queue.claimDue(shard, 10));
  }

  private WriteResult patchSettings(String patch) throws Exception {
    return fixture.execute(
        new WriteRequest.UpdateZone(
            new ZoneTarget(zone.id(), null).withGuard(TRANSFER),
            null,
            WriteFixture.parseJson(patch)));
  }

  private WriteRequest createIxfr(long version, long serial) throws Exception {
    return new WriteRequest.ApplyIxfr(
        new ZoneTarget(zone.id(), null, version).withGuard(TRANSFER),
        zone.domain(),
        Set.of(),
        0,
        (_, _, _) -> {},
        WriteFixture.parseJson("{\"soa_serial\": %d}".formatted(serial)));
  }
}
