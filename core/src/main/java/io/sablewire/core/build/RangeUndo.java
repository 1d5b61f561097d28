package io.sablewire.core.build;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/**
 * What restores the stored names of a {@link SweepRange} after its mutations.
 *
 * @param replacedEntries the stored entries that the mutations change or delete
 * @param gaps the ranges of names between stored names in which the mutations add a name, ascending
 */
public record RangeUndo(List<KeyValue> replacedEntries, List<KeyRange> gaps) {
  public static final RangeUndo EMPTY = new RangeUndo(List.of(), List.of());

  /** {@code stored} and {@code mutations} are in key order. */
  static RangeUndo compute(KeyRange names, List<KeyValue> stored, List<Mutation> mutations) {
    List<KeyValue> replacedEntries = new ArrayList<>();
    List<KeyRange> gaps = new ArrayList<>();
    int index = 0;
    int lastGapIndex = -1;
    for (Mutation mutation : mutations) {
      while (index < stored.size() && stored.get(index).key().compareTo(mutation.key()) < 0) {
        index++;
      }
      if (index < stored.size() && stored.get(index).key().equals(mutation.key())) {
        replacedEntries.add(stored.get(index));
      } else if (index != lastGapIndex) {
        lastGapIndex = index;
        gaps.add(
            new KeyRange(
                index == 0 ? names.from() : decodeName(stored.get(index - 1)).getSuccessor(),
                index == stored.size() ? names.to() : decodeName(stored.get(index))));
      }
    }
    return new RangeUndo(replacedEntries, gaps);
  }

  /** Leaves out {@code names}, whose scanned values may be outdated. */
  RangeUndo excludeNames(NavigableSet<Bytes> names) {
    if (names.isEmpty()) {
      return this;
    }
    List<KeyRange> remainingGaps = new ArrayList<>();
    for (KeyRange gap : gaps) {
      Bytes start = gap.from();
      for (Bytes name : names.subSet(gap.from(), gap.to())) {
        remainingGaps.add(new KeyRange(start, name));
        start = name.getSuccessor();
      }
      remainingGaps.add(new KeyRange(start, gap.to()));
    }
    remainingGaps.removeIf(gap -> !gap.contains(gap.from()));
    return new RangeUndo(
        replacedEntries.stream().filter(entry -> !names.contains(decodeName(entry))).toList(),
        remainingGaps);
  }

  /** For a range whose names are all diffed again. */
  RangeUndo excludeValues() {
    return new RangeUndo(List.of(), gaps);
  }

  private static Bytes decodeName(KeyValue entry) {
    return EdgeKeys.decodeName(entry.key()).bytes();
  }

  public long countValueBytes() {
    return replacedEntries.stream().mapToLong(entry -> entry.value().length()).sum();
  }
}
