package io.sablewire.core.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sablewire.core.build.ChangeHistory;
import io.sablewire.core.build.KeyDiff;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Compares rebuilt ranges with one store while both keep changing.
 *
 * <p>The store reports a domain's version with each page. At the rebuilt version, every difference
 * counts. At another version, a name counts only if no change between the two versions touched it.
 */
public final class RangeComparer {
  /** The store returns this many keys more than expected in one page. */
  private static final int EXTRA_PAGE_KEYS = 4096;

  private final StoreReader store;
  private final Supplier<? extends ZoneSnapshot> primary;
  private final AuditListener listener;

  /** Differences that changes between the range's version and {@code stored} may explain. */
  private record Candidate(
      ExpectedRange range, DomainVersion stored, List<Difference> differences) {
    long getOlderVersion() {
      return Math.min(range.version().number(), stored.number());
    }
  }

  /** {@code primary} opens a new snapshot on the primary of the ranges' shard. */
  public RangeComparer(
      StoreReader store, Supplier<? extends ZoneSnapshot> primary, AuditListener listener) {
    this.store = store;
    this.primary = primary;
    this.listener = listener;
  }

  public void compareRanges(List<ExpectedRange> ranges) {
    List<ExpectedRange> remaining = ranges;
    while (!remaining.isEmpty()) {
      remaining = compareFirstPages(remaining);
    }
  }

  /** Returns the parts of {@code ranges} that are still to be compared. */
  private List<ExpectedRange> compareFirstPages(List<ExpectedRange> ranges) {
    StoreReader.Result result =
        store.read(
            new StoreReader.Query(
                0,
                ranges.stream().map(ExpectedRange::domain).distinct().toList(),
                List.of(),
                Lists.transform(
                    ranges,
                    range ->
                        new StoreReader.RangeQuery(
                            range.keys(), range.entries().size() + EXTRA_PAGE_KEYS))));
    Map<DnsName, DomainState> states = Maps.uniqueIndex(result.states(), DomainState::domain);
    List<ExpectedRange> remaining = new ArrayList<>();
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < ranges.size(); i++) {
      ExpectedRange range = ranges.get(i);
      StoreReader.Page page = result.pages().get(i);
      DomainState state = requireNonNull(states.get(range.domain()));
      boolean isSameVersion = state.version().equals(range.version());
      if (!isSameVersion || !state.isSettled()) {
        listener.onChanging(range.domain());
      }
      // A failed domain is not about to catch up, so its differences count at any version.
      boolean hasFailed = state.failure() != null;
      if (!state.isSettled() && !hasFailed) {
        continue;
      }
      List<Difference> differences =
          findDifferences(range.slice(range.keys().from(), page.next()), page.entries());
      if (!differences.isEmpty() && (isSameVersion || hasFailed)) {
        listener.onDifferences(differences);
      } else if (!differences.isEmpty()) {
        candidates.add(new Candidate(range, state.version(), differences));
      }
      if (range.keys().contains(page.next())) {
        remaining.add(range.slice(page.next(), range.keys().to()));
      }
    }
    if (!candidates.isEmpty()) {
      findUnexplained(candidates).forEach(listener::onDifferences);
    }
    return remaining;
  }

  private static List<Difference> findDifferences(ExpectedRange range, List<KeyValue> stored) {
    List<Mutation> mutations = KeyDiff.computeMutations(range.entries(), stored);
    List<Bytes> storedKeys = Lists.transform(stored, KeyValue::key);
    List<Difference> differences = new ArrayList<>(mutations.size());
    for (Mutation mutation : mutations) {
      int index = Collections.binarySearch(storedKeys, mutation.key());
      differences.add(
          new Difference(
              range.domain(),
              mutation.key(),
              mutation instanceof Mutation.Put put ? put.value() : null,
              index < 0 ? null : stored.get(index).value()));
    }
    return differences;
  }

  private List<List<Difference>> findUnexplained(List<Candidate> candidates) {
    try (ZoneSnapshot snapshot = primary.get()) {
      List<ZoneSnapshot.DomainRow> rows =
          snapshot.readDomains(
              Lists.transform(
                  candidates,
                  candidate ->
                      new ZoneSnapshot.ChangeQuery(
                          candidate.range().domain(), candidate.getOlderVersion())));
      List<List<Difference>> unexplained = new ArrayList<>();
      for (int i = 0; i < candidates.size(); i++) {
        Candidate candidate = candidates.get(i);
        unexplained.add(
            removeExplained(
                candidate,
                rows.get(i).version(),
                new ChangeHistory(snapshot, rows.get(i), candidate.getOlderVersion())));
      }
      unexplained.removeIf(List::isEmpty);
      return unexplained;
    }
  }

  private static List<Difference> removeExplained(
      Candidate candidate, DomainVersion primaryVersion, ChangeHistory history) {
    ExpectedRange range = candidate.range();
    long storedNumber = candidate.stored().number();
    // The store holds a history that the database lacks.
    if (storedNumber > primaryVersion.number() || storedNumber == range.version().number()) {
      return candidate.differences();
    }
    Map<Bytes, Difference> names = new TreeMap<>();
    for (Difference difference : candidate.differences()) {
      if (EdgeKeys.isNameKey(difference.key())) {
        names.put(difference.key(), difference);
      }
    }
    names.remove(EdgeKeys.getNameKey(range.zoneId(), NameKey.APEX));
    long version = candidate.getOlderVersion();
    long newerVersion = Math.max(storedNumber, range.version().number());
    Iterator<Change> changes = history.iterateChanges(version);
    while (version < newerVersion && !names.isEmpty()) {
      Change change = Iterators.getNext(changes, null);
      if (change == null || change.version().number() != ++version) {
        return List.of();
      }
      if (change.zoneId() == range.zoneId()) {
        if (BuildPlanner.TARGETED.classifyChange(change).kind().includes(ScopeKind.FULL)) {
          return List.of();
        }
        change.names().forEach(name -> names.remove(EdgeKeys.getNameKey(range.zoneId(), name)));
      }
    }
    return List.copyOf(names.values());
  }
}
