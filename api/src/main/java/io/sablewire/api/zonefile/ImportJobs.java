package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.ArrivalClock;
import io.sablewire.api.write.JobCommit;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.JobLease.LostJobException;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.write.RequestId;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and joins the jobs of imports and large rollbacks, runs the loaded ones, and adopts those
 * of stopped nodes. Thread-safe. See journal/import-jobs.md.
 */
public final class ImportJobs implements GenerationStager, AutoCloseable {
  /** A builder writes a generation of up to this many RRsets in one batch, without an image. */
  static final int MAX_SMALL_RRSET_COUNT = BuildLimits.DEFAULT.maxFullRows();

  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(ImportJobs.class);
  private static final SecureRandom RUNNER_IDS = new SecureRandom();
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  /** A loaded job fails if the database or the write path stays unavailable for this long. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  /** {@code write} is null if the job {@code jobId} goes on in the background. */
  public record RollbackReply(long jobId, @Nullable WriteResult write) {}

  private final ImportJobStore store;
  private final ZoneWriter writer;
  private final Function<Bytes, CredentialCheck> tokenChecks;
  private final Duration builderTimeout;
  private final Duration backlogTimeout;
  private final Set<Thread> runners = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** {@code tokenChecks} returns the check of an account token with a hash. */
  ImportJobs(
      ZoneDatabase database,
      ZoneWriter writer,
      Function<Bytes, CredentialCheck> tokenChecks,
      ImportOptions options) {
    store = new ImportJobStore(database);
    this.writer = writer;
    this.tokenChecks = tokenChecks;
    builderTimeout = options.stagingTimeout;
    backlogTimeout = options.backlogTimeout;
  }

  ImportJobStore getStore() {
    return store;
  }

  boolean stagesImages() {
    return builderTimeout.isPositive();
  }

  /** Gives a request without an idempotency key an id, so that its commit can be repeated. */
  static ZoneTarget ensureRequestId(ZoneTarget target) {
    return target.guard().requestId() != null
        ? target
        : restartTimeout(target, RetryGuard.generateRequestId());
  }

  static ZoneTarget restartTimeout(ZoneTarget target, RequestId requestId) {
    RetryGuard guard = target.guard();
    return target.withGuard(
        new RetryGuard(
            requestId,
            guard.deadlineEpochMillis(),
            ArrivalClock.getShared().getArrivalNanos(),
            guard.credential()));
  }

  /**
   * Creates or joins the job of {@code target}, which has a request id. The result has no job only
   * for the copy of a request that was saved without one.
   */
  ImportJobStore.Start startJob(ZoneTarget target) throws SQLException {
    RequestId requestId = requireNonNull(target.guard().requestId());
    ImportJobStore.Start start =
        store
            .startJob(target.zoneId(), requestId, target.ifMatchVersion())
            .filter(found -> found.isSaved() || !found.isZoneDeleted())
            .orElseThrow(() -> ZoneAccess.createNotFoundError(target.zoneId()));
    ImportJob job = start.job();
    if (start.isSaved() || start.isCreated()) {
      return start;
    }
    if (job == null || !job.requestId().id().equals(requestId.id())) {
      target.checkIfMatch(start.zoneVersion(), start.domainVersion());
      if (job == null) {
        // The job that prevented the insertion was cancelled or failed before it could be read.
        return startJob(target);
      }
      throw JobCommit.createBusyError(target.zoneId(), job.id());
    }
    if (job.requestId().fingerprint() != requestId.fingerprint()) {
      throw createKeyReuseError(job);
    }
    return start;
  }

  static ApiException createKeyReuseError(ImportJob job) {
    return new ApiException(
        422,
        "The Idempotency-Key belongs to a different request, which is in progress as import id=%d"
            .formatted(job.id()));
  }

  JobLease createLease(ImportJob job) {
    return new JobLease(store, job, createRunnerId());
  }

  private static long createRunnerId() {
    return RUNNER_IDS.nextLong(1, Long.MAX_VALUE);
  }

  /** Creates a runner whose commit is dropped if the client of {@code request} disconnects. */
  JobRunner createRunner(JobLease lease, ImportPlan plan, long generation, ZoneTarget request) {
    return new JobRunner(store, writer, lease, plan, generation, request, backlogTimeout);
  }

  /**
   * Makes the job durable, and runs it in the background. The result completes when this node has
   * stopped running it, for whatever reason.
   *
   * @throws LostJobException if the job has ended or has another runner
   */
  CompletableFuture<?> startRunner(
      JobLease request, ImportPlan plan, long generation, boolean needsImage) throws SQLException {
    long runnerId = request.getRunnerId();
    if (!store.markLoaded(
        request.getJob(), runnerId, generation, needsImage, ImportPlan.formatJson(plan))) {
      throw new LostJobException();
    }
    return startThread(
        new JobLease(store, request.getJob(), runnerId), plan, generation, needsImage);
  }

