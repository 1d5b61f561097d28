package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.SetMultimap;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.JobCommit;
import io.sablewire.api.write.KeptEdits;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.JobLease.LostJobException;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.job.EditMerger;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes one job from its complete generation to its commit: waits for the image, merges the edits
 * in rounds, and submits the write. Not thread-safe.
 */
final class JobRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the wait for a builder that sends heartbeats but never finishes. */
  private static final Duration MAX_STAGING_TIME = Duration.ofHours(2);

  /** Ends the retries of a commit before its deadline of 15 s does. */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(13);

  /** After a round of at most this many names, the next one holds the lock only briefly. */
  private static final int SMALL_ROUND_NAME_COUNT = 200;

  /** Each attempt follows rounds that have stopped shrinking. */
  private static final int MAX_LAST_ROUND_ATTEMPTS = 5;

  /** The saved write, and the job's outcome unless another attempt or runner has saved it. */
  record Commit(WriteResult write, @Nullable String outcome) {}

  private final ImportJobStore store;
  private final ZoneWriter writer;
  private final JobLease lease;
  private final ImportPlan plan;
  private final long generation;
  private final ZoneTarget request;
  private final Duration backlogTimeout;
  private final KeptEdits edits;
  private volatile @Nullable String outcome;

  /** {@code generation} is 0 for an import that changes no record. */
  JobRunner(
      ImportJobStore store,
      ZoneWriter writer,
      JobLease lease,
      ImportPlan plan,
      long generation,
      ZoneTarget request,
      Duration backlogTimeout) {
    this.store = store;
    this.writer = writer;
    this.lease = lease;
    this.plan = plan;
    this.generation = generation;
    this.request = request;
    this.backlogTimeout = backlogTimeout;
    edits = new KeptEdits(lease.getJob().startVersion());
  }

  /**
   * Returns when the image is staged, when no builder has reported for {@code builderTimeout}, or
   * when the commit will be refused. A builder reaches any committed version without an image.
   */
  void awaitImage(Duration builderTimeout) throws SQLException, InterruptedException {
    Stopwatch staging = Stopwatch.createStarted();
    Stopwatch sinceRound = Stopwatch.createStarted();
    while (true) {
      ImportJob job = lease.readJob();
      if (!job.isOpen() || job.runnerId() != lease.getRunnerId()) {
        throw new LostJobException();
      }
      // Only a revert's runner has a client. Its job would block the zone's other imports.
      if (request.isAbandoned().getAsBoolean()) {
        throw new ApiException(503, "The client disconnected during the revert");
      }
      Long ifMatchVersion = request.ifMatchVersion();
      if (job.isStaged()
          || job.builderSilence().compareTo(builderTimeout) >= 0
          || staging.elapsed().compareTo(MAX_STAGING_TIME) > 0
          || (ifMatchVersion != null && job.zoneVersion() > ifMatchVersion)
          || isPastDeadline()
          || isCredentialRefused()) {
        return;
      }
      if (sinceRound.elapsed().compareTo(ROUND_INTERVAL) >= 0) {
        sinceRound.reset().start();
        // A round is cut short, so that a growing backlog cannot delay the checks above.
        mergeRound(_ -> sinceRound.elapsed().compareTo(ROUND_INTERVAL) < 0);
      } else {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private boolean isCredentialRefused() {
    CredentialCheck.State state = request.guard().credential().getState();
    return state != CredentialCheck.State.VALID && state != CredentialCheck.State.UNKNOWN;
  }

  boolean isPastDeadline() {
    return System.currentTimeMillis() >= request.guard().deadlineEpochMillis();
  }

  /**
   * Runs rounds without the domain's lock, until one is small or no smaller than the last.
   *
   * @throws WriteException if the backlog of edits has not shrunk within {@code backlogTimeout}
   */
  void mergeEdits() throws SQLException {
    BacklogCheck check = new BacklogCheck();
    long previousCount = Long.MAX_VALUE;
    for (long count = mergeRound(check);
        count > SMALL_ROUND_NAME_COUNT && count < previousCount * 0.9;
        count = mergeRound(check)) {
      previousCount = count;
    }
  }

  /** Bounds the rounds: each is longer than the last while edits arrive faster than they merge. */
  private final class BacklogCheck implements LongPredicate {
    private final Stopwatch sinceComparison = Stopwatch.createUnstarted();
    private long comparedBacklog;

    @Override
    public boolean test(long backlog) {
      boolean isDue = sinceComparison.elapsed().compareTo(backlogTimeout) >= 0;
      if (isDue && comparedBacklog > 0 && backlog >= comparedBacklog) {
        throw JobCommit.createPendingEditsError(lease.getJob().domain());
      }
      if (isDue || backlog == 0 || comparedBacklog == 0) {
        comparedBacklog = backlog;
        sinceComparison.reset().start();
      }
      return true;
    }
  }

  /**
   * Merges the edits up to the domain's current version, and returns the number of their names.
   *
   * @param continuesRound gets the backlog, in versions, after each page
   */
  private long mergeRound(LongPredicate continuesRound) throws SQLException {
    if (plan.file() == null) {
      return 0;
    }
    ImportJob job = lease.getJob();
    EditMerger merger = new EditMerger(store, job, lease.getRunnerId(), generation);
    long nameCount = 0;
    long targetVersion = Long.MAX_VALUE;
    while (edits.getVersion().number() < targetVersion) {
      long fromVersion = edits.getVersion().number();
      EditPage page = store.readEdits(job, edits.getVersion(), targetVersion);
      KeptEdits.checkPage(page);
      targetVersion = page.getTargetVersion();
      SetMultimap<NameKey, Integer> rrsets = edits.listRoundRRsets(page, false);
      List<NameKey> invalidNames = List.of();
      if (generation != 0 && page.getVersion().number() > fromVersion) {
        invalidNames =
            merger
                .mergeEdits(rrsets, fromVersion, page.getVersion().number())
                .orElseThrow(LostJobException::new);
      }
      edits.addPage(page, invalidNames);
      nameCount += rrsets.keySet().size();
      if (edits.getPostponedCount() > JobCommit.MAX_POSTPONED_NAME_COUNT) {
        throw new WriteException(
            Reason.CONFLICT,
            "Edits at more than %d names of %s contradict the imported records; nothing changed"
                .formatted(JobCommit.MAX_POSTPONED_NAME_COUNT, job.domain()));
      }
      if (!continuesRound.test(page.getBacklog())) {
        break;
      }
    }
    return nameCount;
  }

  /**
   * Submits the write, whose transaction is the last round. Retries after an overload, because a
   * refusal would discard the whole upload.
   *
   * @param onSubmission receives each pending write before this thread waits for it
   */
  Commit commitJob(Consumer<CompletableFuture<?>> onSubmission)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    for (int attemptCount = 1; ; ) {
      outcome = null;
      try {
        CompletableFuture<WriteResult> reply = writer.submit(createRequest());
        onSubmission.accept(reply);
        return new Commit(reply.join(), outcome);
      } catch (CompletionException e) {
        Reason reason = e.getCause() instanceof WriteException refusal ? refusal.getReason() : null;
        if ((reason == Reason.PENDING_EDITS || reason == Reason.TOO_LARGE)
            && attemptCount++ < MAX_LAST_ROUND_ATTEMPTS) {
          mergeEdits();
          stopwatch.reset().start();
        } else if (reason == Reason.OVERLOADED
            && stopwatch.elapsed().compareTo(OVERLOAD_TIMEOUT) < 0) {
          backoff.sleep();
        } else {
          throw e;
        }
      }
    }
  }

  private WriteRequest createRequest() {
    ImportJob job = lease.getJob();
    ZoneTarget target =
        ImportJobs.restartTimeout(
            request, job.requestId().withFileChecksum(plan.computeFileChecksum()));
    ImportPlan.LoadedFile file = plan.file();
    if (file == null) {
      ImportPlan.Rollback rollback = requireNonNull(plan.rollback());
      return new WriteRequest.RollBack(
          target,
          rollback.version(),
          rollback.skipsRecordIds(),
          new JobCommit(job.id(), lease.getRunnerId(), null, null, _ -> null));
    }
    List<String> names = file.differingNames();
    return new WriteRequest.SwitchGeneration(
        target,
        generation,
        file.rrsetCount(),
        file.settings(),
        new JobCommit(
            job.id(),
            lease.getRunnerId(),
            edits,
            names == null ? null : names.stream().map(JobRunner::parseName).toList(),
            summary -> formatOutcome(file.report().withOutcome(0, summary))),
        file.decodeDifferences());
  }

  private String formatOutcome(ImportResult result) {
    String json = ImportPlan.formatJson(result);
    outcome = json;
    return json;
  }

  private static NameKey parseName(String hex) {
    return new NameKey(Bytes.parseHex(hex));
  }
}
