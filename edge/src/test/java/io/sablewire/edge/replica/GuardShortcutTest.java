package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.LogFormat.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A seeded simulation of a chain of replicas. They skip state reads, use and lose verdicts, combine
 * frames, fail in commits and restart, and must equal a model that guards each batch against the
 * exact state.
 */
final class GuardShortcutTest {
  private static final int FRAME_COUNT = 600;
  private static final int DOMAIN_COUNT = 400;

  @TempDir Path directory;
  // The model's states after each position.
  private final List<Map<DnsName, DomainState>> history = new ArrayList<>(List.of(Map.of()));
  private final List<byte[]> frames = new ArrayList<>();
  private final NavigableSet<Long> rejectionPositions = new TreeSet<>(List.of(0L));
  private long lastBatchId;

  private final class SimulatedNode implements AutoCloseable {
    final EdgeStore store;
    // What the node sends to its child.
    final List<GuardedFrame> sentFrames = new ArrayList<>();
    final List<AppliedCommit> commits = new ArrayList<>();
    final long[] servedPositions = new long[DOMAIN_COUNT];
    int aheadPosition;
    int barrierPosition;

    SimulatedNode(String name, long memoryBytes) {
      store =
          new EdgeStore(directory.resolve(name), new RocksSettings(memoryBytes, 1 << 20, false));
      store.ensureOpen();
    }

    /** Applies some of the parent's frames, possibly after a fault. */
    void runStep(List<GuardedFrame> parentFrames, Random random, boolean hasFaults) {
      int position = sentFrames.size();
      if (position >= parentFrames.size()) {
        return;
      }
      if (hasFaults && random.nextInt(10) == 0) {
        int end = Math.min(parentFrames.size(), position + random.nextInt(1, 12));
        FailedCommits.applyAheadOfCursor(store, frames.subList(position, end));
        aheadPosition = Math.max(aheadPosition, end);
        if (random.nextBoolean()) {
          store.close();
          store.ensureOpen();
          barrierPosition = aheadPosition;
        }
      }
      List<GuardedFrame> received = new ArrayList<>();
      int end = Math.min(parentFrames.size(), position + random.nextInt(1, 8));
      for (GuardedFrame frame : parentFrames.subList(position, end)) {
        byte[] verdict = hasFaults && random.nextInt(8) == 0 ? new byte[0] : frame.encodeVerdict();
        received.add(GuardedFrame.decode(position + received.size() + 1, frame.bytes(), verdict));
      }
      store.applyFrames(received, (_, guarded) -> sentFrames.addAll(guarded), commits::add);
      if (end >= barrierPosition) {
        store.startServing();
        checkReplica(store, end, Math.max(end, aheadPosition), servedPositions);
      }
    }

    @Override
    public void close() {
      store.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"32768, 1, true", "32768, 2, true", "67108864, 3, true", "67108864, 4, false"})
  void acceptsExactlyWhatTheGuardAccepts(long memoryBytes, long seed, boolean hasFaults) {
    Random random = new Random(seed);
    for (int i = 0; i < FRAME_COUNT; i++) {
      appendFrame(random);
    }
    List<GuardedFrame> log = GuardedFrame.listWithoutVerdicts(frames);
    try (SimulatedNode root = new SimulatedNode("root", memoryBytes);
        SimulatedNode relay = new SimulatedNode("relay", memoryBytes);
        SimulatedNode leaf = new SimulatedNode("leaf", memoryBytes)) {
      while (leaf.sentFrames.size() < FRAME_COUNT) {
        root.runStep(log, random, hasFaults);
        relay.runStep(root.sentFrames, random, hasFaults);
        leaf.runStep((random.nextBoolean() ? root : relay).sentFrames, random, hasFaults);
      }
      assertThat(root.commits).hasSizeLessThan(FRAME_COUNT / 2);
      assertThat(root.commits.stream().mapToInt(AppliedCommit::rejectedCount).sum()).isPositive();
      if (!hasFaults) {
        assertThat(relay.commits).allMatch(GuardShortcutTest::readsOnlyForRejections);
        assertThat(leaf.commits).allMatch(GuardShortcutTest::readsOnlyForRejections);
      }
    }
  }

  private static boolean readsOnlyForRejections(AppliedCommit commit) {
    return commit.stateReadCount() <= commit.rejectedCount();
  }

