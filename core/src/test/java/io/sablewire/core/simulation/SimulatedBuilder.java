package io.sablewire.core.simulation;

import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.audit.RangeComparer;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneScan;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneStager;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.ZoneState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/**
 * Drives the real queue, planner, batch builder and stager as a builder node does. Each point at
 * which a thread could be descheduled is a separate step of the simulation.
 */
final class SimulatedBuilder {
  static final int PARTITION = 0;

  private final Simulation simulation;
  private final Random random;
  private final WorkQueue queue;
  private final BatchBuilder builder;
  private final ZoneStager stager;
  // The continuations of this process, which a crash discards.
  private final List<Runnable> continuations = new ArrayList<>();
  // The zones whose stager runs or waits for its step, and those whose last step was ignored.
  private final Set<Long> busyZoneIds = new HashSet<>();
  private final Set<Long> imageZoneIds = new HashSet<>();
  private long position;
  private long barrierPosition;
  private int nextOffset;
  // Events that the consumer has skipped, and reads after newer ones.
  private final NavigableSet<Integer> backlogOffsets = new TreeSet<>();

  SimulatedBuilder(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random;
    BuildPlanner planner = simulation.options.planner();
    queue = new WorkQueue(planner, () -> simulation.nowNanos);
    builder =
        new BatchBuilder(
            planner, simulation.limits, this::readStore, simulation.database::generateId);
    stager =
        new ZoneStager(
            simulation.limits,
            this::readStore,
            simulation.store::openSink,
            simulation.database::generateId);
    takePartition();
  }

  /** Starts from the committed offset, with nothing known about the store but a barrier. */
  void takePartition() {
    queue.retainPartitions(Set.of());
    nextOffset = simulation.committedOffset;
    backlogOffsets.clear();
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
        && backlogOffsets.isEmpty()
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
        long unreadOffset = backlogOffsets.isEmpty() ? nextOffset : backlogOffsets.first();
        simulation.commitOffset(
            this,
            Math.min(
                unreadOffset, queue.findOldestOffsets().getOrDefault(PARTITION, unreadOffset)));
      } else if (simulation.isInjecting && simulation.options.isAuditing()) {
        auditDomain(simulation.chooseDomain());
      }
    } catch (Simulation.TransientFailure | MissingImageException e) {
      simulation.countSituation("failed read");
    }
  }

  private void consumeBacklog() {
    if (backlogOffsets.isEmpty() && simulation.isInjected(Fault.FAILOVERS, 10)) {
      while (nextOffset < simulation.events.size() - 1) {
        backlogOffsets.add(nextOffset++);
      }
    } else if (!backlogOffsets.isEmpty()) {
      for (int count = random.nextInt(3); count > 0 && !backlogOffsets.isEmpty(); count--) {
        int offset = backlogOffsets.removeFirst();
        queue.addBacklogEvent(simulation.events.get(offset), PARTITION, offset);
        simulation.countSituation("backlog event");
      }
    }
  }

  private void consumeEvents() {
    consumeBacklog();
    int hintedOffset = nextOffset + random.nextInt(8);
    if (hintedOffset < simulation.events.size()) {
      Change change = simulation.events.get(hintedOffset);
      // An API node sends a hint only after its commit is replicated.
      if (!simulation.database.unreplicatedTokens.contains(change.version().historyToken())) {
        builder.getReplicatedVersions().addChanges(List.of(change));
        queue.addHint(change, PARTITION);
      }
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
          } catch (Simulation.TransientFailure | MissingImageException e) {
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
          () ->
              readsStandby
                  ? simulation.openSnapshot(true)
                  : simulation.openUnconfirmedSnapshot(this::receiveEarlyEvent));
    } catch (InvalidInputException e) {
      return Collections.nCopies(
          tasks.size(),
          tasks.size() == 1 ? new BuildOutcome.Failed(e) : new BuildOutcome.NeedsIsolation());
    }
  }

  private void receiveEarlyEvent(Change change) {
    if (simulation.options.bugs().contains(Simulation.PlantedBug.TRUSTS_EVERY_EVENT)) {
      builder.getReplicatedVersions().addChanges(List.of(change));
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
    DnsName domain = simulation.chooseDomain();
    StoreReader.Result read =
        readStore(StoreReader.Query.ofDomains(barrierPosition, List.of(domain)));
    DomainState state = read.states().getFirst();
    if (state.failure() != null) {
      queue.addOpenWork(domain, PARTITION);
    }
    Set<Long> zoneIds = simulation.database.heads.get(domain).zones.keySet();
    if (zoneIds.isEmpty()) {
      return;
    }
    long zoneId = simulation.generator.chooseElement(zoneIds);
    if (!busyZoneIds.add(zoneId)) {
      return;
    }
    ZoneStep step = null;
    try {
      step = planStep(state, read.position(), state.getZone(zoneId));
    } catch (InvalidInputException e) {
      queue.addScanFailure(domain, PARTITION, "The scan cannot read its rows");
    } finally {
      ZoneStep planned = step;
      continuations.add(() -> submitStep(domain, zoneId, planned));
    }
  }

  private ZoneStep planStep(DomainState state, long statePosition, ZoneState zone) {
    Set<ImageFile> lostFiles = simulation.store.lostFiles;
    if (zone.staging() != null && lostFiles.contains(zone.staging().file())) {
      return new ZoneStep.Discard(zone.zoneId(), zone.staging().id());
    }
    if (zone.staging() != null && statePosition % 2 == 0) {
      try (ZoneSnapshot snapshot = simulation.openSnapshot(statePosition % 4 == 0)) {
        if (builder
            .getChangedNames()
            .readAhead(snapshot, state.domain(), zone.zoneId(), zone.staging())) {
          simulation.countSituation("changes read ahead");
        }
      }
    }
    // An API node asks for no image of a zone that fits a batch.
    ModelJob job =
        simulation.options.faults().contains(Fault.LOW_LIMITS)
            ? simulation.database.jobs.get(zone.zoneId())
            : null;
    if (job != null && zone.staging() != null && zone.staging().generation() == job.generation) {
      job.isStaged = true;
    }
    boolean needsImage =
        (imageZoneIds.remove(zone.zoneId()) && zone.isDelayed())
            || (zone.image() != null && lostFiles.contains(zone.image().file()));
    if (job == null && !zone.hasOpenWork() && !needsImage) {
      return null;
    }
    ZoneStager.Task task =
        new ZoneStager.Task(
            state,
            statePosition,
            zone.zoneId(),
            job == null ? null : job.toPendingImport(simulation.database),
            needsImage,
            _ -> true);
    ZoneScan.Context context =
        new ZoneScan.Context(
            () -> simulation.openSnapshot(false),
            () -> simulation.openSnapshot(true),
            Runnable::run,
            random.nextInt(1, 4));
    return stager.planStep(task, context).map(simulation::plantBug).orElse(null);
  }

  private void submitStep(DnsName domain, long zoneId, ZoneStep step) {
    if (step == null) {
      busyZoneIds.remove(zoneId);
      return;
    }
    simulation.countSituation(step.getClass().getSimpleName());
    var _ =
        queue
            .addStep(domain, PARTITION, step)
            .whenComplete(
                (state, _) -> {
                  busyZoneIds.remove(zoneId);
                  if (state != null && ZoneStager.isReconcileIgnored(step, state)) {
                    imageZoneIds.add(zoneId);
                  }
                });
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
