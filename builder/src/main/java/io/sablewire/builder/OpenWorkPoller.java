package io.sablewire.builder;

import io.sablewire.builder.staging.StagingScheduler;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.ZoneState;
import io.sablewire.runtime.Node;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the delayed zones, staged images and failures of the owned partitions in the store. They
 * were left by a previous owner, or by a deposed builder whose batch arrived late.
 */
final class OpenWorkPoller implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(OpenWorkPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int PAGE_DOMAINS = 2000;

  private final StoreClient store;
  private final EdgeLogWriter log;
  private final BuildScheduler scheduler;
  private final StagingScheduler staging;
  private Set<Integer> partitionsAtBarrier = Set.of();
  private long logId;
  private long position;
  private volatile Totals totals = new Totals(0, 0);

  private record Totals(int delayedDomains, int failedDomains) {
    Totals add(DomainState state) {
      boolean isDelayed = state.zones().stream().anyMatch(ZoneState::isDelayed);
      return new Totals(
          delayedDomains + (isDelayed ? 1 : 0), failedDomains + (state.failure() == null ? 0 : 1));
    }
  }

  OpenWorkPoller(
      StoreClient store,
      EdgeLogWriter log,
      BuildScheduler scheduler,
      StagingScheduler staging,
      BuilderMetrics metrics) {
    this.store = store;
    this.log = log;
    this.scheduler = scheduler;
    this.staging = staging;
    metrics.registerGauge(
        "sablewire_builder_delayed_domains",
        "Owned domains with a held or unverified zone.",
        gauge -> gauge.call(totals.delayedDomains()));
    metrics.registerGauge(
        "sablewire_builder_failed_domains",
        "Owned domains that are flagged as failed.",
        gauge -> gauge.call(totals.failedDomains()));
    metrics.registerGauge(
        "sablewire_builder_scanned_rows",
        "RRsets that the open full builds and imports have scanned so far.",
        gauge -> gauge.call((double) staging.countScannedRows()));
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      try {
        pollStore();
      } catch (ExecutionException e) {
        LOG.warn("Cannot list open work; retrying: {}", String.valueOf(e.getCause()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void pollStore() throws ExecutionException, InterruptedException {
    List<Integer> partitions = scheduler.listOwnedLogicalPartitions();
    long currentLogId = store.getLogId();
    if (currentLogId != logId || !partitionsAtBarrier.containsAll(partitions)) {
      position = log.appendBarrier().get();
      logId = currentLogId;
    }
    partitionsAtBarrier = Set.copyOf(partitions);
    Totals counted = new Totals(0, 0);
    for (DnsName after = null; !partitions.isEmpty(); ) {
      List<DomainState> states =
          store.listOpenWork(position, partitions, after, PAGE_DOMAINS).get().states();
      for (DomainState state : states) {
        counted = counted.add(state);
        staging.scheduleZones(state);
        if (state.failure() != null
            && scheduler.getDomainCount() < WorkQueue.MAX_DOMAINS_FOR_RETRY) {
          scheduler.addOpenWork(state.domain());
        }
      }
      if (states.isEmpty()) {
        break;
      }
      after = states.getLast().domain();
    }
    totals = counted;
    staging.scheduleLostImages();
  }
}
