package io.sablewire.api.zonefile;

import static io.sablewire.api.zonefile.ImportFixture.createAddress;
import static io.sablewire.api.zonefile.ImportFixture.createPatch;
import static io.sablewire.api.zonefile.ImportFixture.generateLargeFile;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteRequest;
import io.sablewire.core.KnownBug;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ZoneHistory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** The counts that the history has for a large import. */
class ImportCountsTest {
  /** The counts compare the file with the zone, although the import does not write that RRset. */
  @Test
  @KnownBug("kept-edit-counts")
  void omitsAKeptEdit(@TempDir Path directory) throws Exception {
    try (ImportFixture fixture = new ImportFixture(directory)) {
      long jobId = fixture.importAsync(fixture.target, generateLargeFile(1));
      long version = fixture.editRRsets(createPatch("h1", Type.A, createAddress(2))).getVersion();
      fixture.staging.markStaged(fixture.awaitStagingJob());
      fixture.awaitEnd(jobId);

      ZoneHistory history = new ZoneHistory(fixture.writes.database);
      assertThat(history.readPage(fixture.zone.id(), version, 1).getChanges())
          .map(change -> change.details().counts())
          .containsExactly(new ChangeCounts(20_999, 0, 0));
    }
  }

  /** A rollback inverts the counts of one change, and those of two cannot be combined. */
  @Test
  @KnownBug("kept-edit-counts")
  void countsARollbackPastTwoLargeImports(@TempDir Path directory) throws Exception {
    try (ImportFixture fixture = new ImportFixture(directory)) {
      long firstVersion = fixture.importLargeText(generateLargeFile(1)).version();
      long secondVersion = fixture.importLargeText(generateLargeFile(2)).version();
      fixture.writes.execute(new WriteRequest.RollBack(fixture.target, firstVersion));

      ZoneHistory history = new ZoneHistory(fixture.writes.database);
      assertThat(history.readPage(fixture.zone.id(), secondVersion, 1).getChanges())
          .map(change -> change.details().counts())
          .containsExactly(new ChangeCounts(0, 0, 21_000));
    }
  }
}
