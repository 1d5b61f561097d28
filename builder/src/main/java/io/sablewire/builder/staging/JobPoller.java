package io.sablewire.builder.staging;

import io.sablewire.builder.BuildScheduler;
import io.sablewire.runtime.Node;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.job.StagingStore;
import io.sablewire.zonedb.job.StagingStore.StagingJob;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds one shard's import jobs, which have no version and so no event, and sends their heartbeats.
 */
final class JobPoller implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(JobPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int POLLS_PER_HEARTBEAT = 5;

  private final Shard shard;
  private final StagingStore jobs;
  private final BuildScheduler scheduler;
  private final StagingScheduler staging;

  JobPoller(Shard shard, StagingStore jobs, BuildScheduler scheduler, StagingScheduler staging) {
    this.shard = shard;
    this.jobs = jobs;
    this.scheduler = scheduler;
    this.staging = staging;
  }

  @Override
  public void run() throws InterruptedException {
    for (long pollCount = 0; ; pollCount++) {
      scheduler.awaitOwnership(shard.getIndex());
      try {
        pollJobs(pollCount % POLLS_PER_HEARTBEAT == 0);
        Thread.sleep(POLL_INTERVAL);
      } catch (SQLException e) {
        LOG.debug("Cannot poll the import jobs of shard={}", shard.getIndex(), e);
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private void pollJobs(boolean sendsHeartbeats) throws SQLException {
    for (StagingJob job : jobs.listJobs(shard)) {
      if (job.isStaged() || !scheduler.isOwned(job.domain())) {
        continue;
      }
      ZoneWork work = staging.scheduleZone(job.domain(), job.zoneId());
      if (work == null) {
        continue;
      }
      work.recordJobPoll();
      // Without heartbeats the job commits unstaged, and its zone is held until it can be staged.
      if (sendsHeartbeats && job.isLoaded() && work.isAdvancing()) {
        var _ =
            jobs.recordProgress(job, (double) work.scannedRowCount / Math.max(1, job.rrsetCount()));
      }
    }
  }
}
