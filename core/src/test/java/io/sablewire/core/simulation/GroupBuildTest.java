package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Builds through the work queue: of several domains at once, and on unconfirmed batches. */
class GroupBuildTest {
  private static final BuildLimits LIMITS = new BuildLimits(10, 100, 4, 8000, 200_000, 8);

  private final Random random = new Random(0);
  private final ModelDatabase database = new ModelDatabase(2);
  private final HistoryGenerator generator = new HistoryGenerator(database, random);
  private final ModelStore store = new ModelStore();
  private final WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, () -> 0);
  private final BatchBuilder builder =
      new BatchBuilder(
          BuildPlanner.TARGETED,
          LIMITS,
          query -> store.read(query, 0, random),
          database::generateId);
  private final DnsName first = database.heads.firstKey();
  private final DnsName second = database.heads.lastKey();

  @Test
  void keepsASmallEditInItsLaneIfAnotherDomainExceedsTheReadLimit() {
    createZone(first);
    createZone(second);
    queue.addEvent(editNames(first, 20, 1000), 0, 0);
    queue.addEvent(editNames(second, 1, 4), 0, 1);
    assertThat(
            buildDomains(
                queue.startBuilds(Lane.EDITS).stream().map(BuildTask::getRequest).toList()))
        .hasExactlyElementsOfTypes(BuildOutcome.NeedsIsolation.class, BuildOutcome.Built.class);
  }

  @Test
  void isolatesNoSmallNameBesideALargeOne() {
    createZone(first);
    createZone(second);
    queue.addEvent(editNames(first, 1, 9000), 0, 0);
    queue.addEvent(editNames(second, 1, 4), 0, 1);
    assertThat(
            buildDomains(
                queue.startBuilds(Lane.EDITS).stream().map(BuildTask::getRequest).toList()))
        .hasExactlyElementsOfTypes(BuildOutcome.NeedsIsolation.class, BuildOutcome.Built.class);
  }

  @Test
  void restoresANameThatAnUnconfirmedRangeDeleteRemoved() {
    createZone(first);
    editNames(first, 40, 4);
    applyBatch(BuildRequest.of(first, 0));
    DomainRevision.ZoneRevision full = getZone(first);
    NavigableMap<NameKey, NameRecords> kept =
        new TreeMap<>(full.names().subMap(parseName("n4"), parseName("n6")));
    generator.commitZone(
        database.heads.get(first),
        Change.Kind.IMPORT,
        full.withNames(database.generateId(), kept),
        List.of());
    EdgeBatch unconfirmed =
        ((BuildOutcome.Built) buildDomains(List.of(BuildRequest.of(first, 0))).getFirst()).batch();

    NameKey restored = parseName("n9");
    NavigableMap<NameKey, NameRecords> names = new TreeMap<>(kept);
    names.put(restored, full.names().get(restored));
    generator.commitEdit(
        database.heads.get(first),
        getZone(first).withNames(getZone(first).generation(), names),
        Set.of(restored),
        Set.of(Type.TXT));
    BuildRequest request =
        new BuildRequest(
            first,
            0,
            0,
            OptionalLong.empty(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(unconfirmed),
            null,
            BuildMode.SHARED);

    assertThat(((BuildOutcome.Built) buildDomains(List.of(request)).getFirst()).batch().mutations())
        .singleElement()
        .isInstanceOf(Mutation.Put.class);
  }

  @Test
  void skipsTheBarrierIfHintsProveEveryVersion() {
    createZone(first);
    createZone(second);
    addHint(editNames(first, 1, 4));
    addHint(editNames(second, 1, 4));
    assertThat(countBarriers()).isZero();
  }

  @Test
  void waitsForTheBarrierIfOneVersionHasOnlyAnEvent() {
    createZone(first);
    createZone(second);
    addHint(editNames(first, 1, 4));
    queue.addEvent(editNames(second, 1, 4), 0, 0);
    assertThat(countBarriers()).isOne();
  }

  @Test
  void waitsForTheBarrierIfTheSnapshotIsAheadOfTheHint() {
    createZone(first);
    addHint(editNames(first, 1, 4));
    editNames(first, 2, 4);
    assertThat(countBarriers()).isOne();
  }

  @Test
  void waitsForTheBarrierIfTheSnapshotIsBehindAnEvent() {
    createZone(first);
    addHint(editNames(first, 1, 4));
    DomainRevision replaced = database.heads.get(first);
    queue.addEvent(editNames(first, 2, 4), 0, 0);
    database.heads.put(first, replaced);
    assertThat(countBarriers()).isOne();
  }

  @Test
  void waitsForTheBarrierInAFirstBuild() {
    addHint(commitCreation(first));
    assertThat(countBarriers()).isOne();
  }

  @Test
  void waitsForTheBarrierInARepair() {
    createZone(first);
    addHint(editNames(first, 1, 4));
    var _ = queue.addRepair(first, 0, Map.of());
    assertThat(countBarriers()).isOne();
  }

  private void addHint(Change change) {
    builder.getReplicatedVersions().addChanges(List.of(change));
    queue.addHint(change, 0);
  }

  /** Builds all queued work as one group. */
  private int countBarriers() {
    AtomicInteger barrierCount = new AtomicInteger();
    ModelSnapshot snapshot = new ModelSnapshot(database, true, 0, random, () -> {});
    snapshot.confirmation = barrierCount::incrementAndGet;
    List<BuildTask> tasks = queue.startBuilds(Lane.values());
    assertThat(
            builder.buildDomains(
                tasks.stream().map(BuildTask::getRequest).toList(), 0, () -> snapshot))
        .isNotEmpty()
        .hasOnlyElementsOfType(BuildOutcome.Built.class);
    return barrierCount.get();
  }

  private static NameKey parseName(String name) {
    return DnsName.parse(name).key();
  }

  private DomainRevision.ZoneRevision getZone(DnsName domain) {
    return database.heads.get(domain).zones.firstEntry().getValue();
  }

  private void createZone(DnsName domain) {
    commitCreation(domain);
    applyBatch(BuildRequest.of(domain, 0));
  }

  private Change commitCreation(DnsName domain) {
    long id = database.generateZoneId(domain);
    return generator.commitZone(
            database.heads.get(domain),
            Change.Kind.CREATE_ZONE,
            new DomainRevision.ZoneRevision(id, ZoneStatus.ACTIVE, Map.of(), id, new TreeMap<>()),
            List.of())
        .change;
  }

  private Change editNames(DnsName domain, int nameCount, int rdataBytes) {
    NavigableMap<NameKey, NameRecords> names =
        ScriptedDomain.createNames(nameCount, 60, rdataBytes);
    DomainRevision.ZoneRevision zone = getZone(domain);
    return generator.commitEdit(
            database.heads.get(domain),
            zone.withNames(zone.generation(), names),
            names.keySet(),
            Set.of(Type.TXT))
        .change;
  }

  private void applyBatch(BuildRequest request) {
    store.applyBatch(
        ((BuildOutcome.Built) buildDomains(List.of(request)).getFirst()).batch(),
        BatchGuard::accepts);
  }

  private List<BuildOutcome> buildDomains(List<BuildRequest> requests) {
    return builder.buildDomains(
        requests, 0, () -> new ModelSnapshot(database, true, 0, random, () -> {}));
  }
}
