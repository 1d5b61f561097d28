package io.sablewire.api.zonefile;

import static io.sablewire.api.zonefile.ImportFixture.DOMAIN;
import static io.sablewire.api.zonefile.ImportFixture.TIMEOUT;
import static io.sablewire.api.zonefile.ImportFixture.createAddress;
import static io.sablewire.api.zonefile.ImportFixture.createKey;
import static io.sablewire.api.zonefile.ImportFixture.createPatch;
import static io.sablewire.api.zonefile.ImportFixture.createRRset;
import static io.sablewire.api.zonefile.ImportFixture.generateLargeFile;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.sablewire.api.history.ZoneReverter;
import io.sablewire.api.write.JobCommit;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.zonefile.ImportFixture.PausedUpload;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.HistoryCodec;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.job.ImportJob;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** An import keeps the edits that were saved after its job began. */
@Timeout(180)
class KeptEditsTest {
  private static final int[] TYPES = {Type.A, Type.TXT, Type.CNAME};
  private static final int RANDOM_NAME_COUNT = 600;

  private ImportFixture fixture;

  @BeforeEach
  void createZone(@TempDir Path directory) throws Exception {
    fixture = new ImportFixture(directory);
  }

  @AfterEach
  void closeDatabase() {
    fixture.close();
  }

  @Test
  void keepsExactlyTheAddressedRRsets() throws Exception {
    fixture.importText(fixture.target, "a 60 A 0.0.0.1\na 60 TXT 1\nb 60 A 0.0.0.1\nb 60 TXT 1\n");
    PausedUpload upload =
        fixture.startUpload(
            fixture.target,
            "a 60 A 0.0.0.2\na 60 TXT 2\nb 60 A 0.0.0.2\nb 60 TXT 2\nc 60 A 0.0.0.2\n");
    // A write of the stored value, a deletion, and a deletion of nothing.
    fixture.editRRsets(
        createPatch("a", Type.A, createAddress(1)),
        createPatch("b", Type.TXT, null),
        createPatch("c", Type.A, null));

    assertThat(upload.finishUpload().keptEditCount()).isEqualTo(3);
    assertThat(fixture.readZone())
        .isEqualTo(
            Map.of(
                createKey("a"), List.of(createAddress(1), createRRset(Type.TXT, 1, '2')),
                createKey("b"), List.of(createAddress(2))));
  }

  @Test
  void keepsOnlyTheRRsetsThatARevertHasChanged() throws Exception {
    long version =
        fixture
            .editRRsets(
                createPatch("a", Type.A, createAddress(1)), createPatch("b", Type.TXT, null))
            .getVersion();
    fixture.editRRsets(
        createPatch("a", Type.A, createAddress(2)),
        createPatch("b", Type.TXT, createRRset(Type.TXT, 0)));
    PausedUpload upload = fixture.startUpload(fixture.target, "a 60 TXT 3\nb 60 A 0.0.0.3\n");
    new ZoneReverter(fixture.writes.writer, fixture.writes.database)
        .revertZone(fixture.target, fixture.zone, version, true);

    ImportResult result = upload.finishUpload();

    assertThat(fixture.readZone())
        .isEqualTo(
            Map.of(
                createKey("a"), List.of(createAddress(1), createRRset(Type.TXT, 1, '3')),
                createKey("b"), List.of(createAddress(3))));
    assertThat(result.keptEditCount()).isEqualTo(2);
  }

  @Test
  void keepsSettingsThatTheApiOrAProductHasSet() throws Exception {
    PausedUpload upload = fixture.startUpload(fixture.target, "@ 60 SOA ns. admin. 1 2 3 4 5\n");
    fixture.writes.execute(
        new WriteRequest.UpdateZone(
            fixture.target, null, WriteFixture.parseJson("{'soa_refresh': 20}")));
    fixture.queryTexts("SELECT update_zone_settings(?, '{\"soa_retry\": 30}')", fixture.zone.id());

    assertThat(upload.finishUpload().keptSettings()).containsExactly("soa_refresh", "soa_retry");
    assertThat(
            fixture.queryTexts(
                "SELECT concat_ws(' ', settings->'soa_refresh', settings->'soa_retry', settings->'soa_expire') FROM zones"))
        .containsExactly("20 30 4");
  }

