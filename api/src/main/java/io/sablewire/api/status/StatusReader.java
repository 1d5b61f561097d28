package io.sablewire.api.status;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.build.StaleCutFinder;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.SyncStatus;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.snapshot.SnapshotException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the database with the edge store. Methods block and are meant for virtual threads. */
public final class StatusReader {
  private static final Logger LOG = LoggerFactory.getLogger(StatusReader.class);

  /** Lets the reports of healthy nodes arrive before a caller that does not wait sees pending. */
  private static final Duration MIN_REPORT_TIMEOUT = Duration.ofMillis(100);

  private static final Duration MAX_STEP_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_CACHED_POSITIONS = 50_000;
  private static final BuildStatus STORE_UNAVAILABLE =
      new BuildStatus(BuildState.PENDING, "No root edge node is available", 0);

  private static final BuildStatus UNPROVEN =
      new BuildStatus(
          BuildState.PENDING, "The edge's version was not found in the database's history", 0);

  private record ChangeKey(long logId, DnsName domain, DomainVersion version) {}

  private final StoreClient store;
  private final ZoneQueries zones;
  private final ProgressWatcher watcher;
  // The position at which a change was first seen on a root. Without it, polls for a change of a
  // busy domain would wait for ever newer positions and never see a distant site in sync.
  private final Cache<ChangeKey, Long> positions =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_POSITIONS).build();

  public StatusReader(StoreClient store, ZoneQueries zones) {
    this.store = store;
    this.zones = zones;
    watcher =
        new ProgressWatcher(
            (domain, version, position, timeout) ->
                store.awaitNextBatch(domain, version, position, timeout).join());
  }

  /** Returns the build status of each zone on a root edge node, in order. */
  public List<BuildStatus> readBuildStatuses(List<ZoneRow> rows) {
    if (rows.isEmpty()) {
      return List.of();
    }
    List<DnsName> domains = Lists.transform(rows, row -> row.zone().domain());
    try {
      List<DomainState> states = store.read(StoreReader.Query.ofDomains(0, domains)).states();
      return computeStatuses(rows, states);
    } catch (StoreUnavailableException e) {
      return Collections.nCopies(rows.size(), STORE_UNAVAILABLE);
    }
  }

  private List<BuildStatus> computeStatuses(List<ZoneRow> rows, List<DomainState> states) {
    Set<DnsName> unproven = findUnprovenDomains(states);
    List<BuildStatus> statuses = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      BuildStatus status = BuildStatus.from(rows.get(i), states.get(i));
      statuses.add(
          status.state() == BuildState.IN_SYNC && unproven.contains(states.get(i).domain())
              ? UNPROVEN
              : status);
    }
    return statuses;
  }

  /** A higher version number proves nothing after a fork, and neither does a failed query. */
  private Set<DnsName> findUnprovenDomains(List<DomainState> states) {
    try {
      return zones.findUnprovenDomains(states);
    } catch (SQLException e) {
      LOG.debug("Cannot compare the edge's versions with the database's history", e);
      return Set.copyOf(Lists.transform(states, DomainState::domain));
    }
  }

  /**
   * Returns whether {@code state} is in the same history as a change that was read earlier. Answers
   * 410 if that history has discarded version {@code number}.
   */
  private boolean sharesHistory(DomainState state, long number, Optional<Change> retainedChange) {
    DomainVersion version = retainedChange.map(Change::version).orElse(null);
    if (state.version().equals(version)) {
      return true;
    }
    try {
      if (!findUnprovenDomains(List.of(state)).isEmpty()) {
        return false;
      }
      // The database may have lost the change during the wait.
      ZoneQueries.HistoryEntry entry = zones.readHistoryEntry(state.domain(), number);
      if (entry.isUndone()) {
        throw new ApiException(
            410,
            "Change version=%d of domain=%s was undone by a restore or by accept-history"
                .formatted(number, state.domain()));
      }
      return version == null
          || entry.historyToken() == 0
          || entry.historyToken() == version.historyToken();
    } catch (SQLException e) {
      LOG.debug("Cannot read the change again", e);
      return false;
    }
  }

  /** Returns the status of one zone, which is in sync only once every reachable node serves it. */
  public BuildStatus readBuildStatus(ZoneRow row) {
    Optional<StoreReader.Result> result = awaitVersion(row.zone().domain(), 0, Duration.ZERO);
    if (result.isEmpty()) {
      return STORE_UNAVAILABLE;
    }
    DomainState state = result.get().states().getFirst();
    BuildStatus status = computeStatuses(List.of(row), List.of(state)).getFirst();
    if (status.state() != BuildState.IN_SYNC) {
      return status;
    }
    return store
            .awaitPosition(state.domain(), result.get().position(), MIN_REPORT_TIMEOUT)
            .join()
            .isInSync()
        ? status
        : new BuildStatus(BuildState.PENDING, "Not every edge node has applied the build", 0);
  }

  /** Returns up to about {@code maxCount} domains that are delayed or failed. */
  public List<DnsName> listFlaggedDomains(int maxCount) {
    List<DnsName> domains = new ArrayList<>();
    while (domains.size() < maxCount) {
      List<DomainState> page =
          store
              .listOpenWork(
                  0,
                  Partitions.ALL,
                  domains.isEmpty() ? null : domains.getLast(),
                  Math.min(maxCount, StoreClient.MAX_LIST_COUNT))
              .join()
              .states();
      if (page.isEmpty()) {
        break;
      }
      page.forEach(state -> domains.add(state.domain()));
    }
    return domains;
  }

  /** Waits until the change is in sync, {@code timeout} elapses or {@code isCancelled} is true. */
  public ChangeStatus awaitChange(
      ZoneRow row, long version, Duration timeout, BooleanSupplier isCancelled)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Optional<Change> change = zones.findChange(row.zone().domain(), version);
    long logId = store.getLogId();
    StoreReader.Result result = null;
    while (true) {
      Duration stepStart = stopwatch.elapsed();
      Duration stepEnd = Comparators.min(timeout, stepStart.plus(MAX_STEP_TIMEOUT));
      if (result == null) {
        logId = store.getLogId();
        result =
            awaitVersion(row.zone().domain(), version, computeRemaining(stopwatch, stepEnd))
                .orElse(null);
      }
      Step step =
          readChangeStatus(
              row, version, change, logId, result, computeRemaining(stopwatch, stepEnd));
      if (step.status().status() == BuildState.IN_SYNC
          || stopwatch.elapsed().compareTo(timeout) >= 0
          || isCancelled.getAsBoolean()) {
        return step.status();
      }
      Duration remaining = computeRemaining(stopwatch, timeout);
      if (result == null || step.awaitedChange() == null) {
        // No root answers, or the step has waited for the other nodes.
        Thread.sleep(
            Comparators.min(
                remaining, computeRemaining(stopwatch, stepStart.plus(RETRY_INTERVAL))));
        result = null;
      } else {
        result = awaitProgress(logId, step.awaitedChange(), result, remaining);
        // Positions of a previous log are void.
        result = store.getLogId() == logId ? result : null;
      }
    }
  }

  private static Duration computeRemaining(Stopwatch stopwatch, Duration end) {
    return Comparators.max(Duration.ZERO, end.minus(stopwatch.elapsed()));
  }

  /** Returns null if the state must be read again, as after {@code timeout}. */
  private StoreReader.@Nullable Result awaitProgress(
      long logId, Change change, StoreReader.Result known, Duration timeout)
      throws InterruptedException {
    try {
      return watcher
          .awaitProgress(logId, change, known)
          .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return null;
    }
  }

  /** {@code awaitedChange} is set if the status can only improve with the domain's state. */
  private record Step(ChangeStatus status, @Nullable Change awaitedChange) {}

  /** {@code result} is null if no root answers. {@code logId} was known before it was read. */
  private Step readChangeStatus(
      ZoneRow row,
      long version,
      Optional<Change> retainedChange,
      long logId,
      StoreReader.@Nullable Result result,
      Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    BuildState progress = BuildState.PENDING;
    Change awaitedChange = null;
    if (result != null) {
      DomainState state = result.states().getFirst();
      Change change = retainedChange.orElseGet(() -> describeExpiredChange(row, version, state));
      progress =
          state.getProvenProgress(change, () -> sharesHistory(state, version, retainedChange));
      OptionalLong visiblePosition =
          progress == BuildState.IN_SYNC
              ? findVisiblePosition(change, result)
              : OptionalLong.empty();
      if (visiblePosition.isPresent()) {
        long position =
            positions.get(
                new ChangeKey(logId, change.domain(), change.version()),
                _ -> visiblePosition.getAsLong());
        Duration remaining =
            Comparators.max(MIN_REPORT_TIMEOUT, timeout.minus(stopwatch.elapsed()));
        SyncStatus sync = store.awaitPosition(state.domain(), position, remaining).join();
        return new Step(
            new ChangeStatus(
                sync.isInSync() ? BuildState.IN_SYNC : BuildState.PENDING,
                sync.inSyncCount(),
                sync.totalCount(),
                sync.unreachableCount()),
            null);
      }
      awaitedChange = change;
      progress = progress == BuildState.IN_SYNC ? BuildState.DELAYED : progress;
    }
    SyncStatus nodes = store.awaitPosition(0, Duration.ZERO).join();
    return new Step(
        new ChangeStatus(progress, 0, nodes.totalCount(), nodes.unreachableCount()), awaitedChange);
  }

  private OptionalLong findVisiblePosition(Change change, StoreReader.Result result) {
    try {
      return new StaleCutFinder(store, zones::openSnapshot)
          .findVisiblePosition(change, result.states().getFirst(), result.position());
    } catch (StoreUnavailableException | SnapshotException e) {
      LOG.debug("Cannot compare the delegations above the edited names", e);
      return OptionalLong.empty();
    }
  }

  /** Stands in for a change that retention removed. Its scope is unknown, so it counts as full. */
  private static Change describeExpiredChange(ZoneRow row, long version, DomainState state) {
    return new Change(
        state.domain(),
        new DomainVersion(version, state.version().historyToken()),
        0,
        row.zone().id(),
        Change.Kind.UNKNOWN,
        List.of(),
        List.of(),
        List.of());
  }

  /** Returns empty if no root edge node answers. */
  private Optional<StoreReader.Result> awaitVersion(
      DnsName domain, long version, Duration timeout) {
    try {
      return Optional.of(store.awaitVersion(domain, version, timeout).join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof StoreUnavailableException) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
