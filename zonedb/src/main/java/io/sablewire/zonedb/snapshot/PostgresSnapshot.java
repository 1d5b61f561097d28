package io.sablewire.zonedb.snapshot;

import static io.sablewire.zonedb.Pipeline.toByteArrays;

import com.google.common.primitives.Ints;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.store.LogHead;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.recordid.RecordIdQuery;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One REPEATABLE READ transaction. A failed read throws {@link SnapshotException}. Not thread-safe.
 *
 * <p>{@link #readRanges} makes a second round trip if a range holds large RRsets.
 */
public final class PostgresSnapshot implements ZoneSnapshot {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresSnapshot.class);

  private final Shard shard;
  private final Connection connection;
  private final SegmentStore segments;
  private final boolean isPrimary;
  private final Map<Long, Long> importedRowCounts = new HashMap<>();

  private ReadAhead readAhead = new ReadAhead();
  private boolean isConfirmationPending;

  /** A domain and its version number. */
  public record ListedDomain(DnsName name, long version) {}

  @FunctionalInterface
  private interface ResultDecoder<T> {
    T decode(ResultSet rows) throws SQLException;
  }

  @FunctionalInterface
  private interface Step<T> {
    T run() throws SQLException;
  }

  PostgresSnapshot(Shard shard, Connection connection, boolean isPrimary) {
    this.shard = shard;
    this.connection = connection;
    this.isPrimary = isPrimary;
    segments = new SegmentStore(connection);
  }

  /** Returns a snapshot whose results the caller must prove, or {@link #confirmReads}. */
  static PostgresSnapshot createUnconfirmed(Shard shard, PrimaryConnection connection) {
    PostgresSnapshot snapshot = new PostgresSnapshot(shard, connection, true);
    snapshot.isConfirmationPending = true;
    return snapshot;
  }

  @Override
  public boolean isPrimary() {
    return isPrimary;
  }

  @Override
  public void confirmReads() {
    if (isConfirmationPending) {
      try {
        ((PrimaryConnection) connection).confirmReads();
      } catch (SQLException e) {
        throw new SnapshotException(e);
      }
      isConfirmationPending = false;
    }
  }

  @Override
  public List<DomainRow> readDomains(
      List<ChangeQuery> queries, Map<Long, BuildScope> expectedScopes) {
    Pipeline pipeline =
        new Pipeline()
            .addFence(
                shard,
                queries.stream().map(ChangeQuery::domain).mapToInt(Partitions::getPartition));
    DomainDecoder decoder = new DomainDecoder(queries, pipeline);
    ReadAhead expectedRows = new ReadAhead();
    expectedRows.addQueries(pipeline, expectedScopes);
    return runStep(
        () -> {
          pipeline.execute(connection);
          List<DomainRow> domains = decoder.listDomains();
          domains.forEach(domain -> domain.zones().forEach(expectedRows::addZone));
          importedRowCounts.putAll(decoder.importedRowCounts);
          readAhead = expectedRows;
          return domains;
        });
  }

  @Override
  public List<Change> readChanges(ChangeQuery query) {
    return queryRows(
        SnapshotSql.READ_CHANGES,
        row -> Rows.readChange(row, query.domain()),
        new String[] {query.domain().toString()},
        new long[] {query.afterVersion()});
  }

  @Override
  public List<List<NameRecords>> readNames(List<NameQuery> queries, long maxBytes) {
    record UnreadName(long generation, NameKey name, List<RRset> rrsets) {}
    List<UnreadName> unread = new ArrayList<>();
    List<List<RRset>> rrsetsByName = new ArrayList<>();
    for (NameQuery query : queries) {
      for (NameKey name : query.names()) {
        List<RRset> rrsets = readAhead.findRRsets(query.generation(), name);
        if (rrsets == null) {
          rrsets = new ArrayList<>(1);
          unread.add(new UnreadName(query.generation(), name, rrsets));
        }
        rrsetsByName.add(rrsets);
      }
    }
    return runStep(
        () -> {
          if (!unread.isEmpty()) {
            new Pipeline()
                .addQuery(
                    SnapshotSql.READ_NAMES,
                    row -> unread.get(row.getInt(1) - 1).rrsets().add(Rows.readRRset(row)),
                    Pipeline.toLongs(unread, UnreadName::generation),
                    toByteArrays(unread, name -> name.name().bytes().array()),
                    maxBytes)
                .execute(connection);
          }
          return segments.completeNames(
              queries, groupNames(queries, rrsetsByName.iterator(), maxBytes), maxBytes);
        });
  }

  private static List<List<NameRecords>> groupNames(
      List<NameQuery> queries, Iterator<List<RRset>> rrsetsByName, long maxBytes) {
    List<List<NameRecords>> results = new ArrayList<>(queries.size());
    long totalBytes = 0;
    long rowCount = 0;
    for (NameQuery query : queries) {
      List<NameRecords> names = new ArrayList<>(query.names().size());
      for (NameKey name : query.names()) {
        List<RRset> rrsets = rrsetsByName.next();
        rowCount += rrsets.size();
        for (RRset rrset : rrsets) {
          totalBytes += rrset.encodedRdata().length();
        }
        if (!rrsets.isEmpty()) {
          names.add(new NameRecords(name, rrsets));
        }
      }
      results.add(names);
    }
    if (totalBytes > maxBytes || rowCount >= SnapshotSql.MAX_RANGE_ROWS) {
      throw new ReadLimitException(maxBytes);
    }
    return results;
  }

  @Override
  public List<Page> readRanges(List<RangeQuery> queries, long maxBytes) {
    return runStep(
        () -> segments.readRanges(queries, maxBytes, ranges -> readRowRanges(ranges, maxBytes)));
  }

  private List<Page> readRowRanges(List<RangeQuery> queries, long maxBytes) {
    if (queries.isEmpty()) {
      return List.of();
    }
    RangeDecoder decoder =
        executeQuery(
            SnapshotSql.READ_RANGES,
            rows -> new RangeDecoder(queries, maxBytes, rows),
            queries.stream().mapToLong(RangeQuery::generation).toArray(),
            toByteArrays(queries, query -> query.range().from().array()),
            toByteArrays(queries, query -> query.range().to().array()),
            queries.stream().mapToInt(query -> Math.max(1, query.maxRows())).toArray());
    return decoder.completePages(names -> readNames(names, Long.MAX_VALUE));
  }

  @Override
  public List<ZoneTraits> probeTraits(List<Long> generations) {
    List<ZoneTraits> knownTraits =
        generations.stream().map(readAhead::findTraits).filter(Objects::nonNull).toList();
    return knownTraits.size() == generations.size()
        ? knownTraits
        : queryRows(
            SnapshotSql.PROBE_ALL_TRAITS,
            Rows::readTraits,
            toLongArray(generations),
            new byte[0][]);
  }

  /** Returns the traits that a generation would have without {@code names}. */
  public ZoneTraits probeTraitsExcluding(long generation, Collection<NameKey> names) {
    Set<NameKey> excludedNames = Set.copyOf(names);
    if (excludedNames.isEmpty()) {
      return probeTraits(List.of(generation)).getFirst();
    }
    ZoneTraits rowTraits =
        queryRows(
                SnapshotSql.PROBE_TRAITS,
                Rows::readTraits,
                new long[] {generation},
                toByteArrays(excludedNames, name -> name.bytes().array()))
            .getFirst();
    return runStep(() -> segments.completeTraits(generation, rowTraits, excludedNames));
  }

  /** Splits packed names in one round trip. It ignores the rows among them, which are few. */
  @Override
  public List<Bytes> findSplitKeys(long generation, KeyRange range, int rowCount, int maxCount) {
    List<Bytes> keys = runStep(() -> segments.findSplitKeys(generation, range, rowCount, maxCount));
    if (keys.isEmpty()) {
      return ZoneSnapshot.super.findSplitKeys(generation, range, rowCount, maxCount);
    }
    List<Bytes> result = new ArrayList<>(keys);
    if (keys.size() < maxCount) {
      result.add(findSplitKey(generation, new KeyRange(keys.getLast(), range.to()), rowCount));
    }
    return result;
  }

  @Override
  public Bytes findSplitKey(long generation, KeyRange range, int rowCount) {
    List<Bytes> keys = runStep(() -> segments.findSplitKeys(generation, range, rowCount, 1));
    Bytes end = keys.isEmpty() ? range.to() : keys.getFirst();
    return executeQuery(
        SnapshotSql.FIND_SPLIT_KEY,
        rows -> rows.next() ? Bytes.wrap(rows.getBytes(1)) : end,
        generation,
        range.from().array(),
        end.array(),
        (long) Math.max(0, rowCount - 1));
  }

  /** Returns the imported size of a generation that {@link #readDomains} returned. */
  @Override
  public long estimateRowCount(long generation) {
    return importedRowCounts.getOrDefault(generation, 0L);
  }

  /**
   * Lists domains whose text form is above {@code afterName}, in the order of that form. It lists
   * only those of the logical {@code partitions}.
   */
  public List<ListedDomain> listDomains(String afterName, int maxCount, List<Integer> partitions) {
    return queryRows(
        SnapshotSql.LIST_DOMAINS,
        PostgresSnapshot::decodeListedDomain,
        afterName,
        Ints.toArray(partitions),
        (long) maxCount);
  }

  /** Returns domains from a random part of the table, in time that does not depend on its size. */
  public List<ListedDomain> sampleDomains(int maxCount) {
    return queryRows(
        SnapshotSql.SAMPLE_DOMAINS, PostgresSnapshot::decodeListedDomain, (long) maxCount);
  }

  /** Returns the edge log's head that the shard's outbox has recorded. */
  public LogHead readLogHead() {
    return queryRows(Rows.READ_LOG_HEAD, Rows::readLogHead).getFirst();
  }

  private static ListedDomain decodeListedDomain(ResultSet row) throws SQLException {
    return new ListedDomain(DnsName.parse(row.getString(1)), row.getLong(2));
  }

  /** Lists the ids above {@code afterId} of zones that are not deleted, in order. */
  public List<Long> listZoneIds(long afterId, int maxCount) {
    return queryRows(SnapshotSql.LIST_ZONE_IDS, row -> row.getLong(1), afterId, (long) maxCount);
  }

  /** Returns the rows in the order of the query. */
  public SequencedMap<RecordKey, RecordIdentity> readRecordIds(RecordIdQuery query) {
    return runStep(
        () -> {
          SequencedMap<RecordKey, RecordIdentity> identities = new LinkedHashMap<>();
          query.addStatement(new Pipeline(), identities).execute(connection);
          return identities;
        });
  }

  /** Lists the generations that the rollback points of {@code zone} hold. */
  public List<Long> listRetainedGenerations(Zone zone) {
    return queryRows(
        "SELECT generation FROM detached_generations WHERE domain = ? AND zone_id = ? AND replaced_at IS NOT NULL",
        row -> row.getLong(1),
        zone.domain().toString(),
        zone.id());
  }

  /** Returns those of {@code domains} that have no row. */
  public List<DnsName> findAbsentDomains(List<DnsName> domains) {
    checkPartitions(domains.stream().mapToInt(Partitions::getPartition));
    Object names = domains.stream().map(DnsName::toString).toArray(String[]::new);
    return queryRows(
        SnapshotSql.FIND_ABSENT_DOMAINS, row -> DnsName.parse(row.getString(1)), names);
  }

  @Override
  public Map<Long, DnsName> findZoneDomains(Collection<Long> zoneIds) {
    checkPartitions(zoneIds.stream().mapToInt(Partitions::getPartition));
    Map<Long, DnsName> domains = new HashMap<>();
    queryRows(
            SnapshotSql.FIND_ZONE_DOMAINS,
            row -> Map.entry(row.getLong(1), DnsName.parse(row.getString(2))),
            toLongArray(zoneIds))
        .forEach(entry -> domains.put(entry.getKey(), entry.getValue()));
    return domains;
  }

  /**
   * Throws unless the shard has {@code partitions} in this snapshot, as {@link #readDomains} does.
   */
  public void checkPartitions(IntStream partitions) {
    runStep(
        () -> {
          new Pipeline().addFence(shard, partitions).execute(connection);
          return true;
        });
  }

  WalPosition readWalPosition() {
    return queryRows(
            """
            SELECT ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int, lsn::text
            FROM pg_current_wal_flush_lsn() AS lsn
            """,
            row -> new WalPosition(row.getInt(1), row.getString(2)))
        .getFirst();
  }

  /**
   * Must precede the first read: it runs before the transaction, whose snapshot is thus later. It
   * is false until the standby's control file has the timeline, which can take one checkpoint.
   */
  boolean hasReplayed(WalPosition position) {
    try (PreparedStatement statement =
        connection.prepareStatement(
            """
            SELECT FROM pg_control_checkpoint(), pg_control_recovery()
            WHERE greatest(timeline_id, min_recovery_end_timeline) = ?
              AND pg_last_wal_replay_lsn() >= ?::text::pg_lsn
            """)) {
      statement.setInt(1, position.timeline());
      statement.setString(2, position.lsn());
      return statement.executeQuery().next();
    } catch (SQLException e) {
      LOG.debug("Cannot read the replay position of a standby", e);
      return false;
    }
  }

  private static long[] toLongArray(Collection<Long> values) {
    return values.stream().mapToLong(Long::longValue).toArray();
  }

  private <T> List<T> queryRows(String sql, ResultDecoder<T> rowDecoder, Object... parameters) {
    return executeQuery(
        sql,
        rows -> {
          List<T> values = new ArrayList<>();
          while (rows.next()) {
            values.add(rowDecoder.decode(rows));
          }
          return values;
        },
        parameters);
  }

  private <T> T executeQuery(String sql, ResultDecoder<T> decoder, Object... parameters) {
    return runStep(
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
              statement.setObject(i + 1, parameters[i]);
            }
            statement.execute();
            return decoder.decode(statement.getResultSet());
          }
        });
  }

  private <T> T runStep(Step<T> step) {
    try {
      // The driver sends BEGIN together with the first statement.
      connection.setAutoCommit(false);
      return step.run();
    } catch (SQLException e) {
      throw new SnapshotException(e);
    }
  }

  /** Ends the transaction. Results that were already returned stay valid even if this fails. */
  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      LOG.debug("Cannot end a snapshot; the pool discards its connection", e);
    }
  }
}
