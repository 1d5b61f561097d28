package io.sablewire.benchmarks.report;

import static io.sablewire.benchmarks.monitor.MonitoredNode.IMAGE_BYTES_RECEIVED;
import static io.sablewire.benchmarks.monitor.MonitoredNode.IMAGE_BYTES_SENT;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.monitor.MonitoredNode;
import io.sablewire.launcher.node.Role;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reports the phases of a rewrite, its limit, and what it cost each site. */
public final class RewriteTables {
  /**
   * The times of one rewrite, from {@link System#nanoTime}.
   *
   * @param phaseStarts the import job's phases in order, then {@link #SAVED} if it was
   * @param switchTimes when each edge node, by index, first served the rewrite
   * @param burstEndNanos from this time on, only the steady load runs beside the rewrite
   */
  public record Timeline(
      Map<String, Long> phaseStarts, Map<Integer, Long> switchTimes, long burstEndNanos) {}

  public static final String SAVED = "saved";

  private static final long SAMPLE_NANOS = ClusterMonitor.SAMPLE_INTERVAL.toNanos();

  private final ClusterMonitor monitor;
  private final List<MonitoredNode> sites;
  private final Timeline timeline;
  private final Window window;
  // The window with its last samples.
  private final Window sampledWindow;
  private final List<MonitoredNode> receivers;
  // From before the first byte of the image on any site until the last switch.
  private final Window distribution;
  // The longer period in which the sites handle only the steady load.
  private final Window reference;

  /** {@code window} starts with the rewrite's first byte. */
  public RewriteTables(ClusterMonitor monitor, Timeline timeline, Window window) {
    this.monitor = monitor;
    this.timeline = timeline;
    this.window = window;
    sites = monitor.listNodes(Role.EDGE);
    sampledWindow = Window.since(window.startNanos());
    receivers = sites.stream().filter(site -> findDownload(site).isPresent()).toList();
    long endNanos =
        timeline.switchTimes().values().stream().max(Long::compare).orElse(window.endNanos());
    long startNanos =
        receivers.stream()
            .mapToLong(site -> findDownload(site).orElseThrow().startNanos())
            .reduce(endNanos - SAMPLE_NANOS, Math::min);
    distribution = new Window(Math.max(startNanos, window.startNanos()), endNanos);
    Window before = new Window(timeline.burstEndNanos() + SAMPLE_NANOS, startNanos - SAMPLE_NANOS);
    Window after = new Window(endNanos + 2 * SAMPLE_NANOS, window.endNanos());
    reference = before.getSeconds() > after.getSeconds() ? before : after;
  }

  private Optional<Window> findDownload(MonitoredNode site) {
    return site.metrics().findActivity(IMAGE_BYTES_RECEIVED, sampledWindow);
  }

  /** Returns the job's phases. The one in which the first site receives bytes is split there. */
  public Map<String, Window> listPhases() {
    Map<String, Window> phases = new LinkedHashMap<>();
    List<Map.Entry<String, Long>> starts = List.copyOf(timeline.phaseStarts().entrySet());
    long startNanos = window.startNanos();
    for (int i = 0; i < starts.size(); i++) {
      String name = starts.get(i).getKey();
      long endNanos =
          i + 1 < starts.size()
              ? starts.get(i + 1).getValue()
              : name.equals(SAVED) ? distribution.endNanos() : window.endNanos();
      if (!receivers.isEmpty()
          && name.equals("distributing")
          && new Window(startNanos, endNanos).contains(distribution.startNanos())) {
        phases.put("compiling", new Window(startNanos, distribution.startNanos()));
        startNanos = distribution.startNanos();
      }
      phases.put(name.equals(SAVED) ? "switching" : name, new Window(startNanos, endNanos));
      startNanos = endNanos;
    }
    return phases;
  }

  /** Returns the phases that are long enough to have samples of their own. */
  public Map<String, Window> listSampledPhases() {
    Map<String, Window> phases = listPhases();
    phases.values().removeIf(phase -> phase.endNanos() - phase.startNanos() < 2 * SAMPLE_NANOS);
    return phases;
  }

  public void addTo(Report report) {
    report.addTable(createPhaseTable());
    report.addTable(createCostTable());
    report.addTable(createLastSiteTable());
    report.addDetail(
        "site_rewrites", IntStream.range(0, sites.size()).mapToObj(this::describeSite).toList());
  }

  private Map<String, Object> describeSite(int index) {
    MonitoredNode site = sites.get(index);
    return Map.of(
        "name", site.formatName(),
        "receipt_s", getReceiptSeconds(site),
        "switch_s", getSwitchSeconds(index),
        "received_mb", getMegabytes(site, IMAGE_BYTES_RECEIVED),
        "sent_mb", getMegabytes(site, IMAGE_BYTES_SENT),
        "cpu_s", computeRewriteCpuSeconds(site));
  }

  private double toSeconds(long timeNanos) {
    return (timeNanos - window.startNanos()) / 1e9;
  }

  private double getReceiptSeconds(MonitoredNode site) {
    return findDownload(site).map(download -> toSeconds(download.endNanos())).orElse(Double.NaN);
  }

  private double getSwitchSeconds(int siteIndex) {
    Long timeNanos = timeline.switchTimes().get(siteIndex);
    return timeNanos == null ? Double.POSITIVE_INFINITY : toSeconds(timeNanos);
  }

