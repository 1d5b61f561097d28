package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the owners above a domain unchanged until its activation has committed. A change of an
 * owner locks that name exclusively, and an activation takes shared locks on its ancestors, each on
 * the shard of that name. The locks are advisory, because an ancestor may have no row, and because
 * they must not conflict with edits. A transaction waits for one only while it holds none, so
 * shards cannot deadlock.
 */
final class OwnerLocks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerLocks.class);

  /** The read timeout is below the idle timeout of the transaction that waits for the reply. */
  static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "owner-locks", 8, Duration.ofSeconds(1), Map.of("lock_timeout", "500ms"));

  /** The first key of each lock. The second is the hash of the name. */
  private static final int LOCK_CLASS = 0x5AB1E;

  private static final String LOCK_NAMES =
      "SELECT name FROM unnest(?::text[]) AS name WHERE %s(" + LOCK_CLASS + ", hashtext(name))";
  private static final String READ_OWNERS =
      """
      SELECT * FROM zones
      WHERE NOT deleted AND status IN ('active', 'suspended') AND domain = ANY (?::text[])
      """;

  private final WorkingSet rows;
  private final List<Connection> otherShardConnections = new ArrayList<>();

  OwnerLocks(WorkingSet rows) {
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
   * Takes the locks that are free in the transaction of {@code connection}, and reads the owners.
   */
  void lockNames(
      Shard shard,
      Connection connection,
      Collection<DnsName> domains,
      Collection<DnsName> ancestors)
      throws SQLException {
    new Pipeline()
        .addFence(shard, ancestors.stream().mapToInt(Partitions::getPartition))
        .addQuery(
            LOCK_NAMES.formatted("pg_try_advisory_xact_lock"),
            row -> rows.exclusiveOwnerLocks.add(DnsName.parse(row.getString(1))),
            toTexts(domains, name -> name))
        .addQuery(
            LOCK_NAMES.formatted("pg_try_advisory_xact_lock_shared"),
            row -> rows.sharedOwnerLocks.add(DnsName.parse(row.getString(1))),
            toTexts(ancestors, name -> name))
        .addQuery(
            READ_OWNERS,
            row -> {
              DnsName domain = DnsName.parse(row.getString("domain"));
              rows.ownersByAncestor.put(domain, ZoneRow.readRow(row, domain));
            },
            toTexts(ancestors, name -> name))
        .execute(connection);
  }

  /** Waits up to {@code lock_timeout} for an exclusive lock. New shared locks fail meanwhile. */
  static void awaitExclusiveLock(Connection connection, DnsName domain) throws SQLException {
    new Pipeline()
        .addCommand("SELECT pg_advisory_xact_lock(?, hashtext(?))", LOCK_CLASS, domain.toString())
        .execute(connection);
  }

  /**
   * Locks {@code ancestors} in a further transaction. Locks none if {@code shard} is unavailable.
   */
  void lockOnOtherShard(Shard shard, Collection<DnsName> ancestors, Duration idleTimeout)
      throws SQLException {
    if (!shard.isResponsive()) {
      return;
    }
    long startNanos = System.nanoTime();
    PrimaryConnection connection = null;
    try {
      connection = shard.getUnconfirmedConnection(PROFILE);
      otherShardConnections.add(connection);
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand(WriteTransaction.formatIdleTimeout(idleTimeout))
          .execute(connection);
      lockNames(shard, connection, List.of(), ancestors);
      connection.confirmReads();
    } catch (SQLException e) {
      if (!SqlErrors.isTransient(e)) {
        throw e;
      }
      LOG.warn("Cannot lock ancestors on shard={}: {}", shard.getIndex(), e.toString());
      shard.startBackoff(startNanos);
      ancestors.forEach(rows.sharedOwnerLocks::remove);
      if (connection != null) {
        closeConnection(otherShardConnections.removeLast());
      }
    }
  }

  /**
   * Restarts the idle timeouts on other shards, and throws if one has lost its locks. Returns
   * whether there are any.
   */
  boolean renewOtherShards() throws SQLException {
    for (Connection connection : otherShardConnections) {
      new Pipeline().addCommand("SELECT").execute(connection);
    }
    return !otherShardConnections.isEmpty();
  }

  /** Returns the connections to their pools, which roll their transactions back. */
  @Override
  public void close() {
    otherShardConnections.forEach(OwnerLocks::closeConnection);
  }

  private static void closeConnection(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOG.debug("The session of an owner lock has already ended", e);
    }
  }
}
