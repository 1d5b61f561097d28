package io.sablewire.builder;

import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.WorkQueue;
import java.time.Duration;
import java.util.List;

/** Queues the tasks of a group again after a transient error. */
final class RetryPolicy {
  /** Keeps a domain whose reads time out from occupying a bulk worker all the time. */
  static final Duration SLOW_DOMAIN_RETRY_DELAY = Duration.ofSeconds(2);

  private RetryPolicy() {}

  /** If one of the domains made a read time out, each is built alone, so it delays no other. */
  static void retryBuilds(WorkQueue queue, List<BuildTask> tasks, boolean hasSlowDomain) {
    for (BuildTask task : tasks) {
      if (hasSlowDomain && task.getRequest().mode() == BuildMode.SHARED) {
        var _ = queue.completeBuild(task, new BuildOutcome.NeedsIsolation());
      } else {
        queue.retryBuild(task, hasSlowDomain ? SLOW_DOMAIN_RETRY_DELAY : Duration.ZERO);
      }
    }
  }
}
