package io.sablewire.api.history;

import static io.sablewire.api.history.HistoryFixture.createHosts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.sablewire.api.history.HistoryFixture.RRsetKey;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.query.RollbackStore;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.xbill.DNS.Type;

class RevertTest {
  @AutoClose private WriteFixture writes;
  private HistoryFixture fixture;

  @BeforeEach
  void createZone() throws Exception {
    writes = new WriteFixture(TestPostgres.openDatabase(1));
    fixture = new HistoryFixture(writes, writes.createZone("revert.test"));
  }

  @Test
  void undoesAnEditThatCommitsJustBeforeIt() throws Exception {
    long version = fixture.patchRRsets(createHosts(3, 1));
    fixture.setAddress("h0", 2);

    revertAfter(
        version,
        () -> {
          fixture.setAddress("h1", 2);
          fixture.setAddress("late", 2);
        });

    assertThat(fixture.readRecords()).isEqualTo(createHosts(3, 1));
    assertThat(fixture.replayChanges(Long.MAX_VALUE)).isEqualTo(createHosts(3, 1));
  }

  @Test
  void startsAgainAfterAConcurrentLargeImport() throws Exception {
    long version = fixture.patchRRsets(createHosts(3, 1));

    revertAfter(version, () -> fixture.importRecords(createHosts(4, 2), false));

    assertThat(fixture.readRecords()).isEqualTo(createHosts(3, 1));
  }

  @Test
  void needsConfirmationToRemoveMostRRsets() throws Exception {
    long version = fixture.patchRRsets(createHosts(2000, 1));
    fixture.patchRRsets(createHosts(4000, 1));
    fixture.revertZone(version, false);
    fixture.patchRRsets(createHosts(4001, 1));

    assertThatThrownBy(() -> fixture.revertZone(version, false))
        .hasMessageContaining("remove 2001 of the 4001 RRsets");
    assertThat(fixture.readRecords()).hasSize(4001);
    fixture.revertZone(version, true);
    assertThat(fixture.readRecords()).hasSize(2000);
  }

  @Test
  void needsConfirmationToRemoveRRsetsThatAreAddedJustBeforeIt() throws Exception {
    long version = fixture.patchRRsets(createHosts(2000, 1));

    assertThatThrownBy(() -> revertAfter(version, () -> fixture.patchRRsets(createHosts(5000, 1))))
        .hasMessageContaining("remove 3000 of the 5000 RRsets");
  }

  @Test
  void crossesALargeImportThroughItsPointAndKeepsThatPoint() throws Exception {
    long version = fixture.importRecords(createHosts(40_000, 1), false);
    fixture.setAddress("h7", 2);
    long editVersion = fixture.setAddress("added", 2);
    SortedMap<RRsetKey, RRset> edited = fixture.readRecords();
    fixture.importRecords(createHosts(90_000, 3), false);

    assertThatThrownBy(() -> fixture.revertZone(version, false))
        .hasMessageContaining("remove 50000 of the 90000 RRsets");
    fixture.revertZone(version, true);

    assertThat(fixture.readRecords()).isEqualTo(createHosts(40_000, 1));
    ChangeDetails details = fixture.readChanges().getLast().details();
    assertThat(details.kind()).isEqualTo(HistoryKind.REVERT);
    assertThat(details.counts()).isEqualTo(new ChangeCounts(0, 40_000, 50_000));
    List<RollbackStore.Point> points = listPoints();
    fixture.revertZone(editVersion, false);
    assertThat(fixture.readRecords()).isEqualTo(edited);
    assertThat(listPoints()).as("A small difference is an edit").isEqualTo(points);
  }

  @Test
  void refusesToCrossALargeImportWhosePointIsGone() throws Exception {
    long version = fixture.setAddress("www", 1);
    fixture.importRecords(createHosts(3, 1), false);
    writes.queryTexts(
        fixture.zone, "UPDATE detached_generations SET replaced_at = NULL RETURNING 1");

    assertThatThrownBy(() -> fixture.revertZone(version, true))
        .hasMessageContaining("the import of version=3 is not listed")
        .extracting("status")
        .isEqualTo(409);
    assertThat(fixture.readVersion()).isEqualTo(3);
  }

  @Test
  void crossesALargeImportThatWasRolledBack() throws Exception {
    long version = fixture.setAddress("h0", 1);
    fixture.setAddress("h0", 2);
    long importVersion = fixture.importRecords(createHosts(3, 3), false);
    writes.execute(new WriteRequest.RollBack(fixture.target, importVersion));
    fixture.setAddress("later", 4);

    fixture.revertZone(version, true);

    assertThat(fixture.readRecords()).isEqualTo(createHosts(1, 1));
  }

