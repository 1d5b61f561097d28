package io.sablewire.zonedb.outbox;

import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import com.google.common.collect.Sets;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LogHead;
import io.sablewire.zonedb.HistoryQuery;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The outbox's SQL, on one connection to a primary. Transaction ids from one session must not be
 * used in another: after a failover, the new primary may assign them again.
 */
public final class OutboxSession implements AutoCloseable {
  public static final int PAGE_SIZE = 1000;

  /** Must accompany an insertion of old {@code changes}, which would otherwise expire late. */
  public static final String RECORD_COPIED_TRANSACTION =
      "INSERT INTO copied_transactions DEFAULT VALUES ON CONFLICT DO NOTHING";

  /** Bounds how often a copied transaction is examined, and so how late its changes expire. */
  private static final int COPY_EXPIRY_ROUNDS = 24;

  /** Bounds the work that one step repeats after a failure. */
  private static final int TRANSACTIONS_PER_STEP = 500;

  /** Above the time from a signed update's arrival to its deadline. */
  private static final Duration MAX_SIGNED_UPDATE_AGE = Duration.ofHours(2);

  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "outbox",
          1,
          Duration.ofMinutes(2),
          Map.of("lock_timeout", "2s", "idle_in_transaction_session_timeout", "10s"));

  private static final String SCAN_CHANGES =
      """
      SELECT domain, max(version) FROM (
        SELECT domain, version FROM changes
        WHERE transaction_id >= ?::text::xid8 AND transaction_id < ?::text::xid8
          AND transaction_id <> ALL (?::text[]::xid8[])
        UNION ALL
        SELECT domain, version FROM changes WHERE transaction_id = ANY (?::text[]::xid8[])) AS new
      GROUP BY domain ORDER BY domain
      """;
  private static final String ADD_BACKLOG =
      """
      INSERT INTO outbox_backlog AS old (domain, version, log_partition, log_offset)
      SELECT * FROM unnest(?::text[], ?::bigint[], ?::int[], ?::bigint[])
      ON CONFLICT (domain) DO UPDATE SET version = excluded.version, log_offset = excluded.log_offset,
        log_partition = excluded.log_partition, attempt_count = 0, retry_at = least(old.retry_at, now())
      WHERE excluded.version > old.version
      """;
  private static final String READ_PASSED_BACKLOG =
      """
      SELECT domain, version FROM unnest(?::bigint[]) WITH ORDINALITY AS log(committed, number),
        LATERAL (SELECT domain, version FROM outbox_backlog
          WHERE log_partition = log.number - 1 AND log_offset <= log.committed AND retry_at <= now()
          ORDER BY log_offset LIMIT ?) AS passed
      LIMIT ?
      """;
  private static final String POSTPONE_BACKLOG =
      """
      UPDATE outbox_backlog SET log_partition = new.log_partition, log_offset = new.log_offset,
        attempt_count = attempt_count + 1,
        retry_at = now() + interval '2 seconds' * power(2, least(attempt_count, 5))
      FROM unnest(?::text[], ?::int[], ?::bigint[]) AS new(domain, log_partition, log_offset)
      WHERE outbox_backlog.domain = new.domain
      """;

  /**
   * Skips moving partitions, whose rows the source refuses to change after the switch. The last
   * condition archives the rows for the history before any is deleted.
   */
  private static final String EXPIRE_CHANGES =
      """
      WITH due AS MATERIALIZED (
        SELECT ctid AS row_id, domain, version, created_at FROM changes
        WHERE transaction_id >= ?::text::xid8 AND transaction_id < ?::text::xid8
          AND created_at < ?
          AND NOT EXISTS (SELECT FROM outbox_backlog WHERE domain = changes.domain)
          AND domain <> ALL (ARRAY(SELECT domain FROM import_jobs WHERE ended_at IS NULL))
          AND NOT EXISTS (
            SELECT FROM partition_move WHERE is_singleton AND zone_id & 255 = ANY (partitions)))
      DELETE FROM changes WHERE ctid = ANY (ARRAY(SELECT row_id FROM due)) AND (
        SELECT archive_changes(array_agg(domain), array_agg(version), array_agg(created_at))
        FROM (SELECT DISTINCT ON (domain) * FROM due ORDER BY domain, version DESC) AS last)
      """;

  private static final String FIND_DUE_COPY =
      """
      WITH expiry AS (SELECT read_expiry_clock(?) - ? * interval '1 millisecond' AS cutoff)
      SELECT transaction_id::text::bigint, cutoff
      FROM expiry, (SELECT transaction_id, due_created_at FROM copied_transactions
        WHERE transaction_id < ?::text::xid8 ORDER BY due_created_at LIMIT 1) AS head
      WHERE due_created_at < cutoff
      """;
  private static final String POSTPONE_COPY =
      """
      UPDATE copied_transactions AS copied SET due_created_at = greatest(?,
        (SELECT min(created_at) FROM changes WHERE transaction_id = copied.transaction_id))
      WHERE transaction_id = ?::text::xid8
      """;
  private static final String DELETE_EMPTY_COPY =
      """
      DELETE FROM copied_transactions AS copied WHERE transaction_id = ?::text::xid8
        AND NOT EXISTS (SELECT FROM changes WHERE transaction_id = copied.transaction_id)
      """;

  /** The highest version of a domain among some changes. */
  public record Entry(DnsName domain, long version) {}

  /** An entry whose event, if the change log has it, lies below {@code logOffset}. */
  public record LoggedEntry(Entry entry, int logPartition, long logOffset) {}

  /** Returns the entries of a page that must go to the backlog. */
  @FunctionalInterface
  public interface PageFilter {
    List<LoggedEntry> selectUnapplied(List<Entry> page) throws SQLException, InterruptedException;
  }

  private final Connection connection;
  private LogHead head = LogHead.NONE;

  public OutboxSession(Shard shard) throws SQLException {
    connection = shard.getPrimaryConnection(PROFILE);
  }

  /**
   * Takes or renews the lease and returns the scanned transactions, unless another node has it and
   * {@code preempts} is false.
   */
  public Optional<TransactionSet> acquireLease(String owner, Duration duration, boolean preempts)
      throws SQLException {
    return queryRows(
            """
            UPDATE outbox_cursor
            SET lease_owner = ?, lease_expires_at = now() + ? * interval '1 millisecond'
            WHERE lease_owner = ? OR ?
              OR lease_expires_at NOT BETWEEN now() AND now() + interval '1 minute'
            RETURNING next_transaction_id, open_transaction_ids
            """,
            OutboxSession::readTransactionSet,
            owner,
            duration.toMillis(),
            owner,
            preempts)
        .stream()
        .findAny();
  }

  /** Returns the transactions that have ended. */
  public TransactionSet readSnapshot() throws SQLException {
    return queryRows(
            """
            SELECT pg_snapshot_xmax(snapshot)::text::bigint,
              ARRAY(SELECT pg_snapshot_xip(snapshot)::text::bigint)
            FROM pg_current_snapshot() AS snapshot
            """,
            OutboxSession::readTransactionSet)
        .getFirst();
  }

  private static TransactionSet readTransactionSet(ResultSet row) throws SQLException {
    return new TransactionSet(row.getLong(1), Set.of((Long[]) row.getArray(2).getArray()));
  }

  /**
   * Scans a bounded number of the transactions that are in {@code ended} but not in {@code
   * scanned}. Stores the new cursor atomically with the backlog entries, and returns it.
   */
  public TransactionSet scanChanges(TransactionSet scanned, TransactionSet ended, PageFilter filter)
      throws SQLException, InterruptedException {
    long firstId = findFirstTransaction(scanned.nextId()).orElse(ended.nextId());
    TransactionSet next = scanned.union(ended.truncate(firstId + TRANSACTIONS_PER_STEP));
    connection.setAutoCommit(false);
    try (PreparedStatement statement = connection.prepareStatement(SCAN_CHANGES)) {
      statement.setFetchSize(PAGE_SIZE);
      statement.setLong(1, scanned.nextId());
      statement.setLong(2, next.nextId());
      statement.setObject(3, toTexts(next.openIds(), id -> id));
      statement.setObject(4, toTexts(Sets.filter(scanned.openIds(), next::contains), id -> id));
      try (ResultSet rows = statement.executeQuery()) {
        for (List<Entry> page = readPage(rows); !page.isEmpty(); page = readPage(rows)) {
          addBacklog(filter.selectUnapplied(page));
        }
      }
    }
    addHeadUpdate(new Pipeline())
        .addCommand(
            "UPDATE outbox_cursor SET next_transaction_id = ?, open_transaction_ids = ?",
            next.nextId(),
            toLongs(next.openIds(), id -> id))
        .execute(connection);
    connection.commit();
    connection.setAutoCommit(true);
    return next;
  }

  private static List<Entry> readPage(ResultSet rows) throws SQLException {
    List<Entry> page = new ArrayList<>();
    while (page.size() < PAGE_SIZE && rows.next()) {
      page.add(readEntry(rows));
    }
    return page;
  }

  private static Entry readEntry(ResultSet row) throws SQLException {
    return new Entry(DnsName.parse(row.getString(1)), row.getLong(2));
  }

  private void addBacklog(List<LoggedEntry> entries) throws SQLException {
    if (!entries.isEmpty()) {
      executeCommand(
          ADD_BACKLOG,
          toTexts(entries, logged -> logged.entry().domain()),
          toLongs(entries, logged -> logged.entry().version()),
          toInts(entries, LoggedEntry::logPartition),
          toLongs(entries, LoggedEntry::logOffset));
    }
  }

  /** Returns the edge log's head that covers the scanned changes outside the backlog. */
  public LogHead readLogHead() throws SQLException {
    return queryRows(Rows.READ_LOG_HEAD, Rows::readLogHead).getFirst();
  }

  /**
   * Stores {@code newHead}, unless the stored one is later. A scan stores it with its cursor, so
   * that a node that freezes meanwhile holds no lock on the lease's row.
   */
  public void advanceLogHead(LogHead newHead) throws SQLException {
    head = newHead;
    if (connection.getAutoCommit()) {
      addHeadUpdate(new Pipeline()).execute(connection);
    }
  }

  private Pipeline addHeadUpdate(Pipeline pipeline) {
    return pipeline.addCommand(
        """
        UPDATE outbox_cursor SET edge_log_id = ?, edge_position = ?, edge_frame_checksum = ?
        WHERE (edge_log_id, edge_position) < (?, ?)
        """,
        head.logId(),
        head.position(),
        head.frameChecksum(),
        head.logId(),
        head.position());
  }

  /** Returns the domains of those {@code states} whose version may belong to a forked history. */
  public Set<DnsName> findUnprovenDomains(List<DomainState> states) throws SQLException {
    return Set.copyOf(
        queryRows(
            HistoryQuery.FIND_UNPROVEN,
            HistoryQuery::readDomain,
            HistoryQuery.createParameters(states)));
  }

  /**
   * Counts the backlog's domains, up to {@code limit}. Entries from before a backward step of the
   * clock become due.
   */
  public int countBacklog(int limit) throws SQLException {
    return queryRows(
            """
            WITH corrected AS (
              UPDATE outbox_backlog SET retry_at = now() WHERE retry_at > now() + interval '2 minutes')
            SELECT count(*) FROM (SELECT FROM outbox_backlog ORDER BY retry_at LIMIT ?) AS head
            """,
            row -> row.getInt(1),
            limit)
        .getFirst();
  }

  /** Reads a page of the entries that are due and whose log offset the builders have passed. */
  public List<Entry> readPassedBacklog(List<Long> committedOffsets) throws SQLException {
    return queryRows(
        READ_PASSED_BACKLOG,
        OutboxSession::readEntry,
        toLongs(committedOffsets, offset -> offset),
        PAGE_SIZE,
        PAGE_SIZE);
  }

  /** Reads the oldest entries that have been due for {@code delay}. */
  public List<Entry> readOverdueBacklog(Duration delay, int limit) throws SQLException {
    return queryRows(
        """
        SELECT domain, version FROM outbox_backlog
        WHERE retry_at <= now() - ? * interval '1 millisecond' ORDER BY retry_at LIMIT ?
        """,
        OutboxSession::readEntry,
        delay.toMillis(),
        limit);
  }

  /** Removes the backlog's entries up to the given versions. */
  public void removeBacklog(List<Entry> applied) throws SQLException {
    executeCommand(
        """
        DELETE FROM outbox_backlog AS old USING unnest(?::text[], ?::bigint[]) AS applied(domain, version)
        WHERE old.domain = applied.domain AND old.version <= applied.version
        """,
        toTexts(applied, Entry::domain),
        toLongs(applied, Entry::version));
  }

  /** Doubles the retry delay of entries, from 2 up to 64 seconds. */
  public void postponeBacklog(List<LoggedEntry> entries) throws SQLException {
    executeCommand(
        POSTPONE_BACKLOG,
        toTexts(entries, logged -> logged.entry().domain()),
        toInts(entries, LoggedEntry::logPartition),
        toLongs(entries, LoggedEntry::logOffset));
  }

  /**
   * Reads the changes that {@code entries} name, each with its first {@code maxListLength} names
   * and types.
   */
  public List<Change> readChanges(List<Entry> entries, int maxListLength) throws SQLException {
    return queryRows(
        """
        SELECT domain, version, history_token, previous_token, zone_id, kind, setting_names, zone_status,
          name_keys[1:?] AS name_keys, types[1:?] AS types
        FROM unnest(?::text[], ?::bigint[]) AS entry(domain, version) JOIN changes USING (domain, version)
        """,
        row -> Rows.readChange(row, DnsName.parse(row.getString("domain"))),
        maxListLength,
        maxListLength,
        toTexts(entries, Entry::domain),
        toLongs(entries, Entry::version));
  }

  /**
   * Deletes the expired changes of a bounded number of transactions, from {@code fromId} on. Keeps
   * those that are not scanned and those of domains in the backlog or with an open import job.
   *
   * @return the id from which to continue, or 0 if nothing more has expired
   */
  public long expireChanges(long fromId, TransactionSet scanned, Duration retention)
      throws SQLException {
    expireCopiedChanges(scanned, retention);
    Head head = findExpiryHead(fromId, retention).orElse(null);
    if (head == null || head.isRetained() || head.id() >= scanned.getFirstMissingId()) {
      return 0;
    }
    long endId = Math.min(head.id() + TRANSACTIONS_PER_STEP / 5, scanned.getFirstMissingId());
    executeCommand(EXPIRE_CHANGES, head.id(), endId, head.cutoff());
    return endId;
  }

  /** Deletes the expired changes of at most one of the {@code copied_transactions}. */
  private void expireCopiedChanges(TransactionSet scanned, Duration retention) throws SQLException {
    for (Head copy :
        queryRows(
            FIND_DUE_COPY,
            row -> new Head(row.getLong(1), row.getObject(2, OffsetDateTime.class), false),
            retention.toMillis(),
            retention.toMillis(),
            scanned.getFirstMissingId())) {
      OffsetDateTime nextCutoff = copy.cutoff().plus(retention.dividedBy(COPY_EXPIRY_ROUNDS));
      new Pipeline()
          .addCommand(EXPIRE_CHANGES, copy.id(), copy.id() + 1, copy.cutoff())
          .addCommand(POSTPONE_COPY, nextCutoff, copy.id())
          .addCommand(DELETE_EMPTY_COPY, copy.id())
          .execute(connection);
    }
  }

  /**
   * Deletes a page of the signed updates that are a minute past their deadline. Returns their
   * count.
   */
  public int expireSignedUpdates() throws SQLException {
    return queryRows(
            """
            DELETE FROM signed_updates WHERE ctid = ANY (ARRAY(
              SELECT ctid FROM signed_updates
              WHERE deadline_epoch_ms < (SELECT (extract(epoch FROM read_expiry_clock(?)) * 1000)::bigint - 60000)
                AND NOT EXISTS (
                  SELECT FROM partition_move WHERE is_singleton AND partition = ANY (partitions))
              ORDER BY deadline_epoch_ms LIMIT ? FOR UPDATE SKIP LOCKED))
            RETURNING 1
            """,
            row -> row.getInt(1),
            MAX_SIGNED_UPDATE_AGE.toMillis(),
            PAGE_SIZE)
        .size();
  }

  /** A change from before a backward step of the clock must not keep later ones from expiring. */
  private record Head(long id, OffsetDateTime cutoff, boolean isRetained) {}

  private Optional<Head> findExpiryHead(long fromId, Duration retention) throws SQLException {
    return queryRows(
            """
            WITH expiry AS (SELECT read_expiry_clock(?) - ? * interval '1 millisecond' AS cutoff)
            SELECT transaction_id::text::bigint, cutoff,
              created_at BETWEEN cutoff AND now() + interval '1 minute'
            FROM expiry, (SELECT transaction_id, created_at FROM changes
              WHERE transaction_id >= ?::text::xid8 ORDER BY transaction_id LIMIT 1) AS head
            """,
            row ->
                new Head(row.getLong(1), row.getObject(2, OffsetDateTime.class), row.getBoolean(3)),
            retention.toMillis(),
            retention.toMillis(),
            fromId)
        .stream()
        .findAny();
  }

  private Optional<Long> findFirstTransaction(long fromId) throws SQLException {
    return queryRows(
            """
            SELECT transaction_id::text::bigint AS id
            FROM changes WHERE transaction_id >= ?::text::xid8 ORDER BY transaction_id LIMIT 1
            """,
            row -> row.getLong(1),
            fromId)
        .stream()
        .findAny();
  }

  private <T> List<T> queryRows(String sql, Pipeline.RowMapper<T> mapper, Object... values)
      throws SQLException {
    return Pipeline.queryRows(connection, sql, mapper, values);
  }

  private void executeCommand(String sql, Object... values) throws SQLException {
    new Pipeline().addCommand(sql, values).execute(connection);
  }

  /** Returns the connection to its pool, which rolls back an unfinished scan. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