  private double getMegabytes(MonitoredNode site, String key) {
    return site.metrics().getIncrease(key, sampledWindow) / 1e6;
  }

  private Table createPhaseTable() {
    Table table =
        new Table(
            "The rewrite: seconds from the first byte until each phase ended",
            "`reading` is the upload and the sort, `loading` the database's load, and `compiling` ends when a site"
                + " starts to receive. Receipts are sampled every second, on the %d of %d sites that downloaded from peers. %s"
                    .formatted(receivers.size(), sites.size(), describeLimit()),
            "Phase",
            "Half of the machines",
            "90%",
            "The last");
    listPhases()
        .forEach(
            (name, phase) -> table.addRow("Job: " + name, "", "", toSeconds(phase.endNanos())));
    Distribution.of(receivers, site -> toSeconds(findDownload(site).orElseThrow().startNanos()))
        .addRow(table, "Site: first byte of the image");
    Distribution.of(receivers, this::getReceiptSeconds).addRow(table, "Site: last byte");
    Distribution.of(IntStream.range(0, sites.size()).boxed().toList(), this::getSwitchSeconds)
        .addRow(table, "**Site: serves the rewrite**");
    return table;
  }

  /** The sort must end before the image can leave the origin; all other work could overlap. */
  private String describeLimit() {
    Window upload = listPhases().values().stream().findFirst().orElse(window);
    double sortSeconds =
        Distribution.of(
                monitor.listNodes(Role.API),
                node -> node.getCpuSeconds(upload) / node.machine().countCores(upload))
            .getMaximum();
    double megabytes =
        Distribution.of(receivers, site -> getMegabytes(site, IMAGE_BYTES_RECEIVED)).getMedian();
    double rate = Distribution.of(receivers, this::findPeakMegabytesPerSecond).getMedian();
    double limitSeconds = sortSeconds + (receivers.isEmpty() ? 0 : megabytes / rate);
    return ("The limit is **%s s**, and the ratio %s: %s s for the API node's CPU time in the first phase on all of its"
            + " cores, then %s MB at the median site's best rate of %s MB/s. It takes that CPU time and that rate as given.")
        .formatted(
            Table.formatCell(limitSeconds),
            Table.formatCell(toSeconds(distribution.endNanos()) / limitSeconds),
            Table.formatCell(sortSeconds),
            Table.formatCell(megabytes),
            Table.formatCell(rate));
  }

  private double findPeakMegabytesPerSecond(MonitoredNode site) {
    Window download = findDownload(site).orElseThrow();
    double peak = 0;
    for (long start = download.startNanos(); start < download.endNanos(); start += SAMPLE_NANOS) {
      Window second = new Window(start, start + SAMPLE_NANOS);
      peak = Math.max(peak, site.metrics().getRate(IMAGE_BYTES_RECEIVED, second) / 1e6);
    }
    return peak;
  }

  private Table createCostTable() {
    Table table =
        new Table(
            "What the rewrite cost each site",
            "CPU time for the rewrite is that of the distribution, less the rate of a reference period of %s s with only the steady load."
                .formatted(Table.formatCell(Math.max(0, reference.getSeconds()))),
            "",
            "Half of the sites",
            "90%",
            "The highest");
    Distribution.of(sites, site -> getMegabytes(site, IMAGE_BYTES_RECEIVED))
        .addRow(table, "Image received, MB");
    Distribution.of(sites, site -> getMegabytes(site, IMAGE_BYTES_SENT))
        .addRow(table, "Image sent, MB");
    Distribution.of(sites, this::computeRewriteCpuSeconds).addRow(table, "CPU time, s");
    return table;
  }

  private double computeRewriteCpuSeconds(MonitoredNode site) {
    if (reference.getSeconds() <= 0) {
      return Double.NaN;
    }
    Window period =
        new Window(
            distribution.startNanos() - SAMPLE_NANOS,
            Math.min(window.endNanos(), distribution.endNanos() + 2 * SAMPLE_NANOS));
    return site.getCpuSeconds(period)
        - site.getCpuSeconds(reference) / reference.getSeconds() * period.getSeconds();
  }

  /** Returns the period in which the sites handle only the steady load. It can be empty. */
  public Window getReferencePeriod() {
    return reference;
  }

  private Table createLastSiteTable() {
    LastSiteTable table =
        new LastSiteTable(
            "Why the last sites were last for the rewrite",
            "Last byte / serves it, s",
            "from the first byte on any site until the last switch",
            sites);
    IntStream.range(0, sites.size())
        .boxed()
        .filter(
            index ->
                receivers.contains(sites.get(index)) || !timeline.switchTimes().containsKey(index))
        .sorted(
            Comparator.<Integer>comparingDouble(index -> Math.floor(getSwitchSeconds(index) / 2))
                .thenComparingDouble(index -> getReceiptSeconds(sites.get(index)))
                .reversed())
        .limit(LastSiteTable.LISTED_SITE_COUNT)
        .forEach(
            index ->
                table.addSite(
                    sites.get(index),
                    List.of(getReceiptSeconds(sites.get(index)), getSwitchSeconds(index)),
                    distribution));
    return table.getTable();
  }
}
