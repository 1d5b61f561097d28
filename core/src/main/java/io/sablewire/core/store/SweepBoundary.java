package io.sablewire.core.store;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What DNS needs to answer names below a sweep's cursor from the new zone, and the others from the
 * old zone. Apart from aliases, an answer depends only on the name, its ancestors and their
 * wildcards. So the two sides share only the <i>boundary names</i>: the cursor's ancestors and
 * their wildcards.
 *
 * @param oldValues the previous values of the boundary names whose change by the sweep affects
 *     other names; empty for a key that was absent
 * @param oldNames the boundary names that had a key at or under them, and below the cursor
 * @param newNames the same, after the sweep wrote those keys
 * @param editedNames edited names from the cursor on, to which {@code oldValues} do not apply
 * @param staleWildcards wildcards from the cursor on that the sweep has yet to change, and that may
 *     match some of {@code editedNames}
 * @param mixedNames ancestors of the cursor at a later trigger, which are not known to exist in
 *     both imports that wrote names under them
 * @param isAmbiguous the other members are incomplete, so only a stored name has a known answer
 */
public record SweepBoundary(
    Map<NameKey, Bytes> oldValues,
    Set<NameKey> oldNames,
    Set<NameKey> newNames,
    Set<NameKey> editedNames,
    Set<NameKey> staleWildcards,
    Set<NameKey> mixedNames,
    boolean isAmbiguous) {
  public static final SweepBoundary EMPTY =
      new SweepBoundary(Map.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), false);
  public static final SweepBoundary AMBIGUOUS =
      new SweepBoundary(Map.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), true);

  private static final int ENTRY_OVERHEAD_BYTES = 16;

  public SweepBoundary {
    // Every replica must encode the members in the same order.
    oldValues = ImmutableSortedMap.copyOf(oldValues);
    oldNames = ImmutableSortedSet.copyOf(oldNames);
    newNames = ImmutableSortedSet.copyOf(newNames);
    editedNames = ImmutableSortedSet.copyOf(editedNames);
    staleWildcards = ImmutableSortedSet.copyOf(staleWildcards);
    mixedNames = ImmutableSortedSet.copyOf(mixedNames);
  }

  /** Lists the proper ancestors of {@code key}, which need not be a name, and their wildcards. */
  public static Set<NameKey> listNames(Bytes key) {
    Set<NameKey> names = new HashSet<>();
    for (int length = 0; length < key.length(); length++) {
      if (length == 0 || key.array()[length - 1] == 0) {
        NameKey ancestor = new NameKey(key.slice(0, length));
        names.add(ancestor);
        names.add(ancestor.resolve(NameKey.WILDCARD));
      }
    }
    return names;
  }

  /** Moves over a range that ends at {@code cursor}, in which the given names had and have keys. */
  public SweepBoundary advance(
      Bytes cursor, Set<NameKey> oldNamesInRange, Set<NameKey> newNamesInRange) {
    if (isAmbiguous) {
      return this;
    }
    Set<NameKey> names = listNames(cursor);
    Set<NameKey> remainingMixedNames =
        Sets.difference(mixedNames, Sets.intersection(newNames, newNamesInRange));
    return new SweepBoundary(
        Maps.filterKeys(oldValues, names::contains),
        Sets.intersection(Sets.union(oldNames, oldNamesInRange), names),
        Sets.intersection(
            Sets.union(newNames, Sets.difference(newNamesInRange, mixedNames)), names),
        Sets.filter(editedNames, name -> name.bytes().compareTo(cursor) >= 0),
        Sets.filter(staleWildcards, name -> name.bytes().compareTo(cursor) >= 0),
        remainingMixedNames,
        false);
  }

  /** Records a further trigger at {@code cursor}. */
  SweepBoundary addTrigger(Bytes cursor) {
    if (cursor.equals(Sweep.FIRST_KEY)) {
      return this;
    }
    Set<NameKey> mixed = new HashSet<>(mixedNames);
    // A mixed name ends when it is in newNames and a later range has it too.
    Set<NameKey> proven = new HashSet<>(Sets.difference(newNames, mixedNames));
    for (NameKey name : listNames(cursor)) {
      if (name.bytes().length() < cursor.length() && cursor.startsWith(name.bytes())) {
        if (name.resolve(NameKey.WILDCARD).bytes().compareTo(cursor) >= 0) {
          // The names before the wildcard are of another import than it.
          proven.remove(name);
          mixed.add(name);
        } else if (!name.isApex()) {
          mixed.add(name);
        }
      }
    }
    return new SweepBoundary(
        oldValues, oldNames, proven, editedNames, staleWildcards, mixed, isAmbiguous);
  }

  /** Returns the boundary at the start of the next pass. */
  SweepBoundary startPass() {
    return new SweepBoundary(
        Map.of(), Set.of(), Set.of(), Set.of(), Set.of(), mixedNames, isAmbiguous);
  }

  /** Returns whether {@code name} has a known answer only if it has stored records. */
  public boolean requiresRecords(NameKey name) {
    return isAmbiguous
        || mixedNames.stream().anyMatch(name::isWithin)
        || (editedNames.contains(name) && hasStaleWildcard(name));
  }

  public SweepBoundary withEditedNames(Set<NameKey> names) {
    return new SweepBoundary(
        oldValues, oldNames, newNames, names, staleWildcards, mixedNames, isAmbiguous);
  }

  public boolean hasStaleWildcard(NameKey name) {
    return staleWildcards.stream().anyMatch(wildcard -> name.isWithin(wildcard.getParent()));
  }

  /** Returns whether an old value decides the answer for {@code name}, instead of its own key. */
  public boolean overridesName(NameKey name, boolean isStored) {
    for (var entry : oldValues.entrySet()) {
      NameKey owner = entry.getKey();
      if (!name.equals(owner)
          && ((name.isWithin(owner) && !NameValue.listCuts(owner, entry.getValue()).isEmpty())
              || (!isStored && owner.isWildcard() && name.isWithin(owner.getParent())))) {
        return true;
      }
    }
    return false;
  }

  /** Returns an upper bound on the encoded size. */
  public long estimateSizeBytes() {
    long sizeBytes = ENTRY_OVERHEAD_BYTES;
    for (NameKey name :
        Iterables.concat(
            oldValues.keySet(), oldNames, newNames, editedNames, staleWildcards, mixedNames)) {
      sizeBytes += ENTRY_OVERHEAD_BYTES + name.bytes().length();
    }
    return sizeBytes + oldValues.values().stream().mapToLong(Bytes::length).sum();
  }
}
