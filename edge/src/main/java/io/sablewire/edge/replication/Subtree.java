package io.sablewire.edge.replication;

import com.google.common.cache.CacheBuilder;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aggregates the status of this node and its descendants, and pushes it to the parent and to store
 * clients. Progress travels as one position and one count, whatever the size of the subtree; only
 * heartbeats list the sites. Thread-safe.
 */
public final class Subtree {
  static final Duration HEARTBEAT_PERIOD = Timeouts.scaleMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Subtree.class);
  private static final long MIN_REPORT_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final Duration LOST_SITE_RETENTION = Duration.ofHours(24);
  private static final int MAX_REMEMBERED_SITES = 10_000;

  /** A connected child. */
  static final class Child {
    private final String name;
    private final Runnable disconnect;
    private Report report = Report.newBuilder().setSubtreePosition(Long.MAX_VALUE).build();
    private List<Site> sites = List.of();
    private long lastReportNanos = System.nanoTime();

    Child(String name, Runnable disconnect) {
      this.name = name;
      this.disconnect = disconnect;
    }
  }

  /** A receiver of reports. */
  public final class Watcher implements AutoCloseable {
    private final Consumer<Report> sink;
    private long requestedPosition;
    private Report lastReport = Report.getDefaultInstance();
    private long lastReportNanos = System.nanoTime() - MIN_REPORT_INTERVAL_NANOS;

    private Watcher(Consumer<Report> sink) {
      this.sink = sink;
    }

    /** Asks for a report on each advance of the subtree up to {@code position}. */
    public void requestPosition(long position) {
      synchronized (Subtree.this) {
        requestedPosition = Math.max(requestedPosition, position);
        publishChange();
      }
    }

    private void sendReport(Report report) {
      lastReport = report;
      lastReportNanos = System.nanoTime();
      sink.accept(report);
    }

    private boolean needsReport(Report report) {
      long lastPosition = lastReport.getSubtreePosition();
      return report.getServingCount() != lastReport.getServingCount()
          || report.getSubtreePosition() < lastPosition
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
      CacheBuilder.newBuilder()
          .expireAfterWrite(LOST_SITE_RETENTION)
          .maximumSize(MAX_REMEMBERED_SITES)
          .<String, Site>build()
          .asMap();
  private boolean isPublishScheduled;

  public Subtree(NodeStatus status, int maxChildCount, EdgeMetrics metrics) {
    this.status = status;
    this.maxChildCount = maxChildCount;
    metrics.addGauge(
        "children", "Nodes that stream from this one.", () -> listChildAddresses().size());
  }

  /** Adds a watcher and sends its first report. {@code sink} must not block. */
  public synchronized Watcher addWatcher(Consumer<Report> sink) {
    Watcher watcher = new Watcher(sink);
    watchers.add(watcher);
    watcher.sendReport(addSites(createReport()));
    return watcher;
  }

  synchronized boolean hasCapacity(String childName) {
    return children.size() < maxChildCount || children.containsKey(childName);
  }

  /** Adds {@code child} in place of any of the same name, unless this node is full. */
  synchronized boolean tryAddChild(Child child) {
    if (!hasCapacity(child.name)) {
      return false;
    }
    Child previous = children.put(child.name, child);
    if (previous != null) {
      previous.disconnect.run();
    }
    return true;
  }

  synchronized void removeChild(Child child) {
    children.remove(child.name, child);
    publishChange();
  }

  synchronized void recordReport(Child child, Report report) {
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

  synchronized List<String> listChildAddresses() {
    return children.values().stream()
        .filter(child -> !child.sites.isEmpty())
        .map(child -> child.sites.getFirst().getAddress())
        .toList();
  }

  /** Reports a change of position or of serving nodes to the watchers that need it. */
  synchronized void publishChange() {
    Report report = createReport();
    for (Watcher watcher : watchers) {
      if (!watcher.needsReport(report)) {
        continue;
      }
      long delayNanos = watcher.lastReportNanos + MIN_REPORT_INTERVAL_NANOS - System.nanoTime();
      if (delayNanos <= 0) {
        boolean hasSameCount = report.getServingCount() == watcher.lastReport.getServingCount();
        watcher.sendReport(hasSameCount ? report : addSites(report));
      } else if (!isPublishScheduled) {
        isPublishScheduled = true;
        var _ = timer.schedule(this::publishDelayedChange, delayNanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  private synchronized void publishDelayedChange() {
    isPublishScheduled = false;
    publishChange();
  }

  /** Drops silent children and sends heartbeats, until interrupted. */
  public void runHeartbeats() throws InterruptedException {
    while (true) {
      Thread.sleep(HEARTBEAT_PERIOD);
      sendHeartbeats();
    }
  }

  private synchronized void sendHeartbeats() {
    for (Child child : List.copyOf(children.values())) {
      if (System.nanoTime() - child.lastReportNanos
          > ClusterMonitor.UNREACHABLE_TIMEOUT.toNanos()) {
        LOG.info(
            "Dropping child={}: no report for {}", child.name, ClusterMonitor.UNREACHABLE_TIMEOUT);
        children.remove(child.name);
        child.disconnect.run();
      }
    }
    Report report = addSites(createReport());
    watchers.forEach(watcher -> watcher.sendReport(report));
  }

  private Report createReport() {
    // Readiness is read first: the position of a node that is ready can only rise.
    boolean isServing = status.store.isReady();
    long position = status.getPosition();
    long subtreePosition = isServing ? position : Long.MAX_VALUE;
    int servingCount = isServing ? 1 : 0;
    for (Child child : children.values()) {
      subtreePosition = Math.min(subtreePosition, child.report.getSubtreePosition());
      servingCount += child.report.getServingCount();
    }
    return Report.newBuilder()
        .setPosition(position)
        .setSubtreePosition(subtreePosition)
        .setServingCount(servingCount)
        .build();
  }

  private Report addSites(Report report) {
    return report.toBuilder().addAllSites(listSites()).build();
  }

  /** Lists this node, its descendants and, on a root, the descendants that it has lost. */
  synchronized Collection<Site> listSites() {
    Map<String, Site> sites = new LinkedHashMap<>();
    sites.put(status.name, status.createSite());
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
