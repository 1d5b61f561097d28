package io.sablewire.api.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.core.KnownBug;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
      DnsName child = findChild(database, parent, isSameShard);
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

  /** A deferred trigger delays the COMMIT after its deadline check, as a slow standby does. */
  @KnownBug("K5")
  @Test
  void keepsTheParentLockedDuringASlowCommitOfTheChild() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      DnsName parent = DnsName.parse("parent.test");
      DnsName child = findChild(fixture.database, parent, false);
      try (Connection connection = fixture.database.getShard(child).getPrimaryConnection();
          Statement statement = connection.createStatement()) {
        statement.execute(
            """
            CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON zones INITIALLY DEFERRED
              FOR EACH ROW EXECUTE FUNCTION delay_commit();
            SELECT pg_advisory_lock(1)
            """);
        var childReply = fixture.writer.submit(createActivation(child, RetryGuard.NONE));
        String findWaiters =
            "SELECT FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        while (Pipeline.queryRows(connection, findWaiters, _ -> true).isEmpty()) {
          checkState(!childReply.isDone(), "The trigger did not delay the COMMIT");
          Thread.sleep(10);
        }

        RetryGuard guard = new RetryGuard(null, System.currentTimeMillis() + 12_000);
        boolean isParentSaved =
            awaitSuccess(fixture.writer.submit(createActivation(parent, guard)));
        statement.execute("SELECT pg_advisory_unlock(1)");

        assertThat(isParentSaved && awaitSuccess(childReply))
            .as("The child committed after another account's parent, without allow_takeover")
            .isFalse();
      }
    }
  }

  private static boolean awaitSuccess(CompletableFuture<WriteResult> reply) throws Exception {
    return reply.handle((_, error) -> error == null).get(60, SECONDS);
  }

  private static DnsName findChild(ZoneDatabase database, DnsName parent, boolean isSameShard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> DnsName.parse("c" + index + "." + parent))
        .filter(name -> database.getShard(name).equals(database.getShard(parent)) == isSameShard)
        .findFirst()
        .orElseThrow();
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
