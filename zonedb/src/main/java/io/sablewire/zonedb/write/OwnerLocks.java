package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toTexts;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.ActivationIntents.Intent;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the owners above a domain unchanged until its activation has committed. A change of an
 * owner locks that name exclusively, and an activation takes shared locks on its ancestors, each on
 * the shard of that name. The locks are advisory, because an ancestor may have no row, and because
 * they must not conflict with edits. On another shard, a shared lock is held only until it has been
 * replaced by one of the {@link ActivationIntents}. A transaction waits only before it takes any
 * shared lock, so shards cannot deadlock.
 */
final class OwnerLocks {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerLocks.class);

  /** The read timeout is below the idle timeout of the transaction that waits for the reply. */
  static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "owner-locks",
          8,
          Duration.ofSeconds(1),
          Map.of("lock_timeout", "500ms", "idle_in_transaction_session_timeout", "1500ms"));

  /** The first key of each lock. The second is the hash of the name. */
  private static final int LOCK_CLASS = 0x5AB1E;

  private static final String LOCK_NAMES =
      "SELECT name FROM unnest(?::text[]) AS name WHERE %s(" + LOCK_CLASS + ", hashtext(name))";
  private static final String READ_OWNERS =
      """
      SELECT * FROM zones
      WHERE NOT deleted AND status IN ('active', 'suspended') AND domain = ANY (?::text[])
      """;

  private static final SecureRandom LOCK_IDS = new SecureRandom();

  @FunctionalInterface
  interface ShardCall {
    void runStatements(PrimaryConnection connection) throws SQLException;
  }

  private final Shard shard;
  private final Connection connection;
  private final WorkingSet rows;
  private final Set<Long> endedLockIds = new HashSet<>();
  private final Map<Shard, List<Intent>> writtenIntents = new HashMap<>();
  private final Set<Integer> guardedPartitions = new HashSet<>();

  /** {@code connection} has the write's transaction on {@code shard}. */
  OwnerLocks(Shard shard, Connection connection, WorkingSet rows) {
    this.shard = shard;
    this.connection = connection;
    this.rows = rows;
  }

  /** Returns the names above {@code domain}, nearest first. */
  static List<DnsName> listAncestors(DnsName domain) {
    List<DnsName> ancestors = new ArrayList<>();
    for (DnsName name = domain; !name.isRoot(); name = name.getParent()) {
      ancestors.add(name.getParent());
    }
    return ancestors;
  }

  /**
   * Waits up to {@code lock_timeout} for an exclusive lock, and then for the activations below
   * {@code domain} on other shards. New shared locks fail meanwhile.
   */
  void awaitExclusiveLock(ZoneDatabase database, DnsName domain) throws SQLException {
    List<Intent> intents = new ArrayList<>();
    Pipeline pipeline =
        new Pipeline()
            .addCommand(
                "SELECT pg_advisory_xact_lock(?, hashtext(?))", LOCK_CLASS, domain.toString());
    ActivationIntents.addLookup(pipeline, List.of(domain), intents);
    pipeline.execute(connection);
    endedLockIds.addAll(new ActivationIntents(database).awaitTransactions(intents));
  }

  /** Takes the locks that are free, and reads the owners above {@code activatedDomains}. */
  void lockNames(ZoneDatabase database, Set<DnsName> domains, Set<DnsName> activatedDomains)
      throws SQLException {
    SetMultimap<Shard, DnsName> ancestors = LinkedHashMultimap.create();
    for (DnsName domain : activatedDomains) {
      listAncestors(domain).forEach(name -> ancestors.put(database.getShard(name), name));
    }
    Set<DnsName> localAncestors = ancestors.removeAll(shard);
    localAncestors.forEach(name -> guardedPartitions.add(Partitions.getPartition(name)));
    Pipeline pipeline =
        new Pipeline()
            .addQuery(
                LOCK_NAMES.formatted("pg_try_advisory_xact_lock"),
                row -> rows.exclusiveOwnerLocks.add(DnsName.parse(row.getString(1))),
                toTexts(domains, name -> name));
    List<Intent> intents = new ArrayList<>();
    ActivationIntents.addLookup(pipeline, domains, intents);
    addSharedLocks(pipeline, shard, localAncestors, rows.sharedOwnerLocks);
    long lockId = LOCK_IDS.nextLong();
    if (!ancestors.isEmpty()) {
      pipeline.addCommand("SELECT pg_advisory_xact_lock(?::bigint)", lockId);
    }
    pipeline.execute(connection);
    intents.removeIf(intent -> endedLockIds.contains(intent.lockId()));
    intents.forEach(intent -> rows.domainsWithIntents.add(intent.ancestor()));
    for (Shard other : ancestors.keySet()) {
      lockOnOtherShard(other, ancestors.get(other), lockId, activatedDomains.iterator().next());
    }
  }

  private void addSharedLocks(
      Pipeline pipeline, Shard holder, Set<DnsName> ancestors, Set<DnsName> lockedNames) {
    pipeline
        .addFence(holder, ancestors.stream().mapToInt(Partitions::getPartition))
        .addQuery(
            LOCK_NAMES.formatted("pg_try_advisory_xact_lock_shared"),
            row -> lockedNames.add(DnsName.parse(row.getString(1))),
            toTexts(ancestors, name -> name))
        .addQuery(
            READ_OWNERS,
            row -> {
              DnsName domain = DnsName.parse(row.getString("domain"));
              rows.ownersByAncestor.put(domain, ZoneRow.readRow(row, domain));
            },
            toTexts(ancestors, name -> name));
  }

  /** Locks no name if {@code other} is unavailable. {@code localDomain} locates this shard. */
  private void lockOnOtherShard(
      Shard other, Set<DnsName> ancestors, long lockId, DnsName localDomain) {
    int partition = Partitions.getPartition(localDomain);
    guardedPartitions.add(partition);
    tryOnShard(
        other,
        otherConnection -> {
          Set<DnsName> lockedNames = new HashSet<>();
          Pipeline pipeline = new Pipeline();
          addSharedLocks(pipeline, other, ancestors, lockedNames);
          pipeline.execute(otherConnection);
          List<Intent> intents =
              lockedNames.stream().map(name -> new Intent(name, lockId, partition)).toList();
          writtenIntents.put(other, intents);
          ActivationIntents.commitIntents(otherConnection, intents);
          rows.sharedOwnerLocks.addAll(lockedNames);
        });
  }

  /**
   * Runs {@code call} in a transaction of its own, unless {@code target} is unresponsive. A failure
   * is only logged.
   */
  static void tryOnShard(Shard target, ShardCall call) {
    if (!target.isResponsive()) {
      return;
    }
    long startNanos = System.nanoTime();
    try (PrimaryConnection targetConnection = target.getUnconfirmedConnection(PROFILE)) {
      targetConnection.setAutoCommit(false);
      call.runStatements(targetConnection);
    } catch (SQLException e) {
      if (!SqlErrors.isLockTimeout(e)) {
        LOG.warn("Cannot use the owner locks of shard={}: {}", target.getIndex(), e.toString());
        target.startBackoff(startNanos);
      }
    }
  }

  /**
   * Adds statements that fail if a partition has moved away from this transaction's advisory locks,
   * and keep it from moving until the transaction has ended.
   */
  void addMoveFence(Pipeline pipeline) {
    if (!guardedPartitions.isEmpty()) {
      pipeline
          .addCommand("LOCK TABLE partition_move IN ROW EXCLUSIVE MODE")
          .addFence(shard, guardedPartitions.stream().mapToInt(Integer::intValue));
    }
  }

  /** Call it only once the write's transaction is known to have ended. */
  void deleteIntents() {
    writtenIntents.forEach(ActivationIntents::deleteIntents);
  }
}
