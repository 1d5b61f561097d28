package io.sablewire.benchmarks.load;

import com.google.common.primitives.ImmutableLongArray;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Exact latency samples, each with its scheduled send time. Thread-safe. */
public final class LatencySeries {
  /** The latency of a refused or never-visible change. */
  public static final long INFINITE = Long.MAX_VALUE;

  private final ImmutableLongArray.Builder scheduledTimes = ImmutableLongArray.builder();
  private final ImmutableLongArray.Builder latencies = ImmutableLongArray.builder();

  /** A half-open range of {@link System#nanoTime} values. */
  public record Window(long startNanos, long endNanos) {
    public static Window since(long startNanos) {
      return new Window(startNanos, System.nanoTime());
    }

    public double getSeconds() {
      return (endNanos - startNanos) / 1e9;
    }

    public boolean contains(long timeNanos) {
      return timeNanos - startNanos >= 0 && timeNanos - endNanos < 0;
    }
  }

  /** Nearest-rank percentiles in milliseconds; NaN without samples. */
  public record Summary(
      int count, int infiniteCount, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static Summary compute(LongStream latencyNanos) {
      long[] sorted = latencyNanos.sorted().toArray();
      return new Summary(
          sorted.length,
          (int) LongStream.of(sorted).filter(latency -> latency == INFINITE).count(),
          getPercentile(sorted, 500),
          getPercentile(sorted, 990),
          getPercentile(sorted, 999),
          getPercentile(sorted, 1000));
    }

    private static double getPercentile(long[] sorted, long perMille) {
      if (sorted.length == 0) {
        return Double.NaN;
      }
      return toMillis(sorted[(int) Math.ceilDiv(sorted.length * perMille, 1000) - 1]);
    }
  }

  public synchronized void addSample(long scheduledNanos, long latencyNanos) {
    scheduledTimes.add(scheduledNanos);
    latencies.add(latencyNanos);
  }

  public static LatencySeries merge(List<LatencySeries> parts) {
    LatencySeries merged = new LatencySeries();
    for (LatencySeries part : parts) {
      synchronized (part) {
        merged.scheduledTimes.addAll(part.scheduledTimes.build());
        merged.latencies.addAll(part.latencies.build());
      }
    }
    return merged;
  }

  public record Sample(long scheduledNanos, long latencyNanos) {}

  private synchronized Stream<Sample> streamSamples() {
    ImmutableLongArray times = scheduledTimes.build();
    ImmutableLongArray values = latencies.build();
    return IntStream.range(0, times.length())
        .mapToObj(i -> new Sample(times.get(i), values.get(i)));
  }

  /** Returns the lowest latency, or 0 without samples. */
  public long getMinimumNanos() {
    return streamSamples().mapToLong(Sample::latencyNanos).min().orElse(0);
  }

  public Stream<Sample> streamSamples(Window window) {
    return streamSamples().filter(sample -> window.contains(sample.scheduledNanos()));
  }

  public Summary summarize(Window window) {
    return Summary.compute(streamSamples(window).mapToLong(Sample::latencyNanos));
  }

  /** Returns one summary for each {@code interval} of {@code window}, by scheduled send time. */
  public List<Summary> summarizeIntervals(Window window, Duration interval) {
    List<LongStream.Builder> intervals =
        Stream.generate(LongStream::builder)
            .limit(Math.ceilDiv(window.endNanos() - window.startNanos(), interval.toNanos()))
            .toList();
    streamSamples(window)
        .forEach(
            sample ->
                intervals
                    .get(
                        (int)
                            ((sample.scheduledNanos() - window.startNanos()) / interval.toNanos()))
                    .add(sample.latencyNanos()));
    return intervals.stream().map(values -> Summary.compute(values.build())).toList();
  }

  /** Returns each sample of {@code window} as its seconds since the start and its milliseconds. */
  public List<double[]> listSamples(Window window) {
    return streamSamples(window)
        .map(
            sample ->
                new double[] {
                  (sample.scheduledNanos() - window.startNanos()) / 1e9,
                  toMillis(sample.latencyNanos())
                })
        .toList();
  }

  private static double toMillis(long latencyNanos) {
    return latencyNanos == INFINITE ? Double.POSITIVE_INFINITY : latencyNanos / 1e6;
  }

  /** Counts the finite samples that ended in {@code window}, whenever they were scheduled. */
  public long countCompletions(Window window) {
    return streamEndTimes().filter(window::contains).count();
  }

  /** Returns the time at which the last finite sample ended, or {@code defaultNanos} if later. */
  public long getLastEndNanos(long defaultNanos) {
    return streamEndTimes().reduce(defaultNanos, Math::max);
  }

  private LongStream streamEndTimes() {
    return streamSamples()
        .filter(sample -> sample.latencyNanos() != INFINITE)
        .mapToLong(sample -> sample.scheduledNanos() + sample.latencyNanos());
  }
}
