package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports beside edits, copies and locks. */
class ConcurrentImportTest {
  @TempDir Path directory;

  @Test
  void keepsAndCountsTheRecordsThatAreWrittenAfterItsComparison() throws Exception {
    ImportResult result = importBesideEdits(30);

    assertThat(result.rrsets()).isEqualTo(new RRsetCounts(5, 0, 0, 0));
    assertThat(result.keptEditCount()).isEqualTo(30);
  }

  @Test
  void reportsTheOriginalCountsForACopy() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        ZoneImporter importer =
            new ZoneImporter(
                fixture.database,
                fixture.writer,
                new SpillSpace(directory, 1 << 20),
                new ImportOptions())) {
      Zone zone = fixture.createZone("copy.test");
      fixture.execute(WriteFixture.createEdit(zone, "removed", 1));
      ZoneTarget target =
          new ZoneTarget(zone.id(), null)
              .withGuard(new RetryGuard(RetryGuard.generateRequestId(), RetryGuard.NO_DEADLINE));
      byte[] file = "$GENERATE 1-5 h$ 60 A 192.0.2.1".getBytes(StandardCharsets.US_ASCII);
      Callable<ImportResult> upload =
          () ->
              importer.importZoneFile(
                  target,
                  zone.domain(),
                  new ByteArrayInputStream(file),
                  new ZoneImporter.Mode(false, false, false, false));

      ImportResult original = upload.call();

      assertThat(original.rrsets()).isEqualTo(new RRsetCounts(5, 0, 1, 0));
      assertThat(upload.call()).isEqualTo(original);
    }
  }

  @Test
  void savesAnImportWhoseFurtherRoundOutlastsTheWriteTimeout() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("slow.test");
      AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
      ZoneWriter writer =
          request ->
              isFirstAttempt.getAndSet(false)
                  ? CompletableFuture.supplyAsync(
                      () -> {
                        throw new WriteException(WriteException.Reason.PENDING_EDITS, "edited");
                      },
                      CompletableFuture.delayedExecutor(16, SECONDS))
                  : fixture.writer.submit(request);

      assertThat(
              importFile(fixture, writer, zone, new TransferSlots("import", 1).createSlot(null))
                  .version())
          .isEqualTo(2);
    }
  }

  @Test
  void givesUpItsSlotWhileAProductHoldsTheZone() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        Connection product = fixture.database.getShard(0).getPrimaryConnection();
        ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
      Zone zone = fixture.createZone("locked.test");
      TransferSlots slots = new TransferSlots("import", 1);
      TransferSlots.Slot slot = slots.createSlot("alice");
      slot.acquire();
      // The job begins before the product takes the lock.
      ZoneWriter writer =
          request -> {
            executeSql(
                product, "BEGIN; SELECT update_zone_settings(%d, '{}')".formatted(zone.id()));
            return fixture.writer.submit(request);
          };
      Future<ImportResult> result = pool.submit(() -> importFile(fixture, writer, zone, slot));

      try (TransferSlots.Slot other = slots.createSlot("bob")) {
        other.acquire();
      }

      executeSql(product, "COMMIT");
      assertThat(result.get().rrsets().added()).isEqualTo(5);
    }
  }

  private static void executeSql(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private ImportResult importBesideEdits(int editCount) throws Exception {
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
      return importFile(fixture, writer, zone, new TransferSlots("import", 1).createSlot(null));
    }
  }

  private ImportResult importFile(
      WriteFixture fixture, ZoneWriter writer, Zone zone, TransferSlots.Slot slot)
      throws Exception {
    byte[] file = "$GENERATE 1-5 h$ 60 A 192.0.2.1".getBytes(StandardCharsets.US_ASCII);
    try (ZoneImporter importer =
        new ZoneImporter(
            fixture.database, writer, new SpillSpace(directory, 1 << 20), new ImportOptions())) {
      ZoneImporter.Request request =
          new ZoneImporter.Request(
              new ZoneTarget(zone.id(), null),
              zone.domain(),
              new ByteArrayInputStream(file),
              new ZoneImporter.Mode(false, false, false, false),
              false,
              slot);
      return requireNonNull(importer.importZoneFile(request).result());
    }
  }
}
