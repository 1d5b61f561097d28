package io.sablewire.core.build;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.store.DomainState;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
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

  /** Returns whether the domain's row or its next change proves that it has had {@code version}. */
  public static boolean containsVersion(
      ZoneSnapshot snapshot, DnsName domain, DomainVersion version) {
    if (snapshot.readDomain(domain).version().equals(version)) {
      return true;
    }
    return snapshot.readChanges(new ZoneSnapshot.ChangeQuery(domain, version.number())).stream()
        .limit(1)
        .anyMatch(next -> isSuccessor(next, version));
  }

  long getVersion() {
    return row.version().number();
  }

  /** Like {@link #containsVersion}, for this domain. */
  boolean descendsFrom(DomainVersion version) {
    Change next = Iterators.getNext(iterateChanges(version.number()), null);
    return next == null ? row.version().equals(version) : isSuccessor(next, version);
  }

  private static boolean isSuccessor(Change next, DomainVersion version) {
    return next.version().number() == version.number() + 1
        && next.previousToken() == version.historyToken();
  }

  /** Returns whether {@code state}, read before this snapshot, has a fork that is not accepted. */
  public boolean needsAcceptance(DomainState state) {
    return !isForkAccepted(state)
        && (visitUnbuiltChanges(state, _ -> {}) == Chain.FORKED || lacksBuiltZone(state, Set.of()));
  }

  boolean isForkAccepted(DomainState state) {
    return row.acceptedToken() != 0
        && row.acceptedToken() == state.version().historyToken()
        && row.version().number() > state.version().number();
  }

  /**
   * Returns whether a zone has keys in the store, but neither a row nor a tombstone in the
   * database. Those keys may be its last copy. No tombstone is read for {@code deletedZoneIds}.
   */
  boolean lacksBuiltZone(DomainState state, Set<Long> deletedZoneIds) {
    Set<Long> absentIds = new HashSet<>(state.builtZoneIds());
    row.zones().forEach(zone -> absentIds.remove(zone.id()));
    absentIds.removeAll(deletedZoneIds);
    if (state.activation() != null) {
      // An earlier build had the evidence or the operator's acceptance, and postponed this purge.
      absentIds.remove(state.activation().retainedZoneId());
    }
    return !absentIds.isEmpty()
        && !snapshot.findZoneDomains(absentIds).keySet().containsAll(absentIds);
  }

  /**
   * Visits every retained change after the version of {@code state}. A gap does not end a flagged
   * fork, because retention may have deleted the change that showed it.
   */
  Chain visitUnbuiltChanges(DomainState state, Consumer<Change> visitor) {
    Chain chain = visitChanges(state.version(), visitor);
    return chain == Chain.HAS_GAP && state.failure() != null && state.failure().isFork()
        ? Chain.FORKED
        : chain;
  }

  /** Visits every retained change after {@code from}. */
  Chain visitChanges(DomainVersion from, Consumer<Change> visitor) {
    DomainVersion previous = from;
    Chain chain = Chain.COMPLETE;
    for (Iterator<Change> changes = iterateChanges(from.number()); changes.hasNext(); ) {
      Change change = changes.next();
      if (change.version().number() != previous.number() + 1) {
        if (change.version().followsSkip()
            && previous.equals(from)
            && from.number() > 0
            && change.previousToken() != from.historyToken()) {
          // The database has skipped the numbers of the commits that it lost, and from is one.
          return Chain.FORKED;
        }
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
