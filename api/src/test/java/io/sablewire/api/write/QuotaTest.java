package io.sablewire.api.write;

import static io.sablewire.api.write.UsageTest.createAddresses;
import static io.sablewire.api.write.UsageTest.loadNames;
import static io.sablewire.api.write.WriteException.Reason.QUOTA_EXCEEDED;
import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.TsigIdentity;
import io.sablewire.zonedb.usage.Usage;
import io.sablewire.zonedb.usage.UsageStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two API nodes on two shards. The account alice may have 3 zones and 10 records. */
class QuotaTest {
  private volatile AccountPolicy policy = new AccountPolicy(false, 3L, 10L, null);
  private final RetryGuard guard =
      new RetryGuard(
          null,
          RetryGuard.NO_DEADLINE,
          null,
          new CredentialCheck(null, () -> CredentialCheck.State.VALID, this::createCredential));

  private final ZoneDatabase database = TestPostgres.openDatabase(2);
  @AutoClose private final WriteFixture first = new WriteFixture(database);
  @AutoClose private final WriteFixture second = new WriteFixture(database);
  private final Zone zone = first.createZone(findDomain(0, "a"));
  private final Zone remoteZone = first.createZone(findDomain(1, "a"));

  QuotaTest() throws Exception {}

  @Test
  void seesAtOnceWhatAnotherNodeSavedOnTheSameShard() throws Exception {
    first.execute(setAddresses(zone, 0, 4));
    second.execute(setAddresses(zone, 1, 6));
    first.assertRefused(setAddresses(zone, 2, 1), QUOTA_EXCEEDED, "limits.records=10");
    first.assertRefused(new DryRun(setAddresses(zone, 2, 1)), QUOTA_EXCEEDED, "it has 10");
    second.execute(setAddresses(zone, 1, 5));
    first.execute(new DryRun(setAddresses(zone, 2, 1)));
    first.execute(setAddresses(zone, 2, 1));
    assertThat(readUsage().recordCount()).isEqualTo(10);
  }

  @Test
  void readsOtherShardsForFirstWriteAndBeforeRefusal() throws Exception {
    first.execute(setAddresses(remoteZone, 0, 10));
    second.assertRefused(setAddresses(zone, 0, 1), QUOTA_EXCEEDED, "limits.records=10");
    first.execute(setAddresses(remoteZone, 0, 9));
    second.execute(setAddresses(zone, 0, 1));
  }

  @Test
  void readsOtherShardsOnceQuotaIsLowered() throws Exception {
    policy = new AccountPolicy(false, null, 1_000_000_000L, null);
    first.execute(setAddresses(zone, 0, 1));
    second.execute(setAddresses(remoteZone, 0, 9));
    policy = new AccountPolicy(false, null, 10L, null);
    first.assertRefused(setAddresses(zone, 1, 1), QUOTA_EXCEEDED, "it has 10");
  }

  @Test
  void pollsWhatAnotherNodeSavedOnAnotherShard() throws Exception {
    first.execute(setAddresses(zone, 0, 1));
    second.execute(setAddresses(remoteZone, 0, 9));
    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(
            () ->
                first.assertRefused(
                    new DryRun(setAddresses(zone, 1, 1)), QUOTA_EXCEEDED, "it has 10"));
  }

  @Test
  void exemptsOperatorAndPassesWritesThatAddNothing() throws Exception {
    first.execute(createEdit(zone, createAddresses(zone, 0, 20), createAddresses(zone, 1, 5)));
    first.execute(setAddresses(zone, 0, 20));
    first.execute(setAddresses(zone, 1, 0));
    first.execute(loadNames(first, createTarget(zone), 9, false));
    first.assertRefused(setAddresses(zone, 100, 1), QUOTA_EXCEEDED, "it has 18");
    first.execute(new DeleteZone(createTarget(zone)));
    assertThat(readUsage()).isEqualTo(new Usage(1, 0));
  }

  @Test
  void limitsImportsRollbacksAndRestoredZones() throws Exception {
    ZoneTarget target = createTarget(zone);
    first.execute(loadNames(first, target, 5, true));
    long version = first.execute(loadNames(first, target, 2, false)).getVersion();
    second.execute(setAddresses(remoteZone, 0, 5));

    first.assertRefused(loadNames(first, target, 3, true), QUOTA_EXCEEDED, "would add 2");
    first.assertRefused(new RollBack(target, version), QUOTA_EXCEEDED, "would add 6");
    RestoreZone restore =
        new RestoreZone(
            target, zone.domain(), first.execute(new DeleteZone(target)).getVersion(), false);
    second.execute(setAddresses(remoteZone, 0, 7));
    first.assertRefused(restore, QUOTA_EXCEEDED, "limits.records=10");
    second.execute(setAddresses(remoteZone, 0, 0));
    second.execute(createZone(1, "b"));
    second.execute(createZone(1, "c"));
    first.assertRefused(restore, QUOTA_EXCEEDED, "limits.zones=3");
    assertThat(readUsage()).isEqualTo(new Usage(3, 0));
  }

  @Test
  void limitsZonesAcrossNodesAndShards() throws Exception {
    first.execute(setAddresses(zone, 0, 1));
    second.execute(createZone(1, "b"));
    first.assertRefused(createZone(0, "b"), QUOTA_EXCEEDED, "limits.zones=3");
  }

  /** Each node alone stays within what it saw to be spare: 1 zone and 10 records. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void boundsOvershootOfConcurrentWrites(int nodeCount) throws Exception {
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      for (WriteFixture node : List.of(first, second).subList(0, nodeCount)) {
        int nameIndex = replies.size();
        replies.add(node.writer.submit(setAddresses(zone, nameIndex, 1)));
        replies.add(node.writer.submit(setAddresses(remoteZone, nameIndex, 1)));
        replies.add(node.writer.submit(createZone(index % 2, "n" + nameIndex)));
      }
    }
    replies.forEach(reply -> reply.handle((_, _) -> true).join());
    assertThat(readUsage().recordCount()).isBetween(10L, 10L * nodeCount);
    assertThat(readUsage().zoneCount()).isBetween(3L, 2L + nodeCount);
  }

  private Credential createCredential() {
    return new Credential(
        "id",
        "alice",
        Credential.Kind.TOKEN,
        Bytes.EMPTY,
        "",
        Instant.EPOCH,
        TokenScope.UNLIMITED,
        policy,
        TsigIdentity.DEFAULT);
  }

  private String findDomain(int shardIndex, String prefix) {
    for (int index = 0; ; index++) {
      String name = "%s-%d.test".formatted(prefix, index);
      if (database.getShard(DnsName.parse(name)).getIndex() == shardIndex) {
        return name;
      }
    }
  }

  private CreateZone createZone(int shardIndex, String prefix) throws Exception {
    DnsName domain = DnsName.parse(findDomain(shardIndex, prefix));
    return new CreateZone(domain, "alice", ZoneStatus.PENDING, parseJson("{}"), false, guard);
  }

  private ZoneTarget createTarget(Zone target) {
    return new ZoneTarget(target.id(), "alice").withGuard(guard);
  }

  private PatchRRsets setAddresses(Zone target, int nameIndex, int recordCount) {
    return new PatchRRsets(
        createTarget(target), List.of(createAddresses(target, nameIndex, recordCount)));
  }

  private Usage readUsage() throws Exception {
    return UsageStore.readTotalUsage(database, "alice");
  }
}