  @Test
  void decidesAnInvalidMergeInTheLastRound() throws Exception {
    fixture.editRRsets(createPatch("kept", Type.A, createAddress(1)));
    long jobId =
        fixture.importAsync(
            fixture.target, generateLargeFile(1) + "kept 60 CNAME .\nundone 60 CNAME .\n");
    RRset text = createRRset(Type.TXT, 0);
    long version =
        fixture
            .editRRsets(createPatch("kept", Type.TXT, text), createPatch("undone", Type.TXT, text))
            .getVersion();
    awaitRound(version);
    fixture.editRRsets(createPatch("undone", Type.TXT, null));
    fixture.staging.markStaged(fixture.awaitStagingJob());

    ImportResult result = ImportFixture.parseResult(fixture.awaitEnd(jobId));

    assertThat(result.conflicts()).map(JobCommit.Conflict::name).containsExactly("kept.jobs.test.");
    assertThat(result.conflicts().getFirst().reason()).contains("cannot coexist");
    assertThat(fixture.readZone())
        .containsEntry(createKey("kept"), List.of(createAddress(1), text))
        .containsEntry(createKey("undone"), List.of(createRRset(Type.CNAME, 0)));
  }

  @Test
  void countsNoKeptEditAsAMassDeletion() throws Exception {
    PausedUpload upload =
        fixture
        .new PausedUpload(
            fixture.target,
            "$GENERATE 1-5 h$ 60 A 0.0.0.1",
            new ZoneImporter.Mode(false, false, false, false));
    fixture.editRRsets(createAddresses("e", 30));

    assertThat(upload.finishUpload().rrsets()).isEqualTo(new RRsetCounts(5, 0, 0, 0));
    assertThat(fixture.readZone()).hasSize(35);
  }

  @Test
  void mergesABacklogInRoundsBeforeItTakesTheLockAgain() throws Exception {
    PausedUpload upload = fixture.startUpload(fixture.target, "www 60 A 0.0.0.1\n");
    for (String prefix : List.of("a", "b", "c")) {
      fixture.editRRsets(createAddresses(prefix, 2500));
    }

    assertThat(upload.finishUpload().keptEditCount()).isEqualTo(7500);
    assertThat(fixture.readZone()).hasSize(7501);
    assertThat(fixture.queryTexts("SELECT merged_version FROM import_jobs")).containsExactly("4");
  }

  @Test
  void mergesNamesWhoseDataExceedsOneRead() throws Exception {
    PausedUpload upload = fixture.startUpload(fixture.target, "www 60 A 0.0.0.1\n");
    RRset large = createRRset(65280, new int[60_000]);
    for (int i = 0; i < 60; i++) {
      String prefix = "n" + i + "-";
      fixture.editRRsets(
          IntStream.range(0, 10)
              .mapToObj(index -> createPatch(prefix + index, large.type(), large))
              .toArray(RRsetPatch[]::new));
    }

    assertThat(upload.finishUpload().keptEditCount()).isEqualTo(600);
    assertThat(fixture.readZone()).hasSize(601);
  }

  @Test
  void failsIfEveryLastRoundIsTooLarge() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    fixture.importer =
        fixture.createImporter(
            request -> {
              attemptCount.incrementAndGet();
              for (String prefix : List.of("a", "b")) {
                fixture
                    .writes
                    .writer
                    .submit(new PatchRRsets(fixture.target, List.of(createAddresses(prefix, 2000))))
                    .join();
              }
              return fixture.writes.writer.submit(request);
            });

