package io.sablewire.api.zonefile;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The key ranges of one import, which threads take from the lowest on, so that the stored part of
 * its generation is mostly a prefix of the keys. Thread-safe.
 */
final class RangeQueue {
  /** Unless it {@code needsComparison}, the range was compared before the first difference. */
  record Task(KeyRange range, boolean needsComparison) {}

  // Guarded by this.
  private final Deque<KeyRange> uncomparedRanges;
  private final NavigableMap<Bytes, KeyRange> unloadedRanges = new TreeMap<>();

  /** The start of each range that is not wholly stored. */
  private final NavigableSet<Bytes> openKeys = new TreeSet<>();

  private volatile @Nullable Bytes failedKey;

  // Guarded by this. The error of the range that starts at failedKey.
  private @Nullable Throwable error;

  RangeQueue(List<KeyRange> ranges) {
    uncomparedRanges = new ArrayDeque<>(ranges);
    ranges.forEach(range -> openKeys.add(range.from()));
  }

  /** Returns null once all ranges are compared. Unloaded ones come first if {@code isLoading}. */
  synchronized @Nullable Task takeComparison(boolean isLoading) {
    if (uncomparedRanges.isEmpty() || failedKey != null) {
      return null;
    }
    return isLoading && !unloadedRanges.isEmpty()
        ? takeLoad()
        : new Task(uncomparedRanges.remove(), true);
  }

  synchronized @Nullable Task takeLoad() {
    return unloadedRanges.isEmpty() || failedKey != null
        ? null
        : new Task(unloadedRanges.pollFirstEntry().getValue(), false);
  }

  /**
   * Records that {@code range} is stored from {@code loadStart} on. Returns the key below which all
   * names are stored, if that has advanced and some names remain.
   */
  synchronized @Nullable Bytes finishRange(KeyRange range, Bytes loadStart) {
    if (!loadStart.equals(range.from())) {
      unloadedRanges.put(range.from(), new KeyRange(range.from(), loadStart));
      return null;
    }
    boolean isLowest = openKeys.first().equals(range.from());
    openKeys.remove(range.from());
    return isLowest && !openKeys.isEmpty() ? openKeys.first() : null;
  }

  /** Cancels the ranges from {@code key} on. Lower ones go on, and their errors take precedence. */
  synchronized void failRanges(Bytes key, Throwable cause) {
    if (!isCancelled(key)) {
      failedKey = key;
      error = cause;
    }
  }

  boolean isCancelled(Bytes key) {
    Bytes failed = failedKey;
    return failed != null && failed.compareTo(key) <= 0;
  }

  synchronized @Nullable Throwable getError() {
    return error;
  }
}
