package io.sablewire.checker.analysis;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest value that was recorded below each key, such as a version before a time. */
final class Watermark {
  // Invariant: values increase with their keys.
  private final NavigableMap<Long, Long> values = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  long getValueBefore(long key) {
    return requireNonNull(values.lowerEntry(key)).getValue();
  }

  void recordValue(long key, long value) {
    if (getValueBefore(key + 1) < value) {
      values.put(key, value);
      Iterator<Long> laterValues = values.tailMap(key, false).values().iterator();
      while (laterValues.hasNext() && laterValues.next() <= value) {
        laterValues.remove();
      }
    }
  }
}
