package io.sablewire.launcher.node;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The end of one replica's log: its last record's leader epoch, and the next offset. */
record LogEnd(int leaderEpoch, long offset) {
  /** The epoch of a log without records. */
  static final int NO_EPOCH = -1;

  /** Returns the broker ids so that each has all committed records of those after it. */
  static List<Integer> rankBrokers(Map<Integer, LogEnd> endsByBroker) {
    // Retention removes the epochs with the records, and only committed records.
    long expiredOffset =
        endsByBroker.values().stream()
            .filter(end -> end.leaderEpoch == NO_EPOCH)
            .mapToLong(LogEnd::offset)
            .max()
            .orElse(0);
    Comparator<LogEnd> order =
        Comparator.comparingInt(
                (LogEnd end) -> end.offset > expiredOffset ? end.leaderEpoch : NO_EPOCH)
            .thenComparingLong(LogEnd::offset);
    return endsByBroker.entrySet().stream()
        .sorted(
            Map.Entry.<Integer, LogEnd>comparingByValue(order.reversed())
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList();
  }
}
