package io.sablewire.api.zonefile;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Merges sorted runs with a tree of losers: one comparison for each level and record. */
final class RunMerger {
  /** Each run returns its records in order, and then null. */
  private final List<? extends Supplier<@Nullable ParsedRecord>> runs;

  private final @Nullable ParsedRecord[] heads;

  /** The run that lost at each inner node. Node n has the children 2n and 2n + 1. */
  private final int[] losers;

  private int winner;

  RunMerger(List<? extends Supplier<@Nullable ParsedRecord>> runs) {
    this.runs = runs;
    heads = new ParsedRecord[Math.max(1, runs.size())];
    losers = new int[heads.length];
    for (int i = 0; i < runs.size(); i++) {
      heads[i] = runs.get(i).get();
    }
    winner = buildSubtree(1);
  }

  /** Returns the lowest remaining record, or null at the end. */
  @Nullable ParsedRecord peekRecord() {
    return heads[winner];
  }

  /** Removes the record that {@link #peekRecord} returns. */
  void skipRecord() {
    heads[winner] = runs.get(winner).get();
    for (int node = (winner + heads.length) / 2; node > 0; node /= 2) {
      int challenger = losers[node];
      if (isLower(challenger, winner)) {
        losers[node] = winner;
        winner = challenger;
      }
    }
  }

  /** Returns the winner below {@code node}. The leaves follow the inner nodes. */
  private int buildSubtree(int node) {
    if (node >= heads.length) {
      return node - heads.length;
    }
    int left = buildSubtree(2 * node);
    int right = buildSubtree(2 * node + 1);
    boolean isLeftLower = isLower(left, right);
    losers[node] = isLeftLower ? right : left;
    return isLeftLower ? left : right;
  }

  private boolean isLower(int firstRun, int secondRun) {
    ParsedRecord first = heads[firstRun];
    ParsedRecord second = heads[secondRun];
    return first != null && (second == null || first.compareTo(second) < 0);
  }
}
