package io.sablewire.edge.replica;

import static io.sablewire.store.TestBatches.createBatch;
import static io.sablewire.store.TestBatches.createKey;
import static io.sablewire.store.TestBatches.createPuts;
import static io.sablewire.store.TestBatches.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.sablewire.core.KnownBug;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Build;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@Timeout(120)
final class EdgeStoreTest {
  static final RocksSettings SETTINGS = new RocksSettings(64 << 20, 1 << 20, true);
  private static final DnsName DOMAIN = DnsName.parse("a.test");

  @TempDir Path directory;
  private EdgeStore store;

  @BeforeEach
  void openStore() {
    store = new EdgeStore(directory.resolve("replica"), SETTINGS);
    reopenStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void acceptsAChainOfBatchesInOneFrameAndRejectsAStaleParent() {
    AppliedCommit applied =
        applyBatches(
            createBatch("a.test", 1, createPuts(1, 3, 8)),
            createBatch("a.test", 2, List.of(new Mutation.Delete(createKey(1, 0)))),
            createBatch("a.test", 2, createPuts(1, 9, 8)));
    assertThat(List.of(applied.acceptedCount(), applied.rejectedCount())).containsExactly(2, 1);
    assertThat(applied.keyCount()).isEqualTo(4);
    reopenStore();
    assertThat(listKeys()).containsExactly(createKey(1, 1), createKey(1, 2));
    assertThat(store.getCursor().position()).isEqualTo(1);
  }

  @Test
  void replaysCachedFramesOfTheSameLogUpToTheFirstGap() {
    List<byte[]> frames =
        IntStream.rangeClosed(1, 5)
            .mapToObj(version -> createBatch("a.test", version, createPuts(1, version, 8)))
            .map(batch -> Frames.encodeFrames(StoreCodec.encodeRecord(batch), 1).getFirst())
            .toList();
    store.applyFrames(frames.subList(0, 1), _ -> {});
    try (FrameCache cache = new FrameCache(directory.resolve("frames"), SETTINGS)) {
      cache.ensureOpen();
      cache.appendFrames(
          0,
          GuardedFrame.listWithoutVerdicts(List.of(frames.get(4), frames.get(1), frames.get(2))));
      cache.appendFrames(4, GuardedFrame.listWithoutVerdicts(frames.subList(4, 5)));
      new CachedFrameReplay(store, cache).runReplay();
      assertThat(store.getCursor().position()).isEqualTo(1);
      cache.appendFrames(0, GuardedFrame.listWithoutVerdicts(frames.subList(0, 3)));
      cache.appendFrames(4, GuardedFrame.listWithoutVerdicts(frames.subList(4, 5)));
    }
    store.close();
    try (FrameCache cache = new FrameCache(directory.resolve("frames"), SETTINGS)) {
      new CachedFrameReplay(store, cache).runReplay();
    }
    assertThat(store.getCursor().position()).isEqualTo(3);
    assertThat(store.isReady()).isFalse();
    store.startServing();
    assertThat(listKeys()).hasSize(3);
  }

  @Test
  void replaysIntoAnUnflushedReplicaAndDeletesTheFramesAfterAGap() {
    byte[] frame = Frames.encodePaddingFrame(1);
    try (FrameCache cache = new FrameCache(directory.resolve("frames"), SETTINGS)) {
      cache.ensureOpen();
      cache.appendFrames(0, GuardedFrame.listWithoutVerdicts(List.of(frame, frame)));
      cache.appendFrames(3, GuardedFrame.listWithoutVerdicts(List.of(frame)));

      new CachedFrameReplay(store, cache).runReplay();

      assertThat(cache.findFrame(4)).as("a frame that the log may have replaced").isNull();
      assertThat(store.getCursor().position()).isEqualTo(2);
    }
  }

  /**
   * Only a comparison with another copy reveals this, and a node must answer while it is cut off.
   */
  @Test
  @KnownBug("K42")
  void refusesAWrongValueWhoseChecksumsAreValid() throws RocksDBException {
    applyBatches(createBatch("a.test", 1, createPuts(1, 1, 8)));
    store.close();
    byte[] wrongValue = {1};
    try (Replica replica = new Replica(directory.resolve("replica"), SETTINGS, store.getImages())) {
      replica.database.put(createKey(1, 0).array(), wrongValue);
    }
    reopenStore();

    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(snapshot.getValue(createKey(1, 0).array())).isNotEqualTo(wrongValue);
    } catch (ReplicaException e) {
      assertThat(e.getKind()).isEqualTo(ReplicaException.Kind.CORRUPTION);
    }
  }

