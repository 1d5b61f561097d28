package io.sablewire.core.simulation;

import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.audit.RangeComparer;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.RangeScanner;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Sweep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;

/**
 * Drives the real queue, planner, batch builder and range scanner as a builder node does. Each
 * point at which a thread could be descheduled is a separate step of the simulation.
 */
final class SimulatedBuilder {
  static final int PARTITION = 0;

  /** A builder node allows 32 for each running sweep. */
  private static final int MAX_QUEUED_RANGES = 128;

  private final Simulation simulation;
  private final Random random;
  private final WorkQueue queue;
  private final BatchBuilder builder;
  private final RangeScanner scanner;
  // The continuations of this process, which a crash discards.
  private final List<Runnable> continuations = new ArrayList<>();
  // The names that each running scan of a sweep has not reached, by zone id.
  private final Map<Long, KeyRange> unscannedNames = new HashMap<>();
  private final List<Future<DomainState>> queuedRanges = new ArrayList<>();
  private long position;
  private long barrierPosition;
  private int nextOffset;

  SimulatedBuilder(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random;
    BuildPlanner planner = simulation.options.planner();
    queue = new WorkQueue(planner, simulation.limits, () -> simulation.nowNanos);
    builder =
        new BatchBuilder(
            planner, simulation.limits, this::readStore, simulation.database::generateId);
    scanner = new RangeScanner(this::readStore, simulation.limits.stepKeys());
    takePartition();
  }

  /** Starts from the committed offset, with nothing known about the store but a barrier. */
  void takePartition() {
    queue.retainPartitions(Set.of());
    nextOffset = simulation.committedOffset;
    barrierPosition = simulation.store.getPosition();
  }

  private StoreReader.Result readStore(StoreReader.Query query) {
    StoreReader.Result result = simulation.readStore(query);
    position = Math.max(position, result.position());
    return result;
  }

  boolean isIdle() {
    return continuations.isEmpty()
        && queue.getDomainCount() == 0
        && nextOffset == simulation.events.size();
  }

  void runStep() {
    int choice = random.nextInt(100);
    try {
      if (choice < 45 && !continuations.isEmpty()) {
        continuations
            .remove(simulation.chooseIndex(continuations.size(), Fault.INTERLEAVED_READS))
            .run();
      } else if (choice < 70) {
        consumeEvents();
        startBuilds(simulation.generator.chooseElement(List.of(Lane.values())));
      } else if (choice == 70 && simulation.isInjected(Fault.FAILOVERS, 50)) {
        // A partition moves to another shard.
        queue.detachWork(_ -> true).forEach(queue::attachWork);
      } else if (choice < 90) {
        pollOpenWork();
      } else if (choice < 95) {
        simulation.commitOffset(
            this, queue.findOldestOffsets().getOrDefault(PARTITION, (long) nextOffset));
      } else if (simulation.isInjecting && simulation.options.isAuditing()) {
        auditDomain(simulation.chooseDomain());
      }
    } catch (Simulation.TransientFailure e) {
      simulation.countSituation("failed read");
    }
  }

  private void consumeEvents() {
    int hintedOffset = nextOffset + random.nextInt(8);
    if (hintedOffset < simulation.events.size()) {
      queue.addHint(simulation.events.get(hintedOffset), PARTITION);
    }
    for (int count = random.nextInt(6);
        count > 0 && nextOffset < simulation.events.size();
        count--) {
      queue.addEvent(simulation.events.get(nextOffset), PARTITION, nextOffset++);
    }
  }

  private void startBuilds(Lane lane) {
    List<BuildTask> tasks =
        lane == Lane.SETTINGS ? queue.startBuilds(lane, Lane.EDITS) : queue.startBuilds(lane);
    if (tasks.isEmpty()) {
      return;
    }
    continuations.add(
        () -> {
          try {
            List<BuildOutcome> outcomes = buildDomains(tasks);
            continuations.add(() -> completeBuilds(tasks, outcomes));
          } catch (Simulation.TransientFailure e) {
            tasks.forEach(task -> queue.retryBuild(task, Duration.ZERO));
          }
        });
  }

  private List<BuildOutcome> buildDomains(List<BuildTask> tasks) {
    String failure = tasks.getFirst().getFailureToRecord();
    if (failure != null) {
      return List.of(
          builder.flagFailure(tasks.getFirst().getRequest().domain(), failure, position));
    }
    boolean readsStandby =
        tasks.stream().noneMatch(BuildTask::needsPrimary) && random.nextBoolean();
    try {
      return builder.buildDomains(
          tasks.stream().map(BuildTask::getRequest).toList(),
          position,
          () -> simulation.openSnapshot(readsStandby));
    } catch (InvalidInputException e) {
      return Collections.nCopies(
          tasks.size(),
          tasks.size() == 1 ? new BuildOutcome.Failed(e) : new BuildOutcome.NeedsIsolation());
    }
  }

