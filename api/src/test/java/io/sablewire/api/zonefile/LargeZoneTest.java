package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.sablewire.api.write.WriteFixture;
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
import io.sablewire.zonedb.TestPostgres;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Parallel imports, and copies that take one snapshot for each page, on a real database. */
class LargeZoneTest {
  private static final int NAME_COUNT = 50_000;

  private WriteFixture fixture;
  private SpillSpace space;
  private ZoneImporter importer;
  private ZoneSpooler spooler;
  private Zone zone;
  private ZoneTarget target;

  @BeforeEach
  void createZone(@TempDir Path directory) throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    space = new SpillSpace(directory, 1 << 30);
    ImportOptions options = new ImportOptions();
    options.threadCount = 4;
    options.packedRecordCount = 100;
    importer = new ZoneImporter(fixture.database, fixture.writer, space, options);
    spooler = new ZoneSpooler(fixture.database, space);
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
    try (ZoneSpool spool = spooler.spoolZone(zone.domain(), zone.id()).orElseThrow()) {
      assertThat(readNames(spool)).isEqualTo(expected.names());
    }
  }

  @Test
  void parallelImportReportsTheConflictAtTheLowestName() {
    String text = generateNames(0) + "n9999 60 CNAME a.\nn2 60 CNAME a.\nn40000 60 CNAME a.\n";
    assertThatThrownBy(() -> importText(text)).hasMessageContaining("line 3: Invalid CNAME");
  }

  @Test
  void copyContinuesAfterTheFailureOfALaterSnapshot() throws Exception {
    importText(generateNames(0));
    AtomicInteger pageCount = new AtomicInteger();
    BooleanSupplier endsSnapshot =
        () -> {
          if (pageCount.incrementAndGet() == 2) {
            terminateExportSessions();
          }
          return pageCount.get() == 1;
        };

    try (ZoneSpool spool =
        spooler.spoolZone(zone.domain(), zone.id(), endsSnapshot).orElseThrow()) {
      assertThat(readNames(spool)).hasSize(NAME_COUNT);
    }
    assertThat(pageCount).hasValueGreaterThan(2);
  }

  private void terminateExportSessions() {
    String sql =
        """
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE datname = current_database() AND application_name LIKE 'sablewire-export%'
          AND state = 'idle in transaction'
        """;
    try {
      assertThat(fixture.queryTexts(zone, sql)).containsExactly("t");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void copyEqualsOneVersionWhileWritersEditPackedNames() throws Exception {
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
          try (ZoneSpool spool =
              spoolWithAction(() -> editNames(random, patchesByVersion)).orElseThrow()) {
            copiesByVersion.put(spool.getVersion(), readNames(spool));
          }
        }
      } finally {
        isRunning.set(false);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    assertThat(copiesByVersion).hasSize(5);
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
  void copyRestartsAfterAnImportOrExpiredChanges(boolean isImport) throws Exception {
    importText(generateNames(0));
    AtomicInteger callCount = new AtomicInteger();
    Callable<?> action =
        () -> {
          if (callCount.incrementAndGet() > 1) {
            return callCount;
          }
          if (isImport) {
            return importText(generateNames(1));
          }
          fixture.execute(new PatchRRsets(target, List.of(createPatch(0, 1))));
          fixture.queryTexts(zone, "DELETE FROM changes RETURNING 1");
          return fixture.execute(new PatchRRsets(target, List.of(createPatch(1, 1))));
        };
    try (ZoneSpool spool = spoolWithAction(action).orElseThrow()) {
      List<NameRecords> names = readNames(spool);
      assertThat(names).hasSize(NAME_COUNT);
      assertThat(names.getFirst().rrsets()).containsExactly(createPatch(0, 1).rrset());
    }
  }

  @Test
  void copyEndsIfTheZoneIsReplacedRepeatedlyOrDeleted() throws Exception {
    importText(generateNames(0));
    assertThatThrownBy(() -> spoolWithAction(() -> importText(generateNames(1))))
        .hasMessageContaining("changes faster than it can be copied");
    assertThat(spoolWithAction(() -> fixture.execute(new DeleteZone(target)))).isEmpty();
  }

  /** Runs {@code action} after every page, and then starts a new snapshot. */
  private Optional<ZoneSpool> spoolWithAction(Callable<?> action) throws Exception {
    return spooler.spoolZone(
        zone.domain(),
        zone.id(),
        () -> {
          try {
            action.call();
            return true;
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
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

  private ZoneImporter.Result importText(String text) throws Exception {
    return importer.importZoneFile(
        target,
        zone.domain(),
        new ByteArrayInputStream(text.getBytes(US_ASCII)),
        new ZoneImporter.Mode(false, false, true, false));
  }

  private static List<NameRecords> readNames(ZoneSpool spool) {
    List<NameRecords> names = new ArrayList<>();
    spool.forEachName(names::add);
    return names;
  }
}
