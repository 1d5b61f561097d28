package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.limits.ImportQuota;
import io.sablewire.api.write.ArrivalClock;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ImportReport.SkippedRecord;
import io.sablewire.api.zonefile.ImportReport.Warning;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.write.RequestId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sorts a zone file, loads it into a new generation, and makes that generation live. */
final class ZoneImporter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneImporter.class);

  /** Ends the retries of a switch before its deadline of 15 s does. */
  private static final Duration SWITCH_TIMEOUT = Duration.ofSeconds(13);

  /** The least number of further comparisons, which for a giant zone outlast that timeout. */
  private static final int MIN_REPEATED_COMPARISON_COUNT = 2;

  /** A switch that takes longer waits for a lock or a shard, and needs no slot for that. */
  private static final Duration MAX_SWITCH_WAIT_IN_SLOT = Duration.ofMillis(500);

  private static final int MAX_PARSED_RDATA_BYTES = 8 << 20;

  /** The query parameters of an import. */
  record Mode(
      boolean importsApex, boolean isDryRun, boolean allowsMassDeletion, boolean allowsLossy) {}

  /**
   * The response to an import. {@code recordCount} counts distinct records, except skipped ones.
   * After a dry run, {@code version} is the one that was compared, for use in {@code If-Match}.
   */
  record Result(
      long version,
      boolean dryRun,
      long recordCount,
      RRsetCounts rrsets,
      boolean massDeletion,
      List<SkippedRecord> skipped,
      long warningCount,
      List<Warning> warnings) {}

  private final ZoneDatabase database;
  private final ZoneWriter writer;
  private final SpillSpace space;
  private final ZoneFileSorter sorter;
  private final RangeLoader rangeLoader;
  private final long packedRecordCount;

  ZoneImporter(ZoneDatabase database, ZoneWriter writer, SpillSpace space, ImportOptions options) {
    this.database = database;
    this.writer = writer;
    this.space = space;
    sorter = new ZoneFileSorter(options.threadCount, ZoneFileSorter.DEFAULT_CHUNK_BYTES);
    rangeLoader = new RangeLoader(options.threadCount);
    packedRecordCount = options.packedRecordCount;
  }

  /** Imports a file without competing for a slot. */
  @VisibleForTesting
  Result importZoneFile(ZoneTarget target, DnsName domain, InputStream input, Mode mode)
      throws IOException, SQLException, InterruptedException {
    return importZoneFile(
        target, domain, input, mode, new TransferSlots("import", 1).createSlot(null));
  }

  /** Replaces all records of the zone or, if it throws anything but an unknown outcome, none. */
  Result importZoneFile(
      ZoneTarget target, DnsName domain, InputStream input, Mode mode, TransferSlots.Slot slot)
      throws IOException, SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    ImportReport report = new ImportReport(domain, mode.importsApex(), mode.allowsLossy());
    try (SpillFile spillFile = new SpillFile(space)) {
      CRC32C checksum = new CRC32C();
      sorter.sortRecords(
          domain, new CheckedInputStream(input, checksum), report, spillFile, target.isAbandoned());
      long sortedNanos = System.nanoTime();
      LiveZoneReader liveZone = LiveZoneReader.open(database, domain, target.zoneId());
      IntConsumer quota = ImportQuota.createCounter(database, target, spillFile.getRecordCount());
      if (mode.isDryRun()) {
        RangeLoader.Counts counts =
            rangeLoader.loadRecords(domain, spillFile, report, liveZone, null, quota);
        writer
            .submit(
                new WriteRequest.DryRun(
                    new WriteRequest.UpdateZone(target, null, report.getSettings())))
            .join();
        return createResult(liveZone.minVersion(), mode, counts, report);
      }
      GenerationLoader loader =
          GenerationLoader.createGeneration(
              database, target.zoneId(), spillFile.getRecordCount() >= packedRecordCount);
      try (var _ = loader.startHeartbeat()) {
        RangeLoader.Counts counts =
            rangeLoader.loadRecords(domain, spillFile, report, liveZone, loader, quota);
        ZoneComparison comparison =
            new ZoneComparison(rangeLoader, spillFile, slot, liveZone, counts);
        long version =
            switchGeneration(
                addFileChecksum(target, (int) checksum.getValue()),
                loader.getGeneration(),
                report.getSettings(),
                mode,
                comparison);
        LOG.atInfo()
            .addKeyValue("domain", domain)
            .addKeyValue("version", version)
            .addKeyValue("record_count", counts.recordCount())
            .addKeyValue("spill_bytes", spillFile.getByteCount())
            .addKeyValue("sort_ms", Duration.ofNanos(sortedNanos - startNanos).toMillis())
            .addKeyValue("load_ms", Duration.ofNanos(System.nanoTime() - sortedNanos).toMillis())
            .log("Imported a zone file");
        return createResult(version, mode, comparison.getCounts(), report);
      } catch (SQLException | RuntimeException e) {
        loader.abandonGeneration();
        throw e;
      }
    }
  }

  /** Adds the file to the request's fingerprint. */
  private static ZoneTarget addFileChecksum(ZoneTarget target, int fileChecksum) {
    RequestId requestId = target.guard().requestId();
    return restartTimeout(
        target, requestId == null ? null : requestId.withFileChecksum(fileChecksum));
  }

  private static ZoneTarget restartTimeout(ZoneTarget target, @Nullable RequestId requestId) {
    RetryGuard guard = target.guard();
    return target.withGuard(
        new RetryGuard(
            requestId,
            guard.deadlineEpochMillis(),
            ArrivalClock.getShared().getArrivalNanos(),
            guard.credential()));
  }

  /**
   * Returns the import's version. The write itself refuses a mass deletion, after it has looked for
   * a saved copy. Retries after an overload or concurrent edits, because a refusal would discard
   * the whole upload.
   */
  private long switchGeneration(
      ZoneTarget target, long generation, ObjectNode settings, Mode mode, ZoneComparison comparison)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    for (int repeatCount = 0; ; ) {
      RRsetCounts counts = comparison.getCounts().rrsets();
      WriteRequest.EditLimit limit = mode.allowsMassDeletion() ? null : comparison.getEditLimit();
      try {
        CompletableFuture<WriteResult> reply =
            writer.submit(
                new WriteRequest.SwitchGeneration(
                    target, generation, counts.countImported(), settings, limit));
        if (!awaitCompletion(reply, MAX_SWITCH_WAIT_IN_SLOT)) {
          comparison.releaseSlot();
        }
        WriteResult result = reply.join();
        comparison.compareWithReplaced(
            result.getVersion(), /* isCopy= */ result.zone().generation() != generation);
        return result.getVersion();
      } catch (CompletionException e) {
        WriteException.Reason reason =
            e.getCause() instanceof WriteException refusal ? refusal.getReason() : null;
        boolean isUnconfirmed = reason == WriteException.Reason.UNCONFIRMED_DELETION;
        if (isUnconfirmed && counts.needsConfirmation()) {
          throw createMassDeletionError(comparison.getDomain(), counts);
        }
        if (!isUnconfirmed && reason != WriteException.Reason.OVERLOADED) {
          throw e;
        }
        if (stopwatch.elapsed().compareTo(SWITCH_TIMEOUT) > 0
            && (!isUnconfirmed || repeatCount >= MIN_REPEATED_COMPARISON_COUNT)) {
          throw e;
        }
        backoff.sleep();
        if (isUnconfirmed) {
          comparison.compareAgain();
          target = restartTimeout(target, target.guard().requestId());
          if (++repeatCount < MIN_REPEATED_COMPARISON_COUNT) {
            stopwatch.reset().start();
          }
        }
      }
    }
  }

  private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static Result createResult(
      long version, Mode mode, RangeLoader.Counts counts, ImportReport report) {
    List<SkippedRecord> skipped = report.getSkippedRecords();
    return new Result(
        version,
        mode.isDryRun(),
        counts.recordCount() - skipped.size(),
        counts.rrsets(),
        counts.rrsets().needsConfirmation(),
        skipped,
        report.getWarningCount(),
        report.getWarnings());
  }

  private static ApiException createMassDeletionError(DnsName domain, RRsetCounts counts) {
    return new ApiException(
        409,
        "The import would remove %d of the %d RRsets of %s and add %d; nothing was changed. To confirm, repeat it with ?allow_mass_deletion=true (--allow-mass-deletion)"
            .formatted(counts.removed(), counts.countPrevious(), domain, counts.added()));
  }

  ZoneFileRoutes.ParsedFile parseCloudflareFile(
      DnsName domain, byte[] file, int maxRecordCount, boolean allowsLossy)
      throws IOException, InterruptedException {
    ImportReport report = new ImportReport(domain, false, allowsLossy);
    report.markCloudflareFile();
    try (SpillFile spillFile = new SpillFile(space)) {
      sorter.sortRecords(domain, new ByteArrayInputStream(file), report, spillFile);
      NameAssembler assembler = new NameAssembler(domain, spillFile.mergeRuns(), report);
      List<NameRecords> names = new ArrayList<>();
      for (long rdataBytes = 0; assembler.hasNext(); ) {
        names.add(requireNonNull(assembler.next()));
        rdataBytes += names.getLast().getRdataBytes();
        if (assembler.getRecordCount() > maxRecordCount || rdataBytes > MAX_PARSED_RDATA_BYTES) {
          throw new ApiException(
              413,
              "The file has more than %d records or %d bytes of data; use PUT /v1/zones/{id}/zonefile"
                  .formatted(maxRecordCount, MAX_PARSED_RDATA_BYTES));
        }
      }
      List<String> notes = new ArrayList<>();
      report
          .getSkippedRecords()
          .forEach(
              record ->
                  notes.add(
                      "Line %d: skipped the apex %s record"
                          .formatted(record.line(), record.type())));
      report
          .getWarnings()
          .forEach(
              warning -> notes.add("Line %d: %s".formatted(warning.line(), warning.message())));
      return new ZoneFileRoutes.ParsedFile(names, assembler.getRecordCount(), notes);
    }
  }

  @Override
  public void close() {
    sorter.close();
  }
}
