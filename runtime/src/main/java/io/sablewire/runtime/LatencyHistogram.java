package io.sablewire.runtime;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** A Prometheus histogram of durations in seconds, with one series per {@code stage} label. */
public final class LatencyHistogram {
  private static final double MIN_BOUND_SECONDS = 0.000125;
  private static final int BUCKET_COUNT = 40;

  private final Histogram histogram;

  /** Registers the histogram {@code name}, which should end in {@code _seconds}. */
  public LatencyHistogram(PrometheusRegistry registry, String name, String help) {
    histogram =
        Histogram.builder()
            .name(name)
            .help(help)
            .labelNames("stage")
            .classicOnly()
            .classicExponentialUpperBounds(MIN_BOUND_SECONDS, Math.sqrt(2), BUCKET_COUNT)
            .withoutExemplars()
            .register(registry);
  }

  /** Returns the series of one stage. Callers on a hot path keep it in a field. */
  public Stage getStage(String stage) {
    return new Stage(histogram.labelValues(stage));
  }

  /** One series. Thread-safe. */
  public record Stage(DistributionDataPoint series) {
    public void recordNanos(long durationNanos) {
      series.observe(durationNanos / 1e9);
    }

    /** Records the time since another process's {@code start}, which includes any clock skew. */
    public void recordSince(Instant start) {
      recordNanos(
          Math.max(0, TimeUnit.NANOSECONDS.convert(Duration.between(start, Instant.now()))));
    }

    /** Like {@link #recordSince(Instant)}, in whole milliseconds, which keeps the mean unbiased. */
    public void recordSinceEpochMillis(long startMillis) {
      recordNanos(
          TimeUnit.MILLISECONDS.toNanos(Math.max(0, System.currentTimeMillis() - startMillis)));
    }

    /** Records the time since {@code startNanos}; returns {@link System#nanoTime} for chaining. */
    public long recordSince(long startNanos) {
      long nowNanos = System.nanoTime();
      recordNanos(nowNanos - startNanos);
      return nowNanos;
    }
  }
}
