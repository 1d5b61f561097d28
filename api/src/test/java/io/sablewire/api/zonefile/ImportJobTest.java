package io.sablewire.api.zonefile;

import static io.sablewire.api.zonefile.ImportFixture.DOMAIN;
import static io.sablewire.api.zonefile.ImportFixture.TIMEOUT;
import static io.sablewire.api.zonefile.ImportFixture.createAddress;
import static io.sablewire.api.zonefile.ImportFixture.createKey;
import static io.sablewire.api.zonefile.ImportFixture.createPatch;
import static io.sablewire.api.zonefile.ImportFixture.generateLargeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Futures;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.history.ZoneReverter;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.zonefile.ImportFixture.PausedUpload;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJob.State;
import io.sablewire.zonedb.job.StagingStore.StagingJob;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.query.ZoneQueries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** The states of import jobs. {@link KeptEditsTest} covers their concurrent edits. */
@Timeout(120)
class ImportJobTest {
  private static final String FILE = "www 60 A 0.0.0.1\n";
  private static final String LIST_POINTS =
      "SELECT replaced_version FROM detached_generations WHERE replaced_at IS NOT NULL ORDER BY 1";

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
  void commitsALargeImportOnlyAfterItIsStaged() throws Exception {
    long jobId = fixture.importAsync(fixture.target, generateLargeFile(1));

    StagingJob staging = fixture.awaitStagingJob();
    assertThat(staging.id()).isEqualTo(jobId);
    assertThat(staging.rrsetCount()).isEqualTo(21_000);
    assertThat(staging.startVersion()).isEqualTo(getLastChange().version());
    assertThat(fixture.staging.recordProgress(staging, 0.5)).isTrue();
    await()
        .during(Duration.ofSeconds(1))
        .until(() -> fixture.readJob(jobId).state() == State.LOADED);
    assertThat(fixture.readJob(jobId).progress()).isEqualTo(0.5);
    assertThat(fixture.readZone()).isEmpty();

    fixture.staging.markStaged(staging);

    assertThat(fixture.awaitEnd(jobId).version()).isEqualTo(2);
    assertThat(fixture.readZone()).hasSize(21_000);
    assertThat(listChangedNames(2)).isEmpty();
    assertThat(fixture.listStagingJobs()).isEmpty();
    assertThat(fixture.staging.recordProgress(staging, 1)).isFalse();
    assertThat(fixture.store.cancelJob(fixture.zone.id(), jobId).orElseThrow().state())
        .isEqualTo(State.COMMITTED);
  }

  @Test
  void showsBuildersTheSealedPartOfALoadingGeneration() throws Exception {
    ImportJob job =
        fixture
            .store
            .startJob(fixture.zone.id(), RetryGuard.generateRequestId(), null)
            .orElseThrow()
            .job();
    long generation = fixture.store.createGeneration(job, 1, true).orElseThrow();
    assertThat(fixture.listStagingJobs()).isEmpty();

    fixture.store.sealNames(job, generation, createKey("m").bytes());
    fixture.store.sealNames(job, generation, createKey("c").bytes());
    assertThat(fixture.awaitStagingJob().sealedKey()).isEqualTo(createKey("m").bytes());

    fixture.store.claimJob(job, 1);
    long nextGeneration = fixture.store.createGeneration(job, 1, true).orElseThrow();
    fixture.store.sealNames(job, generation, createKey("x").bytes());
    assertThat(fixture.listStagingJobs()).isEmpty();

    fixture.store.sealNames(job, nextGeneration, createKey("a").bytes());
    fixture.store.markLoaded(job, 1, nextGeneration, true, "{}");
    assertThat(fixture.awaitStagingJob().isLoaded()).isTrue();
    assertThat(fixture.store.listOpenJobs()).map(ImportJob::id).containsExactly(job.id());
  }

