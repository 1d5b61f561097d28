package io.sablewire.api.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.write.AliasPolicy;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.LiveZoneReader;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs the scans of {@link AliasPolicy}: of a zone that gets {@code notify_targets}, and of the
 * records that a rollback gives a zone that has them.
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
    return switch (request) {
      case UpdateZone update when setsNotifyTargets(update) ->
          scanUpdatedZone(update)
              .thenCompose(
                  version -> writer.submit(addVersion(restartTimeout(update, version), version)));
      case DryRun(UpdateZone update) when setsNotifyTargets(update) ->
          scanUpdatedZone(update)
              .thenCompose(version -> writer.submit(new DryRun(restartTimeout(update, version))));
      case RollBack rollback ->
          submitRollback(
              rollback,
              target ->
                  new RollBack(
                      target, rollback.version(), rollback.skipsRecordIds(), rollback.job(), true));
      case RestoreZone restore ->
          submitRollback(
              restore,
              target ->
                  new RestoreZone(
                      target,
                      restore.domain(),
                      restore.version(),
                      restore.restoresStatus(),
                      restore.skipsRecordIds(),
                      true));
      default -> writer.submit(request);
    };
  }

  private static boolean setsNotifyTargets(UpdateZone update) {
    return !update.settings().path(Setting.NOTIFY_TARGETS.toString()).isEmpty();
  }

  /** The scan of a large zone outlasts the request's timeout. Version -1 means no scan. */
  private static UpdateZone restartTimeout(UpdateZone update, long scannedVersion) {
    ZoneTarget target = update.target();
    return new UpdateZone(
        scannedVersion < 0 ? target : target.withGuard(target.guard().restartTimeout()),
        update.status(),
        update.settings(),
        update.allowsTakeover());
  }

  private static UpdateZone addVersion(UpdateZone update, long scannedVersion) {
    return new UpdateZone(
        update.target(),
        update.status(),
        update.settings().deepCopy().put(AliasPolicy.SCANNED_VERSION_MEMBER, scannedVersion),
        update.allowsTakeover());
  }

  /**
   * Returns the scanned version. The dry run checks the access. If it fails, the result is -1, with
   * which the write fails too or replays its saved reply.
   */
  private CompletableFuture<Long> scanUpdatedZone(UpdateZone update) {
    return writer
        .submit(new DryRun(update))
        .handle((dryRun, _) -> Optional.ofNullable(dryRun))
        .thenCompose(
            dryRun ->
                dryRun.isEmpty()
                    ? CompletableFuture.completedFuture(-1L)
                    : runScan(
                        requireNonNull(dryRun.get().row()).account(),
                        () -> scanZone(dryRun.get().zone())));
  }

  /** Only the transaction knows whether the zone has targets, so the first attempt has no scan. */
  private CompletableFuture<WriteResult> submitRollback(
      WriteRequest.ZoneWrite request, Function<ZoneTarget, WriteRequest> createScannedRequest) {
    ZoneTarget target = request.target();
    return writer
        .submit(request)
        .exceptionallyCompose(
            error ->
                Throwables.getRootCause(error) instanceof AliasPolicy.UnscannedException unscanned
                    ? runScan(
                            Strings.nullToEmpty(target.account()),
                            () -> scanGeneration(unscanned.getRestoredZone()))
                        .thenApply(_ -> target.withGuard(target.guard().restartTimeout()))
                        .thenCompose(createScannedRequest.andThen(writer::submit))
                    : CompletableFuture.failedFuture(error));
  }

  private <T> CompletableFuture<T> runScan(String account, Callable<T> scan) {
    return executor.submit(
        account,
        () -> {
          if (!scanPermits.tryAcquire(PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            throw new ApiException(
                429, "Too many zones are being checked for notify_targets; retry later");
          }
          try {
            return scan.call();
          } finally {
            scanPermits.release();
          }
        });
  }

  private long scanZone(Zone zone) throws SQLException {
    try (ZoneStream stream = ZoneStream.openZone(database, zone.domain(), zone.id()).orElse(null)) {
      if (stream == null) {
        return -1;
      }
      stream.forEachName(records -> checkName(zone, records));
      return stream.getVersion();
    }
  }

  private Zone scanGeneration(Zone zone) {
    LiveZoneReader.scanGeneration(database, zone)
        .forEachRemaining(records -> checkName(zone, records));
    return zone;
  }

  private static void checkName(Zone zone, NameRecords records) {
    if (!records.listRdata(RecordTypes.ALIAS).isEmpty()) {
      throw AliasPolicy.createAliasError(zone.domain().resolve(records.name()));
    }
  }
}
