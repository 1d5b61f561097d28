package io.sablewire.benchmarks.load;

import com.google.common.primitives.ImmutableLongArray;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * When each node served one change.
 *
 * @param nodeLatencyNanos by node index; {@link #NOT_ANSWERING} for a node that was excluded
 */
public record Visibility(long scheduledNanos, ImmutableLongArray nodeLatencyNanos) {
  static final long NOT_ANSWERING = -1;

  static Visibility ofRefusal(long scheduledNanos, int nodeCount) {
    return new Visibility(
        scheduledNanos,
        ImmutableLongArray.copyOf(
            LongStream.generate(() -> LatencySeries.INFINITE).limit(nodeCount)));
  }

  /** Returns the latency of the slowest answering node, which is infinite if none answered. */
  public long getLatencyNanos() {
    return findMaxLatencyNanos(IntStream.range(0, nodeLatencyNanos.length()))
        .orElse(LatencySeries.INFINITE);
  }

  /** Returns the highest latency among {@code nodeIndexes}, unless none of them answered. */
  public OptionalLong findMaxLatencyNanos(IntStream nodeIndexes) {
    return nodeIndexes
        .mapToLong(nodeLatencyNanos::get)
        .filter(latencyNanos -> latencyNanos != NOT_ANSWERING)
        .max();
  }

  /** Returns the index of the node that was slower than all others, or -1. */
  public int findLastNodeIndex() {
    long latencyNanos = getLatencyNanos();
    int index = nodeLatencyNanos.indexOf(latencyNanos);
    return index == nodeLatencyNanos.lastIndexOf(latencyNanos) ? index : -1;
  }
}
