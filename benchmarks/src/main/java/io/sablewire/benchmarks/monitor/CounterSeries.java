package io.sablewire.benchmarks.monitor;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Samples of cumulative counters over time. A decrease, as after a restart, counts as no change.
 */
public final class CounterSeries {
  private static final class Track {
    long[] times = new long[16];
    double[] totals = new double[16];
    int size;
    double lastValue;

    void addSample(long timeNanos, double value) {
      double total = size == 0 ? 0 : totals[size - 1] + Math.max(0, value - lastValue);
      lastValue = value;
      // A period without a change keeps only its first and last sample.
      if (size >= 2 && totals[size - 2] == total) {
        size--;
      } else if (size == times.length) {
        times = Arrays.copyOf(times, 2 * size);
        totals = Arrays.copyOf(totals, 2 * size);
      }
      times[size] = timeNanos;
      totals[size++] = total;
    }

    double interpolateTotal(long timeNanos) {
      int index = Arrays.binarySearch(times, 0, size, timeNanos);
      int next = index >= 0 ? index : -index - 1;
      if (next == 0 || next == size) {
        return totals[Math.min(next, size - 1)];
      }
      double fraction = (double) (timeNanos - times[next - 1]) / (times[next] - times[next - 1]);
      return totals[next - 1] + fraction * (totals[next] - totals[next - 1]);
    }
  }

  private final Map<String, Track> tracks = new HashMap<>();
  private long lastSampleNanos;

  /** A key that earlier samples lacked was 0 in the previous one. */
  public synchronized void addSample(long timeNanos, Map<String, Double> counters) {
    boolean isFirstSample = tracks.isEmpty();
    counters.forEach(
        (key, value) -> {
          Track track = tracks.computeIfAbsent(key, _ -> new Track());
          if (track.size == 0 && !isFirstSample) {
            track.addSample(lastSampleNanos, 0);
          }
          track.addSample(timeNanos, value);
        });
    lastSampleNanos = timeNanos;
  }

  /** Interpolates linearly between samples. */
  public synchronized double getIncrease(String key, Window window) {
    Track track = tracks.get(key);
    return track == null
        ? 0
        : track.interpolateTotal(window.endNanos()) - track.interpolateTotal(window.startNanos());
  }

  public double getRate(String key, Window window) {
    return getIncrease(key, window) / window.getSeconds();
  }

  /** Returns the value of the latest sample, which may be that of a gauge, or NaN. */
  public synchronized double getLastValue(String key) {
    Track track = tracks.get(key);
    return track == null ? Double.NaN : track.lastValue;
  }

  /** Returns the samples' times around all increases of {@code key} that end in {@code window}. */
  public synchronized Optional<Window> findActivity(String key, Window window) {
    Track track = tracks.get(key);
    Window activity = null;
    for (int i = 1; track != null && i < track.size; i++) {
      if (track.totals[i] > track.totals[i - 1] && window.contains(track.times[i])) {
        activity =
            new Window(
                activity == null ? track.times[i - 1] : activity.startNanos(), track.times[i]);
      }
    }
    return Optional.ofNullable(activity);
  }

  public synchronized List<String> listKeys(String prefix) {
    return tracks.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }
}
