package io.sablewire.api.write;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.limits.QuotaTracker;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteQueue.Release;
import io.sablewire.api.write.WriteQueue.Slice;
import io.sablewire.api.write.WriteRequest.DomainWrite;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.LockRequest.ZoneVersion;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.StalledSessions;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits and publishes the batches of one shard. When a COMMIT gets no reply, the next attempt
 * looks for its history tokens under the domain locks, so each write takes effect exactly once.
 */
final class BatchCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  private static final long MAX_LOOKUP_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MIN_STALL_NANOS = Duration.ofMillis(200).toNanos();

  /** A write this close to its deadline is refused, so that it cannot abort its whole batch. */
  private static final long DEADLINE_MARGIN_MILLIS = 250;

  /** A write whose names hold more than this, or that takes this long, runs alone. */
  private static final long MAX_SHARED_STORED_BYTES = 1 << 20;

  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * No further write of a flow, or of a batch, starts after this time. The idle timeout is 1.5 s.
   */
  private static final long FLOW_BUDGET_NANOS = Duration.ofMillis(200).toNanos();

  private static final long BATCH_BUDGET_NANOS = Duration.ofMillis(600).toNanos();

  private final ZoneDatabase database;
  private final Shard shard;
  private final WriteQueue queue;
  private final Function<WriteRequest, WriteQueue> router;
  private final ChangePublisher publisher;
  private final WriteMetrics metrics;
  private final QuotaTracker quotaTracker;
  private final Duration requestTimeout;
  private final RateLimiter stallChecks = RateLimiter.create(4);

  /** {@code router} returns the queue of the shard that has a request's partition now. */
  BatchCommitter(
      ZoneDatabase database,
      Shard shard,
      WriteQueue queue,
      Function<WriteRequest, WriteQueue> router,
      ChangePublisher publisher,
      WriteMetrics metrics,
      QuotaTracker quotaTracker,
      Duration requestTimeout) {
    this.database = database;
    this.shard = shard;
    this.queue = queue;
    this.router = router;
    this.publisher = publisher;
    this.metrics = metrics;
    this.quotaTracker = quotaTracker;
    this.requestTimeout = requestTimeout;
  }

  /** Finishes or requeues each write of {@code batch}, and releases its slices. */
  void commitBatch(List<Slice> batch, Duration lockTimeout) {
    List<Slice> held = new ArrayList<>(batch);
    try {
      expireWrites(held);
      rerouteWrites(held);
      freeStalledLocks(held);
      commitSlices(held, lockTimeout);
    } catch (SQLException e) {
      if (SqlErrors.isLockTimeout(e)) {
        listWrites(held).forEach(write -> write.isBlocked = true);
      } else {
        // The transaction of a large write may have reached the idle timeout.
        listWrites(held).stream().filter(WriteQueue::isLarge).forEach(PendingWrite::markSlow);
        metrics.recordRetry();
        LOG.warn("Retrying a write transaction on shard={}: {}", shard.getIndex(), e.toString());
      }
      removeFinishedWrites(held);
      queue.releaseSlices(held, Release.FAILED);
    }
  }

  private void expireWrites(List<Slice> slices) {
    dropAbandonedWrites(listWrites(slices));
    long now = System.nanoTime();
    for (PendingWrite write : listWrites(slices)) {
      if (now - write.arrivalNanos > requestTimeout.toNanos()) {
        write.fail(
            Reason.UNAVAILABLE,
            "This node, the database or the domain's lock was unavailable for %d s"
                .formatted(requestTimeout.toSeconds()),
            null);
      }
    }
    removeFinishedWrites(slices);
  }

  /** Hands over the writes whose partition has moved. Their uncertain changes moved with it. */
  private void rerouteWrites(List<Slice> slices) {
    for (Slice slice : slices) {
      WriteQueue target =
          slice.writes().isEmpty() ? queue : router.apply(slice.writes().getFirst().request);
      if (!target.equals(queue)) {
        slice.writes().forEach(target::addWrite);
        slice.writes().clear();
      }
    }
  }

  private void freeStalledLocks(List<Slice> slices) throws SQLException {
    long nowNanos = System.nanoTime();
    List<PendingWrite> blocked = listWrites(slices);
    blocked.removeIf(write -> !write.isBlocked || nowNanos - write.submitNanos <= MIN_STALL_NANOS);
    if (blocked.isEmpty() || !shard.hasPrimary() || !stallChecks.tryAcquire()) {
      return;
    }
    terminateStalledSessions(shard);
    if (blocked.stream().noneMatch(write -> write.locksAncestors || write.awaitsOwnerLock)) {
      return;
    }
    for (Shard other : database.getShards()) {
      if (!other.equals(shard) && other.isResponsive()) {
        long startNanos = System.nanoTime();
        try {
          terminateStalledSessions(other);
        } catch (SQLException e) {
          LOG.warn("Cannot end stalled sessions on shard={}: {}", other.getIndex(), e.toString());
          other.startBackoff(startNanos);
        }
      }
    }
  }

  private void terminateStalledSessions(Shard holder) throws SQLException {
    int sessionCount =
        holder.equals(shard)
            ? StalledSessions.terminateSessions(holder)
            : StalledSessions.terminateSessionsOnOtherShard(holder);
    if (sessionCount > 0) {
      LOG.warn(
          "Ended session_count={} of a stalled API node on shard={}",
          sessionCount,
          holder.getIndex());
    }
  }

  /** A write that may be committed is kept, so that its event is published promptly. */
  private static void dropAbandonedWrites(List<PendingWrite> writes) {
    for (PendingWrite write : writes) {
      if (write.uncertainResult == null && write.request.hasClientLeft()) {
        write.fail(Reason.UNAVAILABLE, "The client disconnected while the write was queued", null);
      }
    }
  }

  private static void removeFinishedWrites(List<Slice> slices) {
    slices.forEach(slice -> slice.writes().removeIf(write -> write.future.isDone()));
  }

  private static List<PendingWrite> listWrites(List<Slice> slices) {
    List<PendingWrite> writes = new ArrayList<>(slices.size());
    slices.forEach(slice -> writes.addAll(slice.writes()));
    return writes;
  }

  /** Removes from {@code held} each slice that it releases. Throws only transient errors. */
  private void commitSlices(List<Slice> held, Duration lockTimeout) throws SQLException {
    Runnable replies = () -> {};
    try {
      if (!listWrites(held).isEmpty()) {
        replies = runTransaction(held, lockTimeout);
      }
    } catch (SQLException | RuntimeException e) {
      if (e instanceof SQLException error && SqlErrors.isTransient(error)) {
        throw error;
      }
      isolateFailure(held, e);
    }
    // First, so that a hot domain's next transaction overlaps with the publishing.
    queue.releaseSlices(held, Release.EXECUTED);
    replies.run();
  }

  /** Fails a single write, or retries each write of a larger batch in its own transaction. */
  private void isolateFailure(List<Slice> held, Exception error) {
    List<PendingWrite> writes = listWrites(held);
    if (writes.size() > 1) {
      writes.forEach(write -> write.isIsolated = true);
      queue.releaseSlices(held, Release.FAILED);
      held.clear();
    } else if (error instanceof ReadLimitException) {
      writes
          .getFirst()
          .refuse(
              Reason.TOO_LARGE,
              "The names of this request hold more than %d bytes; edit fewer names at a time"
                  .formatted(WriteTransaction.MAX_READ_BYTES));
    } else {
      LOG.error("Cannot execute a write on shard={}", shard.getIndex(), error);
      writes.getFirst().fail(Reason.UNAVAILABLE, "The database refused the write", error);
    }
  }

  /** Returns the task that publishes the changes and answers the writes. */
  private Runnable runTransaction(List<Slice> held, Duration lockTimeout) throws SQLException {
    long startNanos = System.nanoTime();
    Map<PendingWrite, WriteResult> saved = new LinkedHashMap<>();
    List<Runnable> unsavedReplies = new ArrayList<>();
    long nanos;
    try (QuotaCheck quotas = new QuotaCheck(quotaTracker, shard.getIndex());
        WriteTransaction transaction = new WriteTransaction(shard)) {
      if (listWrites(held).getFirst().isSlow) {
        transaction.extendIdleTimeout();
      }
      LockRequest locks = createLockRequest(listWrites(held));
      locks
          .accounts()
          .addAll(quotas.startReads(Lists.transform(listWrites(held), write -> write.request)));
      WorkingSet rows = transaction.lockDomains(locks, lockTimeout);
      quotas.finishReads(rows);
      nanos = metrics.lock.recordSince(startNanos);
      List<Slice> skipped = held.stream().filter(slice -> isSkipped(slice, rows)).toList();
      if (!skipped.isEmpty()) {
        held.removeIf(slice -> isSkipped(slice, rows));
        listWrites(skipped).forEach(write -> write.isBlocked = true);
        metrics.recordSkips(skipped.size());
        queue.releaseSlices(skipped, Release.SKIPPED);
      }
      for (PendingWrite write : listWrites(held)) {
        metrics.queue.recordNanos(startNanos - write.submitNanos);
        if (write.uncertainResult != null && !rows.isCommitted(write.uncertainResult.change())) {
          write.uncertainResult = null;
        }
      }
      enforceCredentials(held, rows);
      long deadlineEpochMillis = enforceDeadlines(listUnsavedWrites(held, rows), rows);
      removeFinishedWrites(held);
      OwnerLockPlan ownerLocks = new OwnerLockPlan(listUnsavedWrites(held, rows), rows);
      ownerLocks.takeLocks(transaction, database);
      listWrites(held).forEach(ownerLocks::recordMissingLocks);
      postponeSlices(held, ownerLocks::lacksLock);
      List<PendingWrite> unsavedWrites = listUnsavedWrites(held, rows);
      transaction.readNames(listAddresses(unsavedWrites, rows));
      if (unsavedWrites.size() == 1) {
        HistoryRecorder.readRecentChanges(unsavedWrites.getFirst().request, rows, transaction);
      }
      postponeSlices(held, write -> detectSlowWrite(write, rows));
      // Under the domain locks, so whatever a client sends after leaving follows the other writes.
      dropAbandonedWrites(listWrites(held));
      removeFinishedWrites(held);
      nanos = metrics.read.recordSince(nanos);
      RequestExecutor executor = new RequestExecutor(rows, quotas);
      executeWithinBudgets(held, write -> executeWrite(write, executor, saved, unsavedReplies));
      if (System.nanoTime() - startNanos > SLOW_WRITE_NANOS) {
        recheckCredentials(unsavedWrites);
      }
      saved.forEach((write, result) -> write.uncertainResult = result);
      nanos = metrics.validate.recordSince(nanos);
      transaction.commit(deadlineEpochMillis);
    }
    long commitNanos = metrics.commit.recordSince(nanos);
    metrics.recordCommit(saved.size());
    return () -> {
      publishResults(saved, commitNanos);
      // Only now: a refusal may depend on an earlier write of this transaction.
      unsavedReplies.forEach(Runnable::run);
    };
  }

  /** Leaves out the writes that are already saved, which no limit or condition may refuse. */
  private static List<PendingWrite> listUnsavedWrites(List<Slice> slices, WorkingSet rows) {
    List<PendingWrite> writes = listWrites(slices);
    writes.removeIf(write -> isSaved(write, rows));
    return writes;
  }

  private static boolean isSaved(PendingWrite write, WorkingSet rows) {
    return write.uncertainResult != null
        || RequestExecutor.findOriginal(write.request, rows) != null;
  }

  /** Fails the writes whose credential has become invalid, and postpones those without a result. */
  private void enforceCredentials(List<Slice> held, WorkingSet rows) {
    Set<PendingWrite> unverified = new HashSet<>();
    for (PendingWrite write : listUnsavedWrites(held, rows)) {
      switch (write.request.guard().credential().getState()) {
        case VALID -> {}
        case INVALID ->
            write.refuse(Reason.UNAUTHENTICATED, "The credential has expired or been revoked");
        case SUSPENDED -> write.refuse(Reason.FORBIDDEN, "The account is suspended");
        case UNKNOWN -> unverified.add(write);
      }
    }
    removeFinishedWrites(held);
    postponeSlices(held, unverified::contains);
  }

  /**
   * Aborts a slow transaction unless its credentials are still valid. Its retry then refuses them.
   */
  private static void recheckCredentials(List<PendingWrite> writes) throws SQLException {
    long startNanos = System.nanoTime();
    for (PendingWrite write : writes) {
      CredentialCheck credential = write.request.guard().credential();
      for (CredentialCheck.State state = credential.getState();
          state != CredentialCheck.State.VALID;
          state = credential.getState()) {
        if (state != CredentialCheck.State.UNKNOWN
            || System.nanoTime() - startNanos > MAX_LOOKUP_WAIT_NANOS) {
          throw new SQLTransientException(
              "A credential has state=" + state + " after the validation");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
      }
    }
  }

  /** Returns to the queue each slice with a write that {@code mustWait}. */
  private void postponeSlices(List<Slice> held, Predicate<PendingWrite> mustWait) {
    for (Iterator<Slice> slices = held.iterator(); slices.hasNext(); ) {
      Slice slice = slices.next();
      if (slice.writes().stream().anyMatch(mustWait)) {
        slices.remove();
        queue.releaseSlices(List.of(slice), Release.FAILED);
      }
    }
  }

  /**
   * Fails the writes whose deadline is too close, and returns the earliest deadline of the others.
   * This node's clock is read after the database's, so a pause shortens a deadline.
   */
  private long enforceDeadlines(List<PendingWrite> writes, WorkingSet rows) {
    long nowNanos = System.nanoTime();
    long earliestDeadline = rows.getLockEpochMillis() + requestTimeout.toMillis();
    for (PendingWrite write : writes) {

      long remainingMillis = requestTimeout.minusNanos(nowNanos - write.arrivalNanos).toMillis();
      long deadline =
          Math.min(
              rows.getLockEpochMillis() + remainingMillis,
              write.request.guard().deadlineEpochMillis());
      if (deadline - rows.getLockEpochMillis() < DEADLINE_MARGIN_MILLIS) {
        write.refuse(
            Reason.UNAVAILABLE,
            "The write could not commit before deadline=%s; the database's time is %s"
                .formatted(
                    Instant.ofEpochMilli(deadline),
                    Instant.ofEpochMilli(rows.getLockEpochMillis())));
      } else {
        earliestDeadline = Math.min(earliestDeadline, deadline);
      }
    }
    return earliestDeadline;
  }

  static LockRequest createLockRequest(List<PendingWrite> writes) {
    LockRequest locks = new LockRequest();
    for (PendingWrite write : writes) {
      switch (write.request) {
        case DomainWrite request -> locks.domains().add(request.domain());
        case ZoneWrite request -> {
          long zoneId = request.target().zoneId();
          locks.zoneIds().add(zoneId);
          for (DnsName name : RequestExecutor.getNames(request)) {
            locks.names().add(new LockRequest.ZoneName(zoneId, name));
          }
        }
      }
      if (write.request instanceof UpdateZone update && update.status() != null) {
        locks.statusZoneIds().add(update.target().zoneId());
      } else if (write.request instanceof SwitchGeneration switching) {
        locks.generations().add(switching.generation());
        locks.jobs().add(JobCommit.createQuery(switching.target().zoneId(), switching.job()));
      } else if (write.request instanceof RollBack rollback) {
        addPoint(locks, rollback.target(), rollback.version(), rollback.skipsRecordIds());
        locks.jobs().add(JobCommit.createQuery(rollback.target().zoneId(), rollback.job()));
      } else if (write.request instanceof RestoreZone restore) {
        addPoint(locks, restore.target(), restore.version(), restore.skipsRecordIds());
        locks.domains().add(restore.domain());
      } else if (write.request instanceof EditNames edit
          && edit.editor() instanceof SingleUseEditor editor) {
        locks.requestIds().add(editor.getSignature().requestId());
        locks.signedUpdateIds().add(editor.getSignature().requestId());
      } else if (write.request instanceof EditNames edit
          && edit.editor() instanceof RecordIdEditor editor) {
        locks.recordIds().addAll(editor.getRecordIds());
      }
      RequestId requestId = write.request.guard().requestId();
      if (requestId != null) {
        locks.requestIds().add(requestId.id());
      }
      if (write.uncertainResult != null) {
        locks.uncertainChanges().add(write.uncertainResult.change());
      }
    }
    return locks;
  }

  private static void addPoint(
      LockRequest locks, ZoneTarget target, long version, boolean skipsRecordIds) {
    ZoneVersion point = new ZoneVersion(target.zoneId(), version);
    locks.rollbackPoints().add(point);
    if (!skipsRecordIds) {
      locks.countedPoints().add(point);
    }
  }

  private static boolean isSkipped(Slice slice, WorkingSet rows) {
    if (slice.writes().isEmpty()) {
      return false;
    }
    return switch (slice.writes().getFirst().request) {
      case DomainWrite request -> !rows.isLocked(request.domain());
      case ZoneWrite request -> {
        ZoneRow row = rows.findZone(request.target().zoneId());
        yield row != null && !rows.isLocked(row.zone().domain());
      }
    };
  }

  private static List<NameAddress> listAddresses(List<PendingWrite> writes, WorkingSet rows) {
    List<NameAddress> addresses = new ArrayList<>();
    for (PendingWrite write : writes) {
      if (!(write.request instanceof ZoneWrite request)) {
        continue;
      }
      ZoneRow row = rows.findZone(request.target().zoneId());
      if (row != null && request.target().canAccess(row)) {
        if (request instanceof SwitchGeneration switching) {
          addresses.addAll(JobCommit.listAddresses(rows, row.zone(), switching));
        }
        DnsName domain = row.zone().domain();
        for (DnsName name : RequestExecutor.getNames(request)) {
          if (name.isWithin(domain)) {
            addresses.add(new NameAddress(row.zone().generation(), domain.relativize(name)));
          }
        }
      }
    }
    return addresses;
  }

  /** Marks a small request whose names hold so much data that it would delay its batch. */
  private static boolean detectSlowWrite(PendingWrite write, WorkingSet rows) {
    if (WriteQueue.isLarge(write)
        || write.cost.eventCount() * NameRecords.MAX_RDATA_BYTES <= MAX_SHARED_STORED_BYTES
        || rows.countStoredBytes(listAddresses(List.of(write), rows)) <= MAX_SHARED_STORED_BYTES) {
      return false;
    }
    write.markSlow();
    return true;
  }

  /** Leaves the writes for which no time remains to later transactions. */
  private void executeWithinBudgets(List<Slice> held, Consumer<PendingWrite> execution) {
    long nowNanos = System.nanoTime();
    long batchStartNanos = nowNanos;
    for (Slice slice : held) {
      long flowStartNanos = nowNanos;
      for (int index = 0; index < slice.writes().size(); index++) {
        if (nowNanos - flowStartNanos > FLOW_BUDGET_NANOS
            || nowNanos - batchStartNanos > BATCH_BUDGET_NANOS) {
          queue.deferWrites(slice, index);
          break;
        }
        PendingWrite write = slice.writes().get(index);
        long writeStartNanos = nowNanos;
        execution.accept(write);
        nowNanos = System.nanoTime();
        if (nowNanos - writeStartNanos > SLOW_WRITE_NANOS) {
          write.markSlow();
        }
      }
    }
  }

  private static void executeWrite(
      PendingWrite write,
      RequestExecutor executor,
      Map<PendingWrite, WriteResult> saved,
      List<Runnable> unsavedReplies) {
    try {
      WriteResult result =
          write.uncertainResult != null
              ? write.uncertainResult
              : executor.executeRequest(write.request);
      if (write.request instanceof DryRun) {
        unsavedReplies.add(() -> write.future.complete(result));
      } else {
        saved.put(write, result);
      }
    } catch (RuntimeException e) {
      unsavedReplies.add(() -> write.future.completeExceptionally(e));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback completes the write's future.
  private void publishResults(Map<PendingWrite, WriteResult> saved, long commitNanos) {
    List<Change> changes = new ArrayList<>(saved.size());
    for (WriteResult result : saved.values()) {
      changes.addAll(result.precedingChanges());
      changes.add(result.createEvent());
    }
    List<CompletableFuture<Void>> acknowledgements = publisher.publishChanges(changes);
    int index = 0;
    for (Map.Entry<PendingWrite, WriteResult> entry : saved.entrySet()) {
      PendingWrite write = entry.getKey();
      WriteResult result = entry.getValue();
      // A build of the last change includes the preceding ones.
      index += result.precedingChanges().size();
      acknowledgements
          .get(index++)
          .whenComplete(
              (_, error) -> {
                metrics.publish.recordSince(commitNanos);
                if (error == null) {
                  write.future.complete(result);
                } else {
                  write.fail(Reason.OUTCOME_UNKNOWN, "The change log is unavailable", error);
                }
              });
    }
  }
}
