package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports that take long although their files are small. */
class LongImportTest {
  private static final DnsName DOMAIN = DnsName.parse("long.test");

  private final AtomicBoolean isAbandoned = new AtomicBoolean();
  @TempDir private Path directory;

  @Test
  void refreshesItsGenerationWhileItWritesNoBatch() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("long.test");
      String sql = "SELECT updated_at FROM detached_generations WHERE zone_id = ?";
      Set<String> refreshTimes = new HashSet<>();
      RuntimeException endOfTest = new IllegalStateException("The generation was refreshed");
      ZoneWriter writer =
          _ -> {
            await()
                .atMost(GenerationCleaner.IMPORT_EXPIRY)
                .until(
                    () ->
                        refreshTimes.addAll(fixture.queryTexts(zone, sql, zone.id()))
                            && refreshTimes.size() == 3);
            return CompletableFuture.failedFuture(endOfTest);
          };
      try (ZoneImporter importer =
          new ZoneImporter(
              fixture.database, writer, new SpillSpace(directory, 1 << 20), new ImportOptions())) {
        assertThatThrownBy(
                () ->
                    importer.importZoneFile(
                        new ZoneTarget(zone.id(), null),
                        DOMAIN,
                        new ByteArrayInputStream("www 60 A 192.0.2.1".getBytes(US_ASCII)),
                        new ZoneImporter.Mode(false, false, false, false)))
            .hasCause(endOfTest);
      }
    }
  }

  @Test
  void completesADryRunThatOutlastsTheRequestTimeout() throws Exception {
    try (ImportFixture fixture = new ImportFixture(directory)) {
      ImportResult result =
          fixture.importer.importZoneFile(
              fixture.createExpiredTarget(),
              ImportFixture.DOMAIN,
              ImportFixture.openText("www 60 A 192.0.2.1"),
              new ZoneImporter.Mode(false, true, false, false));

      assertThat(result.recordCount()).isOne();
      assertThat(fixture.readZone()).isEmpty();
    }
  }

  @Test
  void waitsUntilAnAbandonedUploadHasLeftItsJob() throws Exception {
    CountDownLatch isReading = new CountDownLatch(1);
    InputStream failingUpload =
        new InputStream() {
          @Override
          public int read() throws IOException {
            return read(new byte[1], 0, 1);
          }

          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            isAbandoned.set(true);
            isReading.countDown();
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            throw new IOException("The stream was reset");
          }
        };
    ZoneImporter.Mode mode = new ZoneImporter.Mode(false, false, false, false);
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        ZoneImporter importer =
            new ZoneImporter(
                fixture.database,
                fixture.writer,
                new SpillSpace(directory, 1 << 20),
                new ImportOptions())) {
      Zone zone = fixture.createZone("long.test");
      ZoneTarget abandoned = new ZoneTarget(zone.id(), null, null, isAbandoned::get);
      FutureTask<ImportResult> first =
          new FutureTask<>(() -> importer.importZoneFile(abandoned, DOMAIN, failingUpload, mode));
      Thread.ofVirtual().start(first);
      isReading.await();

      ImportResult result =
          importer.importZoneFile(
              new ZoneTarget(zone.id(), null),
              DOMAIN,
              new ByteArrayInputStream("www 60 A 192.0.2.1".getBytes(US_ASCII)),
              mode);

      assertThat(result.version()).isEqualTo(2);
      assertThatThrownBy(first::get).hasMessageContaining("The stream was reset");
    }
  }

  @Test
  void generateSharesTheOnlyParserAndEndsWithItsClient() throws Exception {
    // Records outside the zone need no spill space, so this directive would run for hours.
    String directive = "$GENERATE 1-10000000 h$.other. 60 TXT" + " \"$\"".repeat(5_000);
    ImportReport report = new ImportReport(DOMAIN, false);
    try (ZoneFileSorter sorter = new ZoneFileSorter(1, 1 << 16)) {
      FutureTask<Long> longImport =
          startSort(sorter, directive + "\n TXT a".repeat(50_000), report);
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> report.getWarningCount() > 0);

        assertThat(
                startSort(sorter, "www 60 A 192.0.2.1", new ImportReport(DOMAIN, false))
                    .get(1, TimeUnit.MINUTES))
            .isOne();
        assertThat(longImport).isNotDone();
      } finally {
        isAbandoned.set(true);
      }
      assertThatThrownBy(() -> longImport.get(1, TimeUnit.MINUTES))
          .hasMessageContaining("closed the connection");
    }
  }

  private FutureTask<Long> startSort(ZoneFileSorter sorter, String text, ImportReport report) {
    FutureTask<Long> task =
        new FutureTask<>(
            () -> {
              try (SpillFile file = new SpillFile(new SpillSpace(directory, 1 << 20))) {
                sorter.sortRecords(
                    DOMAIN,
                    new ByteArrayInputStream(text.getBytes(US_ASCII)),
                    report,
                    file,
                    isAbandoned::get);
                return file.getRecordCount();
              }
            });
    Thread.ofVirtual().start(task);
    return task;
  }
}
