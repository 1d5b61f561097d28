package io.sablewire.core.build;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pages through one domain's changes in a snapshot and checks that they form one chain. */
public final class ChangeHistory {
  private final ZoneSnapshot snapshot;
  private final ZoneSnapshot.DomainRow row;
  private final long firstPageAfter;

  /** How the database's history relates to a version. */
  enum Chain {
    COMPLETE,
    HAS_GAP,
    FORKED
  }

  /** {@code row} must have been read with the changes after {@code firstPageAfter}. */
  public ChangeHistory(ZoneSnapshot snapshot, ZoneSnapshot.DomainRow row, long firstPageAfter) {
    this.snapshot = snapshot;
    this.row = row;
    this.firstPageAfter = firstPageAfter;
  }

  /** Visits every retained change after {@code from}. */
  Chain visitChanges(DomainVersion from, Consumer<Change> visitor) {
    DomainVersion previous = from;
    Chain chain = Chain.COMPLETE;
    for (Iterator<Change> changes = iterateChanges(from.number()); changes.hasNext(); ) {
      Change change = changes.next();
      if (change.version().number() != previous.number() + 1) {
        chain = Chain.HAS_GAP;
      } else if (change.previousToken() != previous.historyToken() && previous.equals(from)) {
        return Chain.FORKED;
      }
      visitor.accept(change);
      previous = change.version();
    }
    if (previous.number() < row.version().number()) {
      return Chain.HAS_GAP;
    }
    return previous.equals(row.version()) ? chain : Chain.FORKED;
  }

  public Iterator<Change> iterateChanges(long afterVersion) {
    return new AbstractIterator<>() {
      private long lastVersion = afterVersion;
      private Iterator<Change> page =
          afterVersion < firstPageAfter
              ? Collections.emptyIterator()
              : Iterators.filter(
                  row.changes().iterator(), change -> change.version().number() > afterVersion);

      @Override
      protected @Nullable Change computeNext() {
        if (lastVersion >= row.version().number()) {
          return endOfData();
        }
        // If the first page holds all later changes, the read is skipped. It would cost a round
        // trip for each domain whose changes were pruned.
        if (!page.hasNext() && !(row.hasAllChanges() && afterVersion >= firstPageAfter)) {
          page =
              snapshot
                  .readChanges(new ZoneSnapshot.ChangeQuery(row.domain(), lastVersion))
                  .iterator();
        }
        if (!page.hasNext()) {
          return endOfData();
        }
        Change change = page.next();
        lastVersion = change.version().number();
        return change;
      }
    };
  }
}
