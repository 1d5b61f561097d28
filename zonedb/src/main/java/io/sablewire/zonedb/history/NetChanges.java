package io.sablewire.zonedb.history;

import io.sablewire.core.model.NameKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of consecutive changes: each RRset's first value before and its last value
 * after. Not thread-safe.
 */
public final class NetChanges {
  private record Key(NameKey name, int type) {}

  private static final Comparator<Key> CANONICAL_ORDER =
      Comparator.comparing(Key::name).thenComparingInt(Key::type);

  // An RRset that is back at its first value stays, because a reader may have seen another one.
  private final NavigableMap<Key, RRsetChange> changes = new TreeMap<>(CANONICAL_ORDER);
  private long byteCount;

  /** Appends changes that follow those added so far. */
  public void addChanges(Collection<RRsetChange> later) {
    for (RRsetChange change : later) {
      RRsetChange earlier = changes.get(new Key(change.name(), change.type()));
      replaceChange(
          earlier == null
              ? change
              : new RRsetChange(change.name(), change.type(), earlier.before(), change.after()));
    }
  }

  /** Sets both values of one RRset. */
  public void replaceChange(RRsetChange change) {
    RRsetChange replaced = changes.put(new Key(change.name(), change.type()), change);
    byteCount += change.estimateBytes() - (replaced == null ? 0 : replaced.estimateBytes());
  }

  /** Returns all RRsets that were changed, in canonical order. */
  public Collection<RRsetChange> getAll() {
    return changes.values();
  }

  public long estimateBytes() {
    return byteCount;
  }

  /** Returns the RRsets whose first and last values differ, in canonical order. */
  public List<RRsetChange> listDifferences() {
    return changes.values().stream()
        .filter(change -> !Objects.equals(change.before(), change.after()))
        .toList();
  }

  /**
   * Returns all RRsets that were changed at the names from {@code from} to before {@code to}, in
   * canonical order. A null {@code to} is the end of the zone.
   */
  public Collection<RRsetChange> getRange(NameKey from, @Nullable NameKey to) {
    return (to == null
            ? changes.tailMap(new Key(from, 0))
            : changes.subMap(new Key(from, 0), new Key(to, 0)))
        .values();
  }
}
