package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.cache.LoadingCache;
import com.google.common.io.ByteStreams;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.limits.ImportQuota;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.JobLease.LostJobException;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.bulk.LoadRateLimiter;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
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
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts a zone file, loads it into the generation of a job, and has {@link ImportJobs} commit it.
 */
final class ZoneImporter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneImporter.class);

  /** A commit that takes longer waits for a lock or a shard, and needs no slot for that. */
  private static final Duration MAX_COMMIT_WAIT_IN_SLOT = Duration.ofMillis(500);

  private static final int MAX_PARSED_RDATA_BYTES = 8 << 20;

  /** The query parameters of an import. */
  record Mode(
      boolean importsApex, boolean isDryRun, boolean allowsMassDeletion, boolean allowsLossy) {}

  /**
   * One request.
   *
   * @param isAsync whether the client takes the job's id, and does not wait for the commit
   * @param slot is acquired for the work on the file, and released for any long wait
   */
  record Request(
      ZoneTarget target,
      DnsName domain,
      InputStream input,
      Mode mode,
      boolean isAsync,
      TransferSlots.Slot slot,
      @Nullable RecordSource source) {
    Request(
        ZoneTarget target,
        DnsName domain,
        InputStream input,
        Mode mode,
        boolean isAsync,
        TransferSlots.Slot slot) {
      this(target, domain, input, mode, isAsync, slot, null);
    }
  }

  /** Supplies the records of a request that has no zone file. */
  interface RecordSource {
    void sortRecords(ImportReport report, SpillFile spillFile)
        throws IOException, InterruptedException;
  }

  /** {@code result} is null if the job goes on in the background. */
  record Reply(long jobId, @Nullable ImportResult result) {}

  private final ZoneDatabase database;
  private final ZoneWriter writer;
  private final SpillSpace space;
  private final ZoneFileSorter sorter;
  private final RangeLoader rangeLoader;
  private final ImportJobs jobs;
  private final ImportJobStore store;
  private final StagingBudget stagingBudget;
  private final long packedRecordCount;
  private final LoadingCache<Integer, LoadRateLimiter> rateLimiters;
  private final RunningUploads uploads = new RunningUploads();

  @VisibleForTesting
  ZoneImporter(ZoneDatabase database, ZoneWriter writer, SpillSpace space, ImportOptions options) {
    this(database, writer, space, options, _ -> CredentialCheck.NONE);
  }

  ZoneImporter(
      ZoneDatabase database,
      ZoneWriter writer,
      SpillSpace space,
      ImportOptions options,
      Function<Bytes, CredentialCheck> tokenChecks) {
    this.database = database;
    this.writer = writer;
    this.space = space;
    sorter = new ZoneFileSorter(options.threadCount, ZoneFileSorter.DEFAULT_CHUNK_BYTES);
    rangeLoader = new RangeLoader(options.getLoadThreadCount());
    jobs = new ImportJobs(database, writer, tokenChecks, options);
    store = jobs.getStore();
    stagingBudget = new StagingBudget(database, (long) options.maxStagedMib << 20);
    packedRecordCount = options.packedRecordCount;
    rateLimiters = LoadRateLimiter.createForShards((long) options.loadRateMib << 20);
  }

  ImportJobs getJobs() {
    return jobs;
  }

  /** Imports a file without competing for a slot, and waits for the commit. */
  @VisibleForTesting
  ImportResult importZoneFile(ZoneTarget target, DnsName domain, InputStream input, Mode mode)
      throws IOException, SQLException, InterruptedException {
    TransferSlots.Slot slot = new TransferSlots("import", 1).createSlot(null);
    return requireNonNull(
        importZoneFile(new Request(target, domain, input, mode, false, slot)).result());
  }

  /** Replaces all records of the zone or, if it throws anything but an unknown outcome, none. */
  Reply importZoneFile(Request request) throws IOException, SQLException, InterruptedException {
    if (request.mode().isDryRun()) {
      return new Reply(0, new Upload(request, request.target(), null).runDryRun());
    }
    try (var registration = uploads.registerUpload(request.target())) {
      registration.awaitAbandonedUploads();
      return runImport(request);
    }
  }

  private Reply runImport(Request request) throws IOException, SQLException, InterruptedException {
    ZoneTarget target = ImportJobs.ensureRequestId(request.target());
    ImportJobStore.Start start = jobs.startJob(target);
    ImportJob job = start.job();
    if (job == null) {
      return new Reply(0, new Upload(request, target, null).replayWithoutJob());
    }
    try (JobLease lease = jobs.createLease(job)) {
      return new Reply(job.id(), new Upload(request, target, lease).runJob(start));
    }
  }

  /** The state of one request, which uploads the file of a job, or a copy of that file. */
  private final class Upload {
    private final Request request;
    private final ZoneTarget target;
    private final DnsName domain;
    private final @Nullable JobLease lease;
    private final CRC32C checksum = new CRC32C();
    private final InputStream input;
    private final ImportReport report;
    // Guarded by this while ranges are loaded.
    private long generation = SwitchGeneration.SAME_GENERATION;

    Upload(Request request, ZoneTarget target, @Nullable JobLease lease) {
      this.request = request;
      this.target = target;
      this.lease = lease;
      domain = request.domain();
      input =
          new CheckedInputStream(
              lease == null ? request.input() : lease.monitorUpload(request.input()), checksum);
      report = new ImportReport(domain, request.mode().importsApex(), request.mode().allowsLossy());
    }

    ImportResult runDryRun() throws IOException, SQLException, InterruptedException {
      ImportResult result = compareWithLiveZone();
      ObjectNode settings = report.getSettings();
      // As the commit of an unsigned file would, this ends the rules of a presigned zone.
      settings.putIfAbsent(Setting.PRESIGNED.toString(), settings.nullNode());
      ZoneTarget restarted = target.withGuard(target.guard().restartTimeout());
      writer
          .submit(new WriteRequest.DryRun(new WriteRequest.UpdateZone(restarted, null, settings)))
          .join();
      return result;
    }

    /** Answers the copy of an import whose job has expired, or that an earlier release saved. */
    ImportResult replayWithoutJob() throws IOException, SQLException, InterruptedException {
      ImportResult result = compareWithLiveZone();
      return result.withVersion(jobs.replayRequest(target, getChecksum()).getVersion());
    }

    private ImportResult compareWithLiveZone()
        throws IOException, SQLException, InterruptedException {
      try (SpillFile spillFile = new SpillFile(space)) {
        RangeLoader.Source source = sortFile(spillFile);
        LiveZoneReader liveZone = LiveZoneReader.open(database, domain, target.zoneId());
        RangeLoader.Counts counts =
            rangeLoader
                .createLoad(
                    source,
                    report,
                    liveZone,
                    new ZoneDifferences(store, null),
                    request.mode().isDryRun() ? createQuota(source) : _ -> {},
                    null)
                .compareNames();
        return ImportResult.create(request.mode().isDryRun(), liveZone.minVersion(), counts, report)
            .withVersion(liveZone.minVersion());
      }
    }

    private RangeLoader.Source sortFile(SpillFile spillFile)
        throws IOException, InterruptedException {
      request.slot().acquire();
      if (request.source() != null) {
        request.source().sortRecords(report, spillFile);
        return new RangeLoader.Source(domain, spillFile, this::checkNotAborted);
      }
      sorter.sortRecords(
          domain,
          input,
          report,
          spillFile,
          () -> target.isAbandoned().getAsBoolean() || (lease != null && lease.isAborted()));
      return new RangeLoader.Source(domain, spillFile, this::checkNotAborted);
    }

    private IntConsumer createQuota(RangeLoader.Source source) {
      return ImportQuota.createCounter(database, target, source.spillFile().getRecordCount());
    }

    private void checkNotAborted() {
      if (lease != null) {
        lease.checkNotAborted();
      }
      RunningUploads.checkNotAbandoned(target);
    }

    private int getChecksum() {
      return (int) checksum.getValue();
    }

    /** Returns null for an asynchronous request, once the job is loaded. */
    @Nullable ImportResult runJob(ImportJobStore.Start start)
        throws IOException, SQLException, InterruptedException {
      JobLease lease = requireNonNull(this.lease);
      CompletableFuture<?> runner = null;
      if (lease.getJob().state() == ImportJob.State.LOADING) {
        try (SpillFile spillFile = new SpillFile(space)) {
          long startNanos = System.nanoTime();
          RangeLoader.Source source = sortFile(spillFile);
          Duration sortTime = Duration.ofNanos(System.nanoTime() - startNanos);
          for (boolean mayRun = start.isCreated();
              runner == null && (mayRun || awaitClaim(lease));
              mayRun = false) {
            try {
              ImportPlan plan = loadFile(lease, source, start.settings(), sortTime);
              boolean needsImage = needsImage(requireNonNull(plan.file()));
              if (!needsImage && !request.isAsync()) {
                return commitJob(lease, plan);
              }
              runner = jobs.startRunner(lease, plan, generation, needsImage);
            } catch (LostJobException | WriteException | CompletionException e) {
              if (!(e instanceof LostJobException) && !isRunByCopy(lease, e)) {
                throw e;
              }
              generation = SwitchGeneration.SAME_GENERATION;
            }
          }
        } catch (IOException | SQLException | InterruptedException | RuntimeException e) {
          lease.leaveJob(e);
          throw e;
        }
      } else {
        ByteStreams.exhaust(input);
      }
      request.slot().release();
      if (runner == null) {
        checkSameFile(lease);
      }
      if (request.isAsync()) {
        return null;
      }
      ImportJob job =
          jobs.awaitCommit(lease, target, runner == null ? new CompletableFuture<>() : runner);
      return parseOutcome(job.outcome(), jobs.replayRequest(target, getChecksum()).getVersion());
    }

    /** Returns whether {@code error} arose because a copy of this request has taken the job. */
    private boolean isRunByCopy(JobLease lease, RuntimeException error) throws SQLException {
      if (!(Throwables.getRootCause(error) instanceof WriteException refusal)
          || refusal.getReason() != WriteException.Reason.CONFLICT) {
        return false;
      }
      ImportJob job = lease.readJob();
      return job.state() == ImportJob.State.COMMITTED
          || (job.runnerId() != 0 && job.runnerId() != lease.getRunnerId());
    }

    /** Returns true once this request is the runner, or false if the job needs no file any more. */
    private boolean awaitClaim(JobLease lease) throws SQLException, InterruptedException {
      while (!store.claimJob(lease.getJob(), lease.getRunnerId())) {
        ImportJob.State state = lease.readJob().state();
        checkNotAborted();
        if (state != ImportJob.State.LOADING) {
          return false;
        }
        request.slot().release();
        Thread.sleep(ImportJobs.POLL_INTERVAL);
      }
      request.slot().acquire();
      return true;
    }

    /** Refuses a copy of the job's request that has another file. */
    private void checkSameFile(JobLease lease) throws SQLException {
      String plan = store.findPlan(lease.getJob()).orElse(null);
      if (plan == null) {
        lease.readJob();
        lease.checkNotAborted();
        jobs.replayRequest(target, getChecksum());
      } else if (ImportPlan.parseJson(plan, ImportPlan.class).computeFileChecksum()
          != getChecksum()) {
        throw ImportJobs.createKeyReuseError(lease.getJob());
      }
    }

    private ImportPlan loadFile(
        JobLease lease, RangeLoader.Source source, ZoneSettings settings, Duration sortTime)
        throws SQLException, InterruptedException {
      long startNanos = System.nanoTime();
      ImportJob job = lease.getJob();
      boolean isPacked = source.spillFile().getRecordCount() >= packedRecordCount;
      if (isPacked || source.spillFile().getRecordCount() > ImportJobs.MAX_SMALL_RRSET_COUNT) {
        stagingBudget.reserveBytes(job, source.spillFile().getDataBytes());
      }
      LiveZoneReader liveZone =
          new LiveZoneReader(database, domain, job.zoneId(), job.startVersion().number(), null);
      ZoneDifferences differences = new ZoneDifferences(store, job);
      LongAdder comparedCount = new LongAdder();
      long fileRecordCount = Math.max(1, source.spillFile().getRecordCount());
      lease.setLoadProgress(() -> (double) comparedCount.sum() / fileRecordCount);
      ImportReport loadReport = report.copy();
      RangeLoader.Load load =
          rangeLoader.createLoad(
              source,
              loadReport,
              liveZone,
              differences,
              createQuota(source).andThen(comparedCount::add),
              createTarget(job, isPacked, differences));
      RangeLoader.Counts counts = load.compareNames();
      loadReport.checkNotifyTargets(settings);
      if (differences.hasDifference()) {
        loadReport.checkSignedSerial(settings);
      }
      if (counts.rrsets().needsConfirmation() && !request.mode().allowsMassDeletion()) {
        throw createMassDeletionError(domain, counts.rrsets());
      }
      if (differences.hasDifference() || changesSettings(settings, loadReport.getSettings())) {
        var _ = getGeneration(isPacked);
        load.loadRemainingNames();
      }
      long rrsetCount = counts.rrsets().countImported();
      List<NameKey> names =
          rrsetCount > ImportJobs.MAX_SMALL_RRSET_COUNT ? differences.listNames() : null;
      LOG.atInfo()
          .addKeyValue("domain", domain)
          .addKeyValue("import_id", job.id())
          .addKeyValue("record_count", counts.recordCount())
          .addKeyValue("is_stored", generation != SwitchGeneration.SAME_GENERATION)
          .addKeyValue("spill_bytes", source.spillFile().getByteCount())
          .addKeyValue("sort_ms", sortTime.toMillis())
          .addKeyValue("load_ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
          .log("Loaded a zone file");
      return new ImportPlan(
          ImportPlan.Conditions.from(target),
          new ImportPlan.LoadedFile(
              getChecksum(),
              rrsetCount,
              loadReport.createCommitPatch(),
              names == null ? null : names.stream().map(name -> name.bytes().toHex()).toList(),
              ImportPlan.LoadedFile.encodeRRsets(differences.listRRsets()),
              ImportResult.create(false, job.startVersion().number(), counts, loadReport)),
          null);
    }

    private RangeLoader.Target createTarget(
        ImportJob job, boolean isPacked, ZoneDifferences differences) {
      return new RangeLoader.Target() {
        @Override
        public GenerationLoader createLoader() throws SQLException {
          GenerationLoader loader =
              GenerationLoader.openGeneration(database, job.zoneId(), getGeneration(isPacked));
          if (isPacked) {
            loader.setRateLimiter(rateLimiters.getUnchecked(database.getShard(domain).getIndex()));
          }
          return loader;
        }

        @Override
        public void sealNames(Bytes key) throws SQLException {
          if (isPacked && jobs.stagesImages() && differences.isOverflowed()) {
            store.sealNames(job, getGeneration(isPacked), key);
          }
        }
      };
    }

    /** Creates the job's generation at the first call. */
    private synchronized long getGeneration(boolean isPacked) throws SQLException {
      JobLease lease = requireNonNull(this.lease);
      if (generation == SwitchGeneration.SAME_GENERATION) {
        generation =
            store
                .createGeneration(lease.getJob(), lease.getRunnerId(), isPacked)
                .orElseThrow(LostJobException::new);
      }
      return generation;
    }

    private boolean needsImage(ImportPlan.LoadedFile file) {
      return jobs.stagesImages()
          && generation != SwitchGeneration.SAME_GENERATION
          && file.rrsetCount() > ImportJobs.MAX_SMALL_RRSET_COUNT
          && file.differingNames() == null;
    }

    /** Commits without storing the plan, which would only delay the reply. */
    private ImportResult commitJob(JobLease lease, ImportPlan plan)
        throws SQLException, InterruptedException {
      JobRunner runner = jobs.createRunner(lease, plan, generation, target);
      if (requireNonNull(plan.file()).rrsetCount() > ImportJobs.MAX_SMALL_RRSET_COUNT) {
        runner.mergeEdits();
      }
      JobRunner.Commit commit = runner.commitJob(this::releaseSlotUnlessPrompt);
      String outcome = commit.outcome() != null ? commit.outcome() : lease.readJob().outcome();
      return parseOutcome(outcome, commit.write().getVersion());
    }

    private void releaseSlotUnlessPrompt(CompletableFuture<?> write) {
      if (!write
          .handle((_, _) -> true)
          .completeOnTimeout(false, MAX_COMMIT_WAIT_IN_SLOT.toMillis(), TimeUnit.MILLISECONDS)
          .join()) {
        request.slot().release();
      }
    }
  }

  private static ImportResult parseOutcome(@Nullable String outcome, long version) {
    return ImportPlan.parseJson(requireNonNull(outcome), ImportResult.class).withVersion(version);
  }

  /** The serial does not count, because no rollback can undo it. */
  private static boolean changesSettings(ZoneSettings settings, ObjectNode patch) {
    patch.remove(Setting.SOA_SERIAL.toString());
    return !settings
        .applyPatch(patch)
        .toEffectiveJson()
        .toString()
        .equals(settings.toEffectiveJson().toString());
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
    jobs.close();
  }
}