  @Test
  void refusesTheVerdictOfAnotherFrameOrPosition() {
    byte[] frame = Frames.encodePaddingFrame(1);
    byte[] verdict = Verdict.create(7, frame, List.of(Verdict.Outcome.REJECTED)).encode();
    assertThat(GuardedFrame.decode(7, frame, verdict).encodeVerdict()).isEqualTo(verdict);

    assertThatThrownBy(() -> GuardedFrame.decode(8, frame, verdict))
        .isInstanceOf(FormatException.class);
    assertThatThrownBy(() -> GuardedFrame.decode(7, Frames.encodePaddingFrame(2), verdict))
        .isInstanceOf(FormatException.class);
    verdict[verdict.length - 1] ^= 1;
    assertThatThrownBy(() -> GuardedFrame.decode(7, frame, verdict))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void readsNoStateOfARecentlyWrittenDomain() {
    try (EdgeStore store = new EdgeStore(directory, EdgeStoreTest.SETTINGS)) {
      store.ensureOpen();
      EdgeBatch first = createBatch(DomainState.createEmpty(DnsName.parse("a.test")), false);
      EdgeStoreTest.applyFrame(store, Frames.encodeFrame(StoreCodec.encodeRecord(first)));

      AppliedCommit applied =
          EdgeStoreTest.applyFrame(
              store,
              Frames.encodeFrame(StoreCodec.encodeRecord(createBatch(first.state(), false))));

      assertThat(applied.acceptedCount()).isOne();
      assertThat(applied.stateReadCount()).isZero();
    }
  }

  @Test
  void rejectsAWrongParentWhateverReadPositionAnEarlierBuilderClaims() throws IOException {
    try (EdgeStore store = new EdgeStore(directory, EdgeStoreTest.SETTINGS)) {
      store.ensureOpen();
      EdgeStoreTest.applyFrame(store, Frames.encodeFrame(new byte[0]));
      DomainState lostParent =
          createBatch(DomainState.createEmpty(DnsName.parse("a.test")), false).state();
      LogRecord.Builder record =
          LogRecord.parseFrom(StoreCodec.encodeRecord(createBatch(lostParent, false))).toBuilder();
      byte[] readPositionField = {5 << 3, 1};
      record.getBatchesBuilder(0).mergeFrom(readPositionField);

      AppliedCommit applied =
          EdgeStoreTest.applyFrame(store, Frames.encodeFrame(record.build().toByteArray()));

      assertThat(applied.rejectedCount()).isOne();
    }
  }

  /**
   * Each domain has a state of a position from {@code position} to {@code maxPosition}, and none
   * moves back.
   */
  private void checkReplica(
      EdgeStore store, int position, int maxPosition, long[] servedPositions) {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      Set<DnsName> openDomains = new HashSet<>();
      for (int index = 0; index < DOMAIN_COUNT; index++) {
        DnsName domain = getDomain(index);
        State stored = snapshot.readState(domain);
        assertThat(stored.getPosition()).isBetween(servedPositions[index], (long) maxPosition);
        servedPositions[index] = stored.getPosition();
        DomainState expected = getState(domain, Math.max(position, (int) stored.getPosition()));
        assertThat(StoreCodec.decodeState(stored)).isEqualTo(expected);
        byte[] value = snapshot.getValue(EdgeKeys.getDomainKey(domain).array());
        assertThat(value == null ? 0 : Longs.fromByteArray(value)).isEqualTo(expected.batchId());
        if (expected.hasOpenWork()) {
          openDomains.add(domain);
        }
      }
      assertThat(
              SnapshotLists.listOpenWork(
                  snapshot,
                  IntStream.range(0, Partitions.COUNT).boxed().toList(),
                  null,
                  DOMAIN_COUNT))
          .map(state -> StoreCodec.decodeDomain(state.getDomain()))
          .containsExactlyInAnyOrderElementsOf(openDomains);
      assertThat(snapshot.getLastRejectionPosition())
          .isGreaterThanOrEqualTo(rejectionPositions.floor((long) position));
    }
  }

  /** Builds from stale reads, as competing builders do, and pipelines and repeats some batches. */
  private void appendFrame(Random random) {
    List<EdgeBatch> batches = new ArrayList<>();
    for (int count = random.nextInt(8) == 0 ? 100 : random.nextInt(6); count > 0; count--) {
      int readPosition = Math.max(0, frames.size() - random.nextInt(10));
      DomainState read = getState(getDomain(random.nextInt(DOMAIN_COUNT)), readPosition);
      EdgeBatch batch = createBatch(read, random.nextInt(10) == 0);
      switch (random.nextInt(10)) {
        case 0 -> batches.addAll(List.of(batch, batch));
        case 1 -> batches.addAll(List.of(batch, createBatch(batch.state(), false)));
        case 2 -> batches.add(createBatch(batch.state(), false));
        default -> batches.add(batch);
      }
    }
    Map<DnsName, DomainState> states = new HashMap<>(history.getLast());
    LogRecord.Builder record = LogRecord.newBuilder();
    for (EdgeBatch batch : batches) {
      Batch message =
          Frames.parseRecord(ByteString.copyFrom(StoreCodec.encodeRecord(batch))).getBatches(0);
      record.addBatches(message);
      if (BatchGuard.accepts(
          states.getOrDefault(batch.domain(), DomainState.createEmpty(batch.domain())), batch)) {
        states.put(batch.domain(), batch.state());
      } else {
        rejectionPositions.add(frames.size() + 1L);
      }
    }
    history.add(states);
    frames.add(Frames.encodeFrame(record.build().toByteArray()));
  }

  private EdgeBatch createBatch(DomainState parent, boolean hasOpenWork) {
    long batchId = ++lastBatchId;
    Failure failure = hasOpenWork ? new Failure("malformed row", false) : null;
    DomainState state =
        new DomainState(
            parent.domain(),
            new DomainVersion(parent.version().number() + 1, batchId),
            batchId,
            parent.sequence() + 1,
            EdgeKeys.FORMAT_VERSION,
            List.of(),
            List.of(),
            null,
            failure,
            parent.serial() + 1);
    Mutation put =
        new Mutation.Put(
            EdgeKeys.getDomainKey(parent.domain()), Bytes.wrap(Longs.toByteArray(batchId)));
    return new EdgeBatch(parent.batchId(), state, List.of(put), List.of());
  }

  private DomainState getState(DnsName domain, int position) {
    return history.get(position).getOrDefault(domain, DomainState.createEmpty(domain));
  }

  private static DnsName getDomain(int index) {
    return DnsName.parse("d" + index + ".test");
  }
}
