package io.sablewire.core.queue;

import io.sablewire.core.build.SweepRange;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The merged reasons to build one domain. */
final class Work {
  /** More names than this are not kept: the build takes all names from the database's changes. */
  private static final int MAX_EXPECTED_NAMES = 64;

  private static final int MAX_EXPECTED_ZONES = 4;
  private static final int MAX_HINTED_VERSIONS = 16;
  private static final int MAX_SMALL_EDIT_NAMES = 2048;

  /** Replaced values count toward the keys of a batch, which bounds its size. */
  private static final int UNDO_BYTES_PER_KEY = 1024;

  final Map<Long, BuildScope> expectedScopes = new HashMap<>(2);
  final Map<Long, BuildScope> repairScopes = new HashMap<>(0);
  final List<CompletableFuture<DomainState>> repairResults = new ArrayList<>(0);
  final List<QueuedRange> ranges = new ArrayList<>(0);
  // Changes that a hint queued, and whose events have not arrived.
  final List<DomainVersion> hintedVersions = new ArrayList<>(0);
  long createdNanos;
  long firstOffset = Long.MAX_VALUE;
  long eventVersion;
  long eventToken;
  int eventCount;
  long nameCount;
  long sizeBytes;
  boolean hasEdits;
  // Whether the scope is full for another reason than a new zone, which has no records.
  boolean rebuildsRecords;
  ScopeKind widestKind = ScopeKind.NAMES;

  record QueuedRange(SweepRange range, CompletableFuture<DomainState> result) {}

  Work(long createdNanos) {
    this.createdNanos = createdNanos;
  }

  static Work ofEvent(Change change, BuildScope scope, long offset, long nowNanos) {
    Work work = new Work(nowNanos);
    work.firstOffset = offset;
    work.eventVersion = change.version().number();
    work.eventToken = change.version().historyToken();
    work.eventCount = 1;
    work.nameCount = scope.names().size();
    work.hasEdits = !scope.names().isEmpty() || scope.kind() == ScopeKind.PURGE;
    work.widestKind = scope.kind();
    work.rebuildsRecords =
        scope.kind() == ScopeKind.FULL && change.kind() != Change.Kind.CREATE_ZONE;
    work.addExpectedScope(change.zoneId(), scope);
    return work;
  }

  /** Adds {@code later}, which arrived after everything in this work. */
  void merge(Work later) {
    later.expectedScopes.forEach(this::addExpectedScope);
    later.repairScopes.forEach(
        (zoneId, scope) -> repairScopes.merge(zoneId, scope, BuildScope::join));
    repairResults.addAll(later.repairResults);
    ranges.addAll(later.ranges);
    later.hintedVersions.stream()
        .limit(MAX_HINTED_VERSIONS - hintedVersions.size())
        .forEach(hintedVersions::add);
    // The queue time of an event starts at its arrival, even if older ranges are queued.
    createdNanos = eventCount == 0 ? later.createdNanos : createdNanos;
    firstOffset = Math.min(firstOffset, later.firstOffset);
    eventToken = later.eventVersion >= eventVersion ? later.eventToken : eventToken;
    eventVersion = Math.max(eventVersion, later.eventVersion);
    eventCount += later.eventCount;
    nameCount += later.nameCount;
    hasEdits |= later.hasEdits;
    rebuildsRecords |= later.rebuildsRecords;
    widestKind = widestKind.join(later.widestKind);
  }

  private void addExpectedScope(long zoneId, BuildScope scope) {
    BuildScope current = expectedScopes.get(zoneId);
    int keptNames = current == null ? 0 : current.names().size();
    if (current == null && expectedScopes.size() >= MAX_EXPECTED_ZONES) {
      return;
    }
    BuildScope added =
        keptNames + scope.names().size() > MAX_EXPECTED_NAMES ? BuildScope.of(scope.kind()) : scope;
    if (current == null || !added.names().isEmpty() || !current.kind().includes(added.kind())) {
      expectedScopes.merge(zoneId, added, BuildScope::join);
      added.names().forEach(name -> sizeBytes += 96 + name.bytes().length());
    }
  }

  /**
   * Keeps ranges with about {@code maxKeys} mutations. Returns the others as a new work, if any.
   */
  @Nullable Work splitRanges(int maxKeys) {
    int keptCount = 0;
    for (long keyCount = 0;
        keptCount < ranges.size() && keyCount < (maxKeys + 1) / 2;
        keptCount++) {
      SweepRange range = ranges.get(keptCount).range();
      keyCount += range.mutations().size() + range.undo().countValueBytes() / UNDO_BYTES_PER_KEY;
    }
    if (keptCount == ranges.size()) {
      return null;
    }
    Work remainder = new Work(createdNanos);
    List<QueuedRange> moved = ranges.subList(keptCount, ranges.size());
    remainder.ranges.addAll(moved);
    moved.clear();
    return remainder;
  }

  Lane getLane() {
    if (eventCount == 0 || rebuildsRecords || nameCount > MAX_SMALL_EDIT_NAMES) {
      return Lane.BULK;
    }
    if (widestKind == ScopeKind.FULL) {
      return Lane.CREATIONS;
    }
    return hasEdits ? Lane.EDITS : Lane.SETTINGS;
  }

  /** Returns about how many keys the build handles. */
  long getWeight() {
    long weight = 1 + nameCount;
    for (QueuedRange queued : ranges) {
      weight += queued.range().mutations().size();
    }
    return weight;
  }

  List<CompletableFuture<DomainState>> listResults() {
    return ranges.isEmpty()
        ? repairResults
        : Stream.concat(repairResults.stream(), ranges.stream().map(QueuedRange::result)).toList();
  }
}
