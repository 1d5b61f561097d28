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
  private static final int MAX_HINTED_VERSIONS = 128;
  private static final int MAX_TARGETED_WEIGHT = 2049;

  /** Work with more weight for each event is large. A burst of small edits is not. */
  private static final int MAX_SMALL_EVENT_WEIGHT = 4;

  final Map<Long, BuildScope> expectedScopes = new HashMap<>(2);
  final Map<Long, BuildScope> repairScopes = new HashMap<>(0);
  final Map<Long, ZoneStep> steps = new HashMap<>(0);
  // The results of repairs and steps.
  final List<CompletableFuture<DomainState>> results = new ArrayList<>(0);
  // Changes that a hint queued, and whose events have not arrived.
  final List<DomainVersion> hintedVersions = new ArrayList<>(0);
  // That of the last event that has one.
  String account = "";
  long createdNanos;
  // When the last event was queued, or saved if it was read from a backlog.
  long lastEventNanos;
  long firstOffset = Long.MAX_VALUE;
  long eventVersion;
  long eventToken;
  int eventCount;
  long nameCount;
  long valueBytes;
  long sizeBytes;
  // Whether a targeted worker took this work.
  boolean isTargeted;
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
    work.lastEventNanos = nowNanos;
    work.account = change.charge().account();
    work.nameCount = Math.max(scope.names().size(), change.charge().nameCount());
    work.valueBytes = change.charge().valueBytes();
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
    if (eventCount == 0 || (later.eventCount > 0 && later.lastEventNanos - lastEventNanos > 0)) {
      lastEventNanos = later.lastEventNanos;
    }
    account = later.account.isEmpty() ? account : later.account;
    firstOffset = Math.min(firstOffset, later.firstOffset);
    eventToken = later.eventVersion >= eventVersion ? later.eventToken : eventToken;
    eventVersion = Math.max(eventVersion, later.eventVersion);
    eventCount += later.eventCount;
    nameCount += later.nameCount;
    valueBytes += later.valueBytes;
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
    if (eventCount == 0 || rebuildsRecords || getWeight() > MAX_TARGETED_WEIGHT) {
      return Lane.BULK;
    }
    if (widestKind == ScopeKind.FULL) {
      return Lane.CREATIONS;
    }
    return hasEdits ? Lane.EDITS : Lane.SETTINGS;
  }

  /** Returns the expected cost of the build, in the unit of {@link Weights}. */
  long getWeight() {
    return 1 + nameCount + valueBytes / Weights.BYTES_PER_UNIT;
  }

  boolean isLarge() {
    return getWeight() > (long) MAX_SMALL_EVENT_WEIGHT * eventCount;
  }
}
