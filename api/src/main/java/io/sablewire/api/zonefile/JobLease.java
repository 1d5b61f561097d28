package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ProblemResponses;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of one request or runner in a job. It sends heartbeats and reads the job's state until
 * it is closed. Thread-safe.
 */
final class JobLease implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobLease.class);

  /** The stored outcome of a job that was cancelled or has failed. */
  record Failure(int status, String detail) {}

  /** The job has ended or has another runner. Its row tells which. */
  static final class LostJobException extends RuntimeException {
    LostJobException() {
      super("The import job has ended or has another runner", null, false, false);
    }
  }

  private final ImportJobStore store;
  private final long runnerId;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile ImportJob job;

  /** Whether one read of the upload has been blocked since the last heartbeat. */
  private volatile boolean isStalled;

  private volatile boolean isReading;
  private volatile DoubleSupplier loadProgress = () -> 0;

  JobLease(ImportJobStore store, ImportJob job, long runnerId) {
    this.store = store;
    this.job = job;
    this.runnerId = runnerId;
    Thread.ofVirtual().name("import-heartbeat").start(this::sendHeartbeats);
  }

  /** Returns the job as it was last read. */
  ImportJob getJob() {
    return job;
  }

  long getRunnerId() {
    return runnerId;
  }

  /** Sets the source of the fraction that the heartbeats of a loading job report. */
  void setLoadProgress(DoubleSupplier fraction) {
    loadProgress = fraction;
  }

  ImportJob readJob() throws SQLException {
    ImportJob current =
        store
            .findJob(job.zoneId(), job.id())
            .orElseThrow(
                () ->
                    new ApiException(
                        409,
                        "The database has lost the import id=%d; repeat the request"
                            .formatted(job.id())));
    storeJob(current);
    return job;
  }

  /** The read of the heartbeat thread may be older than another one. */
  private synchronized void storeJob(ImportJob current) {
    if (job.isOpen() && current.state().compareTo(job.state()) >= 0) {
      job = current;
    }
  }

  /** Throws the error of a job that was cancelled or has failed. Does not block. */
  void checkNotAborted() {
    ImportJob current = job;
    if (isAborted(current)) {
      Failure failure = ImportPlan.parseJson(requireNonNull(current.outcome()), Failure.class);
      throw new ApiException(failure.status(), failure.detail());
    }
  }

  boolean isAborted() {
    return isAborted(job);
  }

  private static boolean isAborted(ImportJob job) {
    return !job.isOpen() && job.state() != ImportJob.State.COMMITTED;
  }

  /** Returns {@code upload}, which ends with the job, and stops the heartbeats while it stalls. */
  InputStream monitorUpload(InputStream upload) {
    return new FilterInputStream(upload) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        isReading = true;
        try {
          int count = in.read(buffer, offset, length);
          checkNotAborted();
          return count;
        } finally {
          isReading = false;
          isStalled = false;
        }
      }
    };
  }

  /**
   * Fails the job with {@code error}, unless another request or runner goes on with it.
   *
   * @throws ApiException the job's own error, if {@code error} only follows from that
   */
  void leaveJob(Exception error) {
    ApiException problem = ProblemResponses.classifyFailure(error);
    try {
      boolean hadEnded =
          !store.leaveJob(job, runnerId, problem.getStatus(), String.valueOf(problem.getMessage()));
      if (hadEnded) {
        readJob();
        checkNotAborted();
      }
    } catch (SQLException e) {
      LOG.warn("Cannot end import_id={}; it will expire: {}", job.id(), e.toString());
    }
  }

  private void sendHeartbeats() {
    while (!Uninterruptibles.awaitUninterruptibly(closed, ImportJobStore.HEARTBEAT_INTERVAL)
        && job.isOpen()) {
      try {
        if (!isStalled || !isReading) {
          store.refreshJob(job, runnerId, loadProgress.getAsDouble());
        }
        isStalled = isReading;
        var _ = readJob();
      } catch (SQLException | ApiException e) {
        LOG.warn("Cannot refresh import_id={}: {}", job.id(), e.toString());
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