  private void completeBuilds(List<BuildTask> tasks, List<BuildOutcome> outcomes) {
    for (int i = 0; i < tasks.size(); i++) {
      BuildOutcome outcome = outcomes.get(i);
      simulation.countSituation(outcome.getClass().getSimpleName());
      if (outcome instanceof BuildOutcome.Failed(RuntimeException cause)
          && !(cause instanceof InvalidInputException || cause instanceof ReadLimitException)) {
        throw cause;
      }
      if (queue.completeBuild(tasks.get(i), outcome)
          && outcome instanceof BuildOutcome.Built built) {
        if (!tasks.get(i).getRequest().unconfirmedBatches().isEmpty()) {
          simulation.countSituation("pipelined batch");
        }
        EdgeBatch batch = built.batch();
        simulation.appendBatch(
            batch, logPosition -> continuations.add(() -> confirmBatch(batch, logPosition)));
      }
    }
  }

  /** {@code logPosition} is negative if the outcome of the append is unknown. */
  private void confirmBatch(EdgeBatch batch, long logPosition) {
    DomainState state = null;
    try {
      state = logPosition < 0 ? null : readState(batch.domain(), logPosition);
    } finally {
      queue.confirmBatch(batch, state);
    }
  }

  private DomainState readState(DnsName domain, long minPosition) {
    return readStore(StoreReader.Query.ofDomains(minPosition, List.of(domain))).states().getFirst();
  }

  private void pollOpenWork() {
    DomainState state = readState(simulation.chooseDomain(), barrierPosition);
    if (state.splitBuild() != null || state.failure() != null) {
      queue.addOpenWork(state.domain(), PARTITION);
    }
    if (!state.sweeps().isEmpty() && (state.failure() == null || !state.failure().isFork())) {
      Sweep sweep = state.sweeps().get(random.nextInt(state.sweeps().size()));
      try {
        scanRange(state.domain(), sweep);
      } catch (InvalidInputException e) {
        queue.addSweepFailure(state.domain(), PARTITION, "The sweep cannot read its rows");
      }
    }
  }

  /** Scans ahead of the stored cursor, so that ranges wait in the queue while the zone changes. */
  private void scanRange(DnsName domain, Sweep sweep) {
    queuedRanges.removeIf(Future::isDone);
    if (queuedRanges.size() >= MAX_QUEUED_RANGES) {
      return;
    }
    KeyRange names = unscannedNames.get(sweep.zoneId());
    if (names == null || !names.contains(names.from()) || random.nextInt(4) == 0) {
      names = new KeyRange(sweep.cursor(), sweep.pass().end());
    }
    Bytes splitKey = simulation.generator.chooseElement(HistoryGenerator.NAMES).bytes();
    boolean isSplit = names.contains(splitKey) && !splitKey.equals(names.from());
    RangeScanner.Result result =
        scanner.scanRange(
            domain,
            sweep.zoneId(),
            isSplit ? new KeyRange(names.from(), splitKey) : names,
            barrierPosition,
            () -> simulation.openSnapshot(random.nextBoolean()));
    if (result instanceof RangeScanner.Result.Scanned(SweepRange range)) {
      unscannedNames.put(sweep.zoneId(), new KeyRange(range.names().to(), names.to()));
      continuations.add(() -> queuedRanges.add(queue.addRange(domain, PARTITION, range)));
    }
  }

  /** Compares a domain as the auditor does, and queues the repair of what differs. */
  void auditDomain(DnsName domain) {
    List<ExpectedRange> ranges = new ArrayList<>();
    try (ZoneSnapshot snapshot = simulation.openSnapshot(simulation.isInjecting)) {
      ranges.addAll(FullRebuild.rebuildDomains(snapshot, List.of(domain), _ -> true).ranges());
      ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
      simulation.invariants.corruptKeys.stream()
          .filter(key -> EdgeKeys.ALL_ZONE_KEYS.contains(key))
          .filter(key -> simulation.database.findKeyDomain(key).equals(domain))
          .map(EdgeKeys::decodeZoneId)
          .filter(zoneId -> row.findZone(zoneId).isEmpty())
          .forEach(zoneId -> ranges.add(ExpectedRange.ofAbsentZone(row, zoneId)));
    }
    AuditListener listener =
        new AuditListener() {
          @Override
          public void onDifferences(List<Difference> differences) {
            simulation.countSituation("audit finding");
            for (Difference difference : differences) {
              Invariants.check(
                  simulation.invariants.corruptKeys.contains(difference.key())
                      || simulation.database.restoredDomains.contains(domain)
                      || simulation.hasFailedBefore(domain),
                  "NoFalseDrift",
                  "%s",
                  difference);
            }
            var _ = queue.addRepair(domain, PARTITION, Difference.computeRepairScopes(differences));
          }

          @Override
          public void onChanging(DnsName changing) {
            simulation.countSituation("audit of a changing domain");
          }
        };
    new RangeComparer(simulation::readStore, () -> simulation.openSnapshot(false), listener)
        .compareRanges(ranges);
  }

  /** Queues a build without an event, as the backfill does when the versions differ. */
  void requestBuild(DnsName domain) {
    var _ = queue.addRepair(domain, PARTITION, Map.of());
  }
}
