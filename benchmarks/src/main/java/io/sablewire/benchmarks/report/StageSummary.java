package io.sablewire.benchmarks.report;

import com.google.common.base.Strings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One latency histogram of the nodes. The mean is exact. The percentiles are interpolated linearly
 * within a bucket, as Prometheus's {@code histogram_quantile} does.
 */
record StageSummary(long count, double meanMs, double p50Ms, double p99Ms) {
  private static final Pattern SAMPLE =
      Pattern.compile(
          "sablewire_(\\w+)_seconds_(?:sum|bucket)(?:\\{(.*?),?(?:le=\"([^\"]+)\")?\\})?");
  private static final Pattern LABEL_NAME_OR_QUOTE = Pattern.compile("\\w+=|\"");

  /** Sums the Prometheus samples of all nodes, and returns the non-empty histograms by name. */
  static Map<String, StageSummary> summarizeStages(List<Map<String, Double>> samplesByNode) {
    Map<String, NavigableMap<Double, Double>> histograms = new HashMap<>();
    Map<String, Double> totalSeconds = new HashMap<>();
    for (Map<String, Double> samples : samplesByNode) {
      samples.forEach(
          (key, value) -> {
            Matcher matcher = SAMPLE.matcher(key);
            if (!matcher.matches()) {
              return;
            }
            String labels = Strings.nullToEmpty(matcher.group(2));
            String stage =
                (matcher.group(1) + " " + LABEL_NAME_OR_QUOTE.matcher(labels).replaceAll(""))
                    .strip();
            if (matcher.group(3) == null) {
              totalSeconds.merge(stage, value, Double::sum);
            } else {
              histograms
                  .computeIfAbsent(stage, _ -> new TreeMap<>())
                  .merge(NodeSnapshot.parseNumber(matcher.group(3)), value, Double::sum);
            }
          });
    }
    Map<String, StageSummary> summaries = new TreeMap<>();
    histograms.forEach(
        (stage, buckets) -> {
          double count = buckets.lastEntry().getValue();
          if (count > 0) {
            summaries.put(
                stage,
                new StageSummary(
                    (long) count,
                    1000 * totalSeconds.getOrDefault(stage, Double.NaN) / count,
                    1000 * interpolateSeconds(buckets, 0.5 * count),
                    1000 * interpolateSeconds(buckets, 0.99 * count)));
          }
        });
    return summaries;
  }

  /** {@code buckets} maps upper bounds to cumulative counts. A rank in the last one is infinite. */
  private static double interpolateSeconds(NavigableMap<Double, Double> buckets, double rank) {
    Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
    for (Map.Entry<Double, Double> upper : buckets.entrySet()) {
      if (upper.getValue() >= rank) {
        double fraction = (rank - lower.getValue()) / (upper.getValue() - lower.getValue());
        return lower.getKey() + fraction * (upper.getKey() - lower.getKey());
      }
      lower = upper;
    }
    throw new IllegalArgumentException("rank=%s exceeds the histogram's count".formatted(rank));
  }
}
