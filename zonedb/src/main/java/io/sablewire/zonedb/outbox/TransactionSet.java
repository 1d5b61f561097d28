package io.sablewire.zonedb.outbox;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.Collectors;

/** The transactions with an id below {@code nextId}, except {@code openIds}, as in a snapshot. */
public record TransactionSet(long nextId, Set<Long> openIds) {
  public static final TransactionSet EMPTY = new TransactionSet(0, Set.of());

  public boolean contains(long id) {
    return id < nextId && !openIds.contains(id);
  }

  public boolean containsAll(TransactionSet other) {
    return union(other).equals(this);
  }

  public TransactionSet union(TransactionSet other) {
    return new TransactionSet(
        Math.max(nextId, other.nextId),
        Sets.union(openIds, other.openIds).stream()
            .filter(id -> !contains(id) && !other.contains(id))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns the subset with ids below {@code limit}. */
  public TransactionSet truncate(long limit) {
    return new TransactionSet(
        Math.min(nextId, limit), Set.copyOf(Sets.filter(openIds, id -> id < limit)));
  }

  /** Returns the lowest id that is not in the set. */
  public long getFirstMissingId() {
    return openIds.stream().reduce(nextId, Math::min);
  }
}
