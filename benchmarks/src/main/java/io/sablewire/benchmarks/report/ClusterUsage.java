package io.sablewire.benchmarks.report;

import com.google.common.base.Ascii;
import io.sablewire.cli.launch.Role;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the nodes did between two snapshots: stage histograms, counters, CPU time and peak RSS. */
public final class ClusterUsage {
  private static final Pattern SECONDS_BUCKET =
      Pattern.compile("sablewire_(\\w+)_seconds_bucket\\{(.*?),?le=\"([^\"]+)\"\\}");
  private static final Pattern LABEL_NAME_OR_QUOTE = Pattern.compile("\\w+=|\"");
  private static final long MEBIBYTE = 1 << 20;

  private record NodeUsage(
      double cpuSeconds, long peakRssBytes, Map<String, Double> sampleIncreases) {}

  private final List<NodeSnapshot> increases;

  public ClusterUsage(Map<String, NodeSnapshot> start, Map<String, NodeSnapshot> end) {
    increases =
        end.values().stream()
            .map(
                snapshot ->
                    Optional.ofNullable(start.get(snapshot.node().name()))
                        .map(snapshot::subtractStart)
                        .orElse(snapshot))
            .toList();
  }

  /** Prints each stage's percentiles, summed over nodes, as the upper bounds of their buckets. */
  public void printStages(PrintWriter output) {
    Map<String, NavigableMap<Double, Double>> histograms = new TreeMap<>();
    for (NodeSnapshot increase : increases) {
      increase
          .samples()
          .forEach(
              (key, count) -> {
                Matcher matcher = SECONDS_BUCKET.matcher(key);
                if (matcher.matches()) {
                  String stage =
                      matcher.group(1)
                          + " "
                          + LABEL_NAME_OR_QUOTE.matcher(matcher.group(2)).replaceAll("");
                  histograms
                      .computeIfAbsent(stage, _ -> new TreeMap<>())
                      .merge(NodeSnapshot.parseNumber(matcher.group(3)), count, Double::sum);
                }
              });
    }
    histograms.forEach(
        (stage, buckets) -> {
          double count = buckets.lastEntry().getValue();
          if (count > 0) {
            output.printf(
                Locale.ROOT,
                "stage %-44s count=%-8.0f p50<=%-8.2f p99<=%.2f ms%n",
                stage,
                count,
                findBoundMillis(buckets, 0.5 * count),
                findBoundMillis(buckets, 0.99 * count));
          }
        });
  }

  private static double findBoundMillis(NavigableMap<Double, Double> buckets, double rank) {
    return 1000
        * buckets.entrySet().stream()
            .filter(bucket -> bucket.getValue() >= rank)
            .findFirst()
            .orElseThrow()
            .getKey();
  }

  public void addToReport(Report report, double seconds) {
    Map<String, NodeUsage> nodes = new LinkedHashMap<>();
    Map<Role, Double> cpuSeconds = new TreeMap<>();
    Map<Role, Long> peakRssBytes = new TreeMap<>();
    for (NodeSnapshot increase : increases) {
      nodes.put(
          increase.node().name(),
          new NodeUsage(increase.cpuSeconds(), increase.peakRssBytes(), increase.samples()));
      if (increase.peakRssBytes() > 0) {
        cpuSeconds.merge(increase.node().role(), increase.cpuSeconds(), Double::sum);
        peakRssBytes.merge(increase.node().role(), increase.peakRssBytes(), Math::max);
      }
    }
    report.addDetail("nodes", nodes);
    cpuSeconds.forEach(
        (role, total) ->
            report.addMetric(Ascii.toLowerCase(role.name()) + "_cores", total / seconds));
    for (Role role : List.of(Role.API, Role.BUILDER, Role.EDGE)) {
      Optional.ofNullable(peakRssBytes.get(role))
          .ifPresent(
              bytes ->
                  report.addMetric(
                      Ascii.toLowerCase(role.name()) + "_peak_rss_mib", bytes / MEBIBYTE));
    }
  }
}
