package io.sablewire.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.history.HistoryFixture.RRsetKey;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.query.RollbackStore;
import io.sablewire.zonedb.query.ZoneQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/**
 * Compares the history and reverts with the zone as it was read after each of many random writes.
 */
class HistoryReplayTest {
  private static final int STEP_COUNT = 200;

  private final NavigableMap<Long, SortedMap<RRsetKey, RRset>> recordsByVersion = new TreeMap<>();
  @AutoClose private WriteFixture writes;
  private HistoryFixture fixture;
  private Random random;
  private boolean hasLargeImports;
  private int revertCount;

  @ParameterizedTest(name = "seed={0} hasLargeImports={1}")
  @CsvSource({"1, false", "2, false", "3, true", "4, true", "5, true"})
  void replayReproducesEveryVersion(long seed, boolean hasLargeImports) throws Exception {
    this.hasLargeImports = hasLargeImports;
    random = new Random(seed);
    writes = new WriteFixture(TestPostgres.openDatabase(1));
    fixture = new HistoryFixture(writes, writes.createZone("random.test"));
    Zone sibling =
        writes
            .execute(
                new WriteRequest.CreateZone(
                    fixture.zone.domain(), "bob", ZoneStatus.PENDING, WriteFixture.parseJson("{}")))
            .zone();
    recordsByVersion.put(1L, new TreeMap<>());

    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(16)) {
        case 0 -> writes.execute(WriteFixture.createEdit(sibling, "n1", step));
        case 1 -> fixture.expireChanges(random.nextLong(fixture.readVersion()));
        case 2 -> updateSettings();
        case 3, 4 -> importRecords();
        case 5 -> rollBack();
        case 6, 7, 8 -> revertZone();
        default -> editRecords();
      }
      recordVersion();
    }

    assertThat(revertCount).isGreaterThan(10);
    assertThat(fixture.countRows("history_blocks")).isPositive();
    checkReplay();
  }

  private void checkReplay() throws Exception {
    SortedMap<RRsetKey, RRset> replayed = new TreeMap<>();
    List<ZoneChange> changes = fixture.readChanges();
    long serial = 0;
    for (ZoneChange change : changes) {
      if (change.details().rrsets() == null && hasLargeImports) {
        replayed = new TreeMap<>(recordsByVersion.get(change.version()));
      } else {
        HistoryFixture.applyChange(replayed, change);
      }
      assertThat(replayed)
          .as("version=%d", change.version())
          .isEqualTo(recordsByVersion.get(change.version()));
      assertThat(change.details().previousSerial()).isEqualTo(serial);
      serial = change.details().serial();
    }
    Zone zone = new ZoneQueries(writes.database).findZone(fixture.zone.id()).orElseThrow().zone();
    assertThat(replayed).isEqualTo(fixture.readRecords());
    assertThat(serial).isEqualTo(zone.serial());
    ZoneSettings settings = zone.settings();
    for (ZoneChange change : changes.reversed()) {
      ChangeDetails.SettingChange minTtl = change.details().settings().get("min_ttl");
      if (minTtl != null) {
        assertThat(minTtl.after().asInt(-1))
            .isEqualTo(settings.toStoredJson().path("min_ttl").asInt(-1));
      }
      settings = change.details().undoSettings(settings);
    }
    assertThat(settings).isEqualTo(ZoneSettings.DEFAULTS);
  }

  private void recordVersion() throws Exception {
    recordsByVersion.put(fixture.readVersion(), fixture.readRecords());
  }

  private void editRecords() throws Exception {
    Map<RRsetKey, RRset> patches = new HashMap<>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      RRsetKey key = createKey();
      patches.put(key, random.nextInt(3) == 0 ? null : createRRset(key.type()));
    }
    fixture.patchRRsets(patches);
  }

  private void updateSettings() throws Exception {
    String patch = "{\"min_ttl\": %s}".formatted(random.nextInt(4) == 0 ? null : random.nextInt(3));
    if (random.nextBoolean()) {
      writes.queryTexts(
          fixture.zone, "SELECT update_zone_settings(?, ?::jsonb)", fixture.zone.id(), patch);
    } else {
      writes.execute(
          new WriteRequest.UpdateZone(fixture.target, null, WriteFixture.parseJson(patch)));
    }
  }

  private void importRecords() throws Exception {
    SortedMap<RRsetKey, RRset> records =
        random.nextBoolean() ? fixture.readRecords() : new TreeMap<>();
    for (int i = random.nextInt(20); i > 0; i--) {
      RRsetKey key = createKey();
      records.put(key, createRRset(key.type()));
    }
    WriteRequest request = fixture.prepareImport(records, !hasLargeImports || random.nextBoolean());
    for (int i = random.nextInt(3); i > 0; i--) {
      editRecords();
      recordVersion();
    }
    writes.execute(request);
  }

  private void rollBack() throws Exception {
    List<RollbackStore.Point> points =
        new RollbackStore(writes.database).listPoints(fixture.zone.domain(), null);
    if (!points.isEmpty()) {
      long version = points.get(random.nextInt(points.size())).version();
      writes.execute(new WriteRequest.RollBack(fixture.target, version));
    }
  }

  private void revertZone() throws Exception {
    long latest = fixture.readVersion();
    long version = latest - random.nextLong(Math.min(latest, hasLargeImports ? 30 : latest));
    SortedMap<RRsetKey, RRset> expected = recordsByVersion.floorEntry(version).getValue();
    try {
      assertThat(fixture.revertZone(version, true)).isEqualTo(latest + 1);
      revertCount++;
    } catch (ApiException e) {
      assertThat(hasLargeImports).as(e.getMessage()).isTrue();
      assertThat(e).hasMessageContaining("has no rollback point");
      expected = recordsByVersion.lastEntry().getValue();
    }
    assertThat(fixture.readRecords()).as("revert to version=%d", version).isEqualTo(expected);
  }

  private RRsetKey createKey() {
    String label = (random.nextInt(4) == 0 ? "sub.n" : "n") + random.nextInt(8);
    return new RRsetKey(label, random.nextBoolean() ? Type.A : 65_280);
  }

  /** Few distinct values, so that RRsets share prefixes and return to earlier values. */
  private RRset createRRset(int type) {
    List<Bytes> records =
        Stream.generate(
                () -> {
                  byte[] rdata = new byte[type == Type.A ? 4 : 1 + 100 * random.nextInt(3)];
                  rdata[random.nextInt(Math.min(2, rdata.length))] = (byte) random.nextInt(3);
                  return Bytes.wrap(rdata);
                })
            .limit(1 + random.nextInt(3))
            .toList();
    return new RRset(type, random.nextInt(4) == 0 ? Integer.MAX_VALUE : 60, records);
  }
}
