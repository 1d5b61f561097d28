package io.sablewire.api.transfer;

import static io.sablewire.runtime.Counters.registerCounter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.transfer.NotifyClient.Result;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Labels;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.dns.AddressPolicy;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.transfer.NotificationQueue;
import io.sablewire.zonedb.transfer.NotificationQueue.Notification;
import io.sablewire.zonedb.transfer.NotificationQueue.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells each zone's {@code notify_targets} about its changes. */
public final class Notifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  /** Also limits how often one node notifies a zone that changes continuously. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration ERROR_DELAY = Duration.ofSeconds(1);
  private static final int MAX_CLAIM_COUNT = 256;
  private static final int MAX_RUNNING_COUNT = 4096;

  private final NotifyClient client;
  private final Counter resultCounter;
  private final RateLimiter logLimiter = RateLimiter.create(1);

  public Notifier(InetAddress sourceAddress, AddressPolicy policy, PrometheusRegistry metrics)
      throws IOException {
    client = new NotifyClient(sourceAddress, policy);
    resultCounter =
        registerCounter(
            metrics, "sablewire_dns_notifies_total", "Attempts to send a NOTIFY", "result");
  }

  /** Sends the notifications of {@code shard} until the thread is interrupted. */
  public void runNotifications(Shard shard) throws InterruptedException {
    NotificationQueue queue = new NotificationQueue(shard);
    BlockingQueue<Outcome> completed = new LinkedBlockingQueue<>(MAX_RUNNING_COUNT);
    int runningCount = 0;
    while (true) {
      List<Outcome> outcomes = new ArrayList<>();
      runningCount -= completed.drainTo(outcomes);
      try {
        List<Notification> due =
            queue.claimDue(outcomes, Math.min(MAX_CLAIM_COUNT, MAX_RUNNING_COUNT - runningCount));
        runningCount += due.size();
        for (Notification notification : due) {
          var _ = notifyTargets(notification).thenAccept(completed::add);
        }
        if (due.size() < MAX_CLAIM_COUNT) {
          Thread.sleep(POLL_INTERVAL);
        }
      } catch (SQLException e) {
        LOG.warn("Cannot read the notifications of shard={}: {}", shard.getIndex(), e.toString());
        Thread.sleep(ERROR_DELAY);
      }
    }
  }

  private CompletableFuture<Outcome> notifyTargets(Notification notification) {
    Zone zone = notification.zone();
    List<String> targets = listTargets(zone);
    Set<String> finishedTargets = ConcurrentHashMap.newKeySet();
    finishedTargets.addAll(notification.finishedTargets());
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    for (String target : targets) {
      if (!finishedTargets.contains(target)) {
        attempts.add(
            client
                .sendNotify(zone, HostAndPort.fromString(target))
                .thenAccept(
                    result -> {
                      recordResult(zone, target, result);
                      if (result != Result.UNANSWERED) {
                        finishedTargets.add(target);
                      }
                    }));
      }
    }
    return CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new Outcome(
                    new Notification(zone, notification.version(), finishedTargets),
                    finishedTargets.containsAll(targets)));
  }

  /** An earlier release let products store any value under this name. */
  private static List<String> listTargets(Zone zone) {
    try {
      return zone.settings()
          .getValue(Setting.NOTIFY_TARGETS, Setting.Input.NONE)
          .valueStream()
          .map(JsonNode::asText)
          .distinct()
          .toList();
    } catch (InvalidInputException e) {
      LOG.warn("Cannot notify the targets of zoneId={}: {}", zone.id(), e.getMessage());
      return List.of();
    }
  }

  private void recordResult(Zone zone, String target, Result result) {
    resultCounter.labelValues(Labels.getLabel(result)).inc();
    if (result != Result.ACKNOWLEDGED && logLimiter.tryAcquire()) {
      LOG.info(
          "The NOTIFY of domain={} to target={} has result={}",
          zone.domain(),
          target,
          Labels.getLabel(result));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
