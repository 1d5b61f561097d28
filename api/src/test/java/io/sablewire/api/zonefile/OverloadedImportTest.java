package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverloadedImportTest {
  @Test
  void keepsTheUploadWhileTheWriterIsOverloaded(@TempDir Path directory) throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("overloaded.test");
      AtomicInteger attemptCount = new AtomicInteger();
      ZoneWriter writer =
          request ->
              attemptCount.incrementAndGet() <= 2
                  ? CompletableFuture.failedFuture(
                      new WriteException(WriteException.Reason.OVERLOADED, "overloaded"))
                  : fixture.writer.submit(request);
      try (ZoneImporter importer =
          new ZoneImporter(
              fixture.database, writer, new SpillSpace(directory, 1 << 20), new ImportOptions())) {
        ImportResult result =
            importer.importZoneFile(
                new ZoneTarget(zone.id(), null),
                zone.domain(),
                new ByteArrayInputStream("www 60 A 192.0.2.1".getBytes(US_ASCII)),
                new ZoneImporter.Mode(false, false, false, false));

        assertThat(result.version()).isEqualTo(2);
        assertThat(attemptCount).hasValue(3);
      }
    }
  }
}