  @Test
  void loadsEveryRangeOfAFileThatDiffersOnlyAtItsEnd() throws Exception {
    String text = "$GENERATE 1-60000 h$ 60 A 0.0.0.1\n";
    fixture.importLargeText(text);

    fixture.importText(fixture.target, text + "zz 60 A 0.0.0.2\n");

    assertThat(fixture.readZone()).hasSize(60_001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagesALargeRevertBeforeItsCommit(boolean isCancelled) throws Exception {
    long version = fixture.importLargeText(generateLargeFile(1)).version();
    fixture.importLargeText(generateLargeFile(2));
    Zone zone =
        new ZoneQueries(fixture.writes.database).findZone(fixture.zone.id()).orElseThrow().zone();
    ZoneReverter reverter =
        new ZoneReverter(
            fixture.writes.writer, fixture.writes.database, fixture.importer.getJobs());

    FutureTask<Long> revert =
        ImportFixture.startTask(() -> reverter.revertZone(fixture.target, zone, version, false));
    StagingJob staging = fixture.awaitStagingJob();
    fixture.editRRsets(createPatch("h1", Type.A, createAddress(3)));
    assertThat(fixture.readZone().get(createKey("h2"))).containsExactly(createAddress(2));

    if (isCancelled) {
      fixture.store.cancelJob(zone.id(), staging.id());
      assertThatThrownBy(revert::get).hasMessageContaining("cancelled");
    } else {
      fixture.staging.markStaged(staging);
      assertThat(revert.get()).isEqualTo(fixture.readJob(staging.id()).version());
    }
    assertThat(fixture.readZone().get(createKey("h1")))
        .containsExactly(createAddress(isCancelled ? 3 : 1));
  }

  @Test
  void recordsTheEditsThatAStagedRevertDiscards() throws Exception {
    long version = fixture.importLargeText(generateLargeFile(1)).version();
    fixture.importLargeText(generateLargeFile(2));
    fixture.importLargeText(generateLargeFile(1) + "extra 60 A 0.0.0.1\n");
    // The copy polls this. An edit during it makes a revert of one RRset a job.
    AtomicBoolean isEdited = new AtomicBoolean();
    BooleanSupplier editsDuringCopy =
        () -> {
          if (!isEdited.getAndSet(true)) {
            var _ =
                Futures.getUnchecked(
                    ImportFixture.startTask(
                        () -> fixture.editRRsets(createPatch("h1", Type.A, createAddress(3)))));
          }
          return false;
        };
    FutureTask<Long> revert = startRevert(version, editsDuringCopy);
    StagingJob staging = fixture.awaitStagingJob();
    long editedVersion =
        fixture.editRRsets(createPatch("h2", Type.A, createAddress(4))).getVersion();
    fixture.staging.markStaged(staging);
    revert.get();
    assertThat(fixture.readZone().get(createKey("h2"))).containsExactly(createAddress(1));

    startRevert(editedVersion, () -> false).get();

    var names = fixture.readZone();
    assertThat(names.get(createKey("extra"))).containsExactly(createAddress(1));
    assertThat(names.get(createKey("h1"))).containsExactly(createAddress(3));
    assertThat(names.get(createKey("h2"))).containsExactly(createAddress(4));
  }

  @Test
  void endsTheJobOfARevertWhoseClientDisconnects() throws Exception {
    long version = fixture.importLargeText(generateLargeFile(1)).version();
    fixture.importLargeText(generateLargeFile(2));
    AtomicBoolean isAbandoned = new AtomicBoolean();
    var _ = startRevert(version, isAbandoned::get);
    StagingJob staging = fixture.awaitStagingJob();

    isAbandoned.set(true);

    assertThat(fixture.awaitEnd(staging.id()).state()).isEqualTo(State.FAILED);
    assertThat(fixture.readZone().get(createKey("h1"))).containsExactly(createAddress(2));
  }

  private FutureTask<Long> startRevert(long version, BooleanSupplier isAbandoned) throws Exception {
    Zone zone =
        new ZoneQueries(fixture.writes.database).findZone(fixture.zone.id()).orElseThrow().zone();
    ZoneReverter reverter =
        new ZoneReverter(
            fixture.writes.writer, fixture.writes.database, fixture.importer.getJobs());
    ZoneTarget target = new ZoneTarget(zone.id(), null, null, isAbandoned);
    return ImportFixture.startTask(() -> reverter.revertZone(target, zone, version, false));
  }

  @Test
  void boundsTheStagedBytesOfImportsThatAreNotPacked() throws Exception {
    fixture.options.maxStagedMib = 1;
    fixture.options.packedRecordCount = 100_000;
    fixture.importer = fixture.createImporter(fixture.writes.writer);
    String text = "$GENERATE 1-21000 h$ 60 TXT " + "x".repeat(26) + "\n";
    fixture.importAsync(fixture.target, text);
    fixture.options.stagingTimeout = Duration.ofMillis(300);
    fixture.importer = fixture.createImporter(fixture.writes.writer);
    Zone sibling = fixture.writes.createZone("sibling.test");

    assertThatThrownBy(() -> importText(sibling, text)).hasMessageContaining("account's");
  }

  @Test
  void boundsTheStagedBytesOfAnAccountAndOfAllAccounts() throws Exception {
    fixture.options.maxStagedMib = 1;
    fixture.importer = fixture.createImporter(fixture.writes.writer);
    // About 700 kB, which is over an account's half.
    String text = "$GENERATE 1-21000 h$ 60 TXT " + "x".repeat(26) + "\n";
    String smallText = "$GENERATE 1-200 h$ 60 TXT x\n";
    long jobId = fixture.importAsync(fixture.target, text);
    Zone sibling = fixture.writes.createZone("sibling.test");
    Zone foreign = fixture.writes.createZone("foreign.test");
    fixture.queryTexts(
        "UPDATE zones SET account = 'other' WHERE id = ? RETURNING id", foreign.id());

    assertThatThrownBy(() -> importText(sibling, smallText)).hasMessageContaining("account's");
    assertThatThrownBy(() -> importText(foreign, text)).hasMessageContaining("Other imports");
    importText(foreign, smallText);

    fixture.store.cancelJob(fixture.zone.id(), jobId);
    importText(sibling, smallText);
  }

  private void importText(Zone zone, String text) throws Exception {
    fixture.importer.importZoneFile(
        new ZoneTarget(zone.id(), null),
        zone.domain(),
        ImportFixture.openText(text),
        ImportFixture.CONFIRMED);
  }

  @Test
  void commitsWithoutAnImageIfNoBuilderReports() throws Exception {
    fixture.options.stagingTimeout = Duration.ofMillis(300);
    fixture.importer = fixture.createImporter(fixture.writes.writer);

    assertThat(fixture.importText(fixture.target, generateLargeFile(1)).rrsets().added())
        .isEqualTo(21_000);
  }

  @Test
  void listsTheFewNamesThatDifferOrWereEdited() throws Exception {
    fixture.importLargeText(generateLargeFile(1) + "removed 60 A 0.0.0.1\n");
    PausedUpload upload =
        fixture.startUpload(fixture.target, generateLargeFile(1) + "h9999 60 TXT added\n");
    fixture.editRRsets(createPatch("edited", Type.A, createAddress(2)));

    ImportResult result = upload.finishUpload();

    assertThat(result.rrsets()).isEqualTo(new RRsetCounts(1, 0, 1, 21_000));
    assertThat(getLastChange().names())
        .containsExactly(
            NameKey.APEX, createKey("edited"), createKey("h9999"), createKey("removed"));
    assertThat(fixture.readZone())
        .hasSize(21_001)
        .containsKeys(createKey("h1"), createKey("edited"));
  }

  @Test
  void listsNoNamesForASmallZone() throws Exception {
    assertThat(listChangedNames(fixture.importText(fixture.target, FILE).version())).isEmpty();
  }

  @Test
  void storesNothingAndEvictsNoPointForAnUnchangedFile() throws Exception {
    fixture.importText(fixture.target, FILE);
    String text = "@ 60 SOA ns. admin. %d 1 2 3 4\n@ 60 NS ns.\nbad 60 A 0.0.0.2\n";
    fixture.importText(fixture.target, text.formatted(10));
    List<String> generations = fixture.queryTexts("SELECT generation FROM zones");

    for (int i = 1; i <= 6; i++) {
      ImportResult result = fixture.importText(fixture.target, text.formatted(100 * i));
      assertThat(result.rrsets()).isEqualTo(new RRsetCounts(0, 0, 0, 1));
      assertThat(result.version()).isEqualTo(3 + i);
      assertThat(getLastChange().names()).containsExactly(NameKey.APEX);
    }

    assertThat(fixture.queryTexts(LIST_POINTS)).containsExactly("2", "3");
    assertThat(fixture.queryTexts("SELECT generation FROM zones")).isEqualTo(generations);
    assertThat(fixture.queryTexts("SELECT count(*) FROM detached_generations"))
        .containsExactly("2");
    assertThat(fixture.writes.execute(new WriteRequest.RollBack(fixture.target, 3)).zone().serial())
        .isEqualTo(601);
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("www"));
  }

  @Test
  void makesAPointForAFileThatChangesOnlyASetting() throws Exception {
    fixture.importText(fixture.target, FILE);
    fixture.importText(fixture.target, "@ 60 NS ns.\n" + FILE);

    assertThat(fixture.queryTexts(LIST_POINTS)).containsExactly("2", "3");
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("www"));
  }

