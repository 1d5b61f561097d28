package io.sablewire.core.build;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.Sweep;
import io.sablewire.core.store.SweepBoundary;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the {@link SweepBoundary} of one zone from the names that a batch diffs. */
final class BoundaryBuild {
  // Every batch and every query of the domain carries the boundaries of all its sweeps.
  private static final int MAX_OWNER_BYTES = 32 << 10;
  private static final int MAX_OTHER_BYTES = 2 << 10;

  private static final int MAX_WILDCARDS_PER_NAME = 8;
  private static final int MIN_WILDCARD_LIMIT = 128;

  /** Names that the batch writes for the sweep, and not for an edit. */
  final Set<NameKey> sweptNames = new HashSet<>();

  /** Names whose values an earlier import left, and the rest of this pass will be served with. */
  private final Set<NameKey> comparedNames = new HashSet<>();

  /** Wildcards that the sweep has not reached, and that may match a name that an edit deletes. */
  private final Set<NameKey> unsweptWildcards = new HashSet<>();

  private final Set<NameKey> staleWildcards = new HashSet<>();
  private final Map<NameKey, Bytes> replacedValues = new HashMap<>();
  private final Set<NameKey> overwrittenNames = new HashSet<>();
  private final Set<NameKey> editedNames = new HashSet<>();
  private final Set<NameKey> deletedNames = new HashSet<>();
  private boolean isAmbiguous;

  /** Records a full trigger, which also writes the apex. */
  void addTrigger(Bytes cursor) {
    if (cursor.equals(Sweep.FIRST_KEY)) {
      sweptNames.add(NameKey.APEX);
    } else {
      comparedNames.addAll(
          Sets.filter(SweepBoundary.listNames(cursor), name -> name.bytes().compareTo(cursor) < 0));
    }
  }

  Set<NameKey> listNamesToRead() {
    return Sets.union(sweptNames, Sets.union(comparedNames, unsweptWildcards));
  }

  /** Lists the {@link #unsweptWildcards} of the batch's {@code names}. */
  void addEdits(Set<NameKey> names, Bytes cursor) {
    for (NameKey name : names) {
      for (NameKey candidate : SweepBoundary.listNames(name.bytes())) {
        if (candidate.isWildcard()
            && candidate.bytes().compareTo(cursor) >= 0
            && !names.contains(candidate)) {
          unsweptWildcards.add(candidate);
        }
      }
      if (unsweptWildcards.size() > MIN_WILDCARD_LIMIT + MAX_WILDCARDS_PER_NAME * names.size()) {
        unsweptWildcards.clear();
        isAmbiguous = true;
        return;
      }
    }
  }

  void addDifference(NameKey name, @Nullable Bytes expected, @Nullable Bytes stored) {
    boolean isChanged = !Objects.equals(expected, stored);
    boolean affectsOtherNames =
        isChanged && (name.isWildcard() || changesCuts(name, expected, stored));
    if (unsweptWildcards.contains(name)) {
      if (isChanged) {
        staleWildcards.add(name);
      }
    } else if (comparedNames.contains(name)) {
      isAmbiguous |= affectsOtherNames;
    } else if (!sweptNames.contains(name)) {
      (expected == null ? deletedNames : editedNames).add(name);
      if (affectsOtherNames || (isChanged && stored == null)) {
        overwrittenNames.add(name);
      }
    } else if (affectsOtherNames || (isChanged && expected == null)) {
      replacedValues.put(name, requireNonNullElse(stored, Bytes.EMPTY));
    }
  }

  private static boolean changesCuts(
      NameKey name, @Nullable Bytes expected, @Nullable Bytes stored) {
    return !NameValue.listCuts(name, requireNonNullElse(expected, Bytes.EMPTY))
        .equals(NameValue.listCuts(name, requireNonNullElse(stored, Bytes.EMPTY)));
  }

  /** Applies this batch's names to {@code boundary}, which has advanced to {@code cursor}. */
  SweepBoundary updateBoundary(SweepBoundary boundary, Bytes cursor, boolean isOwner) {
    if (isAmbiguous || boundary.isAmbiguous()) {
      return SweepBoundary.AMBIGUOUS;
    }
    Map<NameKey, Bytes> oldValues = new HashMap<>(replacedValues);
    oldValues.keySet().retainAll(SweepBoundary.listNames(cursor));
    oldValues.putAll(boundary.oldValues());
    // An edit applies to both sides of the cursor.
    oldValues.keySet().removeAll(overwrittenNames);
    Set<NameKey> oldNames =
        Sets.filter(
            boundary.oldNames(), name -> !name.isWildcard() || !overwrittenNames.contains(name));
    Set<NameKey> neededWildcards =
        new HashSet<>(Sets.difference(boundary.staleWildcards(), overwrittenNames));
    deletedNames.forEach(
        name ->
            neededWildcards.addAll(
                Sets.intersection(SweepBoundary.listNames(name.bytes()), staleWildcards)));
    SweepBoundary updated =
        new SweepBoundary(
            oldValues,
            oldNames,
            boundary.newNames(),
            Set.of(),
            neededWildcards,
            boundary.mixedNames(),
            false);
    int maxBytes = isOwner ? MAX_OWNER_BYTES : MAX_OTHER_BYTES;
    if (updated.estimateSizeBytes() > maxBytes) {
      return SweepBoundary.AMBIGUOUS;
    }
    Set<NameKey> candidates = new HashSet<>(Sets.union(deletedNames, boundary.editedNames()));
    candidates.removeIf(
        name -> !updated.hasStaleWildcard(name) && !updated.overridesName(name, false));
    candidates.addAll(Sets.filter(editedNames, name -> updated.overridesName(name, true)));
    candidates.removeIf(name -> name.bytes().compareTo(cursor) < 0);
    SweepBoundary complete = updated.withEditedNames(candidates);
    if (complete.estimateSizeBytes() <= maxBytes) {
      return complete;
    }
    // An unlisted name gets the earlier value of a wildcard that remains, and its edit is delayed.
    boolean keepsWildcards =
        neededWildcards.isEmpty()
            && oldValues.keySet().stream()
                .allMatch(name -> name.isWildcard() && boundary.newNames().contains(name));
    return keepsWildcards
        ? updated.withEditedNames(boundary.editedNames())
        : SweepBoundary.AMBIGUOUS;
  }
}
