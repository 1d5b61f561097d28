package io.sablewire.edge.replica;

import static io.sablewire.store.TestBatches.createBatch;
import static io.sablewire.store.TestBatches.createKey;
import static io.sablewire.store.TestBatches.createPuts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.SlowReadException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An open snapshot from before the deletions keeps compaction from removing the tombstones. */
@Timeout(120)
final class TombstoneRunsTest {
  @TempDir Path directory;
  private EdgeStore store;
  private long batchId;

  @BeforeEach
  void openStore() {
    store = new EdgeStore(directory, EdgeStoreTest.SETTINGS);
    store.ensureOpen();
    store.startServing();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void answersDuringAndAfterADeletionBeyondTheSeekLimit() {
    int keyCount = (int) ReplicaSnapshot.LONG_SEEK_LIMIT;
    applyMutations(createPuts(1, keyCount, 1));
    try (ReplicaSnapshot _ = store.openSnapshot()) {
      applyMutations(createDeletes(1, keyCount - 1));
      assertThat(queryZoneExistence()).isTrue();
      applyMutations(createDeletes(1, keyCount));
      assertThat(queryZoneExistence()).isFalse();
      assertThat(queryZoneExistence()).isFalse();
      applyMutations(List.of(new Mutation.Put(createKey(1, keyCount / 2), Bytes.EMPTY)));
      assertThat(queryZoneExistence()).isTrue();
    }
  }

  @Test
  void scansAPageAcrossShortRunsOfTombstones() {
    int keyCount = 4 * (int) ReplicaSnapshot.SHORT_SEEK_LIMIT;
    KeyRange range = EdgeKeys.getZoneRange(1);
    applyMutations(createPuts(1, keyCount, 1));
    applyMutations(createDeletes(1, keyCount).subList(1, keyCount));
    applyMutations(List.of(new Mutation.Put(createKey(1, keyCount / 2), Bytes.EMPTY)));
    List<Bytes> keys = new ArrayList<>();
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(PageScan.scanPage(snapshot, range, (key, _) -> keys.add(Bytes.wrap(key))))
          .isEqualTo(range.to());
    }
    assertThat(keys).containsExactly(createKey(1, 0), createKey(1, keyCount / 2));
  }

  @Test
  void endsAPageAtALongRunOfTombstonesAndCompactsIt() throws InterruptedException {
    int keyCount = 2 * (int) ReplicaSnapshot.LONG_SEEK_LIMIT;
    KeyRange range = EdgeKeys.getZoneRange(1);
    applyMutations(createPuts(1, keyCount, 1));
    try (ReplicaSnapshot _ = store.openSnapshot()) {
      applyMutations(createDeletes(1, keyCount).subList(1, keyCount));
      assertThat(scanPage(range)).isEqualTo(createKey(1, 0).getSuccessor());
    }
    while (!scanPage(range).equals(range.to())) {
      Thread.sleep(10);
    }
  }

  @Test
  void findsTheFirstKeyBehindTheWritesOfALaterCommit() {
    int keyCount = 2 * (int) ReplicaSnapshot.SHORT_SEEK_LIMIT;
    byte[] prefix = EdgeKeys.getNameKey(1, NameKey.APEX).array();
    applyMutations(List.of(new Mutation.Put(createKey(1, keyCount), Bytes.EMPTY)));
    try (DnsSnapshot view = store.openQuerySnapshot();
        DnsSnapshot boundedView = store.openBoundedSnapshot()) {
      applyMutations(createPuts(1, keyCount, 1));
      assertThat(view.findLowerBound(prefix)).isEqualTo(prefix);
      assertThat(view.containsKeyWithPrefix(prefix)).isTrue();
      assertThat(boundedView.containsKeyWithPrefix(prefix)).isTrue();
    }
  }

