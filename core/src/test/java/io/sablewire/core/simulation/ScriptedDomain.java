package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.build.RangeScanner;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.StaleCutFinder;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.UndoKeys;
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
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.core.store.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.xbill.DNS.Type;

/**
 * One domain whose writes and builds a test runs step by step, under the simulation's invariants.
 */
public final class ScriptedDomain {
  final List<StoreReader.Query> storeQueries = new ArrayList<>();
  private final Random random = new Random(0);
  private final ModelDatabase database = new ModelDatabase(1);
  private final DnsName domain = database.heads.firstKey();
  private final HistoryGenerator generator = new HistoryGenerator(database, random);
  private final ModelStore store = new ModelStore();
  private final Invariants invariants = new Invariants(database);
  private final BatchBuilder builder;
  private boolean isUnfilled;

  public ScriptedDomain(BuildLimits limits) {
    builder =
        new BatchBuilder(BuildPlanner.TARGETED, limits, this::readStore, database::generateId);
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
    if (isUnfilled && query.keys().contains(EdgeKeys.UNFILLED_PARTITIONS_KEY)) {
      result.values().put(EdgeKeys.UNFILLED_PARTITIONS_KEY, Bytes.parseHex("ff"));
    }
    if (query.maxValueBytes() > 0
        && result.values().values().stream().mapToLong(Bytes::length).sum()
            > query.maxValueBytes()) {
      throw new ReadLimitException(query.maxValueBytes());
    }
    return result;
  }

  ZoneSnapshot openSnapshot() {
    return new ModelSnapshot(database, true, 0, random, () -> {});
  }

  /** Returns a standby that has every commit so far, and gets no other. */
  ZoneSnapshot openStandby() {
    return new ModelSnapshot(database, false, 0, random, () -> {});
  }

  private DomainImage getHead() {
    return database.heads.get(domain);
  }

  public long createZone(ZoneStatus status) {
    long id = database.generateZoneId(domain);
    commitZone(
        Change.Kind.CREATE_ZONE,
        new DomainImage.ZoneImage(id, status, Map.of(), id, new TreeMap<>()));
    return id;
  }

