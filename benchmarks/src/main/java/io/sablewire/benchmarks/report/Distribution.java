package io.sablewire.benchmarks.report;

import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One figure of many machines, with nearest-rank percentiles. NaN figures are left out. */
final class Distribution {
  private final double[] sorted;

  private Distribution(double[] sorted) {
    this.sorted = sorted;
  }

  static <T> Distribution of(Collection<T> items, ToDoubleFunction<T> figure) {
    return new Distribution(
        items.stream().mapToDouble(figure).filter(x -> !Double.isNaN(x)).sorted().toArray());
  }

  /** Returns NaN if there is no figure. */
  double getPercentile(int percent) {
    return sorted.length == 0
        ? Double.NaN
        : sorted[Math.max(0, Math.ceilDiv(sorted.length * percent, 100) - 1)];
  }

  double getMedian() {
    return getPercentile(50);
  }

  double getMaximum() {
    return getPercentile(100);
  }

  List<Double> getMedianAndMaximum() {
    return sorted.length > 1 ? List.of(getMedian(), getMaximum()) : List.of(getMedian());
  }

  /** Adds the row: {@code label}, then half, 90% and the last of the machines. */
  void addRow(Table table, String label) {
    table.addRow(label, getMedian(), getPercentile(90), getMaximum());
  }
}
