package io.sablewire.builder.staging;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.sablewire.builder.BuildScheduler;
import io.sablewire.builder.TransientErrors;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.ChangedNameCache;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneScan;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneStager;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.ImageAvailability;
import io.sablewire.store.ImageUploader;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.StagingStore;
import io.sablewire.zonedb.job.StagingStore.StagingJob;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ZoneStager} for the owned zones that have open work or an import job, and queues
 * its steps. Accounts share one pool page by page, so a small zone passes a giant.
 */
public final class StagingScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(StagingScheduler.class);
  private static final int CONCURRENT_ZONES = 16;

  /** They have a low priority, and mostly wait for the database. */
  private static final int SCAN_THREADS =
      Math.clamp(
          Math.min(
              2L * Runtime.getRuntime().availableProcessors(),
              Runtime.getRuntime().maxMemory() >> 27),
          1,
          8);

  /** Further zones stay listed in the store until there is room. */
  private static final int MAX_ZONES = 20_000;

  private static final int FAILURES_BEFORE_FLAG = 3;
  private static final Duration UPLOAD_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration SEAL_INTERVAL = Duration.ofMillis(100);
  private static final Duration AVAILABILITY_INTERVAL = Duration.ofMillis(20);

  private final ZoneDatabase database;
  private final StoreClient store;
  private final BuildScheduler scheduler;
  private final Duration distributionTimeout;
  private final StagingStore jobs;
  private final ZoneStager stager;
  private final ChangedNameCache changedNames;
  private final ExecutorService scanPool;
  private final FairExecutor pageReaders;
  private final SnapshotSource snapshots =
      new SnapshotSource("scan", SCAN_THREADS + CONCURRENT_ZONES, Duration.ofSeconds(30));
  private final Map<Long, ZoneWork> workByZoneId = new ConcurrentHashMap<>();
  private final StagerQueue queue = new StagerQueue(CONCURRENT_ZONES);

  public StagingScheduler(
      ZoneDatabase database,
      StoreClient store,
      ImageUploader uploader,
      BuildScheduler scheduler,
      BuildLimits limits,
      ChangedNameCache changedNames,
      Duration distributionTimeout,
      LongSupplier imageIds) {
    this.database = database;
    this.store = store;
    this.scheduler = scheduler;
    this.changedNames = changedNames;
    this.distributionTimeout = distributionTimeout;
    jobs = new StagingStore(database);
    stager = new ZoneStager(limits, store, () -> new UploadSink(uploader), imageIds);
    scanPool =
        Executors.newFixedThreadPool(
            SCAN_THREADS,
            task ->
                Thread.ofPlatform()
                    .name("zone-scan")
                    .daemon()
                    .unstarted(
                        () -> {
                          ThreadPriority.lowerCurrentThread();
                          task.run();
                        }));
    pageReaders = new FairExecutor(scanPool);
  }

  public void startThreads(Node node) {
    node.closeOnShutdown(scanPool::shutdownNow);
    for (int i = 1; i <= CONCURRENT_ZONES; i++) {
      node.startThread("stager-" + i, this::runWork);
    }
    database.addShardListener(
        shard ->
            node.startThread(
                "import-jobs-" + shard.getIndex(), new JobPoller(shard, jobs, scheduler, this)));
  }

  /** Schedules the zones of {@code state} that have open work. Does not block. */
  public void scheduleZones(DomainState state) {
    for (ZoneState zone : state.zones()) {
      if (zone.hasOpenWork()) {
        var _ = scheduleZone(state.domain(), zone.zoneId());
      }
    }
  }

  /** Schedules the owned zones whose live image no node has any more. */
  public void scheduleLostImages() {
    for (ImagePointer pointer : store.listLostImages()) {
      if (scheduler.isOwned(pointer.domain())) {
        var _ = scheduleZone(pointer.domain(), pointer.zoneId());
      }
    }
  }

  /** Returns the rows that the running scans have read. */
  public long countScannedRows() {
    return workByZoneId.values().stream().mapToLong(work -> work.scannedRowCount).sum();
  }

  /** Returns null if too many zones are scheduled. */
  @Nullable ZoneWork scheduleZone(DnsName domain, long zoneId) {
    if (workByZoneId.size() >= MAX_ZONES) {
      return workByZoneId.get(zoneId);
    }
    ZoneWork added = new ZoneWork(domain, zoneId);
    ZoneWork existing = workByZoneId.putIfAbsent(zoneId, added);
    if (existing != null) {
      return existing;
    }
    queue.add(added);
    return added;
  }

  private void runWork() throws InterruptedException {
    ThreadPriority.lowerCurrentThread();
    while (true) {
      StagerQueue.Turn turn = queue.takeTurn();
      ZoneWork work = turn.work();
      Optional<Duration> delay = scheduler.isOwned(work.domain) ? tryStep(work) : Optional.empty();
      queue.endTurn(turn);
      if (delay.isPresent()) {
        work.startAtNanos = System.nanoTime() + delay.get().toNanos();
        queue.add(work);
      } else {
        workByZoneId.remove(work.zoneId);
      }
    }
  }

  /** Returns the delay before the zone's next step, or nothing if it needs none. */
  private Optional<Duration> tryStep(ZoneWork work) throws InterruptedException {
    if (work.account == null) {
      work.account = findAccount(work);
      return Optional.of(Duration.ZERO);
    }
    try {
      return takeStep(work);
    } catch (CancellationException e) {
      return Optional.empty();
    } catch (ExecutionException | SQLException | RuntimeException e) {
      String cause = logRetry(work, e);
      boolean isTransient = e instanceof SQLException || TransientErrors.isTransient(e);
      if (!isTransient && work.failureCount + 1 >= FAILURES_BEFORE_FLAG) {
        scheduler.addScanFailure(work.domain, Ascii.truncate(cause, 500, "..."));
      }
      return Optional.of(work.recordFailure());
    }
  }

  /** Returns the message of the root cause of {@code failure}. */
  private static String logRetry(ZoneWork work, Exception failure) {
    String cause = String.valueOf(Throwables.getRootCause(failure).getMessage());
    LOG.atWarn()
        .addKeyValue("domain", work.domain)
        .addKeyValue("zone_id", work.zoneId)
        .log("Cannot stage the zone; retrying: {}", cause);
    return cause;
  }

  /** The account only orders the work, so a failed query does not delay it. */
  private String findAccount(ZoneWork work) {
    try {
      return jobs.findAccount(work.zoneId).orElse("");
    } catch (SQLException e) {
      return "";
    }
  }

  private Optional<Duration> takeStep(ZoneWork work)
      throws ExecutionException, InterruptedException, SQLException {
    StoreReader.Result read =
        store.read(StoreReader.Query.ofDomains(store.getReadPosition(), List.of(work.domain)));
    DomainState state = read.states().getFirst();
    ZoneState zone = state.getZone(work.zoneId);
    StagedImage staging = zone.staging();
    if (staging != null) {
      DistributionWait wait = work.getDistribution(staging.id(), read.position());
      ImageAvailability availability =
          store.getAvailability(zone.listPointers(work.domain).getLast(), wait.position);
      boolean isCheckDue = wait.tryStartCheck(System.nanoTime());
      if (availability.isLost() || (isCheckDue && !isImageNeeded(work, staging))) {
        return submitStep(work, new ZoneStep.Discard(work.zoneId, staging.id()));
      }
      if (isCheckDue
          && wait.tryStartReadAhead(staging.writtenVersion(), state.version().number())
          && !readChangedNames(work, staging)) {
        wait.stopReadAhead();
      }
      int knownCount = store.awaitPosition(0, Duration.ZERO).join().totalCount();
      if (!wait.isOver(availability, knownCount, distributionTimeout, System.nanoTime())) {
        if (wait.isStalled(
            availability, staging.file().sizeBytes(), distributionTimeout, System.nanoTime())) {
          return discardStalledImage(work, staging, availability);
        }
        work.recordSuccess();
        return Optional.of(AVAILABILITY_INTERVAL);
      }
    }
    StagingJob job = findJob(work).orElse(null);
    boolean isJobStaged =
        job != null && staging != null && staging.generation() == job.generation();
    if (job != null && isJobStaged && !job.isStaged()) {
      var _ = jobs.markStaged(job);
    }
    long startNanos = System.nanoTime();
    work.scannedRowCount = 0;
    work.recordJobPoll();
    boolean stagesJob = job != null && !zone.isHeld();
    ZoneStager.Task task =
        new ZoneStager.Task(
            state,
            read.position(),
            work.zoneId,
            job == null
                ? null
                : new ZoneStager.PendingImport(
                    job.generation(),
                    job.startVersion(),
                    from -> awaitSealedKey(work, job, from),
                    () -> findSameJob(work, job).isPresent()),
            (work.isReconcileIgnored && zone.isDelayed()) || isImageLost(zone),
            rowCount -> {
              work.recordScannedRows(rowCount);
              return scheduler.isOwned(work.domain) && (!stagesJob || work.isJobListed());
            });
    ZoneStep step;
    try {
      step = stager.planStep(task, createContext(work)).orElse(null);
    } catch (UploadSink.UploadException e) {
      if (job == null || !stagesJob) {
        throw e;
      }
      if (work.recordFailedUpload(job.id(), distributionTimeout)) {
        // A commit would hold the zone indefinitely.
        jobs.failJob(job, "No edge node could store the zone's image");
        throw e;
      }
      // Not counted by recordFailure, which would end the job's heartbeats and let it commit.
      logRetry(work, e);
      return Optional.of(UPLOAD_RETRY_DELAY);
    }
    if (step instanceof ZoneStep.Announce announce) {
      LOG.atInfo()
          .addKeyValue("domain", work.domain)
          .addKeyValue("name_count", announce.image().nameCount())
          .addKeyValue("size_bytes", announce.image().file().sizeBytes())
          .addKeyValue("compile_ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
          .log("Compiled an image");
    }
    if (step != null) {
      return submitStep(work, step);
    }
    if (zone.isDelayed() && work.zoneId != state.retainedZoneId()) {
      // A fork makes every scan invalid, and only a build flags it.
      scheduler.addOpenWork(work.domain);
    }
    boolean isDue = work.scannedRowCount > 0 || (job != null && !isJobStaged);
    return isDue ? Optional.of(work.recordFailure()) : Optional.empty();
  }

  /** A commit without the image would hold the zone, so its job fails. Other work starts again. */
  private Optional<Duration> discardStalledImage(
      ZoneWork work, StagedImage staging, ImageAvailability availability)
      throws ExecutionException, InterruptedException, SQLException {
    String reason =
        "Only %d of %d edge nodes could fetch the zone's image of size_bytes=%d"
            .formatted(
                availability.completeCount(),
                availability.servingCount(),
                staging.file().sizeBytes());
    LOG.atError().addKeyValue("domain", work.domain).log("Discarding an image: {}", reason);
    StagingJob job = findJob(work).orElse(null);
    if (job != null && job.generation() == staging.generation()) {
      jobs.failJob(job, reason);
    }
    return submitStep(work, new ZoneStep.Discard(work.zoneId, staging.id()));
  }

  /** Returns whether a later call may succeed. The switch reads whatever this has not. */
  private boolean readChangedNames(ZoneWork work, StagedImage staging) {
    try (ZoneSnapshot snapshot = snapshots.openOnPrimary(database.getShard(work.domain))) {
      return changedNames.readAhead(snapshot, work.domain, work.zoneId, staging);
    } catch (SnapshotException e) {
      LOG.debug("Cannot read the changes of domain={} ahead of its switch", work.domain, e);
      return true;
    }
  }

  /** Reads the job before the zone, so that its commit is not missed. */
  private boolean isImageNeeded(ZoneWork work, StagedImage staging) {
    if (findJob(work).filter(job -> job.generation() == staging.generation()).isPresent()) {
      return true;
    }
    try (ZoneSnapshot snapshot = snapshots.openOnPrimary(database.getShard(work.domain))) {
      return snapshot
          .readDomain(work.domain)
          .findZone(work.zoneId)
          .filter(staging::isImageOf)
          .isPresent();
    }
  }

  /** Ends when the job does, or when its loader sends no heartbeats. */
  private Optional<Bytes> awaitSealedKey(ZoneWork work, StagingJob job, Bytes from) {
    while (scheduler.isOwned(work.domain)) {
      Optional<Bytes> key = findSameJob(work, job).map(StagingJob::sealedKey);
      if (key.isEmpty() || key.get().compareTo(from) > 0) {
        return key;
      }
      LockSupport.parkNanos(SEAL_INTERVAL.toNanos());
      if (Thread.currentThread().isInterrupted()) {
        break;
      }
    }
    return Optional.empty();
  }

  /** A loading job gets another generation when another request takes it over. */
  private Optional<StagingJob> findSameJob(ZoneWork work, StagingJob job) {
    return findJob(work)
        .filter(open -> open.id() == job.id() && open.generation() == job.generation());
  }

  private Optional<StagingJob> findJob(ZoneWork work) {
    try {
      return jobs.listJobs(database.getShard(work.domain)).stream()
          .filter(job -> job.zoneId() == work.zoneId)
          .findAny();
    } catch (SQLException e) {
      throw new SnapshotException(e);
    }
  }

  private boolean isImageLost(ZoneState zone) {
    return zone.image() != null
        && store.listLostImages().stream().anyMatch(lost -> lost.imageId() == zone.image().id());
  }

  /** After a failure the scan reads the primary, because a standby may be of another history. */
  private ZoneScan.Context createContext(ZoneWork work) {
    boolean readsPrimary = work.failureCount > 0;
    return new ZoneScan.Context(
        () -> snapshots.openOnPrimary(database.getShard(work.domain)),
        () ->
            readsPrimary
                ? snapshots.openOnPrimary(database.getShard(work.domain))
                : snapshots.openPreferringStandby(database.getShard(work.domain)),
        pageReaders.forAccount(Objects.requireNonNullElse(work.account, "")),
        SCAN_THREADS + 1);
  }

  private Optional<Duration> submitStep(ZoneWork work, ZoneStep step)
      throws ExecutionException, InterruptedException {
    DomainState state = scheduler.addStep(work.domain, step).get();
    work.isReconcileIgnored = ZoneStager.isReconcileIgnored(step, state);
    boolean isIgnored =
        step instanceof ZoneStep.Announce && state.getZone(work.zoneId).staging() == null;
    if (isIgnored || state.failure() != null) {
      return Optional.of(work.recordFailure());
    }
    work.recordSuccess();
    return Optional.of(Duration.ZERO);
  }
}
