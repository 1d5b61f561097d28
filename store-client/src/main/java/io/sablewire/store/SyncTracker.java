package io.sablewire.store;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides from the roots' reports when every reachable node serves a position. Thread-safe. */
final class SyncTracker {
  private static final Duration PIN_POLL_INTERVAL = Duration.ofMillis(20);

  private final ThresholdWaiters waiters = new ThresholdWaiters();
  private final Ticker ticker;

  // The monitor's lock, which guards the fields below and the state of the roots.
  private final Object lock;
  private final List<RootConnection> roots;
  private final List<RootConnection> watchedRoots;
  private final ReportedHead head;
  private int knownCount;
  // A node that changes parents is in both their counts until the previous one drops it.
  private int duplicateCount;
  private Set<String> previousAnsweringNames = Set.of();

  // When each recently disconnected node, which may still answer, begins to count as unreachable.
  private final Map<String, Long> reconnectDeadlineNanos = new HashMap<>();

  // The cluster's position, and its exceptions, before those nodes disconnected.
  private long confirmedPosition = -1;
  private List<IncompleteDomain> confirmedIncompleteDomains = List.of();

  /** {@code watchedRoots} has the configured {@code roots} and those that they list. */
  SyncTracker(
      Object lock,
      List<RootConnection> roots,
      List<RootConnection> watchedRoots,
      ReportedHead head,
      Ticker ticker) {
    this.lock = lock;
    this.roots = roots;
    this.watchedRoots = watchedRoots;
    this.head = head;
    this.ticker = ticker;
  }

  /** Applies the latest reports to the head and to the waiters. The caller holds no lock. */
  void applyReports() {
    long clusterPosition;
    synchronized (lock) {
      long previousLogId = head.getLogId();
      for (RootConnection root : watchedRoots) {
        if (root.report != null) {
          head.recordReport(root.report);
        }
      }
      if (head.getLogId() > previousLogId) {
        confirmedPosition = -1;
      }
      clusterPosition = getClusterPosition();
      if (reconnectDeadlineNanos.isEmpty()) {
        confirmedPosition = clusterPosition;
        confirmedIncompleteDomains = listIncompleteDomains();
      }
    }
    waiters.releaseWaiters(clusterPosition);
  }

  /** Returns whether no node has just disconnected, and no root is in its first connection. */
  boolean isMembershipSettled() {
    synchronized (lock) {
      return reconnectDeadlineNanos.isEmpty()
          && watchedRoots.stream().noneMatch(root -> root.isStarting);
    }
  }

  /**
   * Completes once every reachable node serves {@code position} for {@code domain}, or for every
   * domain if it is null, or after {@code timeout}.
   */
  CompletableFuture<SyncStatus> awaitPosition(
      @Nullable ByteString domain, long position, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    CompletableFuture<Boolean> wait;
    synchronized (lock) {
      if (getClusterPosition() < position) {
        watchedRoots.forEach(root -> root.requestPosition(position));
        wait = waiters.addWaiter(position, timeout);
      } else if (getPinPosition(listIncompleteDomains(), domain) < position) {
        long delayNanos = Math.min(timeout.toNanos(), PIN_POLL_INTERVAL.toNanos());
        wait =
            new CompletableFuture<Boolean>()
                .completeOnTimeout(false, delayNanos, TimeUnit.NANOSECONDS);
      } else {
        return CompletableFuture.completedFuture(getSyncStatus(domain, position));
      }
    }
    return wait.thenCompose(
        _ -> {
          long remainingNanos = deadlineNanos - System.nanoTime();
          return remainingNanos > 0
              ? awaitPosition(domain, position, Duration.ofNanos(remainingNanos))
              : CompletableFuture.completedFuture(getSyncStatus(domain, position));
        });
  }

  /** Includes those of the nodes that have just disconnected. A domain may be listed twice. */
  private List<IncompleteDomain> listIncompleteDomains() {
    List<IncompleteDomain> domains =
        new ArrayList<>(reconnectDeadlineNanos.isEmpty() ? List.of() : confirmedIncompleteDomains);
    for (RootConnection root : watchedRoots) {
      if (root.report != null) {
        domains.addAll(root.report.getIncompleteDomainsList());
      }
    }
    return domains;
  }

