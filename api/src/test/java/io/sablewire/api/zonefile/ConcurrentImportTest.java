package io.sablewire.api.zonefile;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
      Callable<ZoneImporter.Result> upload =
          () ->
              importer.importZoneFile(
                  target,
                  zone.domain(),
                  new ByteArrayInputStream(file),
                  new ZoneImporter.Mode(false, false, false, false));

      ZoneImporter.Result original = upload.call();

      assertThat(original.rrsets()).isEqualTo(new RRsetCounts(5, 0, 1, 0));
      assertThat(upload.call()).isEqualTo(original);
    }
  }

  @Test
  void savesAnImportWhoseSecondComparisonOutlastsTheWriteTimeout() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
        Connection holder = fixture.database.getShard(0).getPrimaryConnection()) {
      Zone zone = fixture.createZone("slow.test");
      AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
      ZoneWriter writer =
          request -> {
            if (!isFirstAttempt.getAndSet(false)) {
              return fixture.writer.submit(request);
            }
            // Blocks the next comparison.
            executeSql(
                holder,
                "BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0; LOCK TABLE rrsets");
            CompletableFuture.delayedExecutor(16, SECONDS)
                .execute(() -> executeSql(holder, "COMMIT"));
            return CompletableFuture.failedFuture(
                new WriteException(WriteException.Reason.UNCONFIRMED_DELETION, "edited"));
          };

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
      executeSql(product, "BEGIN; SELECT update_zone_settings(%d, '{}')".formatted(zone.id()));
      Future<ZoneImporter.Result> result =
          pool.submit(() -> importFile(fixture, fixture.writer, zone, slot));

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
      return importFile(fixture, writer, zone, new TransferSlots("import", 1).createSlot(null));
    }
  }

  private ZoneImporter.Result importFile(
      WriteFixture fixture, ZoneWriter writer, Zone zone, TransferSlots.Slot slot)
      throws Exception {
    byte[] file = "$GENERATE 1-5 h$ 60 A 192.0.2.1".getBytes(StandardCharsets.US_ASCII);
    try (ZoneImporter importer =
        new ZoneImporter(
            fixture.database, writer, new SpillSpace(directory, 1 << 20), new ImportOptions())) {
      return importer.importZoneFile(
          new ZoneTarget(zone.id(), null),
          zone.domain(),
          new ByteArrayInputStream(file),
          new ZoneImporter.Mode(false, false, false, false),
          slot);
    }
  }
}
