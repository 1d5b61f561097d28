package io.sablewire.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneView;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/** One zone of a real database, whose records are maps from {@link RRsetKey} to RRset. */
final class HistoryFixture {
  record RRsetKey(NameKey name, int type) implements Comparable<RRsetKey> {
    RRsetKey(String label, int type) {
      this(DnsName.parse(label).key(), type);
    }

    @Override
    public int compareTo(RRsetKey other) {
      return Comparator.comparing(RRsetKey::name)
          .thenComparingInt(RRsetKey::type)
          .compare(this, other);
    }
  }

  final WriteFixture writes;
  final ZoneDatabase database;
  final Zone zone;
  final ZoneTarget target;
  final ZoneHistory history;

  HistoryFixture(WriteFixture writes, Zone zone) {
    this.writes = writes;
    this.zone = zone;
    database = writes.database;
    target = new ZoneTarget(zone.id(), null);
    history = new ZoneHistory(database);
  }

  static RRset createAddress(int address) {
    return new RRset(Type.A, 60, List.of(Bytes.wrap(Ints.toByteArray(address))));
  }

  static SortedMap<RRsetKey, RRset> createHosts(int count, int address) {
    SortedMap<RRsetKey, RRset> records = new TreeMap<>();
    IntStream.range(0, count)
        .forEach(index -> records.put(new RRsetKey("h" + index, Type.A), createAddress(address)));
    return records;
  }

  long setAddress(String label, int address) throws Exception {
    return writes.execute(WriteFixture.createEdit(zone, label, address)).getVersion();
  }

  /** A null value deletes. */
  long patchRRsets(Map<RRsetKey, RRset> values) throws Exception {
    List<RRsetPatch> patches = new ArrayList<>();
    values.forEach(
        (key, rrset) ->
            patches.add(new RRsetPatch(zone.domain().resolve(key.name()), key.type(), rrset)));
    return writes.execute(new WriteRequest.PatchRRsets(target, patches)).getVersion();
  }

  /** Loads {@code records} and compares them with the zone. */
  WriteRequest prepareImport(SortedMap<RRsetKey, RRset> records, boolean isListed)
      throws Exception {
    long comparedVersion = readVersion();
    Map<RRsetKey, RRset> live = readRecords();
    List<RRsetChange> changes =
        Stream.concat(live.keySet().stream(), records.keySet().stream())
            .distinct()
            .filter(key -> !Objects.equals(live.get(key), records.get(key)))
            .map(key -> new RRsetChange(key.name(), key.type(), live.get(key), records.get(key)))
            .toList();
    GenerationLoader loader =
        GenerationLoader.createGeneration(database, zone.id(), records.size() > 10);
    SortedMap<NameKey, List<RRset>> names = new TreeMap<>();
    records.forEach(
        (key, rrset) -> names.computeIfAbsent(key.name(), _ -> new ArrayList<>()).add(rrset));
    for (Map.Entry<NameKey, List<RRset>> name : names.entrySet()) {
      loader.addName(new NameRecords(name.getKey(), name.getValue()));
    }
    loader.finishLoad();
    return new WriteRequest.SwitchGeneration(
            target, loader.getGeneration(), records.size(), WriteFixture.parseJson("{}"))
        .withDifferences(
            new ImportDifferences(
                comparedVersion, isListed ? changes : null, ChangeCounts.countChanges(changes), 0));
  }

  long importRecords(SortedMap<RRsetKey, RRset> records, boolean isListed) throws Exception {
    return writes.execute(prepareImport(records, isListed)).getVersion();
  }

  long revertZone(long version, boolean allowsMassDeletion) throws Exception {
    Zone current = new ZoneQueries(database).findZone(zone.id()).orElseThrow().zone();
    return new ZoneReverter(writes.writer, database)
        .revertZone(target, current, version, allowsMassDeletion);
  }

  long readVersion() throws SQLException {
    return new ZoneQueries(database).findZone(zone.id()).orElseThrow().domainVersion();
  }

  SortedMap<RRsetKey, RRset> readRecords() {
    SortedMap<RRsetKey, RRset> records = new TreeMap<>();
    try (ZoneSnapshot snapshot = new ZoneQueries(database).openSnapshot(zone.domain())) {
      ZoneView view = ZoneView.findZone(snapshot, zone.domain(), zone.id()).orElseThrow();
      for (ZoneView.Cursor cursor = ZoneView.Cursor.START; cursor != null; ) {
        ZoneView.Page page = view.readPage(null, null, cursor, 10_000);
        page.rrsets()
            .forEach(row -> records.put(new RRsetKey(row.name(), row.rrset().type()), row.rrset()));
        cursor = page.next();
      }
    }
    return records;
  }

  /** Reads in small pages, so that they end inside blocks. */
  List<ZoneChange> readChanges() throws SQLException {
    List<ZoneChange> changes = new ArrayList<>();
    for (long version = 0; ; ) {
      HistoryPage page = history.readPage(zone.id(), version, 50);
      page.getChanges().stream().filter(row -> row.zoneId() == zone.id()).forEach(changes::add);
      if (page.isLast()) {
        return changes;
      }
      version = page.getEndVersion();
    }
  }

  /** Applies a listed change, each of whose values before must be the one in {@code records}. */
  static void applyChange(Map<RRsetKey, RRset> records, ZoneChange change) {
    for (RRsetChange rrset : change.details().rrsets()) {
      RRsetKey key = new RRsetKey(rrset.name(), rrset.type());
      assertThat(rrset.before())
          .as("version=%d key=%s", change.version(), key)
          .isEqualTo(records.get(key))
          .isNotEqualTo(rrset.after());
      records.compute(key, (_, _) -> rrset.after());
    }
  }

  SortedMap<RRsetKey, RRset> replayChanges(long lastVersion) throws SQLException {
    SortedMap<RRsetKey, RRset> records = new TreeMap<>();
    readChanges().stream()
        .filter(change -> change.version() <= lastVersion)
        .forEach(change -> applyChange(records, change));
    return records;
  }

  /** Lets the outbox delete the domain's changes up to {@code version}. */
  void expireChanges(long version) throws SQLException {
    writes.queryTexts(
        zone,
        """
        UPDATE changes SET created_at = created_at - interval '2 days'
        WHERE domain = ? AND version <= ? AND created_at > now() - interval '1 day' RETURNING 1""",
        zone.domain().toString(),
        version);
    expireChanges(Duration.ofDays(1));
  }

  void expireChanges(Duration retention) throws SQLException {
    try (OutboxSession outbox = new OutboxSession(database.getShard(zone.id()))) {
      long nextId = 0;
      do {
        nextId = outbox.expireChanges(nextId, outbox.readSnapshot(), retention);
      } while (nextId != 0);
    }
  }

  long countRows(String table) throws SQLException {
    return Long.parseLong(writes.queryTexts(zone, "SELECT count(*) FROM " + table).getFirst());
  }
}
