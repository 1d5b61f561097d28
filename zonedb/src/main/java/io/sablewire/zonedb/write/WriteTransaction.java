package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.recordid.RecordIdQuery;
import io.sablewire.zonedb.usage.UsageStore;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * One group commit: one round trip to lock and read, and one to write and commit, whatever the
 * number of requests. Names that cannot be prefetched take another.
 */
public final class WriteTransaction implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 20;
  public static final int MAX_PREFETCH_NAMES = 2048;
  public static final long MAX_READ_BYTES = 32 << 20;

  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration EXTENDED_IDLE_TIMEOUT = Duration.ofSeconds(10);

  static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "write",
          MAX_CONNECTIONS,
          Duration.ofSeconds(15),
          Map.of(
              "lock_timeout",
              "1s",
              // Without it, a trigger has each written zone counted again.
              "sablewire.counts_records",
              "on",
              // Releases the locks of an API node that is frozen or cut off.
              "idle_in_transaction_session_timeout",
              IDLE_TIMEOUT.toMillis() + "ms"));

  // In name order, so that concurrent inserts cannot deadlock.
  private static final String CREATE_DOMAINS =
      """
      INSERT INTO domains (name, partition, applied_skip)
      SELECT *, get_total_skip(partition) FROM unnest(?::text[], ?::int[]) AS new(name, partition)
      WHERE NOT EXISTS (SELECT FROM domains WHERE name = new.name)
      ORDER BY name ON CONFLICT DO NOTHING
      """;
  private static final String LOCK_DOMAINS =
      """
      SELECT name, version, history_token, ctid::text AS row_id FROM domains
      WHERE name = ANY (ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
      FOR NO KEY UPDATE
      """;
  private static final String READ_DOMAIN_ZONES =
      """
      SELECT ctid::text AS row_id, id, domain, account, status, settings, generation,
        imported_rrset_count, record_count, recount_token, version, serial_offset, deleted
      FROM zones WHERE NOT deleted AND domain = ANY (
        ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
      """;

  private static final String READ_FORMER_SERIALS =
      """
      SELECT name, former_serial FROM domains WHERE former_serial IS NOT NULL AND name = ANY (
        ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
      """;

  /** The zones that saved requests have created, deleted ones included. */
  private static final String READ_CREATED_ZONES =
      """
      SELECT ctid::text AS row_id, * FROM zones WHERE id = ANY (
        ARRAY(SELECT zone_id FROM changes WHERE request_id = ANY (?::text[]::uuid[])))
      """;

  private static final String LOCK_GENERATIONS =
      """
      SELECT generation, zone_id, rrset_count, record_count FROM detached_generations
      WHERE generation = ANY (?::bigint[]) AND state = 'importing' FOR UPDATE
      """;
  static final String FIND_CHANGES =
      """
      SELECT found.* FROM unnest(?::text[], ?::bigint[]) AS query(domain, version),
        LATERAL (SELECT version, history_token FROM changes
          WHERE domain = query.domain COLLATE "C" AND version = query.version OFFSET 0) AS found
      """;

  /** Also reads the clock and the transaction's id, and so returns at least one row. */
  private static final String FIND_REQUESTS =
      """
      SELECT epoch_ms, own_id, request_id, request_fingerprint, domain, version, history_token,
        previous_token, zone_id, kind, name_keys, types, setting_names, zone_status
      FROM (SELECT (date_part('epoch', statement_timestamp()) * 1000)::bigint AS epoch_ms,
          pg_current_xact_id_if_assigned()::text::bigint AS own_id) AS clock
        LEFT JOIN changes ON request_id = ANY (?::text[]::uuid[])
      """;

  private final Shard shard;
  private final PrimaryConnection connection;
  private final WorkingSet rows = new WorkingSet();
  private final OwnerLocks ownerLocks;
  private Duration idleTimeout = IDLE_TIMEOUT;
  private boolean isEnded;

  public WriteTransaction(Shard shard) throws SQLException {
    this.shard = shard;
    connection = shard.getUnconfirmedConnection(PROFILE);
    ownerLocks = new OwnerLocks(shard, connection, rows);
  }

  /** Allows a slow validation between the round trips. Call it before {@link #lockDomains}. */
  public void extendIdleTimeout() {
    idleTimeout = EXTENDED_IDLE_TIMEOUT;
  }

  /**
   * Begins the transaction. The rows of the locked domains are current.
   *
   * @param lockTimeout how long to wait for a domain lock before failing; if zero, domains that
   *     another transaction holds are skipped
   */
  public WorkingSet lockDomains(LockRequest request, Duration lockTimeout) throws SQLException {
    Object names = toTexts(request.domains(), domain -> domain);
    Pipeline pipeline = new Pipeline().addCommand("BEGIN ISOLATION LEVEL READ COMMITTED");
    pipeline.addFence(
        shard,
        IntStream.concat(
            request.zoneIds().stream().mapToInt(Partitions::getPartition),
            request.domains().stream().mapToInt(Partitions::getPartition)));
    if (!lockTimeout.isZero()) {
      pipeline.addCommand("SET LOCAL lock_timeout = " + lockTimeout.toMillis());
    }
    if (!request.domains().isEmpty()) {
      Object partitions = toInts(request.domains(), Partitions::getPartition);
      pipeline.addCommand(CREATE_DOMAINS, names, partitions);
      pipeline.addQuery(
          "SELECT generate_zone_id(partition) FROM unnest(?::int[]) AS partition",
          row ->
              rows.unusedZoneIdsByPartition.put(
                  Partitions.getPartition(row.getLong(1)), row.getLong(1)),
          partitions);
    }
    if (!lockTimeout.isZero() || !request.domains().isEmpty()) {
      pipeline.addQuery(
          lockTimeout.isZero() ? LOCK_DOMAINS + "SKIP LOCKED" : LOCK_DOMAINS,
          row ->
              rows.storeLock(
                  rows.parseDomain(row.getString("name")),
                  Rows.readVersion(row),
                  row.getString("row_id")),
          lockTimeout.isZero() ? new long[0] : toLongs(request.zoneIds(), id -> id),
          names);
    }
    boolean isLarge = request.names().size() > MAX_PREFETCH_NAMES;
    ZoneLockQuery zones =
        new ZoneLockQuery(rows, request.zoneIds(), isLarge ? List.of() : request.names());
    zones.addStatement(pipeline);
    rows.versionSkips.startLookup(pipeline, shard, request);
    if (!request.domains().isEmpty() || !request.statusZoneIds().isEmpty()) {
      Object zoneIds = toLongs(request.statusZoneIds(), id -> id);
      pipeline.addQuery(READ_DOMAIN_ZONES, rows::storeZone, zoneIds, names);
      pipeline.addQuery(
          READ_FORMER_SERIALS,
          row -> rows.storedFormerSerials.put(rows.parseDomain(row.getString(1)), row.getLong(2)),
          zoneIds,
          names);
    }
    request.jobs().forEach(job -> rows.importJobs.addQuery(pipeline, job));
    if (!request.generations().isEmpty()) {
      pipeline.addQuery(
          LOCK_GENERATIONS,
          row -> {
            rows.zoneIdsByImportingGeneration.put(row.getLong(1), row.getLong(2));
            rows.recordCounts.storeDetachedCount(row);
            if (row.getObject(3) instanceof Long loadedCount) {
              rows.loadedCountsByGeneration.put(row.getLong(1), loadedCount);
            }
          },
          toLongs(request.generations(), generation -> generation));
    }
    request.rollbackPoints().forEach(point -> RollbackPoints.addLock(pipeline, point, rows));
    request.countedPoints().forEach(point -> RollbackPoints.addIdCount(pipeline, point, rows));
    if (!request.recordIds().isEmpty()) {
      RecordIdQuery.selectIds(request.recordIds()).addStatement(pipeline, rows.identities);
    }
    if (!request.accounts().isEmpty()) {
      UsageStore.addQuery(pipeline, shard, request.accounts(), rows.usageByAccount);
    }
    SignedUpdates.addLookup(pipeline, request.signedUpdateIds(), rows);
    Object requestIds = toTexts(request.requestIds(), id -> id);
    pipeline.addQuery(FIND_REQUESTS, this::storeRequest, requestIds);
    if (!request.domains().isEmpty() && !request.requestIds().isEmpty()) {
      pipeline.addQuery(READ_CREATED_ZONES, rows::storeZone, requestIds);
    }
    rows.recentChanges.addQuery(pipeline, request.transactionIds(), rows);
    if (!request.uncertainChanges().isEmpty()) {
      pipeline.addQuery(
          FIND_CHANGES,
          row -> rows.committedVersions.add(Rows.readVersion(row)),
          toTexts(request.uncertainChanges(), change -> change.domain()),
          toLongs(request.uncertainChanges(), change -> change.version().number()));
    }
    if (isLarge) {
      // Validating thousands of names on a busy node can outlast the session's timeout.
      extendIdleTimeout();
    }
    if (!idleTimeout.equals(IDLE_TIMEOUT)) {
      pipeline.addCommand(
          "SET LOCAL idle_in_transaction_session_timeout = " + idleTimeout.toMillis());
    }
    pipeline.execute(connection);
    rows.versionSkips.completeLookup(connection, shard, request);
    zones.storeNames();
    return rows;
  }

  /** Waits for the exclusive owner lock of {@code domain}. Call it before {@link #lockOwners}. */
  public void awaitOwnerLock(ZoneDatabase database, DnsName domain) throws SQLException {
    ownerLocks.awaitExclusiveLock(database, domain);
  }

  /**
   * Takes those {@link OwnerLocks} that are free. The working set tells which ones.
   *
   * @param domains locked domains whose owner may change
   * @param activatedDomains those of {@code domains} whose ancestors' owners must not change
   */
  public void lockOwners(ZoneDatabase database, Set<DnsName> domains, Set<DnsName> activatedDomains)
      throws SQLException {
    ownerLocks.lockNames(database, domains, activatedDomains);
  }

  private void storeRequest(ResultSet row) throws SQLException {
    rows.lockEpochMillis = row.getLong("epoch_ms");
    rows.transactionId = row.getLong("own_id");
    UUID requestId = row.getObject("request_id", UUID.class);
    if (requestId != null) {
      Change change = Rows.readChange(row, rows.parseDomain(row.getString("domain")));
      rows.savedRequests.put(
          requestId, new WorkingSet.SavedRequest(change, row.getInt("request_fingerprint")));
    }
  }

  /**
   * Reads names of locked domains into the working set.
   *
   * @throws ReadLimitException if their RDATA exceeds {@link #MAX_READ_BYTES}
   */
  public void readNames(Collection<NameAddress> addresses) throws SQLException {
    new NameReader(connection, rows).readNames(addresses, false);
  }

  /**
   * Like {@link #readNames}, but leaves packed names in their segments until the commit, which
   * saves two round trips. No other read of names may follow.
   */
  public void readLastNames(Collection<NameAddress> addresses) throws SQLException {
    new NameReader(connection, rows).readNames(addresses, true);
  }

  void executeQueries(Pipeline queries) throws SQLException {
    queries.execute(connection);
  }

  /**
   * Writes the modifications and commits. After an exception, the outcome is unknown.
   *
   * @param deadlineEpochMillis the database rolls back instead if its clock has passed this time
   */
  public void commit(long deadlineEpochMillis) throws SQLException {
    Pipeline pipeline = new Pipeline();
    ownerLocks.addMoveFence(pipeline);
    WriteStatements.addStatements(pipeline, rows, deadlineEpochMillis);
    rows.versionSkips.addUpdates(pipeline);
    shard.addDurableCommit(pipeline).execute(connection);
    isEnded = true;
    if (!rows.changes.isEmpty()) {
      rows.versionSkips.reportCommit(shard, rows.changes.getLast());
    }
    shard.checkStandbySettings();
    if (rows.changes.isEmpty()) {
      // This commit has waited for no standby, but refusals and repeated replies rest on its reads.
      connection.confirmReads();
    }
  }

  /** Runs the statements of {@link #commit}, and discards their effects. */
  public void writeAndRollBack() throws SQLException {
    WriteStatements.addStatements(
            new Pipeline(), rows, rows.lockEpochMillis + PROFILE.readTimeout().toMillis())
        .addCommand("ROLLBACK")
        .execute(connection);
    isEnded = true;
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      if (!isEnded) {
        new Pipeline().addCommand("ROLLBACK").execute(connection);
      }
    }
    // Not after a failure of the connection, whose COMMIT may still be in progress.
    ownerLocks.deleteIntents();
  }
}