  private Bytes scanPage(KeyRange range) {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      return PageScan.scanPage(snapshot, range, (_, _) -> true);
    }
  }

  @Test
  void endsALimitedScanAtALongRunOfTombstones() {
    int keyCount = 2 * (int) ReplicaSnapshot.SHORT_SEEK_LIMIT;
    KeyRange range = EdgeKeys.getZoneRange(1);
    applyMutations(createPuts(1, keyCount, 1));
    try (ReplicaSnapshot _ = store.openSnapshot()) {
      applyMutations(createDeletes(1, keyCount).subList(1, keyCount));
      try (ReplicaSnapshot snapshot = store.openSnapshot()) {
        assertThat(snapshot.scanEdgeKeys(range, true, (_, _) -> true))
            .isEqualTo(createKey(1, 0).getSuccessor());
        assertThat(snapshot.scanEdgeKeys(range, false, (_, _) -> true)).isEqualTo(range.to());
      }
    }
  }

  @Test
  void answersTheFirstQueryAfterADeletionBeyondTheSeekLimit() {
    int keyCount = 2 * (int) ReplicaSnapshot.LONG_SEEK_LIMIT;
    applyMutations(createPuts(1, keyCount, 1));
    try (ReplicaSnapshot _ = store.openSnapshot()) {
      applyMutations(createDeletes(1, keyCount));
      try (DnsSnapshot view = store.openQuerySnapshot();
          DnsSnapshot boundedView = store.openBoundedSnapshot()) {
        // After a later commit this view starts no scan, so the result does not depend on timing.
        applyMutations(List.of());

        byte[] prefix = EdgeKeys.getNameKey(1, NameKey.APEX).array();
        assertThatThrownBy(() -> boundedView.containsKeyWithPrefix(prefix))
            .isInstanceOf(SlowReadException.class);
        assertThat(view.containsKeyWithPrefix(prefix)).isFalse();
      }
    }
  }

  @Test
  void agreesWithAnUnlimitedSeekDuringConcurrentWrites() throws Exception {
    int zoneCount = 20;
    TombstoneRuns runs = new TombstoneRuns(2, Long.MAX_VALUE);
    AtomicBoolean isWriting = new AtomicBoolean(true);
    IntStream.range(0, zoneCount).forEach(zoneId -> applyMutations(createPuts(zoneId, 300, 1)));
    try (ReplicaSnapshot _ = store.openSnapshot();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, zoneCount).forEach(zoneId -> applyMutations(createDeletes(zoneId, 300)));
      List<Future<Integer>> readers =
          IntStream.of(1, 2, 3)
              .mapToObj(Random::new)
              .map(
                  random -> executor.submit(() -> compareSeeks(runs, random, zoneCount, isWriting)))
              .toList();
      try {
        Random random = new Random(4);
        for (int step = 0; step < 3000; step++) {
          Bytes key = createKey(selectZoneId(random, zoneCount), 100 * random.nextInt(3));
          List<Mutation> mutations =
              List.of(
                  random.nextInt(3) == 0
                      ? new Mutation.Put(key, Bytes.EMPTY)
                      : new Mutation.Delete(key));
          try (ReplicaSnapshot current = store.openSnapshot()) {
            runs.recordWrites(List.of(mutations), current.getSequenceNumber() + 1);
          }
          applyMutations(mutations);
        }
      } finally {
        isWriting.set(false);
      }
      for (Future<Integer> reader : readers) {
        assertThat(reader.get()).as("comparisonCount").isPositive();
      }
    }
  }

  private int compareSeeks(
      TombstoneRuns runs, Random random, int zoneCount, AtomicBoolean isWriting) {
    int comparisonCount = 0;
    do {
      try (ReplicaSnapshot snapshot = store.openSnapshot()) {
        for (int index = 0; index < 3; index++, comparisonCount++) {
          KeyRange range = EdgeKeys.getZoneRange(selectZoneId(random, zoneCount));
          assertThat(runs.containsKey(snapshot, range))
              .isEqualTo(snapshot.seekFirstKey(range, Long.MAX_VALUE).hasKey());
        }
      }
    } while (isWriting.get());
    return comparisonCount;
  }

  private static int selectZoneId(Random random, int zoneCount) {
    return random.nextInt(random.nextInt(4) == 0 ? zoneCount : 2);
  }

  private boolean queryZoneExistence() {
    try (DnsSnapshot view = store.openQuerySnapshot()) {
      return view.containsKeyWithPrefix(EdgeKeys.getNameKey(1, NameKey.APEX).array());
    }
  }

  private static List<Mutation> createDeletes(int zoneId, int count) {
    return IntStream.range(0, count)
        .<Mutation>mapToObj(index -> new Mutation.Delete(createKey(zoneId, index)))
        .toList();
  }

  private void applyMutations(List<Mutation> mutations) {
    byte[] record = StoreCodec.encodeRecord(createBatch("a.test", ++batchId, mutations));
    store.applyFrames(Frames.encodeFrames(record, batchId), _ -> {});
  }
}
