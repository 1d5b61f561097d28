package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.util.Iterator;

/** Compares imported names with the live names of the same key range, both in key order. */
final class RRsetCounter {
  private final PeekingIterator<NameRecords> liveNames;
  private long liveCount;
  private long importedCount;
  private long commonCount;
  private long unchangedCount;

  RRsetCounter(Iterator<NameRecords> liveNames) {
    this.liveNames = Iterators.peekingIterator(liveNames);
  }

  void countName(NameRecords imported) {
    importedCount += imported.rrsets().size();
    while (liveNames.hasNext()
        && requireNonNull(liveNames.peek()).name().compareTo(imported.name()) <= 0) {
      NameRecords live = requireNonNull(liveNames.next());
      liveCount += live.rrsets().size();
      if (live.name().equals(imported.name())) {
        countCommonRRsets(live, imported);
      }
    }
  }

  private void countCommonRRsets(NameRecords live, NameRecords imported) {
    int index = 0;
    for (RRset rrset : imported.rrsets()) {
      for (;
          index < live.rrsets().size() && live.rrsets().get(index).type() <= rrset.type();
          index++) {
        RRset liveRRset = live.rrsets().get(index);
        commonCount += liveRRset.type() == rrset.type() ? 1 : 0;
        unchangedCount += liveRRset.equals(rrset) ? 1 : 0;
      }
    }
  }

  /** Reads the remaining live names, and returns the counts. */
  RRsetCounts finishCounts() {
    liveNames.forEachRemaining(live -> liveCount += live.rrsets().size());
    return new RRsetCounts(
        importedCount - commonCount,
        commonCount - unchangedCount,
        liveCount - commonCount,
        unchangedCount);
  }
}