  @Test
  void appliesABatchThatARootWithAWrongStateRejects() throws RocksDBException {
    applyBelowRootWithoutState(createBatch("a.test", 2, createPuts(1, 1, 8)));

    assertThat(listKeys()).containsExactly(createKey(1, 0));
  }

  /** A builder has read the wrong state. The whole subtree then differs from the intact roots. */
  @Test
  @KnownBug("relay-verdicts")
  void rejectsABatchThatARootWithAWrongStateAccepts() throws RocksDBException {
    applyBelowRootWithoutState(
        new EdgeBatch(0, createState("a.test", 5, null), createPuts(1, 1, 8), List.of()));

    assertThat(listKeys()).isEmpty();
  }

  /** Applies a first batch, and then {@code secondBatch} by the verdict of a root that lost it. */
  private void applyBelowRootWithoutState(EdgeBatch secondBatch) throws RocksDBException {
    byte[] firstFrame =
        Frames.encodeFrame(StoreCodec.encodeRecord(createBatch("a.test", 1, List.of())));
    byte[] secondFrame = Frames.encodeFrame(StoreCodec.encodeRecord(secondBatch));
    applyFrame(store, firstFrame);
    List<GuardedFrame> sentFrames = new ArrayList<>();
    try (EdgeStore root = new EdgeStore(directory.resolve("root"), SETTINGS)) {
      root.ensureOpen();
      applyFrame(root, firstFrame);
      root.getOpenReplica().database.delete(ReplicaKeys.getStateKey(DOMAIN).array());
      root.close();
      root.ensureOpen();
      root.applyFrames(
          GuardedFrame.listWithoutVerdicts(List.of(secondFrame)),
          (_, frames) -> sentFrames.addAll(frames),
          _ -> {});
    }
    store.applyFrames(sentFrames, FrameSink.DISCARD, _ -> {});
  }

  @Test
  void keepsDomainsExactWhenFewerFramesFollowAPartlyWrittenCommit() {
    RocksSettings settings = new RocksSettings(64 << 20, 1 << 20, true);
    store.close();
    store = new EdgeStore(directory.resolve("replica"), settings);
    reopenStore();
    int domainCount = 200;
    LogRecord.Builder first = LogRecord.newBuilder();
    LogRecord.Builder second = LogRecord.newBuilder();
    for (int zoneId = 1; zoneId <= domainCount; zoneId++) {
      first.mergeFrom(encodeMessage(createBatch(zoneId + ".test", 1, List.of())));
      second.mergeFrom(encodeMessage(createBatch(zoneId + ".test", 2, createPuts(zoneId, 1, 8))));
    }
    second.mergeFrom(
        encodeMessage(
            createBatch("a.test", 1, List.of(new Mutation.DeleteRange(EdgeKeys.getZoneRange(0))))));
    List<byte[]> frames =
        Stream.of(first, second)
            .map(record -> Frames.encodeFrame(record.build().toByteArray()))
            .toList();
    // RocksDB refuses these options, so only the group with the range delete fails.
    settings.rangeDeleteWrite.setSync(true);
    assertThatThrownBy(() -> store.applyFrames(frames, _ -> {}))
        .isInstanceOf(ReplicaException.class);
    settings.rangeDeleteWrite.setSync(false);

    for (byte[] frame : frames) {
      applyFrame(store, frame);
      try (ReplicaSnapshot snapshot = store.openSnapshot()) {
        for (int zoneId = 1; zoneId <= domainCount; zoneId++) {
          assertThat(snapshot.readState(DnsName.parse(zoneId + ".test")).getVersion())
              .isEqualTo(snapshot.getValue(createKey(zoneId, 0).array()) == null ? 1 : 2);
        }
      }
    }
    assertThat(listKeys()).hasSize(domainCount);
  }