  public Change setStatus(long zoneId, ZoneStatus status) {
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

  /** Imports 20 ordinary names and {@code records}. */
  public Change importRecords(long zoneId, NameRecords... records) {
    NavigableMap<NameKey, NameRecords> names = createNames(20, 4);
    names.putAll(Maps.uniqueIndex(List.of(records), NameRecords::name));
    return commitZone(
        Change.Kind.IMPORT, getHead().zones.get(zoneId).withNames(database.generateId(), names));
  }

  boolean hasName(long zoneId, NameKey name) {
    return store.getHead().keys().containsKey(EdgeKeys.getNameKey(zoneId, name));
  }

  public boolean isVisible(Change edit) {
    return new StaleCutFinder(this::readStore, _ -> openSnapshot())
        .findVisiblePosition(edit, getState(), 0)
        .isPresent();
  }

  public Change editNames(long zoneId, int nameCount, int rdataBytes) {
    return editRecords(zoneId, createNames(nameCount, rdataBytes));
  }

  public Change editRecords(long zoneId, Map<NameKey, NameRecords> edited) {
    DomainImage.ZoneImage zone = getHead().zones.get(zoneId);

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

  public Change getLastChange() {
    return getHead().change;
  }

  void loseCommits(int lostCount) {
    database.restoreDomain(domain, lostCount);
  }

  /** Changes the rows of {@code names} by hand, and requests a rebuild. */
  public void requestRebuild(long zoneId, NameRecords... names) {
    DomainImage.ZoneImage zone = getHead().zones.get(zoneId);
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
    database.commitImage(new DomainImage(getHead(), change, 0, getHead().zones));
  }

  /** Loses the last {@code lostCount} commits, and accepts the remaining history. */
  void restoreAndAccept(int lostCount) {
    loseCommits(lostCount);
    generator.acceptHistory(getState());
  }

  public Change deleteZone(long zoneId) {
    return generator.deleteZone(getHead(), getHead().zones.get(zoneId)).change;
  }

  private Change commitZone(Change.Kind kind, DomainImage.ZoneImage zone) {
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

  BuildOutcome computeOutcome(BuildMode mode, List<SweepRange> ranges) {
    BuildRequest request =
        new BuildRequest(
            domain, 0, 0, OptionalLong.empty(), Map.of(), Map.of(), ranges, List.of(), null, mode);
    return builder.buildDomains(List.of(request), 0, this::openSnapshot).getFirst();
  }

  /** Builds {@code event} from {@code snapshot}, as the work queue requests it. */
  BuildOutcome buildEvent(Change event, ZoneSnapshot snapshot) {
    WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, BuildLimits.DEFAULT, () -> 0);
    queue.addEvent(event, 0, 0);
    BuildRequest request = queue.startBuilds(Lane.values()).getFirst().getRequest();
    return builder.buildDomains(List.of(request), 0, () -> snapshot).getFirst();
  }

  /** Builds all unbuilt changes as one batch. */
  public DomainState applyBatch(SweepRange... ranges) {
    BuildOutcome outcome = computeOutcome(BuildMode.LARGE, List.of(ranges));
    assertThat(outcome).isInstanceOf(BuildOutcome.Built.class);
    EdgeBatch batch = ((BuildOutcome.Built) outcome).batch();
    ModelStore.Image before = store.getHead();
    assertThat(store.applyBatch(batch, BatchGuard::accepts)).isTrue();
    invariants.checkBatch(before, batch, store.getHead());
    return batch.state();
  }

  /**
   * Applies a batch of a builder that has no undo logs, which drops all later fields from the
   * state.
   */
  public void dropUndoLogs(boolean deletesKeys) {
    DomainState state = getState();
    DomainState next =
        new DomainState(
            domain,
            state.version(),
            database.generateId(),
            state.sequence() + 1,
            state.keyFormatVersion(),
            state.builtZoneIds(),
            Lists.transform(state.sweeps(), ScriptedDomain::clearLoggedFlag),
            state.activation() == null
                ? null
                : new PendingActivation(state.withheldZoneId(), 0, 0, 0, false),
            state.splitBuild(),
            state.failure());
    List<Mutation> mutations =
        deletesKeys ? List.of(new Mutation.DeleteRange(UndoKeys.ALL_KEYS)) : List.of();
    EdgeBatch batch = new EdgeBatch(state.batchId(), next, mutations, List.of());
    assertThat(store.applyBatch(batch, BatchGuard::accepts)).isTrue();
  }

  private static Sweep clearLoggedFlag(Sweep sweep) {
    return new Sweep(
        sweep.startVersion(),
        sweep.unlistedVersion(),
        sweep.passId(),
        sweep.cursor(),
        sweep.pass(),
        sweep.nextPass(),
        sweep.expectedRows(),
        sweep.build(),
        false);
  }

  /** Marks the store as one that is being refilled. */
  void markUnfilled() {
    isUnfilled = true;
  }

  void flagFailure() {
    BuildOutcome outcome = builder.flagFailure(domain, "malformed row", 0);
    store.applyBatch(((BuildOutcome.Built) outcome).batch(), BatchGuard::accepts);
  }

  public DomainState advanceSweep(long zoneId) {
    return advanceSweep(zoneId, 4);
  }

  public DomainState advanceSweep(long zoneId, int maxRows) {
    return applyBatch(scanRange(zoneId, maxRows));
  }

  public SweepRange scanRange(long zoneId, int maxRows) {
    Sweep sweep = getState().findSweep(zoneId).orElseThrow();
    RangeScanner.Result result =
        new RangeScanner(this::readStore, maxRows)
            .scanRange(
                domain,
                zoneId,
                new KeyRange(sweep.cursor(), sweep.pass().end()),
                0,
                this::openSnapshot);
    return ((RangeScanner.Result.Scanned) result).range();
  }

  public Map<Bytes, Bytes> getStoredKeys() {
    return store.getHead().keys();
  }

  public Map<Bytes, Bytes> getExpectedKeys() {
    return getHead().getExpectedKeys();
  }

  public DomainState getState() {
    return store.getHead().getState(domain);
  }

  Optional<DomainValue> findServedOwner() {
    return Optional.ofNullable(store.getHead().keys().get(EdgeKeys.getDomainKey(domain)))
        .map(DomainValue::decode);
  }
}
