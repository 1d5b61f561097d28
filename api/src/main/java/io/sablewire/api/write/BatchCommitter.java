package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteQueue.Release;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which batches of one shard are retried, split or failed, and publishes the others. */
final class BatchCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);

  private final TransactionRunner runner;
  private final Function<WriteRequest, WriteQueue> router;
  private final ChangePublisher publisher;
  private final StalledLockMonitor stalledLocks;

  /** {@code router} returns the queue of the shard that has a request's partition now. */
  BatchCommitter(
      TransactionRunner runner,
      Function<WriteRequest, WriteQueue> router,
      ChangePublisher publisher) {
    this.runner = runner;
    this.router = router;
    this.publisher = publisher;
    stalledLocks = new StalledLockMonitor(runner.database(), runner.shard());
  }

  /** Finishes or requeues each write of {@code batch}, and releases its slices. */
  void commitBatch(Batch batch, Duration lockTimeout) {
    try {
      expireWrites(batch);
      batch.rerouteWrites(router);
      stalledLocks.freeStalledLocks(batch);
      commitSlices(batch, lockTimeout);
    } catch (SQLException e) {
      if (SqlErrors.isLockTimeout(e)) {
        batch.listWrites().forEach(write -> write.isBlocked = true);
      } else {
        // The transaction of a large write may have reached the idle timeout.
        batch.listWrites().stream().filter(WriteQueue::isLarge).forEach(PendingWrite::markSlow);
        runner.metrics().recordRetry();
        LOG.warn(
            "Retrying a write transaction on shard={}: {}",
            runner.shard().getIndex(),
            e.toString());
      }
      batch.removeFinishedWrites();
      batch.releaseAll(Release.FAILED);
    }
  }

  private void expireWrites(Batch batch) {
    batch.dropAbandonedWrites();
    long now = System.nanoTime();
    for (PendingWrite write : batch.listWrites()) {
      if (now - write.arrivalNanos > runner.requestTimeout().toNanos()) {
        write.fail(
            Reason.UNAVAILABLE,
            "This node, the database or the domain's lock was unavailable for %d s"
                .formatted(runner.requestTimeout().toSeconds()),
            null);
      }
    }
    batch.removeFinishedWrites();
  }

  /** Throws only transient errors. */
  private void commitSlices(Batch batch, Duration lockTimeout) throws SQLException {
    BatchResults results = null;
    try {
      if (!batch.listWrites().isEmpty()) {
        results = runner.runTransaction(batch, lockTimeout);
      }
    } catch (SQLException | RuntimeException e) {
      if (e instanceof SQLException error && SqlErrors.isTransient(error)) {
        throw error;
      }
      isolateFailure(batch, e);
    }
    // First, so that a hot domain's next transaction overlaps with the publishing.
    batch.releaseAll(Release.EXECUTED);
    if (results != null) {
      results.publishResults(publisher, runner.metrics());
    }
  }

  /** Fails a single write, or retries each write of a larger batch in its own transaction. */
  private void isolateFailure(Batch batch, Exception error) {
    List<PendingWrite> writes = batch.listWrites();
    if (writes.size() > 1) {
      writes.forEach(write -> write.isIsolated = true);
      batch.releaseAll(Release.FAILED);
    } else if (error instanceof ReadLimitException) {
      writes
          .getFirst()
          .refuse(
              Reason.TOO_LARGE,
              "The names of this request hold more than %d bytes; edit fewer names at a time"
                  .formatted(WriteTransaction.MAX_READ_BYTES));
    } else {
      LOG.error("Cannot execute a write on shard={}", runner.shard().getIndex(), error);
      writes.getFirst().fail(Reason.UNAVAILABLE, "The database refused the write", error);
    }
  }
}
