package io.sablewire.core.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.ChangeHistory;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One seeded schedule: random writes and faults, then a period without faults in which every saved
 * change must reach the store. {@code -Dsimulation.trace} prints the commits and batches.
 */
final class Simulation {
  private static final boolean IS_TRACING = Boolean.getBoolean("simulation.trace");
  private static final int MAX_DRAIN_STEPS = 50_000;
  private static final int MAX_NESTING = 2;

  /** Low enough that builds exceed it and retry with fewer names. */
  private static final int MIN_READ_BYTES = 120;

  /** The faults of a schedule, and the rules under test, which a test may replace by wrong ones. */
  record Options(
      Set<Fault> faults,
      boolean isAuditing,
      boolean prefersHandovers,
      BuildPlanner planner,
      BiPredicate<DomainState, EdgeBatch> guard,
      Set<PlantedBug> bugs) {
    static Options withFaults(Fault... faults) {
      return new Options(
          Set.of(faults), false, false, BuildPlanner.TARGETED, BatchGuard::accepts, Set.of());
    }

    /** Enables a random subset of the faults, so that no fault always hides another. */
    static Options chooseFaults(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      Set<Fault> faults = EnumSet.allOf(Fault.class);
      faults.removeIf(
          fault -> random.nextInt(100) < (fault.compareTo(Fault.RETENTION_GAPS) < 0 ? 30 : 65));
      return new Options(
          faults,
          random.nextBoolean(),
          false,
          BuildPlanner.TARGETED,
          BatchGuard::accepts,
          Set.of());
    }

    Options withHandovers() {
      return new Options(faults, isAuditing, true, planner, guard, bugs);
    }

    Options withPlanner(BuildPlanner replacement) {
      return new Options(faults, isAuditing, prefersHandovers, replacement, guard, bugs);
    }

    Options withGuard(BiPredicate<DomainState, EdgeBatch> replacement) {
      return new Options(faults, isAuditing, prefersHandovers, planner, replacement, bugs);
    }

    Options withBug(PlantedBug bug) {
      return new Options(faults, isAuditing, prefersHandovers, planner, guard, Set.of(bug));
    }
  }

  /** Wrong rules of an API node, a builder or a stager. */
  enum PlantedBug {
    TRUSTS_HIGHER_VERSION,
    OMITS_UNCHANGED_NAMES,
    TREATS_SCAN_AS_ONE_SNAPSHOT,
    TRUSTS_EVERY_EVENT
  }

  /** An unreachable database or store. */
  static final class TransientFailure extends RuntimeException {
    TransientFailure() {
      super("Injected read failure", null, false, false);
    }
  }

  private record Append(EdgeBatch batch, LongConsumer onResult) {}

  final Options options;
  final Random random;
  final BuildLimits limits;
  final ModelDatabase database;
  final HistoryGenerator generator;
  final ModelStore store = new ModelStore();
  final Invariants invariants;
  final List<Change> events = new ArrayList<>();
  int committedOffset;
  long nowNanos;
  boolean isInjecting = true;

  private final Multiset<String> counts = HashMultiset.create();
  private final List<Change> unpublishedChanges = new ArrayList<>();
  private final List<Append> appends = new ArrayList<>();
  private final Set<DnsName> failedDomains = new HashSet<>();
  // The last one owns the partition. The others were replaced and do not know it.
  private final List<SimulatedBuilder> builders = new ArrayList<>();
  private final int writePercent;
  private int remainingWrites;
  private int nestingDepth;

  private Simulation(long seed, Options options) {
    this.options = options;
    // Consecutive seeds of Random start with nearly equal values.
    random = new Random(new SplittableRandom(~seed).nextLong());
    limits =
        options.faults().contains(Fault.LOW_LIMITS)
            ? new BuildLimits(
                random.nextInt(1, 12),
                random.nextInt(1, 10),
                random.nextInt(1, 6),
                random.nextInt(4) == 0 ? MIN_READ_BYTES : 1 << 20,
                1 << 20,
                random.nextInt(1, 8))
            : BuildLimits.DEFAULT;
    database = new ModelDatabase(random.nextInt(1, 4));
    generator = new HistoryGenerator(database, random);
    generator.omitsUnchangedNames = options.bugs().contains(PlantedBug.OMITS_UNCHANGED_NAMES);
    invariants = new Invariants(database, store.lostFiles);
    writePercent = random.nextInt(2, 15);
    remainingWrites = random.nextInt(10, 60);
    builders.add(new SimulatedBuilder(this));
  }

