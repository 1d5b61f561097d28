package io.sablewire.checker.workload;

import static io.sablewire.checker.client.Retries.RECOVERY_TIMEOUT;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.EdgeReader;
import io.sablewire.checker.history.Event.Propagation;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/**
 * Times the saved edits of one domain until each edge node serves them. One poller for each node
 * observes all pending edits, so the polls do not multiply while a node lags.
 */
final class NeighborProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);

  private final Clients clients;
  private final Domain domain;
  private final Queue<Sample> pendingSamples = new ConcurrentLinkedQueue<>();

  NeighborProbe(Clients clients, Domain domain, Tasks pollers) {
    this.clients = clients;
    this.domain = domain;
    clients.edges().forEach(edge -> pollers.startTask(() -> pollNode(edge, pollers)));
  }

  Domain getDomain() {
    return domain;
  }

  /** Starts to observe an edit that has just been saved. */
  void addSample(long version, long scheduledTime, BooleanSupplier overlapsRewrite) {
    pendingSamples.add(new Sample(version, scheduledTime, overlapsRewrite));
  }

  private void pollNode(EdgeReader edge, Tasks pollers) throws InterruptedException {
    String node = edge.node().name();
    while (!pollers.isStopping() || !pendingSamples.isEmpty()) {
      List<Sample> samples =
          pendingSamples.stream().filter(sample -> sample.pendingNodes.contains(node)).toList();
      long servedVersion = samples.isEmpty() ? -1 : Observer.readVersion(edge, domain);
      long now = History.readClock();
      samples.forEach(sample -> sample.recordPoll(node, servedVersion, now));
      long ageMillis = samples.isEmpty() ? 0 : (now - samples.getFirst().savedTime) / 1000;
      Thread.sleep(
          Math.clamp(ageMillis / 6, POLL_INTERVAL.toMillis(), MAX_POLL_INTERVAL.toMillis()));
    }
  }

  private final class Sample {
    final long savedTime = History.readClock();
    final Set<String> pendingNodes = ConcurrentHashMap.newKeySet();

    private final long version;
    private final long scheduledTime;
    private final BooleanSupplier overlapsRewrite;
    // The pending nodes that have answered every poll, and were in no lost site.
    private final Set<String> answeringNodes = ConcurrentHashMap.newKeySet();
    private long lastServedTime;
    private long visibleTime;

    Sample(long version, long scheduledTime, BooleanSupplier overlapsRewrite) {
      this.version = version;
      this.scheduledTime = scheduledTime;
      this.overlapsRewrite = overlapsRewrite;
      clients.edges().forEach(edge -> pendingNodes.add(edge.node().name()));
      answeringNodes.addAll(pendingNodes);
    }

    /** {@code servedVersion} is -1 if {@code node} did not answer. */
    synchronized void recordPoll(String node, long servedVersion, long now) {
      if (servedVersion >= version) {
        lastServedTime = Math.max(lastServedTime, now);
        pendingNodes.remove(node);
      }
      if (servedVersion >= version || servedVersion < 0 || clients.lostNodeNames().contains(node)) {
        answeringNodes.remove(node);
      }
      if (visibleTime == 0 && answeringNodes.isEmpty()) {
        visibleTime = lastServedTime;
      }
      if (pendingNodes.isEmpty() && pendingSamples.remove(this)) {
        clients
            .history()
            .appendEvent(
                new Propagation(
                    scheduledTime,
                    savedTime,
                    visibleTime,
                    lastServedTime,
                    overlapsRewrite.getAsBoolean()));
      } else if (now - savedTime > RECOVERY_TIMEOUT.toMillis() * 1000
          && pendingSamples.remove(this)) {
        clients
            .history()
            .appendViolation(
                Promise.RECOVERY,
                "nodes=%s did not serve domain=%s, version=%d within timeout=%s"
                    .formatted(pendingNodes, domain.name, version, RECOVERY_TIMEOUT));
      }
    }
  }
}