  @Test
  void refusesAnotherImportOrRollbackWhileAJobIsOpen() throws Exception {
    long version = fixture.importText(fixture.target, FILE).version();
    PausedUpload upload = fixture.startUpload(fixture.target, "first 60 A 0.0.0.1\n");

    assertThatThrownBy(() -> fixture.importText(fixture.target, FILE))
        .hasMessageContaining("is in progress");
    assertThatThrownBy(
            () -> fixture.writes.execute(new WriteRequest.RollBack(fixture.target, version)))
        .hasMessageContaining("is in progress");

    upload.finishUpload();
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("first"));
  }

  @Test
  void startsAJobIfTheOpenOneEndsRightAfterItPreventedTheInsertion() throws Exception {
    fixture.store.startJob(fixture.zone.id(), RetryGuard.generateRequestId(), null);
    // A cancellation takes no domain lock, so it can commit between any two statements.
    try (Connection connection =
            fixture.writes.database.getShard(fixture.zone.id()).getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE FUNCTION cancel_first_job() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM abort_import_jobs(ARRAY[min(id)], 'cancelled', 409, '') FROM import_jobs;
            RETURN NULL;
          END $$;
          CREATE TRIGGER cancellation AFTER INSERT ON import_jobs EXECUTE FUNCTION cancel_first_job()
          """);
    }

    assertThat(fixture.importText(fixture.target, FILE).version()).isEqualTo(2);
  }

  @Test
  void replacesAJobWhoseUploadHasStalled() throws Exception {
    PausedUpload stalled = fixture.startUpload(fixture.target, "stalled 60 A 0.0.0.1\n");

    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .until(() -> fixture.importText(fixture.target, FILE).version() == 2);

    assertThatThrownBy(stalled::finishUpload).hasMessageContaining("The upload stalled");
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("www"));
  }

  @Test
  void freesTheZoneWhenTheUploadFails() throws Exception {
    assertThatThrownBy(fixture.startUpload(fixture.target, FILE)::cutConnection)
        .hasMessageContaining("The connection failed");

    assertThat(fixture.importText(fixture.target, FILE).version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsAnUploadWithTheSameKeyAndKeepsTheEditsSinceItsStart(boolean isOriginalCutOff)
      throws Exception {
    ZoneTarget target = fixture.createKeyedTarget("key");
    PausedUpload original = fixture.startUpload(target, FILE);
    fixture.editRRsets(createPatch("edited", Type.A, createAddress(2)));
    PausedUpload copy = fixture.startUpload(target, FILE);
    if (isOriginalCutOff) {
      assertThatThrownBy(original::cutConnection).hasMessageContaining("The connection failed");
    }

    ImportResult result = copy.finishUpload();

    assertThat(result.version()).isEqualTo(3);
    assertThat(result.keptEditCount()).isOne();
    if (!isOriginalCutOff) {
      assertThat(original.finishUpload()).isEqualTo(result);
    }
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("edited"), createKey("www"));
  }

  @Test
  void joinsALoadedJobOnlyWithTheSameFile() throws Exception {
    ZoneTarget target = fixture.createKeyedTarget("key");
    long jobId = fixture.importAsync(target, generateLargeFile(1));

    assertThat(fixture.importAsync(target, generateLargeFile(1))).isEqualTo(jobId);
    assertThatThrownBy(() -> fixture.importAsync(target, generateLargeFile(2)))
        .hasMessageContaining("different request");
    FutureTask<ImportResult> copy =
        ImportFixture.startTask(() -> fixture.importText(target, generateLargeFile(1)));
    fixture.staging.markStaged(fixture.awaitStagingJob());

    assertThat(copy.get().version()).isEqualTo(2);
    assertThat(fixture.importAsync(target, generateLargeFile(1))).isEqualTo(jobId);
    assertThatThrownBy(() -> fixture.importAsync(target, generateLargeFile(2)))
        .hasMessageContaining("different request");
  }

  @Test
  void answersACopyWhoseJobHasExpired() throws Exception {
    ZoneTarget target = fixture.createKeyedTarget("key");
    fixture.importText(target, FILE);
    fixture.queryTexts("UPDATE import_jobs SET ended_at = now() - interval '25 hours' RETURNING 1");
    fixture.importer.getJobs().adoptJobs(fixture.writes.database.getShard(fixture.zone.id()));
    assertThat(fixture.store.listJobs(fixture.zone.id())).isEmpty();

    assertThat(fixture.importText(target, FILE).version()).isEqualTo(2);
    assertThatThrownBy(() -> fixture.importText(target, FILE + FILE))
        .hasMessageContaining("different request");
  }

  @Test
  void anotherNodeCommitsALoadedJobAfterAnOutageOfAllNodes() throws Exception {
    long jobId = fixture.importAsync(fixture.target, generateLargeFile(1));
    fixture.editRRsets(createPatch("h1", Type.A, null));
    await().atMost(TIMEOUT).until(() -> queryMergedVersion() == 2);
    fixture.importer.close();
    fixture.editRRsets(createPatch("h2", Type.A, null));
    runCleaner();

    ImportJobs successor = fixture.createImporter(fixture.writes.writer).getJobs();
    fixture.staging.markStaged(fixture.awaitStagingJob());
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              successor.adoptJobs(fixture.writes.database.getShard(fixture.zone.id()));
              return !fixture.readJob(jobId).isOpen();
            });

    assertThat(ImportFixture.parseResult(fixture.readJob(jobId)).keptEditCount()).isEqualTo(2);
    assertThat(fixture.readZone()).hasSize(20_998);
  }

  @Test
  void refusesTheCommitOfAReplacedRunner() throws Exception {
    CompletableFuture<WriteRequest> delayed = new CompletableFuture<>();
    fixture.importer =
        fixture.createImporter(
            request -> {
              delayed.complete(request);
              return new CompletableFuture<>();
            });
    long jobId = fixture.importAsync(fixture.target, FILE);
    WriteRequest commit = delayed.get();
    fixture.queryTexts("UPDATE import_jobs SET runner_id = 1 RETURNING 1");

    assertThatThrownBy(() -> fixture.writes.execute(commit)).hasMessageContaining("is lost");
    assertThat(fixture.readJob(jobId).state()).isEqualTo(State.LOADED);
  }

  @Test
  void cancelsALoadedJobAndRemovesItsRows() throws Exception {
    FutureTask<ImportResult> request =
        ImportFixture.startTask(() -> fixture.importText(fixture.target, generateLargeFile(1)));
    long jobId = fixture.awaitStagingJob().id();

    assertThat(fixture.store.cancelJob(fixture.zone.id(), jobId).orElseThrow().state())
        .isEqualTo(State.CANCELLED);

    assertThatThrownBy(request::get).hasMessageContaining("was cancelled");
    assertThat(fixture.listStagingJobs()).isEmpty();
    runCleaner();
    assertThat(fixture.queryTexts("SELECT count(*) FROM name_segments")).containsExactly("0");
    assertThat(fixture.importText(fixture.target, FILE).version()).isEqualTo(2);
  }

  @Test
  void reportsItsLoadAndKeepsItsEditsFromExpiring() throws Exception {
    fixture.importer = fixture.createImporter(_ -> new CompletableFuture<>());
    var _ = ImportFixture.startTask(() -> fixture.importText(fixture.target, FILE));
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                fixture.store.listJobs(fixture.zone.id()).stream()
                    .anyMatch(job -> job.progress() == 1));
    fixture.editRRsets(createPatch("edited", Type.A, createAddress(2)));

    fixture.writes.createZone("other.test");

    await().atMost(TIMEOUT).until(() -> !expireChanges().contains("other.test."));
    assertThat(expireChanges()).hasSize(2);
    fixture.store.cancelJob(
        fixture.zone.id(), fixture.store.listJobs(fixture.zone.id()).getFirst().id());
    await().atMost(TIMEOUT).until(() -> expireChanges().isEmpty());
  }

  @Test
  void cancelsAnUpload() throws Exception {
    PausedUpload upload = fixture.startUpload(fixture.target, FILE);

    fixture.store.cancelJob(
        fixture.zone.id(), fixture.store.listJobs(fixture.zone.id()).getFirst().id());

    assertThatThrownBy(upload::finishUpload).hasMessageContaining("was cancelled");
    assertThat(fixture.readZone()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "history", "deadline", "revoked", "after version 1"})
  void failsALoadedJob(String cause) throws Exception {
    long deadline =
        cause.equals("deadline") ? System.currentTimeMillis() + 8000 : RetryGuard.NO_DEADLINE;
    CredentialCheck credential =
        new CredentialCheck(Bytes.parseHex("01"), () -> fixture.tokenState);
    ZoneTarget target =
        new ZoneTarget(fixture.zone.id(), "alice", cause.startsWith("after") ? 1L : null)
            .withGuard(new RetryGuard(null, deadline, null, credential));
    long jobId = fixture.importAsync(target, generateLargeFile(1));

    switch (cause) {
      case "deleted" -> fixture.writes.execute(new WriteRequest.DeleteZone(fixture.target));
      case "history" ->
          fixture.writes.execute(new WriteRequest.AcceptHistory(DOMAIN, new DomainVersion(1, 7)));
      case "revoked" -> fixture.tokenState = CredentialCheck.State.INVALID;
      default -> fixture.editRRsets(createPatch("absent", Type.A, null));
    }

    ImportJob job = fixture.awaitEnd(jobId);
    assertThat(job.state()).isEqualTo(State.FAILED);
    assertThat(job.outcome()).contains(cause);
    assertThat(fixture.readZone()).isEmpty();
    assertThat(fixture.queryTexts("SELECT 1 FROM detached_generations WHERE state = 'importing'"))
        .isEmpty();
  }

  @Test
  void stagesALargeRollbackHoldsItsPointAndKeepsNoEdit() throws Exception {
    fixture.importLargeText(generateLargeFile(1));
    long mistake = fixture.importText(fixture.target, FILE).version();
    WriteRequest.RollBack rollback =
        new WriteRequest.RollBack(fixture.createKeyedTarget("undo"), mistake);
    FutureTask<WriteResult> request =
        ImportFixture.startTask(
            () -> fixture.importer.getJobs().rollBackZone(rollback, false).write());
    StagingJob staging = fixture.awaitStagingJob();
    FutureTask<WriteResult> copy =
        ImportFixture.startTask(
            () -> fixture.importer.getJobs().rollBackZone(rollback, false).write());
    assertThat(fixture.importer.getJobs().rollBackZone(rollback, true))
        .isEqualTo(new ImportJobs.RollbackReply(staging.id(), null));
    fixture.editRRsets(createPatch("edited", Type.A, createAddress(2)));
    runCleaner();
    assertThat(fixture.queryTexts(LIST_POINTS)).containsExactly(Long.toString(mistake));

    fixture.staging.markStaged(staging);

    assertThat(request.get().zone().generation()).isEqualTo(staging.generation());
    assertThat(copy.get().getVersion()).isEqualTo(request.get().getVersion());
    assertThat(fixture.readZone()).hasSize(21_000).doesNotContainKey(createKey("edited"));
  }

  /** Deletes whatever has expired if nothing is retained for any time. */
  private void runCleaner() throws Exception {
    GenerationCleaner cleaner =
        new GenerationCleaner(fixture.writes.database.getShard(fixture.zone.id()), Duration.ZERO);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> cleaner.cleanBatch() == 0);
  }

  /** Returns the domain of each change that remains. */
  private List<String> expireChanges() throws Exception {
    try (OutboxSession outbox =
        new OutboxSession(fixture.writes.database.getShard(fixture.zone.id()))) {
      long nextId = 0;
      do {
        nextId = outbox.expireChanges(nextId, outbox.readSnapshot(), Duration.ZERO);
      } while (nextId != 0);
    }
    return fixture.queryTexts("SELECT domain FROM changes");
  }

  private long queryMergedVersion() throws Exception {
    return Long.parseLong(fixture.queryTexts("SELECT merged_version FROM import_jobs").getFirst());
  }

  private Change getLastChange() {
    return List.copyOf(fixture.writes.events).getLast();
  }

  private List<String> listChangedNames(long version) throws Exception {
    return fixture.queryTexts("SELECT unnest(name_keys) FROM changes WHERE version = ?", version);
  }
}
