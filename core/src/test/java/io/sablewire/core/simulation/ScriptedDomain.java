package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.StaleCutFinder;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneScan;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneStager;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.xbill.DNS.Type;

/**
 * One domain whose writes and builds a test runs step by step, under the simulation's invariants.
 */
final class ScriptedDomain {
  final List<StoreReader.Query> storeQueries = new ArrayList<>();
  private final Random random = new Random(0);
  private final ModelDatabase database = new ModelDatabase(1);
  private final DnsName domain = database.heads.firstKey();
  private final HistoryGenerator generator = new HistoryGenerator(database, random);
  private final ModelStore store = new ModelStore();
  private final Invariants invariants = new Invariants(database, store.lostFiles);
  private final BatchBuilder builder;
  private final ZoneStager stager;
  int primaryReadCount;

  ScriptedDomain(BuildLimits limits) {
    builder =
        new BatchBuilder(BuildPlanner.TARGETED, limits, this::readStore, database::generateId);
    stager = new ZoneStager(limits, this::readStore, store::openSink, database::generateId);
  }

  /** Returns short pages, as a root does for large values. */
  private StoreReader.Result readStore(StoreReader.Query query) {
    storeQueries.add(query);
    List<StoreReader.RangeQuery> ranges =
        Lists.transform(
            query.ranges(),
            range -> new StoreReader.RangeQuery(range.range(), Math.min(4, range.maxKeys())));
    StoreReader.Result result =
        store.read(
            new StoreReader.Query(query.minPosition(), query.domains(), query.keys(), ranges),
            0,
            random);
    if (query.maxValueBytes() > 0
        && result.values().values().stream().mapToLong(Bytes::length).sum()
            > query.maxValueBytes()) {
      throw new ReadLimitException(query.maxValueBytes());
    }
    return result;
  }

  ZoneSnapshot openSnapshot() {
    return new ModelSnapshot(database, true, 0, random, () -> primaryReadCount++);
  }

  /** Returns a standby that has every commit so far, and gets no other. */
  ZoneSnapshot openStandby() {
    return new ModelSnapshot(database, false, 0, random, () -> {});
  }

  private DomainRevision getHead() {
    return database.heads.get(domain);
  }

  long createZone(ZoneStatus status) {
    long id = database.generateZoneId(domain);
    commitZone(
        Change.Kind.CREATE_ZONE,
        new DomainRevision.ZoneRevision(id, status, Map.of(), id, new TreeMap<>()));
    return id;
  }

  Change setStatus(long zoneId, ZoneStatus status) {
    return commitZone(Change.Kind.UPDATE_STATUS, getHead().zones.get(zoneId).withStatus(status));
  }

  Change importNames(long zoneId, int nameCount, int rdataBytes) {
    return commitZone(
        Change.Kind.IMPORT,
        getHead()
            .zones
            .get(zoneId)
            .withNames(database.generateId(), createNames(nameCount, rdataBytes)));
  }

  /** Commits a new generation that differs in {@code nameCount} names, and lists them. */
  Change importListedNames(long zoneId, int nameCount) {
    DomainRevision.ZoneRevision zone = getHead().zones.get(zoneId);
    NavigableMap<NameKey, NameRecords> changed = createNames(nameCount, 4);
    NavigableMap<NameKey, NameRecords> names = new TreeMap<>(zone.names());
    names.putAll(changed);
    Set<NameKey> listed = Sets.union(Set.of(NameKey.APEX), changed.keySet());
    return generator.commitImport(getHead(), zone.withNames(database.generateId(), names), listed)
        .change;
  }

  /** Imports 20 ordinary names and {@code records}. */
  Change importRecords(long zoneId, NameRecords... records) {
    NavigableMap<NameKey, NameRecords> names = createNames(20, 4);
    names.putAll(Maps.uniqueIndex(List.of(records), NameRecords::name));
    return commitZone(
        Change.Kind.IMPORT, getHead().zones.get(zoneId).withNames(database.generateId(), names));
  }

