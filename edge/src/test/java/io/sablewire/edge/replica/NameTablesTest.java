package io.sablewire.edge.replica;

import static io.sablewire.store.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link RandomImageHistoryTest} covers overlays, and {@link QueryCacheTest} concurrent writes. */
final class NameTablesTest {
  private static final long MEMORY_BYTES = 256 << 10;
  private static final long ZONE_ID = 5;

  private EdgeStore store;
  private long batchId;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    store =
        new EdgeStore(directory.resolve("replica"), new RocksSettings(MEMORY_BYTES, 1 << 20, true));
    store.ensureOpen();
    store.startServing();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void answersEachSnapshotAfterAWrite() {
    putNames(ZONE_ID, 10, "01");
    try (ReplicaSnapshot old = store.openSnapshot()) {
      assertThat(loadTable(old, ZONE_ID)).isNotNull();
      putNames(ZONE_ID, 10, "02");
      // The old snapshot's load must not be kept.
      assertThat(readValue(old)).containsExactly(1);
      try (ReplicaSnapshot current = store.openSnapshot()) {
        assertThat(readValue(current)).containsExactly(2);
        assertThat(readValue(old)).containsExactly(1);
      }
    }
    applyMutations(
        List.of(
            new Mutation.DeleteRange(
                new KeyRange(
                    EdgeKeys.getMetadataKey(ZONE_ID - 1), EdgeKeys.getMetadataKey(ZONE_ID + 1)))));
    try (ReplicaSnapshot current = store.openSnapshot()) {
      assertThat(readValue(current)).isNull();
    }
  }

  @Test
  void keepsATableWhileOtherZonesAreWritten() {
    putNames(ZONE_ID, 10, "01");
    NameTable table;
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      table = loadTable(snapshot, ZONE_ID);
    }
    IntStream.range(100, 200).forEach(zoneId -> putNames(zoneId, 1, "01"));
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(snapshot.queryCache.tables().findTable(snapshot, ZONE_ID, null))
          .isNotNull()
          .isSameAs(table);
    }
  }

  @Test
  void staysWithinItsMemory() {
    IntStream.range(0, 40).forEach(zoneId -> putNames(zoneId, zoneId == 0 ? 2000 : 200, "01"));
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      for (int zoneId = 1; zoneId < 40; zoneId++) {
        assertThat(loadTable(snapshot, zoneId)).isNotNull();
        assertThat(snapshot.queryCache.tables().getUsedBytes()).isBetween(1L, MEMORY_BYTES / 16);
      }
      assertThat(loadTable(snapshot, 0)).isNull();
    }
  }

  @Test
  void returnsNoWrongResultAfterAFlippedBit() throws ReflectiveOperationException {
    putNames(ZONE_ID, 10, "01");
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      Field field = NameTable.class.getDeclaredField("entries");
      field.setAccessible(true);
      byte[] entries = (byte[]) field.get(loadTable(snapshot, ZONE_ID));
      DnsSnapshot view = snapshot.queryCache.createView(snapshot, true);
      for (int bit = 0; bit < entries.length * Byte.SIZE; bit++) {
        entries[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        for (int index = 0; index < 12; index++) {
          byte[] key = createKey(ZONE_ID, index).array();
          assertThat(view.getValue(key)).isEqualTo(snapshot.getValue(key));
          assertThat(view.containsKeyWithPrefix(key)).isEqualTo(index < 10);
        }
        entries[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      }
    }
  }

  private static NameTable loadTable(ReplicaSnapshot snapshot, long zoneId) {
    NameTable table = null;
    for (int count = 0; count < 5000 && table == null; count++) {
      table = snapshot.queryCache.tables().findTable(snapshot, zoneId, null);
    }
    return table;
  }

  /** Reads often enough to load a table, and checks that the result never changes. */
  private static byte[] readValue(ReplicaSnapshot snapshot) {
    DnsSnapshot view = snapshot.queryCache.createView(snapshot, true);
    byte[] key = createKey(ZONE_ID, 3).array();
    byte[] value = view.getValue(key);
    IntStream.range(0, 300).forEach(_ -> assertThat(view.getValue(key)).isEqualTo(value));
    return value;
  }

  private static Bytes createKey(long zoneId, int index) {
    return EdgeKeys.getNameKey(zoneId, DnsName.parse("n" + index).key());
  }

  private void putNames(long zoneId, int count, String hexValue) {
    applyMutations(
        IntStream.range(0, count)
            .<Mutation>mapToObj(
                index -> new Mutation.Put(createKey(zoneId, index), Bytes.parseHex(hexValue)))
            .toList());
  }

  private void applyMutations(List<Mutation> mutations) {
    EdgeStoreTest.applyFrame(
        store,
        Frames.encodeFrame(StoreCodec.encodeRecord(createBatch("d0", ++batchId, mutations))));
  }
}
