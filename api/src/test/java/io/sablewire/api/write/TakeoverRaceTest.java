package io.sablewire.api.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.move.PartitionMover;
import io.sablewire.zonedb.write.ActivationIntents;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
      DnsName firstDomain = isChildFirst ? child : parent;
      DnsName secondDomain = isChildFirst ? parent : child;

      try (WriteTransaction transaction = new WriteTransaction(database.getShard(firstDomain))) {
        prepareActivation(transaction, database, firstDomain);

        RetryGuard guard = new RetryGuard(null, System.currentTimeMillis() + 1000);
        fixture.assertRefused(
            createActivation(secondDomain, guard), Reason.UNAVAILABLE, "deadline");
        transaction.commit(System.currentTimeMillis() + 60_000);
      }

      CreateZone second = createActivation(secondDomain, RetryGuard.NONE);
      if (isChildFirst) {
        assertThat(fixture.execute(second).getVersion()).isEqualTo(1);
      } else {
        fixture.assertRefused(second, Reason.CONFLICT, "allow_takeover");
      }
    }
  }

  enum Fault {
    NONE,
    /** Ends every session of the child's API node on the parent's shard, as a failover does. */
    LOST_SESSIONS,
    MOVED_PARENT
  }

  /** A deferred trigger delays the COMMIT after its deadline check, as a slow standby does. */
  @ParameterizedTest
  @EnumSource
  void keepsTheParentLockedDuringASlowCommitOfTheChild(Fault fault) throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(3))) {
      ZoneDatabase database = fixture.database;
      DnsName parent = DnsName.parse("parent.test");
      DnsName child = findChild(database, parent, false);
      try (Connection connection = database.getShard(child).getPrimaryConnection();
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
        switch (fault) {
          case NONE ->
              new ActivationIntents(database).deleteEndedIntents(database.getShard(parent));
          case LOST_SESSIONS ->
              queryRows(
                  database.getShard(parent),
                  """
                  SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                  WHERE datname = current_database() AND application_name = 'sablewire-owner-locks'
                  """);
          case MOVED_PARENT ->
              new PartitionMover(database, (_, _, _) -> {}, Long.MAX_VALUE)
                  .movePartitions(
                      List.of(Partitions.getPartition(parent)),
                      3
                          - database.getShard(parent).getIndex()
                          - database.getShard(child).getIndex());
        }

        long timeoutMillis = fault == Fault.NONE ? 12_000 : 1000;
        RetryGuard guard = new RetryGuard(null, System.currentTimeMillis() + timeoutMillis);
        fixture.assertRefused(createActivation(parent, guard), Reason.UNAVAILABLE, "deadline");
        statement.execute("SELECT pg_advisory_unlock(1)");

        assertThat(fixture.execute(createActivation(parent, RetryGuard.NONE)).getVersion())
            .isEqualTo(1);
        assertThat(awaitSuccess(childReply)).isTrue();
      }
    }
  }

  @Test
  void rollsBackTheChildIfItsParentHasLeftItsShard() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      ZoneDatabase database = fixture.database;
      DnsName parent = DnsName.parse("parent.test");
      DnsName child = findChild(database, parent, true);
      try (WriteTransaction transaction = new WriteTransaction(database.getShard(child))) {
        prepareActivation(transaction, database, child);
        Shard source = database.getShard(parent);
        // A complete move would wait for the open transaction before it creates its triggers.
        for (Shard shard : database.getShards()) {
          queryRows(
              shard,
              "UPDATE partition_map SET shard_indexes = set_byte(shard_indexes, %d, %d) RETURNING 1"
                  .formatted(Partitions.getPartition(parent), 1 - source.getIndex()));
        }

        assertThatThrownBy(() -> transaction.commit(System.currentTimeMillis() + 60_000))
            .matches(SqlErrors::isPartitionMoved);
      }
    }
  }

  @Test
  void suspendsTheParentDuringAnActivationOnAnotherShard() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      Zone parent = fixture.createZone("parent.test");
      DnsName child = findChild(fixture.database, parent.domain(), false);
      ZoneTarget target = new ZoneTarget(parent.id(), null);
      try (WriteTransaction transaction = new WriteTransaction(fixture.database.getShard(child))) {
        lockOwners(transaction, fixture.database, child);

        fixture.execute(new UpdateZone(target, ZoneStatus.SUSPENDED, WriteFixture.parseJson("{}")));

        transaction.commit(System.currentTimeMillis() + 60_000);
      }
      assertThat(queryRows(fixture.database.getShard(parent.id()), "TABLE activation_intents"))
          .isEmpty();
    }
  }

  @Test
  void ignoresAndDeletesTheIntentsOfEndedTransactions() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      DnsName parent = DnsName.parse("parent.test");
      Shard shard = fixture.database.getShard(parent);
      queryRows(
          shard,
          "INSERT INTO activation_intents VALUES ('%s', 7, %d, %d) RETURNING 1"
              .formatted(
                  parent,
                  Partitions.getPartition(parent),
                  Partitions.getPartition(findChild(fixture.database, parent, false))));

      assertThat(fixture.createZone("parent.test").status()).isEqualTo(ZoneStatus.ACTIVE);

      new ActivationIntents(fixture.database).deleteEndedIntents(shard);
      assertThat(queryRows(shard, "TABLE activation_intents")).isEmpty();
    }
  }

  private static WorkingSet lockOwners(
      WriteTransaction transaction, ZoneDatabase database, DnsName domain) throws Exception {
    List<PendingWrite> writes =
        List.of(new PendingWrite(createActivation(domain, RetryGuard.NONE)));
    transaction.extendIdleTimeout();
    WorkingSet rows = transaction.lockDomains(ReadSet.createLockRequest(writes), Duration.ZERO);
    new OwnerLockPlan(writes, rows).takeLocks(transaction, database);
    return rows;
  }

  private static void prepareActivation(
      WriteTransaction transaction, ZoneDatabase database, DnsName domain) throws Exception {
    new RequestExecutor(lockOwners(transaction, database, domain))
        .executeRequest(createActivation(domain, RetryGuard.NONE));
  }

  private static List<Boolean> queryRows(Shard shard, String sql) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      return Pipeline.queryRows(connection, sql, _ -> true);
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
