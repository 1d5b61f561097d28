package io.sablewire.api.transfer;

import static java.util.Objects.requireNonNull;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RecordTypes;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Refuses {@code notify_targets} for a zone that has an ALIAS. No index finds those, so it scans
 * the zone before the write's transaction.
 */
public final class AliasCheckingWriter implements ZoneWriter {
  private static final int PERMIT_TIMEOUT_SECONDS = 20;

  private final ZoneWriter writer;
  private final ZoneDatabase database;
  private final BlockingExecutor executor = new BlockingExecutor("alias-check", 1024);

  // Each scan holds two pages of its zone.
  private final Semaphore scanPermits = new Semaphore(4, /* fair= */ true);

  public AliasCheckingWriter(ZoneWriter writer, ZoneDatabase database) {
    this.writer = writer;
    this.database = database;
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    WriteRequest write = request instanceof WriteRequest.DryRun dryRun ? dryRun.request() : request;
    if (!(write instanceof WriteRequest.UpdateZone update)
        || update.settings().path(Setting.NOTIFY_TARGETS.toString()).isEmpty()) {
      return writer.submit(request);
    }
    // The dry run checks the access. If it fails, the write fails too or replays its saved reply.
    return writer
        .submit(new WriteRequest.DryRun(update))
        .handle((dryRun, _) -> Optional.ofNullable(dryRun))
        .thenCompose(
            dryRun ->
                dryRun.isEmpty()
                    ? writer.submit(request)
                    : executor
                        .submit(
                            requireNonNull(dryRun.get().row()).account(),
                            () -> checkZone(dryRun.get().zone()))
                        .thenCompose(_ -> writer.submit(request)));
  }

  private Zone checkZone(Zone zone) throws SQLException, InterruptedException {
    if (!scanPermits.tryAcquire(PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new ApiException(
          429, "Too many zones are being checked for notify_targets; retry later");
    }
    try (ZoneStream stream = ZoneStream.openZone(database, zone.domain(), zone.id()).orElse(null)) {
      if (stream != null) {
        stream.forEachName(records -> checkName(zone, records));
      }
      return zone;
    } finally {
      scanPermits.release();
    }
  }

  private static void checkName(Zone zone, NameRecords records) {
    if (!records.listRdata(RecordTypes.ALIAS).isEmpty()) {
      throw new WriteException(
          WriteException.Reason.INVALID,
          "Invalid setting notify_targets: %s has an ALIAS, and a zone with an ALIAS cannot be transferred"
              .formatted(zone.domain().resolve(records.name())));
    }
  }
}
