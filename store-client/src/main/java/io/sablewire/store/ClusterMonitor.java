package io.sablewire.store;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.proto.StoreGrpc;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import io.sablewire.store.proto.StoreRpc.ForgetSiteRequest;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the reports that the roots push into one view of all edge nodes. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
  /** A node that has been silent for this long counts as unreachable. */
  public static final Duration UNREACHABLE_TIMEOUT = Timeouts.scaleMillis(1500);

  /** Reads leave a root that is silent for this long, or this far behind another root. */
  private static final Duration FAILOVER_TIMEOUT = Timeouts.scaleMillis(300);

  /**
   * Each root sends each client at most this many site entries, so that the traffic does not grow
   * with clients times sites. Changes of the serving count and positions are still prompt.
   */
  private static final int MAX_SITES_PER_SECOND = 100;

  /** For this long after {@link #requestAllSites}, every heartbeat lists the sites. */
  private static final Duration LOAD_WATCH_TIME = Duration.ofSeconds(5);

  private static final Duration PIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final long MAINTENANCE_PERIOD_MILLIS = Timeouts.scaleMillis(100).toMillis();
  private static final Comparator<Site> SITE_PRECEDENCE =
      Comparator.comparing(Site::getIsReachable).thenComparingLong(Site::getPosition);

  private final Object lock = new Object();
  private final ThresholdWaiters waiters = new ThresholdWaiters();
  private final StoreTransport transport;
  private final boolean discoversRoots;

  // The configured roots, which get the reads and appends.
  private final List<RootConnection> roots = new ArrayList<>();

  // The configured roots and those that they list. Status covers all of them.
  private final List<RootConnection> watchedRoots = new CopyOnWriteArrayList<>();

  private final Ticker ticker;
  private final LagTracker lagTracker;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-monitor").daemon().factory());
  // The fields below are guarded by lock.
  private int selectedIndex;
  private long rotationCount;
  private int knownCount;
  // A node that changes parents is in both their counts until the previous one drops it.
  private int duplicateCount;
  private long logId;
  private AppliedPosition head = AppliedPosition.getDefaultInstance();
  private Set<String> previousAnsweringNames = Set.of();

  // When each recently disconnected node, which may still answer, begins to count as unreachable.
  private final Map<String, Long> reconnectDeadlineNanos = new HashMap<>();

  // The cluster's position, and its exceptions, before those nodes disconnected.
  private long confirmedPosition = -1;
  private List<IncompleteDomain> confirmedIncompleteDomains = List.of();
  private long loadWatchEndNanos = System.nanoTime();
  private boolean isClosed;

  public ClusterMonitor(List<HostAndPort> addresses, StoreTransport transport) {
    this(addresses, transport, null);
  }

  /**
   * On a root, {@code localRoot} is its name and address, which the other roots pass to their
   * clients.
   */
  public ClusterMonitor(
      List<HostAndPort> addresses, StoreTransport transport, @Nullable Site localRoot) {
    this(addresses, transport, localRoot, Ticker.systemTicker());
  }

  /** {@code ticker} measures the silence and the lag of nodes. */
  ClusterMonitor(
      List<HostAndPort> addresses,
      StoreTransport transport,
      @Nullable Site localRoot,
      Ticker ticker) {
    this.ticker = ticker;
    lagTracker = new LagTracker(ticker);
    this.transport = transport;
    discoversRoots = localRoot == null;
    for (HostAndPort address : ImmutableSet.copyOf(addresses)) {
      roots.add(watchRoot(address, localRoot));
    }
    Collections.shuffle(roots);
    var _ =
        timer.scheduleWithFixedDelay(
            new PeriodicTask(this::maintainStreams),
            0,
            MAINTENANCE_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private RootConnection watchRoot(HostAndPort address, @Nullable Site localRoot) {
    RootConnection root =
        new RootConnection(
            address,
            transport,
            localRoot,
            ticker,
            lock,
            this::updateMembership,
            this::handleChange);
    watchedRoots.add(root);
    return root;
  }

  /** Watches the further roots that the configured ones list, and no others. */
  private void updateDiscoveredRoots() {
    Set<String> connectedNames =
        roots.stream()
            .filter(root -> root.report != null)
            .flatMap(root -> root.sites.stream().limit(1))
            .map(Site::getName)
            .collect(Collectors.toSet());
    Set<HostAndPort> addresses = new HashSet<>();
    for (RootConnection root : roots) {
      addresses.add(root.address);
      root.sites.stream()
          .filter(
              site ->
                  !site.getIsReachable()
                      && site.getParent().isEmpty()
                      && !connectedNames.contains(site.getName()))
          .forEach(site -> addresses.add(HostAndPort.fromString(site.getAddress())));
    }
    for (RootConnection root : watchedRoots) {
      if (!addresses.remove(root.address)) {
        root.close();
      }
    }
    watchedRoots.removeIf(root -> root.channel.isShutdown());
    addresses.stream().filter(HostAndPort::hasPort).forEach(address -> watchRoot(address, null));
  }

  /** Returns whether {@code site} is one of the roots that this monitor was created with. */
  boolean isConfiguredRoot(Site site) {
    synchronized (lock) {
      return roots.stream()
          .anyMatch(
              root ->
                  root.address.toString().equals(site.getAddress())
                      || (!root.sites.isEmpty()
                          && root.sites.getFirst().getName().equals(site.getName())));
    }
  }

  public boolean hasDisconnectedRoot() {
    synchronized (lock) {
      return roots.stream().anyMatch(root -> root.report == null);
    }
  }

  /** Returns every known node, by name. Those below an unreachable root are unreachable too. */
  public List<Site> listSites() {
    Map<String, Site> sites = new TreeMap<>();
    synchronized (lock) {
      for (RootConnection root : watchedRoots) {
        for (Site site : root.sites) {
          sites.merge(
              site.getName(),
              root.report != null ? site : site.toBuilder().setIsReachable(false).build(),
              BinaryOperator.maxBy(SITE_PRECEDENCE));
        }
      }
    }
    return List.copyOf(sites.values());
  }

  StoreTransport getTransport() {
    return transport;
  }

  List<Site> listSitesAndSilentRoots() {
    synchronized (lock) {
      List<Site> sites = new ArrayList<>(listSites());
      for (RootConnection root : roots) {
        String address = root.address.toString();
        if (root.sites.isEmpty()
            && sites.stream().noneMatch(site -> site.getAddress().equals(address))) {
          sites.add(Site.newBuilder().setName(address).setAddress(address).build());
        }
      }
      return sites;
    }
  }

  /** Asks each root to forget a lost site, and throws if one does not confirm that. */
  void forgetSite(String name, Duration timeout) {
    ForgetSiteRequest request = ForgetSiteRequest.newBuilder().setName(name).build();
    List<RootConnection> targets;
    synchronized (lock) {
      targets =
          watchedRoots.stream()
              .filter(root -> roots.contains(root) || root.report != null)
              .toList();
    }
    for (RootConnection root : targets) {
      try {
        var _ =
            StoreGrpc.newBlockingStub(root.channel).withDeadlineAfter(timeout).forgetSite(request);
      } catch (StatusRuntimeException e) {
        throw new StoreUnavailableException(
            "Cannot retire site=%s: root address=%s answered %s. Start it, or remove it from --store-addresses"
                .formatted(name, root.address, e.getStatus().getCode()),
            e);
      }
    }
  }

  /** Sends {@code report} to every root, without waiting for the replies. */
  void reportAudit(AuditReport report, Duration timeout) {
    for (RootConnection root : watchedRoots) {
      var _ = StoreGrpc.newFutureStub(root.channel).withDeadlineAfter(timeout).reportAudit(report);
    }
  }

  /** Returns the highest log id that a root has reported. */
  public long getLogId() {
    synchronized (lock) {
      return logId;
    }
  }

  /** Returns the highest position that a root has reported for {@link #getLogId}. */
  public long getHeadPosition() {
    synchronized (lock) {
      return lagTracker.getHeadPosition();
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
        if (report != null && report.getLogId() >= logId) {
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
            site -> isAnswering(site) && !site.getIsOutdated() && site.getPosition() >= position)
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

  private void updateMembership() {
    if (discoversRoots) {
      updateDiscoveredRoots();
    }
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
        if (root.report != null && isAnswering(site)) {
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
      reconnectDeadlineNanos.put(name, nowNanos + UNREACHABLE_TIMEOUT.toNanos());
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

  /** Returns whether {@code site} is known to answer DNS queries. */
  public static boolean isAnswering(Site site) {
    return site.getIsReachable() && site.getIsServing();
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
        position = Math.min(position, report.getLogId() < logId ? 0 : report.getSubtreePosition());
      }
    }
    if (position == Long.MAX_VALUE) {
      return -1;
    }
    return reconnectDeadlineNanos.isEmpty() ? position : Math.min(position, confirmedPosition);
  }

  /** Makes every heartbeat list the sites, for {@link #LOAD_WATCH_TIME}. */
  void requestAllSites() {
    synchronized (lock) {
      loadWatchEndNanos = System.nanoTime() + LOAD_WATCH_TIME.toNanos();
    }
  }

  ImageReports getImageReports() {
    synchronized (lock) {
      return new ImageReports(
          listSites().stream().filter(ClusterMonitor::isAnswering).toList(),
          logId,
          reconnectDeadlineNanos.isEmpty()
              && watchedRoots.stream().noneMatch(root -> root.isStarting));
    }
  }

  /** Opens a channel for bulk bytes, which the caller must shut down. */
  ManagedChannel openTransferChannel(RootConnection root) {
    return transport.openTransferChannel(root.address);
  }

  /** Returns a healthy root that is not in {@code excludedRoots}, if there is one. */
  Optional<RootConnection> findHealthyRoot(Set<RootConnection> excludedRoots) {
    synchronized (lock) {
      return roots.stream()
          .filter(root -> isHealthy(root) && !excludedRoots.contains(root))
          .findFirst();
    }
  }

  StoreLoad getLoad() {
    requestAllSites();
    return computeLoad(listSites());
  }

  private static StoreLoad computeLoad(List<Site> knownSites) {
    List<Site> sites = knownSites.stream().filter(ClusterMonitor::isAnswering).toList();
    List<Site> rootSites = sites.stream().filter(site -> site.getParent().isEmpty()).toList();
    long[] lagMillis = sites.stream().mapToLong(Site::getLagMillis).sorted().toArray();
    long[] applyLagMillis = sites.stream().mapToLong(Site::getApplyLagMillis).sorted().toArray();
    int lastIndex = sites.size() - 1;
    return new StoreLoad(
        Duration.ofMillis(rootSites.stream().mapToLong(Site::getLagMillis).max().orElse(0)),
        Duration.ofMillis(
            sites.isEmpty()
                ? 0
                : Math.max(lagMillis[lastIndex / 2], applyLagMillis[lastIndex * 9 / 10])),
        rootSites.stream().mapToLong(Site::getCompactionDebtBytes).max().orElse(0));
  }

  /**
   * Returns the root for the next read: the healthy one with the fewest calls in progress, which
   * gives a slow root less work, or else any in rotation. The previous root wins a tie.
   */
  RootConnection selectRoot(@Nullable RootConnection failedRoot) {
    synchronized (lock) {
      selectedIndex =
          IntStream.range(selectedIndex, selectedIndex + roots.size())
              .mapToObj(index -> roots.get(index % roots.size()))
              .filter(root -> !root.equals(failedRoot) && isHealthy(root))
              .min(Comparator.comparingInt(root -> root.callCount.get()))
              .map(roots::indexOf)
              .orElse((selectedIndex + 1) % roots.size());
      return roots.get(selectedIndex);
    }
  }

  /** Like {@link #selectRoot}, but among the healthy roots in this site if others are distant. */
  RootConnection selectNearRoot(@Nullable RootConnection failedRoot) {
    synchronized (lock) {
      return roots.stream().noneMatch(root -> root.distance.isDistant())
          ? selectRoot(failedRoot)
          : roots.stream()
              .filter(root -> !root.equals(failedRoot) && isHealthy(root))
              .filter(root -> !root.distance.isDistant())
              .min(Comparator.comparingInt(root -> root.callCount.get()))
              .orElseGet(() -> selectRoot(failedRoot));
    }
  }

  /** Updates the distances of the connected roots, if there is a choice. Does not block. */
  void probeDistances() {
    List<RootConnection> connectedRoots;
    synchronized (lock) {
      connectedRoots = roots.stream().filter(root -> root.report != null).toList();
    }
    if (connectedRoots.size() > 1) {
      connectedRoots.forEach(RootConnection::probeDistance);
    }
  }

  void rotateRoot() {
    synchronized (lock) {
      selectedIndex = Math.floorMod(++rotationCount, roots.size());
    }
  }

  /** Returns the channel of a root that is responsive and current. The caller must not close it. */
  public Optional<Channel> findHealthyChannel() {
    synchronized (lock) {
      return roots.stream().filter(this::isHealthy).findFirst().map(root -> root.channel);
    }
  }

  /**
   * Lists the roots that can append, in the order that all clients of a site prefer: the healthy
   * ones first, and of those the near ones. Silent roots are listed only if all are silent.
   */
  List<RootConnection> listAppendRoots() {
    synchronized (lock) {
      List<RootConnection> connectedRoots =
          roots.stream()
              .filter(root -> root.report != null)
              .sorted(Comparator.comparing(root -> root.address.toString()))
              .toList();
      List<RootConnection> responsiveRoots =
          connectedRoots.stream()
              .filter(root -> root.getSilence().compareTo(FAILOVER_TIMEOUT) < 0)
              .sorted(
                  Comparator.comparing((RootConnection root) -> !isHealthy(root))
                      .thenComparing(root -> root.distance.isDistant()))
              .toList();
      return responsiveRoots.isEmpty() ? connectedRoots : responsiveRoots;
    }
  }

  /** Returns whether a read that waits on {@code root} should move to another root. */
  boolean hasBetterRoot(RootConnection root) {
    synchronized (lock) {
      return !isHealthy(root) && roots.stream().anyMatch(this::isHealthy);
    }
  }

  private boolean isHealthy(RootConnection root) {
    return root.report != null
        && root.report.getServingCount() > 0
        && root.report.getLogId() >= logId
        && root.getSilence().compareTo(FAILOVER_TIMEOUT) < 0
        && lagTracker.getLag(root.report.getPosition()).compareTo(FAILOVER_TIMEOUT) < 0;
  }

  /** The root that applied the head may be gone, so that only this process knows of it. */
  private boolean isBehind(RootConnection root) {
    return root.report != null
        && root.report.getServingCount() > 0
        && (root.report.getLogId() < logId
            || lagTracker.getLag(root.report.getPosition()).compareTo(UNREACHABLE_TIMEOUT) > 0);
  }

  private void maintainStreams() {
    synchronized (lock) {
      if (!isClosed) {
        boolean watchesLoad = loadWatchEndNanos - System.nanoTime() > 0;
        watchedRoots.forEach(root -> root.limitSiteRate(watchesLoad ? 0 : MAX_SITES_PER_SECOND));
        watchedRoots.forEach(root -> root.maintainStream(head));
        watchedRoots.stream().filter(this::isBehind).forEach(root -> root.sendHead(head));
        updateMembership();
      }
    }
    handleChange();
  }

  private void handleChange() {
    long clusterPosition;
    synchronized (lock) {
      for (RootConnection root : watchedRoots) {
        Report report = root.report;
        if (report != null && report.getLogId() > logId) {
          logId = report.getLogId();
          lagTracker.clear();
          confirmedPosition = -1;
        }
        if (report != null && report.getLogId() == logId) {
          lagTracker.recordHead(report.getPosition());
          if (report.hasFrameChecksum()
              && (head.getLogId() < logId || head.getPosition() < report.getPosition())) {
            head =
                AppliedPosition.newBuilder()
                    .setLogId(logId)
                    .setPosition(report.getPosition())
                    .setFrameChecksum(report.getFrameChecksum())
                    .build();
          }
        }
      }
      clusterPosition = getClusterPosition();
      if (reconnectDeadlineNanos.isEmpty()) {
        confirmedPosition = clusterPosition;
        confirmedIncompleteDomains = listIncompleteDomains();
      }
    }
    waiters.releaseWaiters(clusterPosition);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    synchronized (lock) {
      isClosed = true;
      watchedRoots.forEach(RootConnection::close);
    }
  }
}