    assertThatThrownBy(() -> fixture.importText(fixture.target, "www 60 A 0.0.0.1\n"))
        .hasMessageContaining("edited faster");
    assertThat(attemptCount).hasValue(5);
    assertThat(fixture.readZone()).hasSize(4000);
  }

  @Test
  void failsIfItsBacklogOfEditsKeepsGrowing() throws Exception {
    fixture.options.backlogTimeout = Duration.ofSeconds(3);
    fixture.importer = fixture.createImporter(fixture.writes.writer);
    try (Connection connection =
            fixture.writes.database.getShard(fixture.zone.id()).getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE FUNCTION delay_merge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(0.8);
            RETURN NULL;
          END $$;
          CREATE TRIGGER delay BEFORE UPDATE OF merged_version ON import_jobs EXECUTE FUNCTION delay_merge()
          """);
    }
    PausedUpload upload = fixture.startUpload(fixture.target, "www 60 A 0.0.0.1\n");
    RRsetPatch[] patches = createAddresses("a", 2000);
    fixture.editRRsets(patches);
    fixture.editRRsets(patches);
    AtomicBoolean isStopped = new AtomicBoolean();
    FutureTask<Boolean> editor =
        ImportFixture.startTask(
            () -> {
              while (!isStopped.get()) {
                fixture.editRRsets(patches);
              }
              return true;
            });

    try {
      assertThatThrownBy(upload::finishUpload).hasMessageContaining("edited faster");
    } finally {
      isStopped.set(true);
      editor.get();
    }
    assertThat(fixture.readZone()).hasSize(2000);
  }

  @Test
  void commitsWhileAnotherAccountMakesLargeEditsToAZoneOfTheSameName() throws Exception {
    WriteRequest creation =
        new WriteRequest.CreateZone(
            ImportFixture.DOMAIN, "bob", ZoneStatus.PENDING, WriteFixture.parseJson("{}"));
    ZoneTarget sibling = new ZoneTarget(fixture.writes.execute(creation).zone().id(), null);
    fixture.importer =
        fixture.createImporter(
            request -> {
              for (String prefix : List.of("a", "b")) {
                fixture
                    .writes
                    .writer
                    .submit(new PatchRRsets(sibling, List.of(createAddresses(prefix, 2000))))
                    .join();
              }
              return fixture.writes.writer.submit(request);
            });

    assertThat(fixture.importText(fixture.target, "www 60 A 0.0.0.1\n").keptEditCount()).isZero();
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("www"));
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM changes WHERE version = 2 RETURNING 1",
    "DELETE FROM changes WHERE version = 3 RETURNING 1",
    "UPDATE changes SET kind = 'import' WHERE version = 2 RETURNING 1"
  })
  void failsIfAnEditIsUnknown(String sql) throws Exception {
    PausedUpload upload = fixture.startUpload(fixture.target, "www 60 A 0.0.0.1\n");
    fixture.editRRsets(createPatch("a", Type.A, createAddress(1)));
    fixture.editRRsets(createPatch("b", Type.A, createAddress(1)));
    fixture.queryTexts(sql);

    assertThatThrownBy(upload::finishUpload).hasMessageContaining("cannot be kept");
    assertThat(fixture.readZone()).hasSize(2);
  }

  /** The sizes give the three kinds of commit: small, with listed names, and with an image. */
  @ParameterizedTest
  @CsvSource({"1, 0, 1", "2, 0, 1", "3, 21000, 1", "4, 21000, 1", "5, 21000, 2", "6, 21000, 2"})
  void matchesAModelUnderRandomConcurrentEdits(long seed, int bulkCount, int newAddress)
      throws Exception {
    Random random = new Random(seed);
    String oldText = generateRandomFile(random) + (bulkCount == 0 ? "" : generateLargeFile(1));
    String text =
        generateRandomFile(random) + (bulkCount == 0 ? "" : generateLargeFile(newAddress));
    if (bulkCount == 0) {
      fixture.importText(fixture.target, oldText);
    } else {
      fixture.importLargeText(oldText);
    }
    NavigableMap<Long, List<RRsetPatch>> patchesByVersion = new ConcurrentSkipListMap<>();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    List<FutureTask<?>> editors = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Random editorRandom = new Random(random.nextLong());
      editors.add(
          ImportFixture.startTask(
              () -> {
                while (isRunning.get()) {
                  editRandomRRsets(editorRandom, patchesByVersion);
                }
                return true;
              }));
    }
    ImportJob job;
    try {
      awaitEdits(patchesByVersion);
      PausedUpload upload = fixture.startUpload(fixture.target, text);
      awaitEdits(patchesByVersion);
      FutureTask<ImportResult> result = ImportFixture.startTask(upload::finishUpload);
      if (newAddress != 1) {
        fixture.awaitStagingJob();
        awaitRound(patchesByVersion.lastKey());
        fixture.staging.markStaged(fixture.awaitStagingJob());
      }
      result.get();
      job = fixture.store.listJobs(fixture.zone.id()).getFirst();
      awaitEdits(patchesByVersion);
    } finally {
      isRunning.set(false);
    }
    for (FutureTask<?> editor : editors) {
      editor.get();
    }

    Table<NameKey, Integer, RRset> live = parseFile(oldText);
    applyPatches(live, patchesByVersion.headMap(job.version(), false));
    SetMultimap<NameKey, Integer> edited = HashMultimap.create();
    patchesByVersion
        .subMap(job.startVersion().number(), false, job.version(), false)
        .values()
        .stream()
        .flatMap(List::stream)
        .forEach(patch -> edited.put(DOMAIN.relativize(patch.name()), patch.type()));
    Table<NameKey, Integer, RRset> model = parseFile(text);
    int conflictCount = 0;
    for (NameKey name : edited.keySet()) {
      Map<Integer, RRset> merged = new HashMap<>(model.row(name));
      merged.keySet().removeAll(edited.get(name));
      merged.putAll(Maps.filterKeys(live.row(name), edited.get(name)::contains));
      boolean isInvalid = merged.containsKey(Type.CNAME) && merged.size() > 1;
      conflictCount += isInvalid ? 1 : 0;
      model.row(name).clear();
      model.row(name).putAll(isInvalid ? live.row(name) : merged);
    }
    List<NameKey> listedNames =
        fixture.writes.events.stream()
            .filter(change -> change.version().number() == job.version())
            .findAny()
            .orElseThrow()
            .names();
    if (bulkCount > 0 && newAddress == 1) {
      assertThat(listedNames)
          .contains(NameKey.APEX)
          .containsAll(edited.keySet())
          .containsAll(Maps.difference(live.rowMap(), model.rowMap()).entriesDiffering().keySet())
          .containsAll(Sets.symmetricDifference(live.rowKeySet(), model.rowKeySet()));
    } else {
      assertThat(listedNames).isEmpty();
    }
    List<RRsetChange> differences = new ArrayList<>();
    for (NameKey name : new TreeSet<>(Sets.union(live.rowKeySet(), model.rowKeySet()))) {
      RRsetChange.compareRRsets(
          name,
          new TreeMap<>(live.row(name)).values(),
          new TreeMap<>(model.row(name)).values(),
          differences::add);
    }
    assertThat(readHistory(job.version())).isEqualTo(newAddress == 1 ? differences : null);
    applyPatches(model, patchesByVersion.tailMap(job.version(), false));

    Map<NameKey, List<RRset>> expected =
        Maps.transformValues(model.rowMap(), row -> List.copyOf(new TreeMap<>(row).values()));
    assertThat(Maps.difference(expected, fixture.readZone()).toString())
        .as("seed=%d", seed)
        .isEqualTo("equal");
    assertThat(ImportFixture.parseResult(job).keptEditCount()).isEqualTo(edited.size());
    assertThat(ImportFixture.parseResult(job).conflictCount()).isEqualTo(conflictCount);
    assertThat(fixture.queryTexts("SELECT record_count || ' ' || recount_token FROM zones"))
        .containsExactly(model.size() + " 0");
  }

  private @Nullable List<RRsetChange> readHistory(long version) throws SQLException {
    String sql = "SELECT encode(details, 'hex') FROM changes WHERE version = ?";
    Bytes details = Bytes.parseHex(fixture.queryTexts(sql, version).getFirst());
    return HistoryCodec.decodeDetails(ByteBuffer.wrap(details.array())).rrsets();
  }

  private static String generateRandomFile(Random random) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < RANDOM_NAME_COUNT; i++) {
      int shape = random.nextInt(5);
      if (shape == 4) {
        text.append("r%d 60 CNAME .\n".formatted(i));
      }
      if ((shape & 1) != 0) {
        text.append("r%d 60 A 0.0.0.%d\n".formatted(i, random.nextInt(2)));
      }
      if ((shape & 2) != 0) {
        text.append("r%d 60 TXT %d\n".formatted(i, random.nextInt(2)));
      }
    }
    return text.toString();
  }

  private void editRandomRRsets(Random random, Map<Long, List<RRsetPatch>> patchesByVersion)
      throws Exception {
    List<RRsetPatch> patches = new ArrayList<>();
    for (int index :
        random.ints(1 + random.nextInt(3), 0, RANDOM_NAME_COUNT).distinct().toArray()) {
      int type = TYPES[random.nextInt(TYPES.length)];
      RRset rrset =
          switch (type) {
            case Type.A -> createAddress(random.nextInt(2));
            case Type.TXT -> createRRset(type, 1, '0' + random.nextInt(2));
            default -> createRRset(type, 0);
          };
      patches.add(createPatch("r" + index, type, random.nextBoolean() ? null : rrset));
    }
    try {
      patchesByVersion.put(
          fixture.editRRsets(patches.toArray(RRsetPatch[]::new)).getVersion(), patches);
    } catch (ExecutionException e) {
      assertThat(e).hasMessageContaining("cannot coexist");
    }
  }

  private static void awaitEdits(Map<Long, ?> patchesByVersion) {
    int count = patchesByVersion.size();
    await().atMost(TIMEOUT).until(() -> patchesByVersion.size() > count + 50);
  }

  private void awaitRound(long version) {
    String sql = "SELECT 1 FROM import_jobs WHERE ended_at IS NULL AND merged_version >= ?";
    await().atMost(TIMEOUT).until(() -> !fixture.queryTexts(sql, version).isEmpty());
  }

  private static Table<NameKey, Integer, RRset> parseFile(String text) throws Exception {
    Table<NameKey, Integer, RRset> rrsets = HashBasedTable.create();
    for (NameRecords name :
        ParsedZone.parse("jobs.test", text.getBytes(US_ASCII), 1 << 20).names()) {
      name.rrsets().forEach(rrset -> rrsets.put(name.name(), rrset.type(), rrset));
    }
    return rrsets;
  }

  private static void applyPatches(
      Table<NameKey, Integer, RRset> rrsets, Map<Long, List<RRsetPatch>> patchesByVersion) {
    for (RRsetPatch patch : patchesByVersion.values().stream().flatMap(List::stream).toList()) {
      NameKey name = DOMAIN.relativize(patch.name());
      if (patch.rrset() == null) {
        rrsets.remove(name, patch.type());
      } else {
        rrsets.put(name, patch.type(), requireNonNull(patch.rrset()));
      }
    }
  }

  private static RRsetPatch[] createAddresses(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createPatch(prefix + index, Type.A, createAddress(1)))
        .toArray(RRsetPatch[]::new);
  }
}
