package io.sablewire.zonedb.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class GenerationStorageTest {
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("test", 2, Duration.ofMinutes(1));
  private static final KeyRange ALL_NAMES = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);

  private final Random random = new Random(7);
  private final TreeMap<Bytes, NameRecords> model = new TreeMap<>();
  private ZoneDatabase database;
  private Shard shard;

  @BeforeEach
  void openDatabase() throws Exception {
    database = TestPostgres.openDatabase(1);
    shard = database.getShards().getFirst();
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsMatchTheModelWhileNamesAreUnpackedAndDeleted(boolean isPacked) throws Exception {
    addRandomNames(4_000);
    long generation = loadModel(isPacked).getGeneration();
    loadModel(true);
    for (int round = 0; round < 8; round++) {
      try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
        assertThat(scanRange(snapshot, generation, ALL_NAMES))
            .isEqualTo(List.copyOf(model.values()));
        for (int i = 0; i < 20; i++) {
          List<Bytes> bounds = List.of(createName().bytes(), createName().bytes());
          KeyRange range = new KeyRange(Collections.min(bounds), Collections.max(bounds));
          assertThat(scanRange(snapshot, generation, range))
              .isEqualTo(List.copyOf(model.subMap(range.from(), range.to()).values()));
        }
        List<NameKey> names = createNames(600);
        checkFirstNames(snapshot, generation, names.subList(0, 256));
        assertThat(snapshot.readNames(List.of(new NameQuery(generation, names)), 1 << 30))
            .containsExactly(
                names.stream()
                    .map(NameKey::bytes)
                    .filter(model::containsKey)
                    .map(model::get)
                    .toList());
      }
      unpackNames(generation, createNames(400));
      // A run of neighbours empties whole segments.
      List<NameKey> deleted =
          model.tailMap(createName().bytes()).keySet().stream()
              .limit(200)
              .map(NameKey::new)
              .toList();
      deleteNames(generation, deleted);
    }
  }

  @Test
  void deletesAllRowsOfAGenerationThatWasRestoredDuringItsCleanup() throws Exception {
    String insertGeneration =
        """
        WITH added AS (
          INSERT INTO rrsets SELECT 256, 1, 60, int4send(number), '' FROM generate_series(1, 3000) AS number
          ON CONFLICT DO NOTHING)
        INSERT INTO detached_generations VALUES (256, 256, 'retired')
        ON CONFLICT (generation) DO UPDATE SET state = 'retired' RETURNING 1
        """;
    GenerationCleaner cleaner = new GenerationCleaner(shard, GenerationCleaner.IMPORT_EXPIRY);
    queryNumber(insertGeneration);
    cleaner.cleanBatch();
    queryNumber(insertGeneration);
    cleaner.cleanBatch();
    cleaner.cleanBatch();
    assertThat(queryNumber("SELECT count(*) FROM rrsets")).isZero();
  }

  @Test
  void packsNamesAndSplitsRangesEvenly() throws Exception {
    for (int i = 0; i < 20_000; i++) {
      addName(DnsName.parse(Long.toString(random.nextLong() >>> 4, 32)).key(), Type.A, 4);
    }
    long generation = loadModel(true).getGeneration();
    assertThat(queryNumber("SELECT pg_table_size('name_segments')")).isLessThan(30 * 20_000);
    assertThat(queryNumber("SELECT count(*) FROM rrsets")).isZero();
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      assertThat(model.headMap(snapshot.findSplitKey(generation, ALL_NAMES, 5_000)))
          .hasSizeBetween(4_900, 5_100);
      assertThat(snapshot.findSplitKey(generation, ALL_NAMES, 30_000)).isEqualTo(ALL_NAMES.to());
      List<Bytes> keys = snapshot.findSplitKeys(generation, ALL_NAMES, 6_000, 10);
      assertThat(keys).hasSize(4).isSorted().endsWith(ALL_NAMES.to());
      assertThat(model.headMap(keys.get(2))).hasSizeBetween(17_900, 18_200);
      NameQuery all = new NameQuery(generation, model.keySet().stream().map(NameKey::new).toList());
      assertThatThrownBy(() -> snapshot.readNames(List.of(all), 1_000))
          .isInstanceOf(ReadLimitException.class);
    }
  }

  @Test
  void traitsFollowNamesOutOfTheirSegments() throws Exception {
    addRandomNames(500);
    List<NameKey> special =
        Stream.of("*.a", "cut", "alias").map(n -> DnsName.parse(n).key()).toList();
    addName(special.get(0), Type.A, 4);
    addName(special.get(1), Type.NS, 1);
    addName(special.get(2), Type.DNAME, 1);
    long generation = loadModel(true).getGeneration();
    assertThat(probeTraits(generation)).isEqualTo(ZoneTraits.ALL);
    deleteNames(generation, special.subList(0, 1));
    unpackNames(generation, special.subList(1, 2));
    assertThat(probeTraits(generation)).isEqualTo(new ZoneTraits(false, true, true));
    try (PostgresSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      assertThat(snapshot.probeTraitsExcluding(generation, special)).isEqualTo(ZoneTraits.NONE);
    }
    deleteNames(generation, special);
    assertThat(probeTraits(generation)).isEqualTo(ZoneTraits.NONE);
  }

  @Test
  void stopsUnpackingAtTheReadLimit() throws Exception {
    addRandomNames(5_000);
    long generation = loadModel(true).getGeneration();

    try (Connection connection = shard.getPrimaryConnection()) {
      assertThatThrownBy(
              () -> new SegmentStore(connection).unpackNames(generation, createNames(3_000), 100))
          .isInstanceOf(ReadLimitException.class);
    }
  }

  @Test
  void cleanerRemovesRetiredGenerationsButNotRunningImportsOrOpenSnapshots() throws Exception {
    addRandomNames(5_000);
    GenerationLoader packed = loadModel(true);
    unpackNames(packed.getGeneration(), createNames(3_000));
    GenerationLoader rows = loadModel(false);
    GenerationLoader running = loadModel(false);
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      snapshot.readDomain(DnsName.ROOT);
      packed.abandonGeneration();
      rows.abandonGeneration();
      assertThat(runCleaner(GenerationCleaner.IMPORT_EXPIRY)).isGreaterThan(3);
      assertThat(scanRange(snapshot, packed.getGeneration(), ALL_NAMES)).hasSize(model.size());
    }
    assertThat(queryNumber("SELECT count(*) FROM name_segments")).isZero();
    assertThat(queryNumber("SELECT count(*) FROM rrsets")).isEqualTo(running.getRRsetCount());
    assertThat(queryNumber("SELECT sum(generation) FROM detached_generations"))
        .isEqualTo(running.getGeneration());
  }

  @Test
  void expiredImportIsRemovedAndCannotContinue() throws Exception {
    addRandomNames(100);
    GenerationLoader loader = loadModel(true);
    runCleaner(Duration.ZERO);
    loader.addName(addName(DnsName.parse("zzzz").key(), Type.A, 4));
    assertThatThrownBy(loader::finishLoad).hasMessageContaining("has expired");
    assertThat(queryNumber("SELECT count(*) FROM name_segments")).isZero();
    assertThat(queryNumber("SELECT count(*) FROM detached_generations")).isZero();
  }

  private int runCleaner(Duration importExpiry) throws Exception {
    GenerationCleaner cleaner = new GenerationCleaner(shard, importExpiry);
    int batchCount = 0;
    while (cleaner.cleanBatch() > 0) {
      batchCount++;
    }
    return batchCount;
  }

  private ZoneTraits probeTraits(long generation) {
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      return snapshot.probeTraits(List.of(generation)).getFirst();
    }
  }

  private List<NameRecords> scanRange(ZoneSnapshot snapshot, long generation, KeyRange range) {
    List<NameRecords> names = new ArrayList<>();
    for (Bytes from = range.from(); !from.equals(range.to()); ) {
      RangeQuery query =
          new RangeQuery(generation, new KeyRange(from, range.to()), 1 + random.nextInt(1_500));
      Page page = snapshot.readRanges(List.of(query), 1 + random.nextInt(200_000)).getFirst();
      assertThat(page.next()).isGreaterThan(from);
      names.addAll(page.names());
      from = page.next();
    }
    return names;
  }

  private void checkFirstNames(ZoneSnapshot snapshot, long generation, List<NameKey> names) {
    List<RangeQuery> queries =
        names.stream()
            .map(name -> new RangeQuery(generation, KeyRange.ofSubtree(name), 1))
            .toList();
    List<Page> pages = snapshot.readRanges(queries, 4 << 20);
    for (int i = 0; i < queries.size(); i++) {
      KeyRange range = queries.get(i).range();
      Page page = pages.get(i);
      assertThat(page.names())
          .isEqualTo(List.copyOf(model.subMap(range.from(), page.next()).values()));
      assertThat(page.names().isEmpty() ? page.next() : range.to()).isEqualTo(range.to());
    }
  }

  private NameKey createName() {
    String label = Integer.toString(random.nextInt(3_000), 20);
    return DnsName.parse(random.nextBoolean() ? label : "\\000." + label).key();
  }

  private List<NameKey> createNames(int count) {
    return Stream.generate(this::createName).limit(count).distinct().toList();
  }

  private void addRandomNames(int count) {
    addName(NameKey.APEX, Type.TXT, 5);
    for (NameKey name : createNames(count)) {
      addName(name, Type.A, random.nextInt(500) == 0 ? 60_000 : 4);
      if (random.nextInt(4) == 0) {
        addName(name, 65_000, random.nextInt(300));
      }
    }
  }

  private NameRecords addName(NameKey name, int type, int rdataLength) {
    byte[] rdata = new byte[rdataLength];
    random.nextBytes(rdata);
    int ttl = type == Type.A ? 300 : random.nextInt(Integer.MAX_VALUE);
    List<RRset> rrsets = new ArrayList<>(List.of(new RRset(type, ttl, List.of(Bytes.wrap(rdata)))));
    if (model.containsKey(name.bytes())) {
      rrsets.addAll(model.get(name.bytes()).rrsets());
    }
    model.put(name.bytes(), new NameRecords(name, rrsets));
    return model.get(name.bytes());
  }

  private GenerationLoader loadModel(boolean isPacked) throws Exception {
    GenerationLoader loader = GenerationLoader.createGeneration(database, 1, isPacked);
    for (NameRecords records : model.values()) {
      loader.addName(records);
    }
    loader.finishLoad();
    return loader;
  }

  private void unpackNames(long generation, Collection<NameKey> names) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      new SegmentStore(connection).unpackNames(generation, names, Long.MAX_VALUE);
    }
  }

  private void deleteNames(long generation, List<NameKey> names) throws SQLException {
    unpackNames(generation, names);
    names.forEach(name -> model.remove(name.bytes()));
    queryNumber(
        """
        WITH deleted AS (DELETE FROM rrsets WHERE generation = ? AND name_key = ANY (?) RETURNING 1)
        SELECT count(*) FROM deleted
        """,
        generation,
        names.stream().map(name -> name.bytes().array()).toArray(byte[][]::new));
  }

  private long queryNumber(String sql, Object... parameters) throws SQLException {
    List<Long> numbers = new ArrayList<>();
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline()
          .addQuery(sql, row -> numbers.add(row.getLong(1)), parameters)
          .execute(connection);
    }
    return numbers.getFirst();
  }
}
