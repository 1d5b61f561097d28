package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The activations of a zone and of its parent exclude each other, on one shard and across two. */
class TakeoverRaceTest {
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void postponesAnActivationUntilTheOtherHasCommitted(boolean isChildFirst, boolean isSameShard)
      throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      ZoneDatabase database = fixture.database;
      DnsName parent = DnsName.parse("parent.test");
      DnsName child =
          IntStream.range(0, 100)
              .mapToObj(index -> DnsName.parse("c" + index + "." + parent))
              .filter(
                  name -> database.getShard(name).equals(database.getShard(parent)) == isSameShard)
              .findFirst()
              .orElseThrow();
      CreateZone first = createActivation(isChildFirst ? child : parent, RetryGuard.NONE);
      DnsName secondDomain = isChildFirst ? parent : child;
      List<PendingWrite> writes = List.of(new PendingWrite(first));

      try (WriteTransaction transaction = new WriteTransaction(database.getShard(first.domain()))) {
        transaction.extendIdleTimeout();
        WorkingSet rows =
            transaction.lockDomains(BatchCommitter.createLockRequest(writes), Duration.ZERO);
        new OwnerLockPlan(writes, rows).takeLocks(transaction, database);
        new RequestExecutor(rows).executeRequest(first);

        RetryGuard guard = new RetryGuard(null, System.currentTimeMillis() + 1000);
        fixture.assertRefused(
            createActivation(secondDomain, guard), Reason.UNAVAILABLE, "deadline");
        transaction.commit(rows.getLockEpochMillis() + 60_000);
      }

      CreateZone second = createActivation(secondDomain, RetryGuard.NONE);
      if (isChildFirst) {
        assertThat(fixture.execute(second).getVersion()).isEqualTo(1);
      } else {
        fixture.assertRefused(second, Reason.CONFLICT, "allow_takeover");
      }
    }
  }

  private static CreateZone createActivation(DnsName domain, RetryGuard guard) throws Exception {
    return new CreateZone(
        domain,
        "owner-of-" + domain,
        ZoneStatus.ACTIVE,
        WriteFixture.parseJson("{}"),
        false,
        guard);
  }
}
