package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.write.LockRequest.ZoneName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One group commit: one round trip to lock and read, and one to write and commit, whatever the
 * number of requests. Names that cannot be prefetched take another.
 */
public final class WriteTransaction implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 16;
  public static final int MAX_PREFETCH_NAMES = 2048;
  public static final long MAX_READ_BYTES = 32 << 20;

  static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "write",
          MAX_CONNECTIONS,
          Duration.ofSeconds(15),
          Map.of(
              "lock_timeout", "1s",
              // Releases the locks of an API node that is frozen or cut off.
              "idle_in_transaction_session_timeout", "1500ms"));

  // In name order, so that concurrent inserts cannot deadlock.
  private static final String CREATE_DOMAINS =
      """
      INSERT INTO domains (name, partition)
      SELECT * FROM unnest(?::text[], ?::int[]) AS new(name, partition)
      WHERE NOT EXISTS (SELECT FROM domains WHERE name = new.name)
      ORDER BY name ON CONFLICT DO NOTHING
      """;
  private static final String LOCK_DOMAINS =
      """
      SELECT name, version, history_token FROM domains
      WHERE name = ANY (ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
      FOR NO KEY UPDATE
      """;
  private static final String SELECT_ZONES =
      """
      SELECT id, domain, account, status, settings, generation, imported_rrset_count, version, deleted
      FROM zones
      """;
  private static final String READ_ZONES = SELECT_ZONES + "WHERE id = ANY (?::bigint[])";
  private static final String READ_DOMAIN_ZONES =
      SELECT_ZONES
          + """
          WHERE NOT deleted AND domain = ANY (
            ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
          """;
  private static final String LOCK_GENERATIONS =
      """
      SELECT generation, zone_id FROM detached_generations
      WHERE generation = ANY (?::bigint[]) AND state = 'importing' FOR UPDATE
      """;
  private static final String FIND_CHANGES =
      """
      SELECT version, history_token
      FROM unnest(?::text[], ?::bigint[]) AS query(domain, version) JOIN changes USING (domain, version)
      """;

  private static final String FIND_REQUESTS =
      """
      SELECT request_id, request_fingerprint, domain, version, history_token, previous_token, zone_id,
        kind, name_keys, types, setting_names
      FROM changes WHERE request_id = ANY (?::text[]::uuid[])
      """;
  private static final String READ_CLOCK =
      "SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint";

  /** Returns a null {@code rdata} past the byte limit. */
  private static final String SELECT_NAMES =
      """
      SELECT query.index, type, ttl,
        CASE WHEN sum(octet_length(rdata)) OVER (ROWS UNBOUNDED PRECEDING) <= ? THEN rdata END AS rdata
      """;

  private static final String READ_NAMES =
      SELECT_NAMES
          + """
          FROM unnest(?::bigint[], ?::bytea[]) WITH ORDINALITY AS query(generation, name_key, index),
            LATERAL (SELECT type, ttl, rdata FROM rrsets
              WHERE generation = query.generation AND name_key = query.name_key OFFSET 0) AS found
          """;

  /** Takes absolute keys. Right only if the domain's text is as long as its key: no escapes. */
  private static final String PREFETCH_NAMES =
      SELECT_NAMES
          + """
          FROM unnest(?::bigint[], ?::bytea[]) WITH ORDINALITY AS query(zone_id, name_key, index),
            LATERAL (SELECT generation, substr(query.name_key, length(domain) + 1) AS name_key
              FROM zones WHERE id = query.zone_id OFFSET 0) AS address,
            LATERAL (SELECT type, ttl, rdata FROM rrsets
              WHERE generation = address.generation AND name_key = address.name_key OFFSET 0) AS found
          """;

  private static final long MAX_PREFETCH_BYTES = 4 << 20;

  private final Shard shard;
  private final Connection connection;
  private final WorkingSet rows = new WorkingSet();
  private final Map<String, DnsName> parsedDomains = new HashMap<>();
  private final Set<DnsName> unescapedDomains = new HashSet<>();
  private boolean isEnded;

  public WriteTransaction(Shard shard) throws SQLException {
    this.shard = shard;
    connection = shard.getPrimaryConnection(PROFILE);
  }

  /**
   * Begins the transaction. The rows are read after the locks are taken, so they are current.
   *
   * @param lockTimeout how long to wait for a domain lock before failing; if zero, domains that
   *     another transaction holds are skipped
   */
  public WorkingSet lockDomains(LockRequest request, Duration lockTimeout) throws SQLException {
    Object zoneIds = toLongs(request.zoneIds(), id -> id);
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
    pipeline.addQuery(
        lockTimeout.isZero() ? LOCK_DOMAINS + "SKIP LOCKED" : LOCK_DOMAINS,
        row -> rows.versions.put(parseDomain(row.getString("name")), Rows.readVersion(row)),
        zoneIds,
        names);
    pipeline.addQuery(READ_CLOCK, row -> rows.lockEpochMillis = row.getLong(1));
    pipeline.addQuery(READ_ZONES, this::storeZone, zoneIds);
    if (!request.domains().isEmpty() || !request.statusZoneIds().isEmpty()) {
      pipeline.addQuery(
          READ_DOMAIN_ZONES, this::storeZone, toLongs(request.statusZoneIds(), id -> id), names);
    }
    if (!request.generations().isEmpty()) {
      pipeline.addQuery(
          LOCK_GENERATIONS,
          row -> rows.zoneIdsByImportingGeneration.put(row.getLong(1), row.getLong(2)),
          toLongs(request.generations(), generation -> generation));
    }
    if (!request.requestIds().isEmpty()) {
      pipeline.addQuery(
          FIND_REQUESTS,
          row ->
              rows.savedRequests.put(
                  row.getObject(1, UUID.class),
                  new WorkingSet.SavedRequest(
                      Rows.readChange(row, parseDomain(row.getString("domain"))), row.getInt(2))),
          toTexts(request.requestIds(), id -> id));
    }
    if (!request.uncertainChanges().isEmpty()) {
      pipeline.addQuery(
          FIND_CHANGES,
          row -> rows.committedVersions.add(Rows.readVersion(row)),
          toTexts(request.uncertainChanges(), change -> change.domain()),
          toLongs(request.uncertainChanges(), change -> change.version().number()));
    }
    if (request.names().size() > MAX_PREFETCH_NAMES) {
      // Validating thousands of names on a busy node can outlast the session's timeout.
      pipeline.addCommand("SET LOCAL idle_in_transaction_session_timeout = '10s'");
      pipeline.execute(connection);
    } else {
      executeWithPrefetch(pipeline, List.copyOf(request.names()));
    }
    return rows;
  }

  /** Saves the round trip of {@link #readNames}, which reads whatever this leaves out. */
  private void executeWithPrefetch(Pipeline pipeline, List<ZoneName> names) throws SQLException {
    NameResults results = new NameResults(names.size());
    if (!names.isEmpty()) {
      pipeline.addQuery(
          PREFETCH_NAMES,
          results,
          MAX_PREFETCH_BYTES,
          toLongs(names, ZoneName::zoneId),
          toByteArrays(names, name -> name.name().key().bytes().array()));
    }
    pipeline.execute(connection);
    for (int i = 0; i < names.size() && !results.isTruncated; i++) {
      ZoneRow row = rows.storedZones.get(names.get(i).zoneId());
      DnsName name = names.get(i).name();
      // A name that has rows is in no segment.
      if (row != null
          && !(SegmentStore.isPacked(row.zone().generation())
              && results.rrsetsByQuery.get(i).isEmpty())
          && unescapedDomains.contains(row.zone().domain())
          && name.isWithin(row.zone().domain())) {
        rows.storedNames.put(
            new NameAddress(row.zone().generation(), row.zone().domain().relativize(name)),
            results.rrsetsByQuery.get(i));
      }
    }
  }

  private DnsName parseDomain(String text) {
    DnsName domain = parsedDomains.computeIfAbsent(text, DnsName::parse);
    if (domain.key().bytes().length() == text.length()) {
      unescapedDomains.add(domain);
    }
    return domain;
  }

  private void storeZone(ResultSet row) throws SQLException {
    DnsName domain = parseDomain(row.getString("domain"));
    ZoneRow stored =
        new ZoneRow(
            Rows.readZone(row, domain),
            row.getString("account"),
            row.getLong("version"),
            row.getLong("imported_rrset_count"),
            row.getBoolean("deleted"));
    rows.storedZones.put(stored.zone().id(), stored);
    rows.zoneIdsByDomain.put(domain, stored.zone().id());
  }

  /**
   * Reads names of locked domains into the working set.
   *
   * @throws ReadLimitException if their RDATA exceeds {@link #MAX_READ_BYTES}
   */
  public void readNames(Collection<NameAddress> addresses) throws SQLException {
    List<NameAddress> queries =
        addresses.stream().filter(name -> !rows.storedNames.containsKey(name)).distinct().toList();
    if (queries.isEmpty()) {
      return;
    }
    unpackNames(queries);
    NameResults results = new NameResults(queries.size());
    new Pipeline()
        .addQuery(
            READ_NAMES,
            results,
            MAX_READ_BYTES,
            toLongs(queries, NameAddress::generation),
            toByteArrays(queries, address -> address.name().bytes().array()))
        .execute(connection);
    if (results.isTruncated) {
      throw new ReadLimitException(MAX_READ_BYTES);
    }
    for (int i = 0; i < queries.size(); i++) {
      rows.storedNames.put(queries.get(i), results.rrsetsByQuery.get(i));
    }
  }

  /** Collects the rows of {@link #SELECT_NAMES}. */
  private static final class NameResults implements Pipeline.RowHandler {
    final List<SortedMap<Integer, RRset>> rrsetsByQuery;
    boolean isTruncated;

    NameResults(int queryCount) {
      rrsetsByQuery =
          Stream.<SortedMap<Integer, RRset>>generate(TreeMap::new).limit(queryCount).toList();
    }

    @Override
    public void handleRow(ResultSet row) throws SQLException {
      if (row.getBytes("rdata") == null) {
        isTruncated = true;
      } else {
        RRset rrset = Rows.readRRset(row);
        rrsetsByQuery.get(row.getInt("index") - 1).put(rrset.type(), rrset);
      }
    }
  }

  private void unpackNames(List<NameAddress> addresses) throws SQLException {
    Map<Long, List<NameKey>> namesByGeneration =
        addresses.stream()
            .filter(address -> SegmentStore.isPacked(address.generation()))
            .collect(groupingBy(NameAddress::generation, mapping(NameAddress::name, toList())));
    for (Map.Entry<Long, List<NameKey>> entry : namesByGeneration.entrySet()) {
      new SegmentStore(connection).unpackNames(entry.getKey(), entry.getValue());
    }
  }

  /**
   * Writes the modifications and commits. After an exception, the outcome is unknown.
   *
   * @param deadlineEpochMillis the database rolls back instead if its clock has passed this time
   */
  public void commit(long deadlineEpochMillis) throws SQLException {
    WriteStatements.createPipeline(rows)
        .addCommand("SELECT check_commit_deadline(?)", deadlineEpochMillis)
        .addCommand("COMMIT")
        .execute(connection);
    isEnded = true;
  }

  /** Runs the statements of {@link #commit}, and discards their effects. */
  public void writeAndRollBack() throws SQLException {
    WriteStatements.createPipeline(rows).addCommand("ROLLBACK").execute(connection);
    isEnded = true;
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      if (!isEnded) {
        new Pipeline().addCommand("ROLLBACK").execute(connection);
      }
    }
  }
}
