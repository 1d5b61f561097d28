package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createAddress;
import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.createPatch;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.bulk.Segment;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Edits of names that an import has packed into segments. */
class PackedEditTest {
  private static final int NAME_COUNT = 2000;

  @AutoClose private final WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
  private final SortedMap<NameKey, Map<Integer, RRset>> expected = new TreeMap<>();
  private final Zone zone = importZone();

  PackedEditTest() throws Exception {}

  @Test
  void keepsEachNameInOneTableThroughRandomBatches() throws Exception {
    Random random = new Random(1);
    for (int writeCount : new int[] {1, 2, 5, 20, 20, 100, 200, 600, 20, 20}) {
      List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
      for (int i = 0; i < writeCount; i++) {
        String label = formatLabel(random.nextInt(NAME_COUNT + 100));
        RRsetPatch address = createAddress(zone, label, random.nextInt(2));
        RRsetPatch patch =
            random.nextInt(3) == 0
                ? new RRsetPatch(address.name(), random.nextBoolean() ? Type.A : Type.TXT, null)
                : address;
        if (random.nextInt(4) == 0) {
          replies.add(fixture.writer.submit(new DryRun(createEdit(zone, patch))));
        } else {
          replies.add(fixture.writer.submit(createEdit(zone, patch)));
          applyPatch(zone, patch);
        }
      }
      for (CompletableFuture<WriteResult> reply : replies) {
        reply.get(60, SECONDS);
      }
      assertThat(readStoredNames()).isEqualTo(expected);
    }
    long recordCount = expected.values().stream().mapToLong(Map::size).sum();
    assertThat(fixture.queryTexts(zone, "SELECT record_count FROM zones"))
        .containsExactly(Long.toString(recordCount));
  }

  @Test
  void leavesTheNamesOfDryRunsAndRefusedEditsPacked() throws Exception {
    fixture.execute(new DryRun(createEdit(zone, formatLabel(1), 1)));
    fixture.assertRefused(
        createEdit(zone, createPatch(zone, formatLabel(2), Type.CNAME, new byte[] {1, 'a', 0})),
        WriteException.Reason.INVALID,
        "CNAME");

    assertThat(fixture.countRRsets(zone)).isZero();
    assertThat(readStoredNames()).isEqualTo(expected);
  }

  private static String formatLabel(int index) {
    return "n%04d".formatted(index);
  }

  private Zone importZone() throws Exception {
    Zone empty = fixture.createZone("packed.test");
    for (int i = 0; i < NAME_COUNT; i++) {
      applyPatch(empty, createAddress(empty, formatLabel(i), 0));
      applyPatch(empty, createPatch(empty, formatLabel(i), Type.TXT, new byte[] {1, 'x'}));
    }
    GenerationLoader loader = GenerationLoader.createGeneration(fixture.database, empty.id(), true);
    for (Map.Entry<NameKey, Map<Integer, RRset>> name : expected.entrySet()) {
      loader.addName(new NameRecords(name.getKey(), List.copyOf(name.getValue().values())));
    }
    loader.finishLoad();
    return fixture
        .execute(
            new SwitchGeneration(
                new ZoneTarget(empty.id(), null),
                loader.getGeneration(),
                loader.getRRsetCount(),
                WriteFixture.parseJson("{}")))
        .zone();
  }

  private void applyPatch(Zone target, RRsetPatch patch) {
    NameKey name = target.domain().relativize(patch.name());
    patch.applyTo(expected.computeIfAbsent(name, _ -> new TreeMap<>()));
    expected.remove(name, Map.of());
  }

  /** Fails if a name is in two segments, or in both tables. */
  private SortedMap<NameKey, Map<Integer, RRset>> readStoredNames() throws SQLException {
    SortedMap<NameKey, Map<Integer, RRset>> stored = new TreeMap<>();
    try (Connection connection = fixture.database.getShard(zone.id()).getPrimaryConnection()) {
      new Pipeline()
          .addQuery(
              "SELECT * FROM rrsets",
              row ->
                  stored
                      .computeIfAbsent(Rows.readNameKey(row), _ -> new TreeMap<>())
                      .put(row.getInt("type"), Rows.readRRset(row)))
          .addQuery(
              "SELECT names FROM name_segments",
              row -> {
                for (NameRecords records : Segment.decodeNames(row.getBytes(1))) {
                  Map<Integer, RRset> rrsets = new TreeMap<>();
                  records.rrsets().forEach(rrset -> rrsets.put(rrset.type(), rrset));
                  assertThat(stored.put(records.name(), rrsets)).as("%s", records.name()).isNull();
                }
              })
          .execute(connection);
    }
    return stored;
  }
}
