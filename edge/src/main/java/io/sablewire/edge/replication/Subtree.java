package io.sablewire.edge.replication;

import com.google.common.cache.CacheBuilder;
import com.google.common.math.IntMath;
import io.sablewire.edge.replica.ImageStatus;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aggregates the status of this node and its descendants, and pushes it to the parent and to store
 * clients. Progress travels as one position, one count and the few domains whose images are
 * missing, whatever the size of the subtree; only heartbeats list the sites. Thread-safe.
 */
public final class Subtree {
  static final Duration HEARTBEAT_PERIOD = Timeouts.scaleMillis(100);

  /** The slot cost of a node that accepts no further child. */
  static final int NO_SLOT = Integer.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Subtree.class);
  private static final Duration MIN_CLIENT_REPORT_INTERVAL = Duration.ofMillis(2);
  private static final Duration MAX_SITES_AGE = Duration.ofSeconds(2);

  private static final int MAX_REMEMBERED_SITES = 10_000;

  /** A connected child. */
  static final class Child {
    /** Whether another node has its slot, so that it should move. */
    volatile boolean isDisplaced;

    /**
     * Whether its last frame is still to be compared with this node's, so that its positions prove
     * nothing.
     */
    volatile boolean isUnverified;

    private final String name;
    private final Runnable disconnect;
    private Report report = Report.newBuilder().setSubtreePosition(Long.MAX_VALUE).build();
    private List<Site> sites = List.of();
    private int detourMicros = NO_SLOT;
    private long lastReportNanos = System.nanoTime();

    Child(String name, Runnable disconnect) {
      this.name = name;
      this.disconnect = disconnect;
    }
  }

  /** A receiver of reports. */
  public final class Watcher implements AutoCloseable {
    private final Consumer<Report> sink;
    private final long minIntervalNanos;
    private long requestedPosition;
    private Report lastReport = Report.getDefaultInstance();
    private long lastReportNanos;
    private boolean isReportScheduled;
    private volatile int maxSitesPerSecond;
    private long lastSitesNanos;

    private Watcher(Consumer<Report> sink, Duration minInterval) {
      this.sink = sink;
      minIntervalNanos = minInterval.toNanos();
    }

    /** Asks for a report on each advance of the subtree up to {@code position}. */
    public void requestPosition(long position) {
      synchronized (Subtree.this) {
        requestedPosition = Math.max(requestedPosition, position);
        publishChange();
      }
    }

    /** Lets heartbeats omit their sites to keep {@code sitesPerSecond}; 0 for no limit. */
    public void limitSiteRate(int sitesPerSecond) {
      maxSitesPerSecond = sitesPerSecond;
    }

    private void sendReport(Report report) {
      lastReport = report;
      lastReportNanos = System.nanoTime();
      lastSitesNanos = report.getSitesCount() > 0 ? lastReportNanos : lastSitesNanos;
      sink.accept(report);
    }

    private boolean needsSites(Report report) {
      long ageNanos = System.nanoTime() - lastSitesNanos;
      return maxSitesPerSecond == 0
          || ageNanos >= MAX_SITES_AGE.toNanos()
          || report.getServingCount() != lastReport.getServingCount()
          || ageNanos / 1e9 * maxSitesPerSecond >= report.getSitesCount();
    }

    private boolean needsReport(Report report) {
      long lastPosition = lastReport.getSubtreePosition();
      return report.getServingCount() != lastReport.getServingCount()
          || report.getSubtreePosition() < lastPosition
          || !report.getIncompleteDomainsList().equals(lastReport.getIncompleteDomainsList())
          || (report.getSubtreePosition() > lastPosition && lastPosition < requestedPosition);
    }

    @Override
    public void close() {
      synchronized (Subtree.this) {
        watchers.remove(this);
      }
    }
  }

  private final NodeStatus status;
  private final int maxChildCount;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("report-timer").daemon().factory());
  private final Map<String, Child> children = new LinkedHashMap<>();
  private final List<Watcher> watchers = new CopyOnWriteArrayList<>();
  // A root remembers the sites that it has seen, to report them as unreachable.
  private final Map<String, Site> rememberedSites =
      CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED_SITES).<String, Site>build().asMap();
  private CompletableFuture<Void> nextSiteSave = new CompletableFuture<>();

  private ImageReporter imageReporter = new ImageReporter(ImageStatus.COMPLETE, false);

  private volatile int childCount;
  private volatile List<Site> heartbeatSites = List.of();

  public Subtree(NodeStatus status, int maxChildCount, EdgeMetrics metrics) {
    this.status = status;
    this.maxChildCount = maxChildCount;
    metrics.addGauge("children", "Nodes that stream from this one.", () -> childCount);
  }

  /** Adds a watcher and sends its first report. {@code sink} must not block. */
  public Watcher addWatcher(Consumer<Report> sink) {
    return addWatcher(sink, MIN_CLIENT_REPORT_INTERVAL);
  }

  synchronized Watcher addWatcher(Consumer<Report> sink, Duration minInterval) {
    Watcher watcher = new Watcher(sink, minInterval);
    watchers.add(watcher);
    watcher.sendReport(addSites(createReport()));
    return watcher;
  }

  /**
   * Returns the sites of the last heartbeat. It takes no lock, so a thread of low priority cannot
   * delay the replication thread.
   */
  List<Site> getHeartbeatSites() {
    return heartbeatSites;
  }

  int getChildCount() {
    return childCount;
  }

  /**
   * Returns 0 if the node {@code childName} can have a free slot, or else the cost of a used one.
   */
  synchronized int getSlotCostMicros(String childName) {
    Child existing = children.get(childName);
    if (hasFreeSlot() || (existing != null && !existing.isDisplaced)) {
      return 0;
    }
    return findDisplaceableChild()
        .map(child -> IntMath.saturatedAdd(child.detourMicros, ParentSelector.MIN_GAIN_MICROS))
        .orElse(NO_SLOT);
  }

  private boolean hasFreeSlot() {
    return children.values().stream().filter(child -> !child.isDisplaced).count() < maxChildCount;
  }

  /** Returns the child that loses least by moving, unless too many have not moved yet. */
  private Optional<Child> findDisplaceableChild() {
    return children.values().stream()
        .filter(child -> !child.isDisplaced && children.size() < 2 * maxChildCount)
        .min(Comparator.comparingInt(child -> child.detourMicros));
  }

  /** Adds {@code child} in place of any of the same name, unless its slot would cost too much. */
  synchronized boolean tryAddChild(Child child, int maxSlotCostMicros) {
    int slotCostMicros = getSlotCostMicros(child.name);
    if (slotCostMicros == NO_SLOT || slotCostMicros > maxSlotCostMicros) {
      return false;
    }
    if (slotCostMicros > 0) {
      findDisplaceableChild().orElseThrow().isDisplaced = true;
    }
    Child previous = children.put(child.name, child);
    childCount = children.size();
    if (previous != null) {
      previous.disconnect.run();
    }
    return true;
  }

  synchronized void removeChild(Child child) {
    children.remove(child.name, child);
    childCount = children.size();
    publishChange();
  }

  synchronized void recordReport(Child child, Report report, int detourMicros) {
    child.detourMicros = Math.max(0, detourMicros);
    child.report = report;
    child.lastReportNanos = System.nanoTime();
    if (report.getSitesCount() > 0) {
      // The parent measures the lag, because it learns of new records before the child does.
      Site site = report.getSites(0);
      long lagMillis = status.lagTracker.getLag(site.getPosition()).toMillis();
      child.sites = new ArrayList<>(report.getSitesList());
      child.sites.set(0, site.toBuilder().setParent(status.name).setLagMillis(lagMillis).build());
    }
    publishChange();
  }

  /** Reports a change of position or of serving nodes to the watchers that need it. */
  synchronized void publishChange() {
    Report report = createReport();
    for (Watcher watcher : watchers) {
      if (!watcher.needsReport(report)) {
        continue;
      }
      long delayNanos = watcher.lastReportNanos + watcher.minIntervalNanos - System.nanoTime();
      if (delayNanos <= 0) {
        boolean hasSameCount = report.getServingCount() == watcher.lastReport.getServingCount();
        watcher.sendReport(hasSameCount ? report : addSites(report));
      } else if (!watcher.isReportScheduled) {
        watcher.isReportScheduled = true;
        var _ =
            timer.schedule(() -> publishScheduledChange(watcher), delayNanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  private synchronized void publishScheduledChange(Watcher watcher) {
    watcher.isReportScheduled = false;
    publishChange();
  }

  /** Makes a root list {@code site} as unreachable whenever it is not a descendant. */
  public synchronized void rememberSite(Site site) {
    rememberedSites.put(site.getName(), site);
  }

  /** Stops listing a lost descendant. The result completes once {@link SiteFile} has saved that. */
  public synchronized CompletableFuture<Void> forgetSite(String name) {
    rememberedSites.remove(name);
    sendHeartbeats();
    return nextSiteSave;
  }

  /** Returns the future to complete after saving a later result of {@link #listSites}. */
  synchronized CompletableFuture<Void> startSiteSave() {
    CompletableFuture<Void> save = nextSiteSave;
    nextSiteSave = new CompletableFuture<>();
    return save;
  }

  /** Drops silent children and sends heartbeats, until interrupted. */
  public void runHeartbeats() throws InterruptedException {
    while (true) {
      Thread.sleep(HEARTBEAT_PERIOD);
      sendHeartbeats();
    }
  }

  synchronized void sendHeartbeats() {
    for (Child child : List.copyOf(children.values())) {
      if (System.nanoTime() - child.lastReportNanos
          > ClusterMonitor.UNREACHABLE_TIMEOUT.toNanos()) {
        LOG.info(
            "Dropping child={}: no report for {}", child.name, ClusterMonitor.UNREACHABLE_TIMEOUT);
        removeChild(child);
        child.disconnect.run();
      }
    }
    Report shortReport = createReport();
    Report report = addSites(shortReport);
    heartbeatSites = report.getSitesList();
    watchers.forEach(
        watcher -> watcher.sendReport(watcher.needsSites(report) ? report : shortReport));
  }

  private Report createReport() {
    // Readiness is read first: the position of a node that is ready can only rise.
    boolean isServing = status.store.isReady();
    AppliedPosition applied = status.store.getAppliedPosition();
    long position = applied.getPosition();
    long subtreePosition = status.isOutdated() ? 0 : isServing ? position : Long.MAX_VALUE;
    int servingCount = isServing ? 1 : 0;
    List<IncompleteDomain> incompleteDomains =
        new ArrayList<>(isServing ? getImageReporter().incompleteDomains : List.of());
    for (Child child : children.values()) {
      long childPosition =
          child.isUnverified && child.report.getServingCount() > 0
              ? 0
              : child.report.getSubtreePosition();
      subtreePosition = Math.min(subtreePosition, childPosition);
      servingCount += child.report.getServingCount();
      incompleteDomains.addAll(child.report.getIncompleteDomainsList());
    }
    Report.Builder report =
        Report.newBuilder()
            .setPosition(position)
            .setSubtreePosition(subtreePosition)
            .setServingCount(servingCount)
            .setLogId(applied.getLogId())
            .setFrameChecksum(applied.getFrameChecksum());
    ImageReporter.addIncompleteDomains(report, incompleteDomains);
    return report.build();
  }

  /** The result covers every position that the caller has read before. */
  @SuppressWarnings("ReferenceEquality") // Comparing the content would cost as much as encoding it.
  private ImageReporter getImageReporter() {
    ImageStatus images = status.store.getImageStatus();
    if (images != imageReporter.status) {
      imageReporter = new ImageReporter(images, status.isRoot());
    }
    return imageReporter;
  }

  private Report addSites(Report report) {
    return report.toBuilder().addAllSites(listSites()).build();
  }

  /** Lists this node, its descendants and, on a root, the other sites that it remembers. */
  synchronized Collection<Site> listSites() {
    Map<String, Site> sites = new LinkedHashMap<>();
    Site localSite = status.createSite(hasFreeSlot());
    sites.put(
        status.name,
        getImageReporter().addMissingImages(localSite, status.store.getImages()::getProgress));
    for (Child child : children.values()) {
      child.sites.forEach(site -> sites.putIfAbsent(site.getName(), site));
    }
    if (status.isRoot()) {
      rememberedSites.putAll(sites);
      for (Site site : rememberedSites.values()) {
        sites.computeIfAbsent(site.getName(), _ -> site.toBuilder().setIsReachable(false).build());
      }
    }
    return sites.values();
  }
}