  private CompletableFuture<?> startThread(
      JobLease lease, ImportPlan plan, long generation, boolean needsImage) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    Thread thread =
        Thread.ofVirtual()
            .name("import-runner")
            .unstarted(
                () -> {
                  try (lease) {
                    runLoadedJob(lease, plan, generation, needsImage);
                  } catch (InterruptedException _) {
                    // This node stops, and another one adopts the job.
                  } catch (ApiException _) {
                    // The job had ended, and its row has the reason.
                  } finally {
                    runners.remove(Thread.currentThread());
                    end.complete(true);
                  }
                });
    runners.add(thread);
    thread.start();
    return end;
  }

  private void runLoadedJob(JobLease lease, ImportPlan plan, long generation, boolean needsImage)
      throws InterruptedException {
    if (plan.file() == null && plan.rollback() == null) {
      lease.leaveJob(new ApiException(503, "The API node stopped during the revert; repeat it"));
      return;
    }
    JobRunner runner =
        createRunner(
            lease, plan, generation, plan.conditions().createTarget(lease.getJob(), tokenChecks));
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));
    Stopwatch outage = Stopwatch.createUnstarted();
    while (!isClosed) {
      try {
        if (needsImage) {
          runner.awaitImage(builderTimeout);
          outage.reset();
          needsImage = false;
        }
        runner.mergeEdits();
        long version = runner.commitJob(_ -> {}).write().getVersion();
        LOG.atInfo()
            .addKeyValue("domain", lease.getJob().domain())
            .addKeyValue("import_id", lease.getJob().id())
            .addKeyValue("version", version)
            .addKeyValue("is_staged", lease.getJob().isStaged())
            .log("Committed an import job");
        return;
      } catch (SQLException | RuntimeException e) {
        if (isClosed) {
          return;
        }
        if (!outage.isRunning()) {
          outage.start();
        }
        if (!isTransient(e)
            || runner.isPastDeadline()
            || outage.elapsed().compareTo(OUTAGE_TIMEOUT) > 0) {
          lease.leaveJob(
              e instanceof LostJobException
                  ? new ApiException(
                      409, "The import's records have expired; upload the file again")
                  : e);
          return;
        }
        LOG.warn("Retrying import_id={}: {}", lease.getJob().id(), e.toString());
        backoff.sleep();
      }
    }
  }

  private static boolean isTransient(Exception error) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof WriteException refusal) {
        return refusal.getReason() == WriteException.Reason.UNAVAILABLE
            || refusal.getReason() == WriteException.Reason.OUTCOME_UNKNOWN
            || refusal.getReason() == WriteException.Reason.OVERLOADED;
      }
    }
    return error instanceof SQLException sql && SqlErrors.isTransient(sql);
  }

  /** Waits until the loaded job is committed, or throws its error. Ends with the client. */
  ImportJob awaitCommit(JobLease lease, ZoneTarget target, CompletableFuture<?> runner)
      throws InterruptedException {
    lease.close();
    Semaphore runnerEnd = new Semaphore(0);
    var _ = runner.thenRun(runnerEnd::release);
    Stopwatch outage = Stopwatch.createStarted();
    while (true) {
      var _ = runnerEnd.tryAcquire(2 * POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      try {
        if (!lease.readJob().isOpen()) {
          lease.checkNotAborted();
          return lease.getJob();
        }
        outage.reset().start();
      } catch (SQLException e) {
        LOG.warn("Cannot read import_id={}: {}", lease.getJob().id(), e.toString());
      }
      if (isClosed || target.isAbandoned().getAsBoolean() || outage.elapsed().toMinutes() >= 1) {
        throw new ApiException(
            503,
            "The import goes on without this request; GET /v1/zones/%d/imports/%d tells its outcome"
                .formatted(target.zoneId(), lease.getJob().id()));
      }
    }
  }

  /**
   * Returns the saved write of the request. This also compares {@code fileChecksum}, and waits for
   * the change log to acknowledge the change.
   */
  WriteResult replayRequest(ZoneTarget target, int fileChecksum) {
    RequestId requestId = requireNonNull(target.guard().requestId()).withFileChecksum(fileChecksum);
    return writer
        .submit(
            new WriteRequest.SwitchGeneration(
                restartTimeout(target, requestId),
                WriteRequest.SwitchGeneration.SAME_GENERATION,
                0,
                JsonNodeFactory.instance.objectNode(),
                JobCommit.REPLAY))
        .join();
  }

  /**
   * Rolls back a zone that the client may change. A large point is staged first, by a job, for
   * which an {@code isAsync} request does not wait.
   */
  public RollbackReply rollBackZone(WriteRequest.RollBack request, boolean isAsync)
      throws SQLException, InterruptedException {
    Optional<Long> generation =
        stagesImages()
            ? store.findLargePoint(
                request.target().zoneId(), request.version(), MAX_SMALL_RRSET_COUNT)
            : Optional.empty();
    if (generation.isEmpty()) {
      return new RollbackReply(0, writer.submit(request).join());
    }
    ZoneTarget target = ensureRequestId(request.target());
    ImportJobStore.Start start = startJob(target);
    if (!start.isSaved()) {
      try (JobLease lease = createLease(requireNonNull(start.job()))) {
        CompletableFuture<?> runner = new CompletableFuture<>();
        try {
          ImportPlan plan =
              new ImportPlan(
                  ImportPlan.Conditions.from(target),
                  null,
                  new ImportPlan.Rollback(request.version(), request.skipsRecordIds()));
          runner = startRunner(lease, plan, generation.get(), true);
        } catch (LostJobException _) {
          // A copy of this request runs the job.
        }
        if (isAsync) {
          return new RollbackReply(lease.getJob().id(), null);
        }
        awaitCommit(lease, target, runner);
      }
    }
    return new RollbackReply(0, replayRequest(target, 0));
  }

  /** Unlike other jobs, this one ends with its request, which alone can commit it. */
  @Override
  public long stageAndCommit(
      ZoneTarget request, long generation, long rrsetCount, Committer committer)
      throws SQLException, InterruptedException {
    if (!stagesImages() || rrsetCount <= MAX_SMALL_RRSET_COUNT) {
      return committer.commitGeneration(null);
    }
    ZoneTarget target = ensureRequestId(request);
    ImportJobStore.Start start = startJob(target);
    if (start.isSaved()) {
      return committer.commitGeneration(null);
    }
    ImportJob job = requireNonNull(start.job());
    ImportPlan plan = new ImportPlan(ImportPlan.Conditions.from(target), null, null);
    try (JobLease lease = createLease(job)) {
      try {
        long runnerId = lease.getRunnerId();
        if (store.markLoaded(job, runnerId, generation, true, ImportPlan.formatJson(plan))) {
          createRunner(lease, plan, generation, target).awaitImage(builderTimeout);
          return committer.commitGeneration(
              new JobCommit(job.id(), runnerId, null, null, _ -> null));
        }
        awaitCopy(lease, target);
      } catch (LostJobException e) {
        ApiException error = new ApiException(503, "The revert has stalled; repeat it");
        lease.leaveJob(error);
        throw error;
      } catch (SQLException | InterruptedException | RuntimeException e) {
        lease.leaveJob(e);
        throw e;
      }
    }
    return stageAndCommit(request, generation, rrsetCount, committer);
  }

  /** Returns once the job that a copy of the request runs has been committed or has failed. */
  private static void awaitCopy(JobLease lease, ZoneTarget target)
      throws SQLException, InterruptedException {
    while (lease.readJob().isOpen()) {
      if (target.isAbandoned().getAsBoolean()) {
        throw new ApiException(503, "The client disconnected during the revert");
      }
      Thread.sleep(POLL_INTERVAL);
    }
    if (lease.getJob().state() == ImportJob.State.CANCELLED) {
      lease.checkNotAborted();
    }
  }

  /** Maintains the jobs of {@code shard} until the thread is interrupted. */
  void runMaintenance(Shard shard) throws InterruptedException {
    while (true) {
      Thread.sleep(MAINTENANCE_INTERVAL);
      try {
        adoptJobs(shard);
      } catch (SQLException e) {
        LOG.warn("Cannot maintain import jobs of shard={}: {}", shard.getIndex(), e.toString());
      }
    }
  }

  void adoptJobs(Shard shard) throws SQLException {
    long runnerId = createRunnerId();
    for (ImportJobStore.AdoptedJob adopted : store.maintainJobs(shard, runnerId)) {
      ImportJob job = adopted.job();
      LOG.info("Adopted import_id={} of domain={}", job.id(), job.domain());
      var _ =
          startThread(
              new JobLease(store, job, runnerId),
              ImportPlan.parseJson(adopted.plan(), ImportPlan.class),
              job.generation(),
              job.needsImage());
    }
  }

  /** Stops this node's runners, and leaves their jobs to other nodes. */
  @Override
  public void close() {
    isClosed = true;
    runners.forEach(Thread::interrupt);
  }
}