  private static LogRecord encodeMessage(EdgeBatch batch) {
    return Frames.parseRecord(ByteString.copyFrom(StoreCodec.encodeRecord(batch)));
  }

  @Test
  void guardsAFrameAgainstItsUncommittedPredecessor() {
    // In a short queue, two frames of this size exceed one commit.
    List<byte[]> frames = new ArrayList<>();
    for (long batchId : List.of(1, 2, 2, 3, 1, 4)) {
      frames.add(encodeLargeFrame(batchId));
    }
    frames.addAll(encodeSpanningBatch("b.test", 1));
    List<Integer> acceptedCounts = new ArrayList<>();
    for (List<byte[]> queue : List.of(frames.subList(0, 5), frames.subList(5, frames.size()))) {
      store.applyFrames(queue, applied -> acceptedCounts.add(applied.acceptedCount()));
    }
    assertThat(acceptedCounts).containsExactly(1, 1, 0, 1, 0, 1, 0, 0, 1);
  }

  @Test
  void commitsMoreFramesOfALongQueueTogether() {
    List<byte[]> frames =
        LongStream.rangeClosed(1, 60).mapToObj(id -> encodeLargeFrame(id)).toList();
    List<Integer> acceptedCounts = new ArrayList<>();
    store.applyFrames(frames, applied -> acceptedCounts.add(applied.acceptedCount()));
    assertThat(acceptedCounts).startsWith(12).endsWith(1);
    assertThat(acceptedCounts.stream().mapToInt(count -> count).sum()).isEqualTo(60);
  }

  @Test
  void limitsACommitByDecodedBytes() {
    List<Mutation> puts = List.of(new Mutation.Put(createKey(1, 0), Bytes.wrap(new byte[480_000])));
    List<byte[]> frames =
        LongStream.rangeClosed(1, 40)
            .mapToObj(
                id -> Frames.encodeFrame(StoreCodec.encodeRecord(createBatch("a.test", id, puts))))
            .toList();
    List<Integer> acceptedCounts = new ArrayList<>();

    store.applyFrames(frames, applied -> acceptedCounts.add(applied.acceptedCount()));

    assertThat(acceptedCounts).hasSize(10).containsOnly(4);
  }

  private byte[] encodeLargeFrame(long batchId) {
    return Frames.encodeFrame(
        StoreCodec.encodeRecord(createBatch("a.test", batchId, createPuts(1, 80, 500))));
  }

  @Test
  void keepsEachDomainsOrderInAFrameOfManyDomains() {
    List<EdgeBatch> batches = new ArrayList<>();
    for (int zoneId = 1; zoneId <= 300; zoneId++) {
      String domain = "zone-" + zoneId + ".test";
      batches.add(createBatch(domain, 1, createPuts(zoneId, 2, 8)));
      batches.add(createBatch(domain, 2, List.of(new Mutation.Delete(createKey(zoneId, 0)))));
    }
    assertThat(applyBatches(batches.toArray(EdgeBatch[]::new)).acceptedCount()).isEqualTo(600);
    reopenStore();
    assertThat(listKeys())
        .isEqualTo(LongStream.rangeClosed(1, 300).mapToObj(id -> createKey(id, 1)).toList());
  }

