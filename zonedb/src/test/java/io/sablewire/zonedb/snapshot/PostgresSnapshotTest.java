package io.sablewire.zonedb.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.ChangeQuery;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class PostgresSnapshotTest {
  static final KeyRange ALL_NAMES = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);
  private static final SnapshotSource SOURCE = new SnapshotSource("test", 2, Duration.ofMinutes(1));
  private static ZoneDatabase database;
  private static Shard shard;

  @BeforeAll
  static void openDatabase() throws Exception {
    database = TestPostgres.openDatabase(1);
    shard = database.getShard(0);
  }

  @AfterAll
  static void closeDatabase() {
    database.close();
  }

  @Test
  void readsDomainsZonesAndChangesInQueryOrder() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO domains VALUES ('a.test.', 0, 3, 33, 7), ('b.test.', 0, 1, 11, 0);
        INSERT INTO zones (id, domain, account, status, generation, imported_rrset_count, version,
          deleted) VALUES (12, 'a.test.', 'x', 'active', 120, 9, 1, false),
          (11, 'a.test.', 'y', 'pending', 110, 0, 2, false),
          (10, 'a.test.', 'z', 'pending', 100, 0, 3, true);
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind,
          name_keys, types) SELECT 'a.test.', v, v * 11, v * 11 - 11, 12, 'edit_records',
          ARRAY['\\x6100'::bytea, ''], '{1}' FROM generate_series(1, 3) v""");
    DnsName domain = DnsName.parse("a.test");
    try (PostgresSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      List<DomainRow> rows =
          snapshot.readDomains(
              List.of(
                  new ChangeQuery(DnsName.parse("b.test"), 0),
                  new ChangeQuery(DnsName.parse("absent.test"), 0),
                  new ChangeQuery(domain, 1)));
      assertThat(rows)
          .extracting(DomainRow::version)
          .containsExactly(
              new DomainVersion(1, 11), DomainVersion.INITIAL, new DomainVersion(3, 33));
      assertThat(rows).allMatch(DomainRow::hasAllChanges);
      assertThat(rows.get(0).zones()).isEmpty();
      assertThat(rows.get(2).acceptedToken()).isEqualTo(7);
      assertThat(rows.get(2).zones()).extracting(Zone::id).containsExactly(11L, 12L);
      assertThat(rows.get(2).changes())
          .isEqualTo(snapshot.readChanges(new ChangeQuery(domain, 1)))
          .extracting(change -> change.version().number())
          .containsExactly(2L, 3L);
      assertThat(rows.get(2).changes().getFirst().names())
          .containsExactly(parseName("a"), NameKey.APEX);
      assertThat(snapshot.estimateRowCount(120)).isEqualTo(9);
      assertThat(snapshot.findZoneDomains(List.of(10L, 99L))).isEqualTo(Map.of(10L, domain));
      assertThat(snapshot.listDomains("a.test.", 1, Partitions.ALL))
          .containsExactly(new PostgresSnapshot.ListedDomain(DnsName.parse("b.test"), 1));
      assertThat(snapshot.sampleDomains(9)).isEqualTo(snapshot.listDomains("", 9, Partitions.ALL));
      assertThat(snapshot.listZoneIds(0, 9)).containsExactly(11L, 12L);
      assertThat(snapshot.findAbsentDomains(List.of(domain, DnsName.ROOT)))
          .containsExactly(DnsName.ROOT);
    }
  }

  @Test
  void pagesLargeChangesWithoutGaps() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind,
          name_keys) SELECT 'large.test.', v, 0, 0, 1, 'edit_records',
          (SELECT array_agg(sha256(int4send(i + v))) FROM generate_series(1, 10000) i)
        FROM generate_series(1, 8) v""");
    List<Long> versions = new ArrayList<>();
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThat(snapshot.readDomains(List.of(new ChangeQuery(DnsName.parse("large.test"), 0))))
          .singleElement()
          .returns(false, DomainRow::hasAllChanges);
      while (versions.size() < 8) {
        assertThat(
                snapshot.readChanges(new ChangeQuery(DnsName.parse("large.test"), versions.size())))
            .hasSizeBetween(1, 4)
            .allSatisfy(change -> versions.add(change.version().number()));
      }
    }
    assertThat(versions).isEqualTo(LongStream.rangeClosed(1, 8).boxed().toList());
  }

  @Test
  void limitsAPageOfChangesByItsUncompressedSize() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind,
          name_keys) SELECT 'compressed.test.', v, 0, 0, 1, 'edit_records',
          array_fill(repeat('a', 200)::bytea, ARRAY[10000]) FROM generate_series(1, 8) v""");
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThat(snapshot.readChanges(new ChangeQuery(DnsName.parse("compressed.test"), 0)).size())
          .isEqualTo(1);
    }
  }

  @Test
  void countsTheTypesInAPageOfChanges() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, types)
        SELECT 'types.test.', v, 0, 0, 1, 'edit_records', array_fill(1, ARRAY[10000])
        FROM generate_series(1, 100) v""");
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThat(snapshot.readChanges(new ChangeQuery(DnsName.parse("types.test"), 0)).size())
          .isBetween(1, 30);
    }
    try (Connection connection = shard.getPrimaryConnection(SOURCE.getProfile())) {
      List<String> plan =
          Pipeline.queryRows(
              connection,
              "EXPLAIN ANALYZE " + SnapshotSql.READ_CHANGES,
              row -> row.getString(1),
              new String[] {"types.test."},
              new long[] {0});
      assertThat(plan)
          .filteredOn(line -> line.contains(" on changes"))
          .isNotEmpty()
          .allSatisfy(line -> assertThat(line).containsPattern("rows=1(.00)? loops=[12]?[0-9][)]"));
    }
  }

  @Test
  void readsNamesFromOneSnapshotUpToTheByteLimit() throws Exception {
    NameRecords apex = createName(NameKey.APEX, 10, 20);
    NameRecords large = createName(parseName("large"), 60_000);
    insertNames(1, List.of(apex, large));
    List<NameQuery> queries =
        List.of(
            new NameQuery(1, List.of(large.name(), parseName("absent"), apex.name())),
            new NameQuery(-1, List.of(apex.name())));
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThatThrownBy(() -> snapshot.readNames(queries, 60_035))
          .isInstanceOf(ReadLimitException.class);
      assertThatThrownBy(() -> snapshot.readNames(queries, 60_002))
          .isInstanceOf(ReadLimitException.class);
      executeSql(shard, "DELETE FROM rrsets WHERE generation = 1");
      assertThat(snapshot.readNames(queries, 60_036))
          .containsExactly(List.of(large, apex), List.of());
    }
  }

  @Test
  void limitsTheRRsetsOfOneReadHoweverSmallTheyAre() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO rrsets SELECT 77, type, 60, name, '\\x0000'
        FROM generate_series(1000, 45000) type, unnest('{a,b,c}'::text[]) label, LATERAL (SELECT label::bytea || '\\x00'::bytea) key(name)""");
    List<NameKey> names = List.of(parseName("a"), parseName("b"), parseName("c"));
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThatThrownBy(() -> snapshot.readNames(List.of(new NameQuery(77, names)), 1 << 30))
          .isInstanceOf(ReadLimitException.class);
      assertThat(
              snapshot
                  .readNames(List.of(new NameQuery(77, names.subList(0, 2))), 1 << 30)
                  .getFirst())
          .hasSize(2);
    }
  }

  @Test
  void answersExpectedReadsWithoutAnotherRoundTrip() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO domains VALUES ('ahead.test.', 0, 1, 1, 0);
        INSERT INTO zones (id, domain, account, status, generation, version)
        VALUES (50, 'ahead.test.', 'x', 'active', 500, 1)""");
    NameRecords wildcard = createName(parseName("*"), 10, 20);
    NameRecords unexpected = createName(parseName("unexpected"), 10);
    insertNames(500, List.of(wildcard, unexpected));
    List<NameKey> names = List.of(parseName("absent"), wildcard.name());
    List<NameQuery> expectedQueries = List.of(new NameQuery(500, names));
    List<NameQuery> unexpectedQueries = List.of(new NameQuery(500, List.of(unexpected.name())));
    BuildScope scope = new BuildScope(ScopeKind.NAMES_AND_METADATA, Set.copyOf(names));

    try (PostgresSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      snapshot.readDomains(
          List.of(new ChangeQuery(DnsName.parse("ahead.test"), 0)), Map.of(50L, scope, 51L, scope));
      assertThat(snapshot.readNames(unexpectedQueries, 999)).containsExactly(List.of(unexpected));
      assertThatThrownBy(() -> snapshot.readNames(expectedQueries, 20))
          .isInstanceOf(ReadLimitException.class);
      // A statement in this transaction now fails.
      assertThatThrownBy(() -> snapshot.listDomains("", -1, Partitions.ALL))
          .isInstanceOf(SnapshotException.class);

      assertThat(snapshot.readNames(expectedQueries, 999)).containsExactly(List.of(wildcard));
      assertThat(snapshot.probeTraits(List.of(500L)))
          .containsExactly(new ZoneTraits(true, false, false));
    } finally {
      executeSql(
          shard, "DELETE FROM zones WHERE id = 50; DELETE FROM domains WHERE name = 'ahead.test.'");
    }
  }

  @Test
  void pagesRangesInWholeNamesUnderRandomLimits() throws Exception {
    Random random = new Random(1);
    List<NameRecords> expected =
        IntStream.range(100, 200)
            .mapToObj(i -> createName(parseName("n" + i), random.ints(1 + i % 4, 1, 400).toArray()))
            .toList();
    insertNames(2, expected);
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      for (int round = 0; round < 20; round++) {
        int maxBytes = random.nextInt(1, 10_000);
        assertThat(readAllNames(snapshot, 2, random.nextInt(1, 30), maxBytes))
            .containsExactly(expected, expected);
        Page page =
            snapshot.readRanges(List.of(new RangeQuery(2, ALL_NAMES, 999)), maxBytes).get(0);
        assertThat(page.names().stream().mapToInt(NameRecords::getRdataBytes).sum())
            .isBetween(maxBytes, maxBytes + 4 * 402);
      }
      Bytes first = expected.getFirst().name().bytes();
      KeyRange range = new KeyRange(first, NameKey.UPPER_BOUND);
      assertThat(snapshot.findSplitKey(2, range, 1)).isEqualTo(expected.get(1).name().bytes());
      assertThat(snapshot.findSplitKey(2, range, 10)).isEqualTo(expected.get(4).name().bytes());
      assertThat(snapshot.findSplitKey(2, range, 999)).isEqualTo(NameKey.UPPER_BOUND);
    }
  }

  @Test
  void neverReturnsANameThatTheRowLimitCut() throws Exception {
    executeSql(
        shard,
        """
        INSERT INTO rrsets SELECT 3, type, 1, int4send(i), '\\x0000'
        FROM generate_series(1, 25000) i, generate_series(101, 103) type""");
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      for (List<NameRecords> names : readAllNames(snapshot, 3, 1_000_000, Long.MAX_VALUE)) {
        assertThat(names).hasSize(25_000).allMatch(name -> name.rrsets().size() == 3);
      }
    }
  }

  @Test
  void probesTheTraitsThatTheModelDerivesFromRows() throws Exception {
    List<Long> generations = new ArrayList<>();
    List<ZoneTraits> expected = new ArrayList<>();
    for (String name : List.of("a", "*", "a.*", "*.a", "a*", "*a", "a\\000*")) {
      for (int type : new int[] {1, 2, 39}) {
        generations.add(1000L + generations.size());
        RRset rrset = new RRset(type, 1, List.of(Bytes.EMPTY));
        insertNames(
            generations.getLast(), List.of(new NameRecords(parseName(name), List.of(rrset))));
        expected.add(ZoneTraits.of(parseName(name), type));
      }
    }
    try (ZoneSnapshot snapshot = SOURCE.openOnPrimary(shard)) {
      assertThat(snapshot.probeTraits(generations)).isEqualTo(expected);
    }
  }

  @Test
  void readsAStandbyAndFailsWhenItCrashes() throws Exception {
    assertThat(SOURCE.openOnStandby(shard)).isEmpty();
    try (TestPostgres primary = TestPostgres.startPrimary();
        TestPostgres standby = primary.startStandby();
        ZoneDatabase replicated =
            ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", primary, standby)))) {
      replicated.migrateSchema();
      Shard replicatedShard = replicated.getShard(0);
      executeSql(replicatedShard, "INSERT INTO domains VALUES ('a.', 0)");
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () -> {
                try (PostgresSnapshot snapshot = SOURCE.openOnStandby(replicatedShard).get()) {
                  return snapshot.listDomains("", 9, Partitions.ALL).size() == 1;
                }
              });
      WalPosition replayedPosition = new WalPosition(1, "0/1");
      standby.execute("SELECT pg_wal_replay_pause()");
      executeSql(replicatedShard, "INSERT INTO domains VALUES ('b.', 0)");
      try (PostgresSnapshot snapshot =
          SOURCE.openAtOrAfter(replicatedShard, SOURCE.readWalPosition(replicatedShard))) {
        assertThat(snapshot.listDomains("", 9, Partitions.ALL)).hasSize(2);
      }
      try (PostgresSnapshot snapshot = SOURCE.openAtOrAfter(replicatedShard, replayedPosition)) {
        assertThat(snapshot.isPrimary()).isFalse();
        standby.crash();
        assertThatThrownBy(() -> snapshot.listDomains("", 9, Partitions.ALL))
            .isInstanceOfSatisfying(
                SnapshotException.class, e -> assertThat(e.isTransient()).isTrue());
      }
    }
  }

  @Test
  void avoidsAStandbyWhoseLongerWalIsOfAnEarlierTimeline() throws Exception {
    try (TestPostgres formerPrimary = TestPostgres.startPrimary()) {
      try (ZoneDatabase original =
          ZoneDatabase.open(List.of(TestPostgres.formatUrl("postgres", formerPrimary)))) {
        original.migrateSchema();
      }
      try (TestPostgres promoted = formerPrimary.startStandby()) {
        promoted.promote();
        promoted.execute("INSERT INTO domains VALUES ('saved.', 0)");
        try (TestPostgres diverged = formerPrimary.startStandby();
            ZoneDatabase replicated =
                ZoneDatabase.open(
                    List.of(TestPostgres.formatUrl("postgres", promoted, diverged)))) {
          replicated.awaitPrimaries();
          Shard forkedShard = replicated.getShard(0);
          await().atMost(Duration.ofMinutes(1)).until(() -> forkedShard.getStandbyCount() == 1);
          WalPosition position = SOURCE.readWalPosition(forkedShard);
          // The second base backup has switched the former primary to a later WAL segment.
          diverged.execute(
              "SELECT 1 / (pg_last_wal_replay_lsn() > '%s')::int".formatted(position.lsn()));

          try (PostgresSnapshot snapshot = SOURCE.openAtOrAfter(forkedShard, position)) {
            assertThat(snapshot.listDomains("", 9, Partitions.ALL)).hasSize(1);
          }
        }
      }
    }
  }

  /** Reads a generation twice, with the two cursors and an empty range in each call. */
  private static List<List<NameRecords>> readAllNames(
      ZoneSnapshot snapshot, long generation, int maxRows, long maxBytes) {
    List<List<NameRecords>> results = List.of(new ArrayList<>(), new ArrayList<>());
    List<Bytes> cursors = List.of(Bytes.EMPTY, Bytes.EMPTY);
    while (!cursors.stream().allMatch(NameKey.UPPER_BOUND::equals)) {
      List<RangeQuery> queries = new ArrayList<>();
      for (Bytes cursor : cursors) {
        queries.add(new RangeQuery(generation, new KeyRange(cursor, NameKey.UPPER_BOUND), maxRows));
        queries.add(new RangeQuery(-1, ALL_NAMES, maxRows));
      }
      List<Page> pages = snapshot.readRanges(queries, maxBytes);
      results.get(0).addAll(pages.get(0).names());
      results.get(1).addAll(pages.get(2).names());
      List<Bytes> next = List.of(pages.get(0).next(), pages.get(2).next());
      assertThat(next).isNotEqualTo(cursors);
      cursors = next;
    }
    return results;
  }

  static NameKey parseName(String text) {
    return DnsName.parse(text).key();
  }

  private static NameRecords createName(NameKey name, int... rdataLengths) {
    return new NameRecords(
        name,
        IntStream.range(0, rdataLengths.length)
            .mapToObj(i -> new RRset(100 + i, i, List.of(Bytes.wrap(new byte[rdataLengths[i]]))))
            .toList());
  }

  private static void insertNames(long generation, List<NameRecords> names) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO rrsets VALUES (?, ?, ?, ?, ?)")) {
      for (NameRecords name : names) {
        for (RRset rrset : name.rrsets()) {
          insert.setLong(1, generation);
          insert.setInt(2, rrset.type());
          insert.setInt(3, rrset.ttl());
          insert.setBytes(4, name.name().bytes().array());
          insert.setBytes(5, rrset.encodedRdata().array());
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }

  static void executeSql(Shard target, String sql) throws SQLException {
    try (Connection connection = target.getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
