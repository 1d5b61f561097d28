package io.sablewire.store;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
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
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
import org.jspecify.annotations.Nullable;

/** Merges the reports that the roots push into one view of all edge nodes. Thread-safe. */
public final class ClusterMonitor implements AutoCloseable {
  /** A node that has been silent for this long counts as unreachable. */
  public static final Duration UNREACHABLE_TIMEOUT = Timeouts.scaleMillis(1500);

  /**
   * Each root sends each client at most this many site entries, so that the traffic does not grow
   * with clients times sites. Changes of the serving count and positions are still prompt.
   */
  private static final int MAX_SITES_PER_SECOND = 100;

  /** For this long after {@link #requestAllSites}, every heartbeat lists the sites. */
  private static final Duration LOAD_WATCH_TIME = Duration.ofSeconds(5);

  private static final long MAINTENANCE_PERIOD_MILLIS = Timeouts.scaleMillis(100).toMillis();
  private static final Comparator<Site> SITE_PRECEDENCE =
      Comparator.comparing(Site::getIsReachable).thenComparingLong(Site::getPosition);

  private final Object lock = new Object();
  private final StoreTransport transport;
  private final boolean discoversRoots;

  // The configured roots, which get the reads and appends.
  private final List<RootConnection> roots = new ArrayList<>();

  // The configured roots and those that they list. Status covers all of them.
  private final List<RootConnection> watchedRoots = new CopyOnWriteArrayList<>();

  private final Ticker ticker;
  private final RootSelector selector;
  private final SyncTracker syncTracker;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-monitor").daemon().factory());
  // The fields below are guarded by lock.
  private final ReportedHead head;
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
    head = new ReportedHead(ticker);
    selector = new RootSelector(lock, roots, head);
    syncTracker = new SyncTracker(lock, roots, watchedRoots, head, ticker);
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
            syncTracker::applyReports);
    watchedRoots.add(root);
    return root;
  }

  private void updateMembership() {
    if (discoversRoots) {
      updateDiscoveredRoots();
    }
    syncTracker.updateMembership();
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

  RootSelector getSelector() {
    return selector;
  }

  /** See {@link SyncTracker#awaitPosition}. */
  CompletableFuture<SyncStatus> awaitPosition(
      @Nullable ByteString domain, long position, Duration timeout) {
    return syncTracker.awaitPosition(domain, position, timeout);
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
      return head.getLogId();
    }
  }

  /** Returns the highest position that a root has reported for {@link #getLogId}. */
  public long getHeadPosition() {
    synchronized (lock) {
      return head.getPosition();
    }
  }

  /** Returns whether {@code site} is known to answer DNS queries. */
  public static boolean isAnswering(Site site) {
    return site.getIsReachable() && site.getIsServing();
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
          head.getLogId(),
          syncTracker.isMembershipSettled());
    }
  }

  /** Opens a channel for bulk bytes, which the caller must shut down. */
  ManagedChannel openTransferChannel(RootConnection root) {
    return transport.openTransferChannel(root.address);
  }

  StoreLoad getLoad() {
    requestAllSites();
    return StoreLoad.computeLoad(listSites());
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

  /** Returns the channel of a root that is responsive and current. The caller must not close it. */
  public Optional<Channel> findHealthyChannel() {
    return selector.findHealthyRoot(Set.of()).map(root -> root.channel);
  }

  /** The root that applied the head may be gone, so that only this process knows of it. */
  private boolean isBehind(RootConnection root) {
    return root.report != null
        && root.report.getServingCount() > 0
        && (root.report.getLogId() < head.getLogId()
            || head.getLag(root.report.getPosition()).compareTo(UNREACHABLE_TIMEOUT) > 0);
  }

  private void maintainStreams() {
    synchronized (lock) {
      if (!isClosed) {
        AppliedPosition checkedHead = head.getCheckedHead();
        boolean watchesLoad = loadWatchEndNanos - System.nanoTime() > 0;
        watchedRoots.forEach(root -> root.limitSiteRate(watchesLoad ? 0 : MAX_SITES_PER_SECOND));
        watchedRoots.forEach(root -> root.maintainStream(checkedHead));
        watchedRoots.stream().filter(this::isBehind).forEach(root -> root.sendHead(checkedHead));
        updateMembership();
      }
    }
    syncTracker.applyReports();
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
