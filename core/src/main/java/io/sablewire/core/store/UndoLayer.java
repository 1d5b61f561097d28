package io.sablewire.core.store;

import com.google.common.collect.Comparators;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one import, or of a split build. An import's layer <i>contains</i> the names that
 * the sweep passed while that import was the newest, and those that its opening batch wrote: the
 * ancestors of {@code start}, and their wildcards below it.
 *
 * @param id the sequence of the batch that opened it
 * @param firstVersion the oldest change of that batch
 * @param start the sweep's cursor at that batch; empty for a split build, which has no key order
 * @param end the last cursor. It is below {@code start} if the sweep has begun another pass.
 * @param gapStart the start of a gap that extends to {@code end} and has no key yet
 */
public record UndoLayer(
    long id, long firstVersion, Bytes start, Bytes end, @Nullable Bytes gapStart) {
  public boolean isSplit() {
    return start.isEmpty();
  }

  public boolean isWrapped() {
    return end.compareTo(start) < 0;
  }

  public boolean containsName(NameKey name) {
    NameKey ancestor = name.isWildcard() ? name.getParent() : name;
    return name.isApex()
        || (name.bytes().compareTo(start) < 0 && start.startsWith(ancestor.bytes()))
        || hasPassedName(name);
  }

  public boolean hasPassedName(NameKey name) {
    return listRanges().stream().anyMatch(range -> range.contains(name.bytes()));
  }

  /** Returns the parts of {@code names} that the sweep passed in this layer. */
  public List<KeyRange> intersectRange(KeyRange names) {
    return listRanges().stream()
        .map(
            range ->
                new KeyRange(
                    Comparators.max(range.from(), names.from()),
                    Comparators.min(range.to(), names.to())))
        .filter(range -> range.contains(range.from()))
        .toList();
  }

  private List<KeyRange> listRanges() {
    return isWrapped()
        ? List.of(new KeyRange(Sweep.FIRST_KEY, end), new KeyRange(start, NameKey.UPPER_BOUND))
        : List.of(new KeyRange(start, end));
  }
}
