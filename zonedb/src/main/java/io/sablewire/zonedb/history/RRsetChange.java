package io.sablewire.zonedb.history;

import com.google.common.collect.Iterators;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import java.util.Collection;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One RRset before and after a change. Null means that it does not exist. */
public record RRsetChange(NameKey name, int type, @Nullable RRset before, @Nullable RRset after) {
  private static final int OVERHEAD_BYTES = 200;

  /** Passes each RRset of {@code name} that differs to {@code output}. All are in type order. */
  public static void compareRRsets(
      NameKey name,
      Collection<RRset> before,
      Collection<RRset> after,
      Consumer<RRsetChange> output) {
    Iterator<RRset> oldRRsets = before.iterator();
    Iterator<RRset> newRRsets = after.iterator();
    RRset oldRRset = Iterators.getNext(oldRRsets, null);
    RRset newRRset = Iterators.getNext(newRRsets, null);
    while (oldRRset != null || newRRset != null) {
      int type = Math.min(getType(oldRRset), getType(newRRset));
      RRset removed = getType(oldRRset) == type ? oldRRset : null;
      RRset added = getType(newRRset) == type ? newRRset : null;
      if (!Objects.equals(removed, added)) {
        output.accept(new RRsetChange(name, type, removed, added));
      }
      oldRRset = removed == null ? oldRRset : Iterators.getNext(oldRRsets, null);
      newRRset = added == null ? newRRset : Iterators.getNext(newRRsets, null);
    }
  }

  private static int getType(@Nullable RRset rrset) {
    return rrset == null ? Integer.MAX_VALUE : rrset.type();
  }

  public RRsetChange invert() {
    return new RRsetChange(name, type, after, before);
  }

  /** Returns roughly how much memory this change holds. */
  public long estimateBytes() {
    return OVERHEAD_BYTES
        + name.bytes().length()
        + (before == null ? 0L : before.encodedRdata().length())
        + (after == null ? 0L : after.encodedRdata().length());
  }
}
