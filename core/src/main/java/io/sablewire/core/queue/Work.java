package io.sablewire.core.queue;

import io.sablewire.core.build.ZoneStep;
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

/** The merged reasons to build one domain. */
final class Work {
  /** More names than this are not kept: the build takes all names from the database's changes. */
  private static final int MAX_EXPECTED_NAMES = 64;

  private static final int MAX_EXPECTED_ZONES = 4;
  private static final int MAX_HINTED_VERSIONS = 16;
  private static final int MAX_SMALL_EDIT_NAMES = 2048;

  final Map<Long, BuildScope> expectedScopes = new HashMap<>(2);
  final Map<Long, BuildScope> repairScopes = new HashMap<>(0);
  final Map<Long, ZoneStep> steps = new HashMap<>(0);
  // The results of repairs and steps.
  final List<CompletableFuture<DomainState>> results = new ArrayList<>(0);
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
    steps.putAll(later.steps);
    results.addAll(later.results);
    later.hintedVersions.stream()
        .limit(MAX_HINTED_VERSIONS - hintedVersions.size())
        .forEach(hintedVersions::add);
    // The queue time of an event starts at its arrival, even if older repairs are queued.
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
    return 1 + nameCount;
  }
}