  boolean hasName(long zoneId, NameKey name) {
    return store.getHead().keys().containsKey(EdgeKeys.getNameKey(zoneId, name));
  }

  boolean isVisible(Change edit) {
    return new StaleCutFinder(this::readStore, _ -> openSnapshot())
        .findVisiblePosition(edit, getState(), 0)
        .isPresent();
  }

  Change editNames(long zoneId, int nameCount, int rdataBytes) {
    return editRecords(zoneId, createNames(nameCount, rdataBytes));
  }

  Change editRecords(long zoneId, Map<NameKey, NameRecords> edited) {
    DomainRevision.ZoneRevision zone = getHead().zones.get(zoneId);

    NavigableMap<NameKey, NameRecords> names = new TreeMap<>(zone.names());
    names.putAll(edited);
    names.values().removeIf(records -> records.rrsets().isEmpty());
    return generator.commitEdit(
            getHead(), zone.withNames(zone.generation(), names), edited.keySet(), Set.of(Type.TXT))
        .change;
  }

  void updateUnknownSetting(long zoneId) {
    generator.commitZone(
        getHead(),
        Change.Kind.UPDATE_SETTINGS,
        getHead().zones.get(zoneId),
        List.of(HistoryGenerator.UNKNOWN_SETTING));
  }

  Change getLastChange() {
    return getHead().change;
  }

  void loseCommits(int lostCount) {
    database.restoreDomain(domain, lostCount);
  }

  /** Changes the rows of {@code names} by hand, and requests a rebuild. */
  void requestRebuild(long zoneId, NameRecords... names) {
    DomainRevision.ZoneRevision zone = getHead().zones.get(zoneId);
    NavigableMap<NameKey, NameRecords> rows = new TreeMap<>(zone.names());
    rows.putAll(Maps.uniqueIndex(List.of(names), NameRecords::name));
    commitZone(Change.Kind.REBUILD, zone.withNames(zone.generation(), rows));
  }

  /** Commits the change that the restore command appends, which has no predecessor's token. */
  void commitRestore(long zoneId) {
    DomainVersion version =
        new DomainVersion(getHead().version.number() + 1, database.generateId());
    Change change =
        new Change(
            domain, version, 0, zoneId, Change.Kind.REBUILD, List.of(), List.of(), List.of());
    database.commitRevision(new DomainRevision(getHead(), change, 0, getHead().zones));
  }

  /** Loses the last {@code lostCount} commits, and accepts the remaining history. */
  void restoreAndAccept(int lostCount) {
    loseCommits(lostCount);
    generator.acceptHistory(getState());
  }

  Change deleteZone(long zoneId) {
    return generator.deleteZone(getHead(), getHead().zones.get(zoneId)).change;
  }

  private Change commitZone(Change.Kind kind, DomainRevision.ZoneRevision zone) {
    return generator.commitZone(getHead(), kind, zone, List.of()).change;
  }

  private NavigableMap<NameKey, NameRecords> createNames(int nameCount, int rdataBytes) {
    return createNames(nameCount, (int) database.generateId(), rdataBytes);
  }

  static NavigableMap<NameKey, NameRecords> createNames(int nameCount, int ttl, int rdataBytes) {
    NavigableMap<NameKey, NameRecords> names = new TreeMap<>();
    RRset rrset = new RRset(Type.TXT, ttl, List.of(Bytes.wrap(new byte[rdataBytes])));
    for (int i = 0; i < nameCount; i++) {
      NameKey name = DnsName.parse("n" + i).key();
      names.put(name, new NameRecords(name, List.of(rrset)));
    }
    return names;
  }