  @Test
  void knowsAfterReopeningThatAFlushDividedACommit() {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 3, "Commits use one thread");
    List<GuardedFrame> frames = new ArrayList<>();
    for (int zoneId = 1; zoneId <= 100; zoneId++) {
      for (int version = 1; version <= 2; version++) {
        EdgeBatch batch = createBatch(zoneId + ".test", version, createPuts(zoneId, version, 8));
        frames.add(new GuardedFrame(Frames.encodeFrame(StoreCodec.encodeRecord(batch)), null));
      }
    }
    Replica replica = store.getOpenReplica();
    List<GuardedFrame> framesWithVerdicts;
    try (PreparedCommit commit = new PreparedCommit(replica, replica.getCursor())) {
      commit.prepareFrames(replica.getWriterSnapshot(), null, frames);
      commit.writeGroups();
      framesWithVerdicts = commit.getFrames();
    }
    reopenStore();
    assertThat(listKeys()).hasSize(200);
    assertThat(store.isAheadOfCursor()).isTrue();

    store.applyFrames(framesWithVerdicts.subList(0, 1), FrameSink.DISCARD, _ -> {});
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(snapshot.readState(DnsName.parse("1.test")).getPosition()).isEqualTo(2);
    }

    store.applyFrames(framesWithVerdicts.subList(1, 200), FrameSink.DISCARD, _ -> {});
    reopenStore();
    assertThat(store.isAheadOfCursor()).isFalse();
  }

  @Test
  void skipsABatchThatPrecedesItsParentEvenIfAFailedCommitHasWrittenTheParent() {
    EdgeBatch parent = createBatch("a.test", 1, createPuts(1, 1, 8));
    EdgeBatch child = createBatch("a.test", 2, createPuts(1, 5, 8));
    FailedCommits.applyAheadOfCursor(
        store,
        Stream.of(child, parent).map(StoreCodec::encodeRecord).map(Frames::encodeFrame).toList());
    assertThat(store.isAheadOfCursor()).isTrue();
    reopenStore();
    applyBatches(child);
    applyBatches(parent);
    assertThat(listKeys()).containsExactly(createKey(1, 0));
  }

  @Test
  void readsTheCachedFramesOfAReleaseWithoutVerdicts() throws RocksDBException {
    byte[] frame = Frames.encodePaddingFrame(1);
    try (RocksDB database = RocksDB.open(SETTINGS.frames, directory.resolve("frames").toString())) {
      database.put(Longs.toByteArray(1), frame);
    }
    try (FrameCache cache = new FrameCache(directory.resolve("frames"), SETTINGS)) {
      new CachedFrameReplay(store, cache).runReplay();

      assertThat(cache.findFrame(1)).isEqualTo(frame);
      assertThat(store.getCursor().position()).isOne();
    }
  }

  @Test
  void keepsAnOpenSnapshotUnchanged() {
    applyBatches(createBatch("a.test", 1, createPuts(1, 1, 8)));
    try (ReplicaSnapshot old = store.openSnapshot()) {
      applyBatches(
          createBatch("a.test", 2, List.of(new Mutation.DeleteRange(EdgeKeys.getZoneRange(1)))));
      assertThat(old.getValue(createKey(1, 0).array())).hasSize(8);
      assertThat(old.getSerial(EdgeKeys.getDomainKey(DOMAIN).array())).isEqualTo(1);
      assertThat(listKeys()).isEmpty();
    }
  }

  @Test
  void appliesASpanningBatchOnItsLastFrameAcrossRestarts() {
    List<byte[]> frames = encodeSpanningBatch("a.test", 1);
    for (byte[] frame : frames) {
      assertThat(listKeys()).isEmpty();
      applyBatches(createBatch("b.test", 1, List.of()));
      applyFrame(store, frame);
      reopenStore();
    }
    assertThat(listKeys()).hasSize(1200);
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(snapshot.getValue(ReplicaKeys.getFragmentKey(1, 0))).isNull();
    }
  }

  @Test
  void dropsATransferWithAMissingFragment() {
    List<byte[]> frames = encodeSpanningBatch("a.test", 1);
    applyFrame(store, frames.get(0));
    applyFrame(store, frames.get(2));
    applyFrame(store, frames.get(1));
    applyFrame(store, frames.get(2));
    assertThat(listKeys()).isEmpty();
  }

  @Test
  void evictsOnlyTheOldestOpenTransfer() {
    List<List<byte[]>> transfers = new ArrayList<>();
    for (int id = 0; id <= FragmentAssembler.MAX_OPEN_TRANSFERS; id++) {
      transfers.add(encodeSpanningBatch("d" + id + ".test", id));
      applyFrame(store, transfers.getLast().get(0));
    }
    for (int id = 0; id < 2; id++) {
      applyFrame(store, transfers.get(id).get(1));
      assertThat(applyFrame(store, transfers.get(id).get(2)).acceptedCount()).isEqualTo(id);
    }
  }

  @Test
  void indexesOpenWorkByPartition() {
    List<Integer> partitions = IntStream.range(0, Partitions.COUNT).boxed().toList();
    for (int i = 0; i < 600; i++) {
      applyBatches(
          new EdgeBatch(
              0, createState("d" + i + ".test", 1, new Failure("x", false)), List.of(), List.of()));
    }
    applyBatches(createBatch("d0.test", 2, List.of()));
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      List<DnsName> listed = new ArrayList<>();
      for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
        SnapshotLists.listOpenWork(snapshot, partitions, Iterables.getLast(listed, null), 7)
            .forEach(state -> listed.add(StoreCodec.decodeDomain(state.getDomain())));
      }
      assertThat(listed)
          .hasSize(599)
          .doesNotHaveDuplicates()
          .doesNotContain(DnsName.parse("d0.test"));
      assertThat(SnapshotLists.listOpenWork(snapshot, List.of(255), null, 600))
          .hasSize(
              (int)
                  listed.stream().filter(domain -> Partitions.getPartition(domain) == 255).count());
    }
  }

  @Test
  void listsBuildsNewestFirstAndReplacesTheEntryOfAnOpenBuild() {
    long[] buildSequences = {1, 2, 2};
    for (int id = 1; id <= 3; id++) {
      BuildRecord build =
          new BuildRecord(7, buildSequences[id - 1], ScopeKind.FULL, "", 0, id, 0, 0, 0);
      applyBatches(
          new EdgeBatch(id - 1, createState("a.test", id, null), List.of(), List.of(build)));
    }
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(SnapshotLists.listBuilds(snapshot, 7, 10))
          .extracting(Build::getToVersion)
          .containsExactly(3L, 1L);
      assertThat(SnapshotLists.listBuilds(snapshot, 6, 10)).isEmpty();
    }
  }

  @Test
  void findsAKeyBehindManyTombstones() {
    List<Mutation> puts = createPuts(1, 10_000, 1);
    applyBatches(createBatch("a.test", 1, puts));
    applyBatches(
        createBatch(
            "a.test",
            2,
            IntStream.range(0, 9999)
                .<Mutation>mapToObj(i -> new Mutation.Delete(createKey(1, i)))
                .toList()));
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      assertThat(snapshot.containsKeyWithPrefix(EdgeKeys.getNameKey(1, NameKey.APEX).array()))
          .isTrue();
      assertThat(snapshot.containsKeyWithPrefix(createKey(1, 5).array())).isFalse();
      assertThat(snapshot.findLowerBound(createKey(1, 5).array())).isNull();
      byte[] zonePrefix = EdgeKeys.getNameKey(1, NameKey.APEX).array();
      assertThat(snapshot.findLowerBound(zonePrefix)).isIn(zonePrefix, createKey(1, 9999).array());
    }
  }

  @Test
  void releasesASubscriberAtTheNextBatchOfItsDomain() {
    applyBatches(createBatch("a.test", 1, List.of()));
    long position = store.getCursor().position();
    CompletableFuture<Boolean> waiter =
        store.awaitVersion(DOMAIN, 1, position, Duration.ofMinutes(1));
    applyBatches(createBatch("b.test", 1, List.of()));
    assertThat(waiter).isNotDone();
    applyBatches(createBatch("a.test", 2, List.of()));
    assertThat(waiter).isCompletedWithValue(true);
    assertThat(store.awaitVersion(DOMAIN, 1, position, Duration.ofMinutes(1)))
        .isCompletedWithValue(true);
  }

  @Test
  void releasesVersionWaitersAtTheirVersion() {
    CompletableFuture<Boolean> waiter = store.awaitVersion(DOMAIN, 2, Duration.ofMinutes(1));
    applyBatches(createBatch("a.test", 1, List.of()));
    assertThat(waiter).isNotDone();
    applyBatches(createBatch("a.test", 2, List.of()));
    assertThat(waiter).isCompletedWithValue(true);
    assertThat(store.awaitVersion(DOMAIN, 1, Duration.ofMinutes(1))).isCompletedWithValue(true);
  }

  @Test
  void refusesACheckpointOlderThanTheReplica() {
    applyBatches(createBatch("a.test", 1, createPuts(1, 1, 8)));
    Path checkpoint = createCheckpoint();
    applyBatches(createBatch("a.test", 2, createPuts(1, 2, 8)));
    assertThatThrownBy(() -> store.installCheckpoint(checkpoint))
        .hasMessageContaining("position=1 is below");
    assertThat(listKeys()).hasSize(2);
  }

  @Test
  void refusesACorruptCheckpointAndQuarantinesACorruptReplica() throws IOException {
    applyBatches(createBatch("a.test", 1, createPuts(1, 400, 1000)));
    Path checkpoint = createCheckpoint();
    // The checkpoint and the replica share the file through a hard link.
    Path table =
        Iterables.find(MoreFiles.listFiles(checkpoint), file -> file.toString().endsWith(".sst"));
    try (FileChannel file = FileChannel.open(table, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(16), 100_000);
    }
    assertThatThrownBy(() -> store.installCheckpoint(checkpoint))
        .hasMessageContaining("checksum mismatch");
    assertThat(store.isReady()).isTrue();
    assertThatThrownBy(this::listKeys).isInstanceOf(ReplicaException.class);
    assertThatThrownBy(store::openSnapshot).isInstanceOf(NotServingException.class);
    assertThatThrownBy(store::ensureOpen)
        .isInstanceOfSatisfying(
            ReplicaException.class,
            e -> assertThat(e.getKind()).isEqualTo(ReplicaException.Kind.CORRUPTION));
  }

  @Test
  void refusesAReplicaOfAnotherFormatVersion() throws RocksDBException {
    store.close();
    try (Replica replica = new Replica(directory.resolve("replica"), SETTINGS, store.getImages())) {
      replica.database.put(ReplicaKeys.HEADER, ByteBuffer.allocate(16).putInt(3).array());
    }
    assertThatThrownBy(store::ensureOpen)
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("formatVersion=3");
  }

  static AppliedCommit applyFrame(EdgeStore target, byte[] frame) {
    List<AppliedCommit> applied = new ArrayList<>();
    target.applyFrames(List.of(frame), applied::add);
    return Iterables.getOnlyElement(applied);
  }

  private Path createCheckpoint() {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      snapshot.createCheckpoint(directory.resolve("checkpoint"));
    }
    return directory.resolve("checkpoint");
  }

  private void reopenStore() {
    store.close();
    store.ensureOpen();
    assertThat(store.isReady()).isFalse();
    store.startServing();
  }

  private static List<byte[]> encodeSpanningBatch(String domain, long transferId) {
    List<byte[]> frames =
        Frames.encodeFrames(
            StoreCodec.encodeRecord(createBatch(domain, 1, createPuts(1, 1200, 1000))), transferId);
    assertThat(frames).hasSize(3);
    return frames;
  }

  private AppliedCommit applyBatches(EdgeBatch... batches) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    Arrays.stream(batches).map(StoreCodec::encodeRecord).forEach(payload::writeBytes);
    return applyFrame(store, Frames.encodeFrame(payload.toByteArray()));
  }

  private List<Bytes> listKeys() {
    List<Bytes> keys = new ArrayList<>();
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      snapshot.scanEdgeKeys(
          new KeyRange(Bytes.EMPTY, ReplicaKeys.END), (key, _) -> keys.add(Bytes.wrap(key)));
    }
    return keys;
  }
}