  /** Runs one schedule and returns how often each situation of interest occurred. */
  static Multiset<String> runSchedule(long seed, Options options) {
    Simulation simulation = new Simulation(seed, options);
    try {
      while (simulation.remainingWrites > 0) {
        simulation.runStep();
      }
      simulation.finishSchedule();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "%s; seed=%d faults=%s %s".formatted(e, seed, options.faults(), simulation.limits), e);
    }
    return simulation.counts;
  }

  private void runStep() {
    nowNanos += random.nextInt(isInjecting ? 20 : 200) * 1_000_000L;
    int choice = random.nextInt(100);
    if (choice < writePercent) {
      if (remainingWrites > 0) {
        remainingWrites--;
        publishRevision(
            options.prefersHandovers()
                ? generator.commitHandoverWrite()
                : generator.commitRandomWrite());
      }
    } else if (choice < writePercent + 3) {
      if (remainingWrites > 0) {
        publishRevision(generator.advanceJob());
      }
    } else if (choice < 30) {
      applyAppend();
    } else if (choice < 33) {
      reconcileOutbox();
    } else if (choice < 37) {
      injectFault();
    } else {
      generator.chooseElement(builders).runStep();
    }
  }

  private void publishRevision(DomainRevision revision) {
    if (revision == null) {
      return;
    }
    if (!ScopeOracle.coversChangedKeys(
        options.planner().classifyChange(revision.change), revision)) {
      countSituation("incomplete planned scope");
    }
    publishChange(revision.change);
    checkStatuses(revision.domain);
  }

  ZoneStep plantBug(ZoneStep step) {
    if (!options.bugs().contains(PlantedBug.TREATS_SCAN_AS_ONE_SNAPSHOT)
        || !(step
            instanceof ZoneStep.Announce(long zoneId, StagedImage image, DomainVersion last))) {
      return step;
    }
    StagedImage wrong =
        new StagedImage(
            image.id(), image.file(), image.nameCount(), image.generation(), last.number(), 0);
    return new ZoneStep.Announce(zoneId, wrong, last);
  }

  private void checkStatuses(DnsName domain) {
    DomainState state = store.getHead().getState(domain);
    // A separate generator keeps the schedule independent of this read.
    ZoneSnapshot snapshot = new ModelSnapshot(database, true, 0, new Random(0), () -> {});
    invariants.checkStatuses(
        state,
        () ->
            options.bugs().contains(PlantedBug.TRUSTS_HIGHER_VERSION)
                || ChangeHistory.containsVersion(snapshot, domain, state.version()));
  }

  boolean isInjected(Fault fault, int percent) {
    return isInjecting && options.faults().contains(fault) && random.nextInt(100) < percent;
  }

  /** Returns the index of the oldest element, or of any element if {@code fault} is injected. */
  int chooseIndex(int size, Fault fault) {
    return isInjected(fault, 30) ? random.nextInt(size) : 0;
  }

  DnsName chooseDomain() {
    return generator.chooseElement(database.heads.keySet());
  }

  void countSituation(String situation) {
    counts.add(situation);
  }

  boolean hasFailedBefore(DnsName domain) {
    return failedDomains.contains(domain);
  }

  private static void printTrace(Object... values) {
    if (IS_TRACING) {
      System.out.println(Arrays.asList(values));
    }
  }

  private void publishChange(Change change) {
    printTrace("commit", change);
    (isInjected(Fault.UNRELIABLE_EVENTS, 25) ? unpublishedChanges : events).add(change);
    if (!events.isEmpty() && isInjected(Fault.UNRELIABLE_EVENTS, 20)) {
      events.add(generator.chooseElement(events));
    }
  }

  /** Only dropped events are published again, so that the outbox cannot hide lost work. */
  private void reconcileOutbox() {
    if (!unpublishedChanges.isEmpty()) {
      Change change = unpublishedChanges.remove(random.nextInt(unpublishedChanges.size()));
      if (store.getHead().getState(change.domain()).version().number()
          < change.version().number()) {
        events.add(change);
      }
    }
  }

  void commitOffset(SimulatedBuilder builder, long offset) {
    if (builder == builders.getLast()) {
      committedOffset = (int) offset;
    }
  }

  StoreReader.Result readStore(StoreReader.Query query) {
    interruptRead();
    return store.read(query, isInjected(Fault.LAGGING_ROOTS, 50) ? 4 : 0, random);
  }

  ZoneSnapshot openSnapshot(boolean prefersStandby) {
    interruptRead();
    boolean isStandby = prefersStandby && options.faults().contains(Fault.LAGGING_STANDBYS);
    return new ModelSnapshot(database, !isStandby, isStandby ? 3 : 0, random, this::interruptRead);
  }

  /** Opens a snapshot on what the builder takes for the primary, without a barrier. */
  ZoneSnapshot openUnconfirmedSnapshot(Consumer<Change> earlyEventListener) {
    interruptRead();
    if (!isInjected(Fault.DEPOSED_PRIMARIES, 20)) {
      return new ModelSnapshot(database, true, 0, random, this::interruptRead);
    }
    countSituation("deposed primary");
    DomainRevision head = database.heads.get(chooseDomain());
    boolean hasLostCommit = !head.zones.isEmpty() && random.nextBoolean();
    if (hasLostCommit) {
      Change lost = generator.commitSettingChange(head).change;
      database.unreplicatedTokens.add(lost.version().historyToken());
      events.add(lost);
      earlyEventListener.accept(lost);
    }
    ModelSnapshot snapshot =
        new ModelSnapshot(database, true, hasLostCommit ? 0 : 3, random, this::interruptRead);
    database.heads.put(head.domain, head);
    snapshot.confirmation =
        () -> {
          countSituation("failed barrier");
          throw new TransientFailure();
        };
    return snapshot;
  }

  private void interruptRead() {
    if (nestingDepth < MAX_NESTING && isInjected(Fault.INTERLEAVED_READS, 10)) {
      nestingDepth++;
      for (int count = random.nextInt(12); count >= 0; count--) {
        runStep();
      }
      nestingDepth--;
    }
    if (isInjected(Fault.FAILED_READS, 2)) {
      throw new TransientFailure();
    }
  }

  /** {@code onResult} receives the batch's log position, or -1 if the outcome is unknown. */
  void appendBatch(EdgeBatch batch, LongConsumer onResult) {
    if (isInjected(Fault.UNRELIABLE_LOG, 10)) {
      onResult.accept(-1);
    } else {
      appends.add(new Append(batch, onResult));
      if (!isInjected(Fault.UNRELIABLE_LOG, 10)) {
        return;
      }
    }
    if (random.nextBoolean()) {
      appends.add(new Append(batch, _ -> {}));
    }
  }

  private void applyAppend() {
    if (appends.isEmpty()) {
      return;
    }
    Append append = appends.remove(chooseIndex(appends.size(), Fault.UNRELIABLE_LOG));
    EdgeBatch batch = append.batch();
    ModelStore.Snapshot before = store.getHead();
    boolean isAccepted = store.applyBatch(batch, options.guard());
    printTrace(isAccepted ? "accept" : "reject", batch);
    countSituation(isAccepted ? "accepted batch" : "rejected batch");
    if (isAccepted) {
      countSituations(before.getState(batch.domain()), batch.state());
      invariants.checkBatch(before, batch, store.getHead());
      checkStatuses(batch.domain());
      DomainRevision revision = database.findRevision(batch.state());
      if (!batch.builds().stream()
          .allMatch(build -> ScopeOracle.isReportedAsDocumented(build, revision))) {
        countSituation("undocumented reported scope");
      }
    }
    append.onResult().accept(store.getPosition());
  }

  private void countSituations(DomainState previous, DomainState state) {
    for (ZoneState zone : state.zones()) {
      ZoneState old = previous.getZone(zone.zoneId());
      countSituation(zone.sync().getClass().getSimpleName());
      if (old.staging() != null
          && zone.image() != null
          && zone.image().id() == old.staging().id()) {
        countSituation(old.isHeld() ? "switch of a held zone" : "switch without a hold");
      } else if (old.staging() != null
          && zone.staging() != null
          && old.staging().id() == zone.staging().id()
          && !old.staging().equals(zone.staging())) {
        countSituation("catch-up round");
      }
    }
    counts.add(
        "retained zone",
        state.activation() == null || state.activation().retainedZoneId() == 0 ? 0 : 1);
    counts.add("withheld owner", state.withheldZoneId() == 0 ? 0 : 1);
    if (state.failure() != null) {
      failedDomains.add(state.domain());
      countSituation(state.failure().isFork() ? "flagged fork" : "flagged failure");
    }
  }

  private void injectFault() {
    DnsName domain = chooseDomain();
    if (isInjected(Fault.FAILOVERS, 25)) {
      printTrace("failover");
      if (random.nextInt(4) == 0) {
        builders.getLast().takePartition();
      } else {
        builders.removeIf(_ -> builders.size() > 2 || random.nextBoolean());
        builders.add(new SimulatedBuilder(this));
      }
    }
    if (isInjected(Fault.RETENTION_GAPS, 20)) {
      long version = random.nextLong(database.heads.get(domain).version.number() + 1);
      printTrace(
          "drop changes", domain, database.droppedVersions.merge(domain, version, Math::max));
    }
    if (isInjected(Fault.RESTORES, 10)) {
      database.restoreDomain(domain, random.nextInt(1, 8));
      printTrace("restore", domain, database.heads.get(domain).version);
    }
    if (isInjected(Fault.RESTORES, 50)) {
      acceptFork(domain);
    }
    if (isInjected(Fault.FAILING_DOMAINS, 20) && !database.failingDomains.remove(domain)) {
      database.failingDomains.add(domain);
    }
    Set<Bytes> edgeKeys = store.getHead().keys().keySet();
    if (!store.getHead().pointers().isEmpty() && isInjected(Fault.LOST_IMAGES, 20)) {
      ImagePointer lost = generator.chooseElement(store.getHead().pointers());
      printTrace("lose", lost);
      store.lostFiles.add(lost.file());
    }
    if (!edgeKeys.isEmpty() && isInjected(Fault.CORRUPT_KEYS, 20)) {
      corruptKey(generator.chooseElement(edgeKeys));
    }
  }

  private void corruptKey(Bytes storedKey) {
    Bytes key =
        EdgeKeys.isNameKey(storedKey)
            ? EdgeKeys.getNameKey(
                EdgeKeys.decodeZoneId(storedKey), generator.chooseElement(HistoryGenerator.NAMES))
            : storedKey;
    printTrace("corrupt", key);
    invariants.corruptKeys.add(key);
    store.corruptKey(key, random.nextBoolean() ? null : Bytes.parseHex("ff"));
  }

  private void acceptFork(DnsName domain) {
    DomainState state = store.getHead().getState(domain);
    if (state.failure() != null
        && state.failure().isFork()
        && database.heads.get(domain).acceptedToken != state.version().historyToken()) {
      publishChange(generator.acceptHistory(state).change);
    }
  }

  private void finishSchedule() {
    isInjecting = false;
    database.failingDomains.clear();
    database.jobs.clear();
    builders.subList(0, builders.size() - 1).clear();
    // No event follows a restore. The backfill finds it, whichever batches were still in flight.
    while (!appends.isEmpty()) {
      applyAppend();
    }
    for (int pass = 0; pass < 2; pass++) {
      database.restoredDomains.forEach(builders.getLast()::requestBuild);
      runUntilIdle();
    }
    for (DomainRevision head : database.heads.values()) {
      DomainState state = store.getHead().getState(head.domain);
      Invariants.check(
          state.version().equals(head.version), "NothingLost", "%s at %s", state, head.version);
    }
    if (!invariants.corruptKeys.isEmpty()) {
      database.heads.keySet().forEach(builders.getLast()::auditDomain);
      runUntilIdle();
      invariants.corruptKeys.clear();
    }
    for (DomainRevision head : database.heads.values()) {
      invariants.checkExact(head, invariants.selectKeys(store.getHead(), head.domain), _ -> true);
    }
  }

  private void runUntilIdle() {
    for (int step = 0; !isIdle(); step++) {
      Invariants.check(
          step < MAX_DRAIN_STEPS,
          "Progress",
          "%s",
          Maps.transformValues(store.getHead().states(), DomainState::failure));
      if (step % 20 == 0) {
        acceptFork(chooseDomain());
      }
      runStep();
    }
  }

  private boolean isIdle() {
    return builders.getLast().isIdle()
        && appends.isEmpty()
        && unpublishedChanges.isEmpty()
        && store.getHead().pointers().stream().noneMatch(it -> store.lostFiles.contains(it.file()))
        && store.getHead().states().values().stream().noneMatch(DomainState::hasOpenWork);
  }
}