  BuildOutcome computeOutcome(BuildMode mode, ZoneStep... steps) {
    Map<Long, ZoneStep> stepsByZone = Maps.uniqueIndex(List.of(steps), ZoneStep::zoneId);
    BuildRequest request =
        new BuildRequest(
            domain,
            0,
            0,
            OptionalLong.empty(),
            Map.of(),
            Map.of(),
            stepsByZone,
            List.of(),
            null,
            mode);
    return builder.buildDomains(List.of(request), 0, this::openSnapshot).getFirst();
  }

  /** Builds {@code event} from {@code snapshot}, as the work queue requests it. */
  BuildOutcome buildEvent(Change event, ZoneSnapshot snapshot) {
    WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, () -> 0);
    queue.addEvent(event, 0, 0);
    BuildRequest request = queue.startBuilds(Lane.values()).getFirst().getRequest();
    return builder.buildDomains(List.of(request), 0, () -> snapshot).getFirst();
  }

  /** Builds all unbuilt changes as one batch. */
  DomainState applyBatch(ZoneStep... steps) {
    BuildOutcome outcome = computeOutcome(BuildMode.LARGE, steps);
    assertThat(outcome).isInstanceOf(BuildOutcome.Built.class);
    EdgeBatch batch = ((BuildOutcome.Built) outcome).batch();
    ModelStore.Snapshot before = store.getHead();
    assertThat(store.applyBatch(batch, BatchGuard::accepts)).isTrue();
    invariants.checkBatch(before, batch, store.getHead());
    return batch.state();
  }

  void flagFailure() {
    BuildOutcome outcome = builder.flagFailure(domain, "malformed row", 0);
    store.applyBatch(((BuildOutcome.Built) outcome).batch(), BatchGuard::accepts);
  }

  /** Takes the zone's next step. */
  DomainState advanceZone(long zoneId) {
    return applyBatch(planStep(zoneId));
  }

  /** Takes steps until the zone has no open work. */
  DomainState completeZone(long zoneId) {
    while (getState().getZone(zoneId).hasOpenWork()) {
      advanceZone(zoneId);
    }
    return getState();
  }

  /** Begins an import job, and stages its image. */
  ModelJob stageImport(long zoneId, int nameCount) {
    DomainRevision.ZoneRevision loaded =
        getHead().zones.get(zoneId).withNames(database.generateId(), createNames(nameCount, 4));
    ModelJob job = new ModelJob(getHead(), loaded, true);
    database.jobs.put(zoneId, job);
    advanceZone(zoneId);
    job.isStaged = true;
    return job;
  }

  boolean readChangedNames(long zoneId) {
    return builder
        .getChangedNames()
        .readAhead(openSnapshot(), domain, zoneId, getState().getZone(zoneId).staging());
  }

  Change commitImport(ModelJob job) {
    return generator.commitJob(job).change;
  }

  void loseImage(long zoneId) {
    store.lostFiles.add(getState().getZone(zoneId).image().file());
  }

  ZoneStep planStep(long zoneId) {
    return tryPlanStep(zoneId, _ -> true).orElseThrow();
  }

  /** Calls {@code progress} between the pages of a scan. */
  Optional<ZoneStep> tryPlanStep(long zoneId, LongPredicate progress) {
    ModelJob job = database.jobs.get(zoneId);
    ZoneStager.PendingImport pending = job == null ? null : job.toPendingImport(database);
    return stager.planStep(
        new ZoneStager.Task(getState(), 0, zoneId, pending, false, progress),
        new ZoneScan.Context(this::openSnapshot, this::openStandby, Runnable::run, 2));
  }

  Map<Bytes, Bytes> getStoredKeys() {
    return store.getHead().keys();
  }

  Map<Bytes, Bytes> getExpectedKeys() {
    return getHead().getExpectedKeys();
  }

  DomainState getState() {
    return store.getHead().getState(domain);
  }

  Optional<DomainValue> findServedOwner() {
    return Optional.ofNullable(store.getHead().keys().get(EdgeKeys.getDomainKey(domain)))
        .map(DomainValue::decode);
  }
}
