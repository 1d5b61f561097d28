package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import counts the edits that are saved between its comparison and its switch. */
class ConcurrentImportTest {
  @TempDir Path directory;

  @Test
  void refusesAMassDeletionOfLaterRecords() {
    assertThatThrownBy(() -> importBesideEdits(30))
        .hasMessageContaining("remove 30 of the 30 RRsets");
  }

  @Test
  void reportsTheLaterRecordsThatItRemoves() throws Exception {
    assertThat(importBesideEdits(3).rrsets()).isEqualTo(new RRsetCounts(5, 0, 3, 0));
  }

  private ZoneImporter.Result importBesideEdits(int editCount) throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("concurrent.test");
      // Each name is edited several times, before every attempt.
      ZoneWriter writer =
          request -> {
            for (int index = 0; index < 3 * editCount; index++) {
              fixture
                  .writer
                  .submit(WriteFixture.createEdit(zone, "edit" + index % editCount, index))
                  .join();
            }
            return fixture.writer.submit(request);
          };
      byte[] file = "$GENERATE 1-5 h$ 60 A 192.0.2.1".getBytes(StandardCharsets.US_ASCII);
      try (ZoneImporter importer =
          new ZoneImporter(
              fixture.database, writer, new SpillSpace(directory, 1 << 20), new ImportOptions())) {
        return importer.importZoneFile(
            new ZoneTarget(zone.id(), null),
            zone.domain(),
            new ByteArrayInputStream(file),
            new ZoneImporter.Mode(false, false, false));
      }
    }
  }
}
