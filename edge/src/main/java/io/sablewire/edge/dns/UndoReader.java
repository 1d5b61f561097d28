package io.sablewire.edge.dns;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.keys.UndoMarker;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.core.store.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * Reads a zone's names as they were after the first {@code layerCount} layers of its undo log. 0
 * selects the base, and the number of all layers the stored keys.
 */
record UndoReader(DnsSnapshot snapshot, UndoLog log) {
  /** Whether a range has a name with records. */
  enum Existence {
    PRESENT,
    ABSENT,
    UNKNOWN
  }

  /** A sweep's gaps end at an earlier name, but names that are added out of order count singly. */
  private static final int MAX_SKIPPED_GAPS = 32;

  @Nullable Bytes readValue(int layerCount, NameKey name) {
    if (layerCount == log.layers().size()) {
      return readKey(EdgeKeys.getNameKey(log.zoneId(), name));
    }
    UndoLayer layer = log.layers().get(layerCount);
    Bytes previous = readKey(log.getKeys(layer).getValueKey(name));
    if (previous != null) {
      return previous;
    }
    Bytes lateValue =
        layer.hasPassedName(name) ? readKey(log.getKeys(layer).getLateValueKey(name)) : null;
    Bytes value = lateValue == null ? readValue(layerCount + 1, name) : lateValue;
    return value == null || isAdded(layer, name) ? null : value;
  }

  private boolean isAdded(UndoLayer layer, NameKey name) {
    KeyRange gap = layer.hasPassedName(name) ? findNextGap(layer, name.bytes()) : null;
    return (gap != null && gap.contains(name.bytes()))
        || readKey(log.getKeys(layer).getAddedKey(name)) != null;
  }

  Existence checkExistence(int layerCount, KeyRange names) {
    return checkExistence(layerCount, names, new int[] {MAX_SKIPPED_GAPS});
  }

  private Existence checkExistence(int layerCount, KeyRange names, int[] remainingGapCount) {
    if (layerCount == log.layers().size()) {
      return snapshot.containsKeyInRange(EdgeKeys.getNameRange(log.zoneId(), names))
          ? Existence.PRESENT
          : Existence.ABSENT;
    }
    UndoLayer layer = log.layers().get(layerCount);
    if (snapshot.containsKeyInRange(log.getKeys(layer).getValueRange(names))) {
      return Existence.PRESENT;
    }
    for (Bytes from = names.from(); names.contains(from); ) {
      KeyRange gap = findNextAdditions(layer, new KeyRange(from, names.to()));
      KeyRange beforeGap =
          new KeyRange(from, gap == null ? names.to() : Comparators.min(gap.from(), names.to()));
      Existence existence = Existence.ABSENT;
      if (beforeGap.contains(from)) {
        existence =
            snapshot.containsKeyInRange(log.getKeys(layer).getLateValueRange(beforeGap))
                ? Existence.PRESENT
                : checkExistence(layerCount + 1, beforeGap, remainingGapCount);
      }
      if (existence != Existence.ABSENT || gap == null || beforeGap.to().equals(names.to())) {
        return existence;
      }
      if (remainingGapCount[0]-- <= 0) {
        return Existence.UNKNOWN;
      }
      from = gap.to();
    }
    return Existence.ABSENT;
  }

  /** Like {@link #checkExistence}, but skips only a few deleted keys, and may miss a name. */
  Existence findName(int layerCount, KeyRange names) {
    if (layerCount < log.layers().size()) {
      return checkExistence(layerCount, names);
    }
    byte[] key = snapshot.findLowerBoundInRange(EdgeKeys.getNameRange(log.zoneId(), names));
    return key != null && snapshot.getValue(key) != null ? Existence.PRESENT : Existence.ABSENT;
  }

  /** Returns the first gap or added name that may be in {@code names}. */
  private @Nullable KeyRange findNextAdditions(UndoLayer layer, KeyRange names) {
    KeyRange gap = findNextGap(layer, names.from());
    Bytes key = snapshot.findFirstKeyInRange(log.getKeys(layer).getAddedRange(names));
    Bytes name = key == null ? null : UndoKeys.decodeSuffix(key);
    return name == null || (gap != null && gap.from().compareTo(name) <= 0)
        ? gap
        : new KeyRange(name, name.getSuccessor());
  }

  /** Returns the first gap that ends after {@code name}. */
  private @Nullable KeyRange findNextGap(UndoLayer layer, Bytes name) {
    KeyRange gap = null;
    Bytes key = snapshot.findFirstKeyInRange(log.getKeys(layer).getGapRangeAfter(name));
    if (key != null) {
      Bytes start = requireNonNull(readKey(key));
      gap = new KeyRange(start, UndoKeys.decodeSuffix(key));
    }
    return layer.gapStart() != null
            && name.compareTo(layer.end()) < 0
            && (gap == null || layer.end().compareTo(gap.to()) < 0)
        ? new KeyRange(layer.gapStart(), layer.end())
        : gap;
  }

  @Nullable UndoMarker readMarker(UndoLayer layer, NameKey name) {
    Bytes value = readKey(log.getKeys(layer).getMarkerKey(name));
    return value == null ? null : UndoMarker.decode(value);
  }

  private @Nullable Bytes readKey(Bytes key) {
    byte[] value = snapshot.getValue(key.array());
    return value == null ? null : Bytes.wrap(value);
  }
}