  @Test
  void copiesALiveZoneThatKeepsChanging() throws Exception {
    long version = fixture.importRecords(createHosts(70_000, 1), false);
    fixture.patchRRsets(createHosts(6000, 2));
    fixture.patchRRsets(createHosts(12_000, 2).tailMap(new RRsetKey("h10", Type.A)));
    AtomicBoolean isDone = new AtomicBoolean();
    FutureTask<Void> editor =
        new FutureTask<>(
            () -> {
              for (int i = 0; !isDone.get(); i++) {
                fixture.setAddress("h" + i * 7919L % 80_000, 3);
              }
              return null;
            });
    Thread.ofPlatform().start(editor);

    long revertVersion;
    try {
      revertVersion = fixture.revertZone(version, false);
    } finally {
      isDone.set(true);
      editor.get();
    }

    SortedMap<RRsetKey, RRset> replayed = createHosts(70_000, 1);
    fixture.readChanges().stream()
        .filter(change -> change.version() > revertVersion)
        .forEach(change -> HistoryFixture.applyChange(replayed, change));
    assertThat(fixture.readRecords()).isEqualTo(replayed);
    assertThat(listPoints().getFirst().version()).isEqualTo(revertVersion);
  }

  @Test
  void listsTheRecordsOfARestoredZone() throws Exception {
    fixture.patchRRsets(createHosts(3, 1));
    long version = writes.execute(new WriteRequest.DeleteZone(fixture.target)).getVersion();

    HistoryFixture successor =
        new HistoryFixture(
            writes,
            writes
                .execute(
                    new WriteRequest.RestoreZone(
                        fixture.target, fixture.zone.domain(), version, true))
                .zone());

    assertThat(successor.replayChanges(Long.MAX_VALUE)).isEqualTo(createHosts(3, 1));
    assertThat(fixture.readChanges())
        .map(change -> change.details().kind())
        .containsExactly(
            HistoryKind.CREATE_ZONE, HistoryKind.EDIT_RECORDS, HistoryKind.DELETE_ZONE);
    for (long missingVersion : List.of(0L, version, 99L)) {
      assertThatThrownBy(() -> successor.revertZone(missingVersion, true))
          .extracting("status")
          .isEqualTo(404);
    }
  }

  @Test
  void listsASmallRollbackToAPointOfTheDeletedZone() throws Exception {
    fixture.patchRRsets(createHosts(5, 1));
    long importVersion = fixture.importRecords(createHosts(3, 2), true);
    long version = writes.execute(new WriteRequest.DeleteZone(fixture.target)).getVersion();
    WriteRequest restoration =
        new WriteRequest.RestoreZone(fixture.target, fixture.zone.domain(), version, true);
    HistoryFixture successor = new HistoryFixture(writes, writes.execute(restoration).zone());

    writes.execute(new WriteRequest.RollBack(successor.target, importVersion));

    assertThat(successor.readChanges().getLast().details().rrsets()).hasSize(5);
    assertThat(successor.replayChanges(Long.MAX_VALUE)).isEqualTo(createHosts(5, 1));
  }

  @Test
  void countsTheRollbackOfALargeImportAndOfTheEditsAfterIt() throws Exception {
    fixture.importRecords(createHosts(30, 1), false);
    long importVersion = fixture.importRecords(createHosts(50, 2), false);
    fixture.setAddress("h0", 1);
    fixture.setAddress("h1", 3);
    fixture.setAddress("later", 3);
    fixture.patchRRsets(Collections.singletonMap(new RRsetKey("h2", Type.A), null));
    fixture.patchRRsets(Collections.singletonMap(new RRsetKey("h40", Type.A), null));
    fixture.patchRRsets(Collections.singletonMap(new RRsetKey("h41", Type.A), null));

    long version =
        writes.execute(new WriteRequest.RollBack(fixture.target, importVersion)).getVersion();

    assertThat(fixture.readRecords()).isEqualTo(createHosts(30, 1));
    assertThat(fixture.readChanges().getLast().details().counts())
        .isEqualTo(new ChangeCounts(1, 28, 19));
    writes.execute(new WriteRequest.RollBack(fixture.target, version));
    assertThat(fixture.readChanges().getLast().details().counts())
        .isEqualTo(new ChangeCounts(19, 28, 1));
  }

  private List<RollbackStore.Point> listPoints() throws Exception {
    return new RollbackStore(writes.database).listPoints(fixture.zone.domain(), null);
  }

  /** Runs {@code concurrentWrite} between the revert's first preparation and its write. */
  private void revertAfter(long version, Executable concurrentWrite) throws Exception {
    AtomicBoolean hasRun = new AtomicBoolean();
    ZoneWriter writer =
        request -> {
          if (!hasRun.getAndSet(true)) {
            assertDoesNotThrow(concurrentWrite);
          }
          return writes.writer.submit(request);
        };
    new ZoneReverter(writer, writes.database)
        .revertZone(fixture.target, fixture.zone, version, false);
  }
}
