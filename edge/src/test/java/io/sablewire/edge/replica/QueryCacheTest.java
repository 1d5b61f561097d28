package io.sablewire.edge.replica;

import static io.sablewire.store.TestBatches.createBatch;
import static io.sablewire.store.TestBatches.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The resolver is a function of its reads, so equal reads imply equal answers. */
@Timeout(120)
final class QueryCacheTest {
  private static final int DOMAIN_COUNT = 200;
  private static final int STEP_COUNT = 1500;
  // So small that buckets overflow and the domain filter is replaced many times.
  private static final RocksSettings SETTINGS = new RocksSettings(32 << 10, 1 << 20, true);

  @TempDir Path directory;
  private final long[] batchIds = new long[DOMAIN_COUNT];

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void returnsWhatEachSnapshotHoldsDuringConcurrentWrites(long seed) throws Exception {
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (EdgeStore store = new EdgeStore(directory.resolve("replica"), SETTINGS);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      store.ensureOpen();
      store.startServing();
      List<Future<Long>> readers =
          IntStream.rangeClosed(1, 3)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> compareReads(store, new Random(100 * seed + index), isWriting)))
              .toList();
      try {
        Random random = new Random(seed);
        for (int step = 0; step < STEP_COUNT; step++) {
          applyRandomWrites(store, random);
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<Long> reader : readers) {
        assertThat(reader.get()).as("comparisonCount").isPositive();
      }
    }
  }

  @Test
  void startsEmptyAfterACheckpointIsInstalled() {
    Bytes key = getDomainKey(0);
    try (EdgeStore source = new EdgeStore(directory.resolve("source"), SETTINGS);
        EdgeStore target = new EdgeStore(directory.resolve("target"), SETTINGS)) {
      for (EdgeStore store : List.of(source, target)) {
        Bytes value = Bytes.parseHex(store == source ? "01" : "02");
        store.ensureOpen();
        store.startServing();
        EdgeStoreTest.applyFrame(
            store,
            encodeFrame(List.of(createBatch("d0", 1, List.of(new Mutation.Put(key, value))))));
        assertThat(readValue(store, key)).isEqualTo(value.array());
      }
      try (ReplicaSnapshot snapshot = source.openSnapshot()) {
        snapshot.createCheckpoint(directory.resolve("checkpoint"));
      }
      target.installCheckpoint(directory.resolve("checkpoint"));
      target.ensureOpen();
      target.startServing();
      assertThat(readValue(target, key)).containsExactly(1);
    }
  }

  @Test
  void readsAValueOnceUnlessItIsInvalidatedDuringTheRead() {
    ValueCache cache = new ValueCache(1024);
    byte[] key = {7};
    cache.getValue(
        key,
        1,
        _ -> {
          cache.invalidateKey(key, 2);
          return new byte[] {1};
        });
    AtomicInteger readCount = new AtomicInteger();
    for (long sequenceNumber : List.of(3, 2, 4)) {
      assertThat(
              cache.getValue(key, sequenceNumber, _ -> new byte[] {(byte) readCount.addAndGet(2)}))
          .containsExactly(2);
    }
  }

  private static byte[] readValue(EdgeStore store, Bytes key) {
    try (DnsSnapshot view = store.openQuerySnapshot()) {
      return view.getValue(key.array());
    }
  }

  /** Reads through old snapshots as well as the newest, like a query thread that is descheduled. */
  private static long compareReads(EdgeStore store, Random random, AtomicBoolean isWriting) {
    Deque<ReplicaSnapshot> snapshots = new ArrayDeque<>();
    long comparisonCount = 0;
    try {
      do {
        snapshots.addLast(store.openSnapshot());
        for (ReplicaSnapshot snapshot : List.of(snapshots.getFirst(), snapshots.getLast())) {
          DnsSnapshot view = snapshot.queryCache.createView(snapshot, true);
          int index = selectDomainIndex(random);
          byte[] domainKey = getDomainKey(index).array();
          for (Bytes bytes : listKeys(index)) {
            byte[] key = bytes.array();
            assertThat(view.containsKeyWithPrefix(key))
                .isEqualTo(snapshot.containsKeyWithPrefix(key));
            assertThat(view.getValue(key)).isEqualTo(snapshot.getValue(key));
          }
          assertThat(view.getSerial(domainKey)).isEqualTo(snapshot.getSerial(domainKey));
          comparisonCount++;
        }
        if (snapshots.size() > 200) {
          snapshots.removeFirst().close();
        }
      } while (isWriting.get());
      return comparisonCount;
    } finally {
      snapshots.forEach(ReplicaSnapshot::close);
    }
  }

  /**
   * Repeats a failed commit, or applies several frames, some of which are written by several
   * threads.
   */
  private void applyRandomWrites(EdgeStore store, Random random) {
    if (random.nextInt(4) == 0) {
      List<EdgeBatch> batches = createRandomBatches(random, 1);
      FailedCommits.applyAheadOfCursor(store, List.of(encodeFrame(batches)));
      EdgeStoreTest.applyFrame(store, encodeFrame(batches));
      return;
    }
    List<byte[]> frames = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      frames.add(encodeFrame(createRandomBatches(random, random.nextInt(40) == 0 ? 100 : 2)));
    }
    store.applyFrames(frames, applied -> assertThat(applied.rejectedCount()).isZero());
  }

  private List<EdgeBatch> createRandomBatches(Random random, int count) {
    List<EdgeBatch> batches = new ArrayList<>();
    while (batches.size() < count) {
      int index = selectDomainIndex(random);
      batches.add(
          createBatch("d" + index, ++batchIds[index], List.of(createRandomMutation(random))));
    }
    return batches;
  }

  /** The key need not belong to the batch's domain: the cache depends on keys alone. */
  private static Mutation createRandomMutation(Random random) {
    int index = selectDomainIndex(random);
    Bytes key = listKeys(index).get(random.nextInt(listKeys(index).size()));
    byte[] padding = new byte[random.nextInt(20) == 0 ? 300 : random.nextInt(60)];
    Bytes value = Bytes.wrap(Longs.toByteArray(random.nextLong())).concat(Bytes.wrap(padding));
    return switch (random.nextInt(60)) {
      case 0 -> new Mutation.DeleteRange(EdgeKeys.getZoneRange(index));
      case 3 -> new Mutation.DeleteRange(new KeyRange(key, key.getSuccessor()));
      case 1 ->
          new Mutation.DeleteRange(
              new KeyRange(createKey(index, 0), EdgeKeys.getZoneRange(index + 2).to()));
      case 2 ->
          new Mutation.DeleteRange(
              new KeyRange(EdgeKeys.ALL_DOMAIN_KEYS.from(), getDomainKey(index % 2)));
      default -> random.nextInt(3) == 0 ? new Mutation.Delete(key) : new Mutation.Put(key, value);
    };
  }

  private static List<Bytes> listKeys(int index) {
    return List.of(
        getDomainKey(index),
        EdgeKeys.getMetadataKey(index),
        EdgeKeys.getNameKey(index, NameKey.APEX),
        EdgeKeys.getNameKey(index, NameKey.WILDCARD),
        EdgeKeys.getNameKey(index, DnsName.parse("a.*").key()));
  }

  private static int selectDomainIndex(Random random) {
    return random.nextInt(random.nextBoolean() ? 5 : DOMAIN_COUNT);
  }

  private static Bytes getDomainKey(int index) {
    return EdgeKeys.getDomainKey(DnsName.parse("d" + index));
  }

  private static byte[] encodeFrame(List<EdgeBatch> batches) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    batches.stream().map(StoreCodec::encodeRecord).forEach(payload::writeBytes);
    return Frames.encodeFrame(payload.toByteArray());
  }
}
