package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.transfer.VersionLostException;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Parallel imports, and streams of several pages, on a real database. */
class LargeZoneTest {
  private static final int NAME_COUNT = 110_000;

  private WriteFixture fixture;
  private SpillSpace space;
  private ZoneImporter importer;
  private Zone zone;
  private ZoneTarget target;

  @BeforeEach
  void createZone(@TempDir Path directory) throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    space = new SpillSpace(directory, 1 << 30);
    ImportOptions options = new ImportOptions();
    options.threadCount = 4;
    options.packedRecordCount = 100;
    options.stagingTimeout = Duration.ZERO;
    importer = new ZoneImporter(fixture.database, fixture.writer, space, options);
    zone = fixture.createZone("large.test");
    target = new ZoneTarget(zone.id(), null);
  }

  @AfterEach
  void closeDatabase() {
    importer.close();
    fixture.close();
    assertThat(space.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parallelImportStoresWhatOneMergeProduces(boolean isSorted) throws Exception {
    Random random = new Random(1);
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 200_000; i++) {
      // Large RRsets cross the slices of a run, and ancestors are prefixes of split keys.
      int number = random.nextInt(i % 2 == 0 ? 60 : 20_000);
      String name = i % 3 == 0 ? "a.n" + number : "n" + number;
      lines.add("%s 60 A 10.0.%d.%d".formatted(name, random.nextInt(4), random.nextInt(256)));
    }
    if (isSorted) {
      Collections.sort(lines);
    }
    String text = String.join("\n", lines);
    ParsedZone expected = ParsedZone.parse("large.test", text.getBytes(US_ASCII), 1 << 20);

    assertThat(importText(text).recordCount()).isEqualTo(expected.recordCount());
    assertThat(readNames(openStream())).isEqualTo(expected.names());
  }

  @Test
  void parallelImportReportsTheConflictAtTheLowestName() {
    String text = generateNames(0) + "n9999 60 CNAME a.\nn2 60 CNAME a.\nn40000 60 CNAME a.\n";
    assertThatThrownBy(() -> importText(text)).hasMessageContaining("line 3: Invalid CNAME");
  }

  @Test
  void streamContinuesAfterItsSessionsAreTerminated() throws Exception {
    importText(generateNames(0));
    ZoneStream stream = openStream();
    terminateExportSessions();
    assertThat(readNames(stream)).hasSize(NAME_COUNT);
  }

  @Test
  void streamContinuesAfterItsSessionIsTerminatedInsideASnapshot() throws Exception {
    importText(generateNames(0));
    ZoneStream stream = openStream();
    List<NameRecords> expected = readNames(stream);
    String terminateBlockedSession =
        """
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE datname = current_database() AND application_name LIKE 'sablewire-export%'
          AND wait_event_type = 'Lock'
        """;
    try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor();
        Connection blocker = fixture.database.getShard(zone.id()).getPrimaryConnection()) {
      new Pipeline().addCommand("BEGIN").addCommand("LOCK TABLE name_segments").execute(blocker);
      Future<List<NameRecords>> names = pool.submit(() -> readNames(stream));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> fixture.queryTexts(zone, terminateBlockedSession).contains("t"));
      new Pipeline().addCommand("ROLLBACK").execute(blocker);

      assertThat(names.get().equals(expected)).isTrue();
    }
  }

  private void terminateExportSessions() {
    String sql =
        """
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE datname = current_database() AND application_name LIKE 'sablewire-export%'
        """;
    try {
      assertThat(fixture.queryTexts(zone, sql)).containsOnly("t");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {50_000, 1 << 30})
  void streamEqualsOneVersionWhileWritersEditPackedNames(long maxOverlayBytes) throws Exception {
    importText(generateNames(0));
    TreeMap<NameKey, NameRecords> model = new TreeMap<>();
    for (int i = 0; i < NAME_COUNT; i++) {
      applyPatch(model, createPatch(i, 0));
    }
    Map<Long, List<RRsetPatch>> patchesByVersion = new ConcurrentSkipListMap<>();
    TreeMap<Long, List<NameRecords>> copiesByVersion = new TreeMap<>();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> writers = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        Random random = new Random(i);
        writers.add(
            pool.submit(
                () -> {
                  while (isRunning.get()) {
                    editNames(random, patchesByVersion);
                  }
                  return patchesByVersion;
                }));
      }
      try {
        Random random = new Random(4);
        for (int i = 0; i < 5; i++) {
          ZoneStream stream = openStream();
          List<NameRecords> names = new ArrayList<>();
          for (int j = 0; j < 30; j++) {
            editNames(random, patchesByVersion);
          }
          stream.forEachName(names::add, maxOverlayBytes);
          copiesByVersion.put(stream.getVersion(), names);
        }
      } finally {
        isRunning.set(false);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    assertThat(copiesByVersion).hasSize(5);
    // The first stream may be of the imported version.
    patchesByVersion.put(2L, List.of());
    patchesByVersion.forEach(
        (version, patches) -> {
          patches.forEach(patch -> applyPatch(model, patch));
          List<NameRecords> copy = copiesByVersion.remove(version);
          if (copy != null) {
            assertThat(copy.equals(List.copyOf(model.values())))
                .as("copy of version %d", version)
                .isTrue();
          }
        });
    assertThat(copiesByVersion.keySet()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamKeepsItsVersionAcrossImportsAndTheDeletion(boolean isLarge) throws Exception {
    importText(generateNames(0));
    ZoneStream stream = openStream();
    List<NameRecords> expected = readNames(stream);

    fixture.execute(new PatchRRsets(target, List.of(createPatch(9, 1), createPatch(99, -1))));
    importText(generateNames(isLarge ? 1 : 0) + "z 60 A 0.0.0.9");
    fixture.execute(new PatchRRsets(target, List.of(createPatch(98, 2), createPatch(99, 2))));

    assertThat(readNames(stream).equals(expected)).as("first pass").isTrue();
    importText(generateNames(isLarge ? 2 : 0));
    fixture.execute(new DeleteZone(target));
    cleanGenerations();
    assertThat(readNames(stream).equals(expected)).as("second pass").isTrue();

    stream.close();
    cleanGenerations();
    assertThat(fixture.queryTexts(zone, "SELECT count(*) FROM name_segments")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "rolled back", "deletion", "not retained"})
  void streamFailsIfItsVersionIsLost(String cause) throws Exception {
    importText(generateNames(0));
    ZoneStream stream = openStream();
    switch (cause) {
      case "expired" -> {
        fixture.execute(new PatchRRsets(target, List.of(createPatch(9, 1))));
        fixture.queryTexts(zone, "DELETE FROM changes RETURNING 1");
      }
      case "rolled back" -> {
        long version = importText(generateNames(1)).version();
        fixture.execute(new WriteRequest.RollBack(target, version));
        fixture.execute(new PatchRRsets(target, List.of(createPatch(9, 1))));
        importText(generateNames(2));
      }
      case "deletion" -> {
        long version = fixture.execute(new DeleteZone(target)).getVersion();
        fixture.execute(new WriteRequest.RestoreZone(target, zone.domain(), version, true));
      }
      default -> {
        importText(generateNames(1));
        fixture.queryTexts(
            zone, "UPDATE generation_leases SET renewed_at = '2000-01-01' RETURNING 1");
        cleanGenerations();
      }
    }
    assertThatThrownBy(() -> readNames(stream))
        .isInstanceOf(VersionLostException.class)
        .hasMessageContaining(cause);
  }

  /** Each import is listed, but together they are too large for their rollback to be. */
  @Test
  void streamFailsIfItsGenerationIsEditedAfterAnUnlistedRollback() throws Exception {
    importText(generateNames(0));
    ZoneStream stream = openStream();
    String added = "$GENERATE 1-%d a$ 60 A 0.0.0.1\n";
    long version = importText(generateNames(0) + added.formatted(6_000)).version();
    importText(generateNames(0) + added.formatted(12_000));
    fixture.execute(new WriteRequest.RollBack(target, version));
    fixture.execute(new PatchRRsets(target, List.of(createPatch(9, 1))));
    importText(generateNames(2));

    assertThatThrownBy(() -> readNames(stream)).isInstanceOf(VersionLostException.class);
  }

  @Test
  void streamKeepsItsVersionAcrossTheRollbackOfAnEarlierImport() throws Exception {
    importText(generateNames(0));
    long version = importText(generateNames(1)).version();
    ZoneStream stream = openStream();
    List<NameRecords> expected = readNames(stream);
    fixture.execute(new WriteRequest.RollBack(target, version));
    fixture.execute(new PatchRRsets(target, List.of(createPatch(9, 2))));

    assertThat(readNames(stream).equals(expected)).isTrue();
  }

  /** Deletes every generation that is neither live nor leased. */
  private void cleanGenerations() throws Exception {
    GenerationCleaner cleaner =
        new GenerationCleaner(
            fixture.database.getShard(zone.id()), GenerationCleaner.IMPORT_EXPIRY);
    while (cleaner.cleanBatch() > 0) {}
  }

  private ZoneStream openStream() throws SQLException {
    return ZoneStream.openZone(fixture.database, zone.domain(), zone.id()).orElseThrow();
  }

  /** Creates, replaces and deletes names in one write, and returns its version. */
  private long editNames(Random random, Map<Long, List<RRsetPatch>> patchesByVersion)
      throws Exception {
    List<RRsetPatch> patches =
        random
            .ints(40, 0, 2 * NAME_COUNT)
            .distinct()
            .mapToObj(i -> createPatch(i, random.nextInt(-100, 200)))
            .toList();
    long version = fixture.execute(new PatchRRsets(target, patches)).getVersion();
    patchesByVersion.put(version, patches);
    return version;
  }

  /** A negative {@code address} deletes the name. */
  private RRsetPatch createPatch(int index, int address) {
    RRset rrset = new RRset(Type.A, 60, List.of(Bytes.wrap(Ints.toByteArray(address))));
    return new RRsetPatch(
        DnsName.parse("n" + index + "." + zone.domain()), Type.A, address < 0 ? null : rrset);
  }

  private void applyPatch(Map<NameKey, NameRecords> model, RRsetPatch patch) {
    model.compute(
        zone.domain().relativize(patch.name()),
        (name, _) -> patch.rrset() == null ? null : new NameRecords(name, List.of(patch.rrset())));
  }

  private static String generateNames(int address) {
    return "$GENERATE 0-%d n$ 60 A 0.0.0.%d\n".formatted(NAME_COUNT - 1, address);
  }

  private ImportResult importText(String text) throws Exception {
    return importer.importZoneFile(
        target,
        zone.domain(),
        new ByteArrayInputStream(text.getBytes(US_ASCII)),
        new ZoneImporter.Mode(false, false, true, false));
  }

  private static List<NameRecords> readNames(ZoneStream stream) {
    List<NameRecords> names = new ArrayList<>();
    stream.forEachName(names::add);
    return names;
  }
}