  /** Returns the lowest position of {@code domain}, or of any if it is null, in {@code domains}. */
  private static long getPinPosition(List<IncompleteDomain> domains, @Nullable ByteString domain) {
    long position = Long.MAX_VALUE;
    for (IncompleteDomain incomplete : domains) {
      if (domain == null || domain.equals(incomplete.getDomain())) {
        position = Math.min(position, incomplete.getPosition());
      }
    }
    return position;
  }

  private SyncStatus getSyncStatus(@Nullable ByteString domain, long position) {
    synchronized (lock) {
      long inSyncCount = 0;
      for (RootConnection root : watchedRoots) {
        Report report = root.report;
        if (report != null && report.getLogId() >= head.getLogId()) {
          inSyncCount += countNodesInSync(report, root.sites, domain, position);
        }
      }
      return new SyncStatus(
          Math.min(getClusterPosition(), getPinPosition(listIncompleteDomains(), domain))
              >= position,
          (int) Math.max(0, Math.min(inSyncCount - duplicateCount, knownCount)),
          knownCount,
          Math.max(0, knownCount - countServingNodes()));
    }
  }

  /** Sites do not name their incomplete domains, so the count may be too low during a pin. */
  private static long countNodesInSync(
      Report report, List<Site> sites, @Nullable ByteString domain, long position) {
    boolean isPinned = getPinPosition(report.getIncompleteDomainsList(), domain) < position;
    if (report.getSubtreePosition() >= position && !isPinned) {
      return report.getServingCount();
    }
    return sites.stream()
        .filter(
            site ->
                ClusterMonitor.isAnswering(site)
                    && !site.getIsOutdated()
                    && site.getPosition() >= position)
        .filter(site -> !isPinned || site.getMissingLiveImages().getImageIdsCount() == 0)
        .limit(Math.max(0, report.getServingCount() - 1))
        .count();
  }

  private int countServingNodes() {
    return watchedRoots.stream()
            .mapToInt(root -> root.report == null ? 0 : root.report.getServingCount())
            .sum()
        - duplicateCount;
  }

  /** Counts the nodes again. The caller holds the lock. */
  void updateMembership() {
    Set<String> reachableNames = new HashSet<>();
    Set<String> names = new HashSet<>();
    Set<String> answeringNames = new HashSet<>();
    int listedServingCount = 0;
    for (RootConnection root : watchedRoots) {
      listedServingCount += root.report == null ? 0 : root.listedServingCount;
      for (Site site : root.sites) {
        names.add(site.getName());
        if (root.report != null && site.getIsReachable()) {
          reachableNames.add(site.getName());
        }
        if (root.report != null && ClusterMonitor.isAnswering(site)) {
          answeringNames.add(site.getName());
        }
      }
      if (root.sites.isEmpty() && !isKnownAddress(root.address.toString())) {
        names.add(root.address.toString());
      }
    }
    knownCount = names.size();
    duplicateCount = Math.max(0, listedServingCount - answeringNames.size());
    long nowNanos = ticker.read();
    for (String name : Sets.difference(previousAnsweringNames, reachableNames)) {
      reconnectDeadlineNanos.put(name, nowNanos + ClusterMonitor.UNREACHABLE_TIMEOUT.toNanos());
    }
    reconnectDeadlineNanos
        .entrySet()
        .removeIf(
            entry -> reachableNames.contains(entry.getKey()) || nowNanos - entry.getValue() > 0);
    previousAnsweringNames = answeringNames;
  }

  private boolean isKnownAddress(String address) {
    return roots.stream()
        .flatMap(root -> root.sites.stream())
        .anyMatch(site -> site.getAddress().equals(address));
  }

  /**
   * Returns the lowest position of a serving node that is not unreachable; -1 if that is unknown.
   */
  private long getClusterPosition() {
    long position = Long.MAX_VALUE;
    for (RootConnection root : watchedRoots) {
      if (root.isStarting) {
        return -1;
      }
      Report report = root.report;
      if (report != null && report.getSubtreePosition() != Long.MAX_VALUE) {
        position =
            Math.min(
                position, report.getLogId() < head.getLogId() ? 0 : report.getSubtreePosition());
      }
    }
    if (position == Long.MAX_VALUE) {
      return -1;
    }
    return reconnectDeadlineNanos.isEmpty() ? position : Math.min(position, confirmedPosition);
  }
}
