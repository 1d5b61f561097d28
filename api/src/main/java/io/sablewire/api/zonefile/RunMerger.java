package io.sablewire.api.zonefile;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Merges sorted runs with a tree of losers: one comparison for each level and record. */
final class RunMerger {
  /** Each run returns its records in order, and then null. */
  private final List<? extends Supplier<@Nullable ParsedRecord>> runs;

  private final @Nullable ParsedRecord[] heads;

  /** 63 bits of the {@link ParsedRecord#getPrefix} of each head, which decide most comparisons. */
  private final long[] prefixes;

  /** The run that lost at each inner node. Node n has the children 2n and 2n + 1. */
  private final int[] losers;

  private int winner;

  RunMerger(List<? extends Supplier<@Nullable ParsedRecord>> runs) {
    this.runs = runs;
    heads = new ParsedRecord[Math.max(1, runs.size())];
    losers = new int[heads.length];
    prefixes = new long[heads.length];
    for (int i = 0; i < runs.size(); i++) {
      readHead(i);
    }
    winner = buildSubtree(1);
  }

  /** Returns the lowest remaining record, or null at the end. */
  @Nullable ParsedRecord peekRecord() {
    return heads[winner];
  }

  /** Removes the record that {@link #peekRecord} returns. */
  void skipRecord() {
    int lowest = winner;
    readHead(lowest);
    for (int node = (lowest + heads.length) >> 1; node > 0; node >>= 1) {
      int challenger = losers[node];
      // All ones if the challenger wins. A branch would be mispredicted half of the time.
      int mask = compareRuns(challenger, lowest) >> 31;
      int difference = (challenger ^ lowest) & mask;
      losers[node] = challenger ^ difference;
      lowest ^= difference;
    }
    winner = lowest;
  }

  private void readHead(int run) {
    ParsedRecord head = runs.get(run).get();
    heads[run] = head;
    prefixes[run] = head == null ? Long.MAX_VALUE : head.getPrefix() >>> 1;
  }

  /** Returns the winner below {@code node}. The leaves follow the inner nodes. */
  private int buildSubtree(int node) {
    if (node >= heads.length) {
      return node - heads.length;
    }
    int left = buildSubtree(2 * node);
    int right = buildSubtree(2 * node + 1);
    boolean isLeftLower = compareRuns(left, right) < 0;
    losers[node] = isLeftLower ? right : left;
    return isLeftLower ? left : right;
  }

  /** An exhausted run is the highest. */
  private int compareRuns(int firstRun, int secondRun) {
    long difference = prefixes[firstRun] - prefixes[secondRun];
    if (difference != 0) {
      return (int) (difference >> 63) | 1;
    }
    ParsedRecord first = heads[firstRun];
    ParsedRecord second = heads[secondRun];
    return first == null ? 1 : second == null ? -1 : first.compareTo(second);
  }
}
