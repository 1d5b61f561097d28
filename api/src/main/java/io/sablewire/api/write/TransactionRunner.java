package io.sablewire.api.write;

import com.google.common.collect.Lists;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.limits.QuotaTracker;
import io.sablewire.api.write.WriteQueue.Release;
import io.sablewire.core.model.NameRecords;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Locks, reads, validates and commits one attempt of a batch. When a COMMIT gets no reply, the next
 * attempt looks for its history tokens under the domain locks, so each write takes effect exactly
 * once.
 */
record TransactionRunner(
    ZoneDatabase database,
    Shard shard,
    WriteMetrics metrics,
    QuotaTracker quotaTracker,
    OvertakeDetector overtakeDetector,
    Duration requestTimeout) {
  /** A write whose names hold more than this runs alone. */
  private static final long MAX_SHARED_STORED_BYTES = 1 << 20;

  /** Releases the slices of {@code batch} that must wait, and commits the others. */
  BatchResults runTransaction(Batch batch, Duration lockTimeout) throws SQLException {
    long startNanos = System.nanoTime();
    BatchResults results = new BatchResults();
    long nanos;
    try (QuotaCheck quotas = new QuotaCheck(quotaTracker, shard.getIndex());
        WriteTransaction transaction = new WriteTransaction(shard)) {
      List<PendingWrite> writes = batch.listWrites();
      LockRequest locks = ReadSet.createLockRequest(writes);
      OvertakeDetector.Check overtakes = overtakeDetector.startCheck(writes, locks);
      WorkingSet rows = lockDomains(writes, locks, transaction, quotas, lockTimeout);
      overtakes.finishRead(rows);
      nanos = metrics.lock.recordSince(startNanos);
      metrics.recordSkips(
          batch.releaseSlices(slice -> ReadSet.isSkipped(slice, rows), Release.SKIPPED));
      for (PendingWrite write : batch.listWrites()) {
        metrics.queue.recordNanos(startNanos - write.submitNanos);
        if (write.uncertainResult != null && !rows.isCommitted(write.uncertainResult.change())) {
          write.uncertainResult = null;
        }
      }
      long deadlineEpochMillis = enforceConditions(batch, rows);
      lockOwners(batch, rows, transaction);
      List<PendingWrite> unsavedWrites = listUnsavedWrites(batch, rows);
      readNames(unsavedWrites, rows, transaction);
      batch.postponeSlices(write -> detectSlowWrite(write, rows));
      // Under the domain locks, so whatever a client sends after leaving follows the other writes.
      batch.dropAbandonedWrites();
      nanos = metrics.read.recordSince(nanos);
      RequestExecutor executor = new RequestExecutor(rows, quotas, overtakes);
      batch.executeWithinBudgets(write -> results.executeWrite(write, executor));
      if (System.nanoTime() - startNanos > PendingWrite.SLOW_WRITE_NANOS) {
        CommitConditions.recheckCredentials(unsavedWrites);
      }
      results.markUncertain();
      nanos = metrics.validate.recordSince(nanos);
      transaction.commit(deadlineEpochMillis);
      overtakes.recordCommit();
    }
    metrics.commit.recordSince(nanos);
    metrics.recordCommit(results.getSavedCount());
    return results;
  }

  private static WorkingSet lockDomains(
      List<PendingWrite> writes,
      LockRequest locks,
      WriteTransaction transaction,
      QuotaCheck quotas,
      Duration lockTimeout)
      throws SQLException {
    if (writes.getFirst().isSlow) {
      transaction.extendIdleTimeout();
    }
    locks.accounts().addAll(quotas.startReads(Lists.transform(writes, write -> write.request)));
    WorkingSet rows = transaction.lockDomains(locks, lockTimeout);
    quotas.finishReads(rows);
    return rows;
  }

  /** Removes the writes that may not commit, and returns the earliest deadline of the others. */
  private long enforceConditions(Batch batch, WorkingSet rows) {
    Set<PendingWrite> unverified =
        CommitConditions.enforceCredentials(listUnsavedWrites(batch, rows));
    batch.removeFinishedWrites();
    batch.postponeSlices(unverified::contains);
    long deadlineEpochMillis =
        CommitConditions.enforceDeadlines(listUnsavedWrites(batch, rows), rows, requestTimeout);
    batch.removeFinishedWrites();
    return deadlineEpochMillis;
  }

  private void lockOwners(Batch batch, WorkingSet rows, WriteTransaction transaction)
      throws SQLException {
    OwnerLockPlan ownerLocks = new OwnerLockPlan(listUnsavedWrites(batch, rows), rows);
    ownerLocks.takeLocks(transaction, database);
    batch.listWrites().forEach(ownerLocks::recordMissingLocks);
    batch.postponeSlices(ownerLocks::lacksLock);
  }

  private static void readNames(
      List<PendingWrite> writes, WorkingSet rows, WriteTransaction transaction)
      throws SQLException {
    if (writes.size() == 1 && writes.getFirst().operation.needsOwnTransaction()) {
      transaction.readNames(ReadSet.listAddresses(writes, rows));
      ReadSet.readHistory(writes.getFirst(), rows, transaction);
    } else {
      transaction.readLastNames(ReadSet.listAddresses(writes, rows));
    }
  }

  /** Leaves out the writes that are already saved, which no limit or condition may refuse. */
  private static List<PendingWrite> listUnsavedWrites(Batch batch, WorkingSet rows) {
    List<PendingWrite> writes = batch.listWrites();
    writes.removeIf(write -> isSaved(write, rows));
    return writes;
  }

  private static boolean isSaved(PendingWrite write, WorkingSet rows) {
    return write.uncertainResult != null
        || RequestExecutor.findOriginal(write.request, rows) != null;
  }

  /** Marks a small request whose names hold so much data that it would delay its batch. */
  private static boolean detectSlowWrite(PendingWrite write, WorkingSet rows) {
    if (WriteQueue.isLarge(write)
        || write.cost.eventCount() * NameRecords.MAX_RDATA_BYTES <= MAX_SHARED_STORED_BYTES
        || rows.countStoredBytes(ReadSet.listAddresses(List.of(write), rows))
            <= MAX_SHARED_STORED_BYTES) {
      return false;
    }
    write.markSlow();
    return true;
  }
}
