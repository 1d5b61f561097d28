package io.sablewire.edge.replica;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One frame, decoded and guarded, which readers see atomically. It depends only on the replica and
 * the frame, so malformed content is skipped identically on every node.
 *
 * <p>A frame of many domains is split by domain among threads, and the cursor is written last.
 * Domains share no keys, and after a crash {@link BatchGroup} skips those that were written.
 */
final class PreparedFrame {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedFrame.class);
  private static final int MIN_BATCHES_PER_GROUP = 48;
  private static final int MAX_GROUP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 4);

  private final Replica replica;
  private final LogCursor cursor;
  private final WriteBatchEncoder cursorWrites = new WriteBatchEncoder();
  private final List<BatchGroup> groups = new ArrayList<>();
  private final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  private LogRecord record = LogRecord.getDefaultInstance();
  private int malformedCount;

  /**
   * Prepares the intact {@code frame}.
   *
   * @param previous the frame between {@code snapshot} and this one, if there is one; see {@link
   *     #allowsLookahead}
   */
  PreparedFrame(
      Replica replica, ReplicaSnapshot snapshot, @Nullable PreparedFrame previous, byte[] frame) {
    this.replica = replica;
    cursor = (previous == null ? snapshot.getCursor() : previous.cursor).advance(frame);
    checkFormatVersion(frame);
    addBatches(
        decodeBatches(frame, snapshot),
        snapshot,
        previous == null ? Map.of() : previous.acceptedStates,
        cursor.position());
  }

  /** Prepares batches of a later position. Committing them leaves the cursor unchanged. */
  PreparedFrame(Replica replica, PriorityBatches batches) {
    this.replica = replica;
    cursor = replica.getCursor();
    addBatches(batches.batches(), replica.getWriterSnapshot(), Map.of(), batches.position());
  }

  /** Returns whether the next frame can be prepared before this one is committed. */
  boolean allowsLookahead() {
    return !record.hasFragment();
  }

  AppliedFrame commitFrame() {
    BitSet unfilled =
        UnfilledPartitions.applyRecord(
            replica.getWriterSnapshot().unfilledPartitions, record, cursor.position());
    if (groups.size() > 1) {
      runInParallel(
          index -> {
            groups.get(index).invalidateQueryCache();
            replica.writeBatch(groups.get(index).writes);
          });
    } else {
      groups.getFirst().invalidateQueryCache();
    }
    replica.commitBatch(cursorWrites, cursor, unfilled);
    List<Batch> acceptedBatches = new ArrayList<>();
    Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
    int rejectedCount = 0;
    for (BatchGroup group : groups) {
      acceptedBatches.addAll(group.acceptedBatches);
      newBuilds.addAll(group.newBuilds);
      rejectedCount += group.rejectedCount;
      malformedCount += group.malformedCount;
    }
    return new AppliedFrame(
        record, acceptedStates.values(), newBuilds, acceptedBatches, rejectedCount, malformedCount);
  }

  private void checkFormatVersion(byte[] frame) {
    if (Frames.getFormatVersion(frame) != Frames.FORMAT_VERSION) {
      // Skipping it would diverge from the nodes that can read it.
      throw new ReplicaException(
          ReplicaException.Kind.UNSUPPORTED_FORMAT,
          "Frame at position=%d has formatVersion=%d, but this program supports %d: upgrade it"
              .formatted(cursor.position(), Frames.getFormatVersion(frame), Frames.FORMAT_VERSION));
    }
  }

  private List<Batch> decodeBatches(byte[] frame, ReplicaSnapshot snapshot) {
    List<Batch> batches = new ArrayList<>();
    try {
      record = Frames.decodeFrame(frame);
      batches.addAll(record.getBatchesList());
      if (record.hasFragment()) {
        ByteString payload =
            FragmentAssembler.addFragment(record.getFragment(), snapshot, cursorWrites);
        batches.addAll(Frames.parseRecord(payload).getBatchesList());
      }
    } catch (FormatException e) {
      malformedCount++;
      LOG.warn("Skipping content at position={}: {}", cursor.position(), e.getMessage());
    }
    return batches;
  }

  private void addBatches(
      List<Batch> batches,
      ReplicaSnapshot snapshot,
      Map<DnsName, DomainState> uncommittedStates,
      long position) {
    int groupCount = Math.clamp(batches.size() / MIN_BATCHES_PER_GROUP, 1, MAX_GROUP_COUNT);
    List<List<Batch>> groupBatches = new ArrayList<>();
    for (int index = 0; index < groupCount; index++) {
      WriteBatchEncoder writes = groupCount == 1 ? cursorWrites : new WriteBatchEncoder();
      groups.add(new BatchGroup(replica, snapshot, uncommittedStates, position, writes));
      groupBatches.add(new ArrayList<>());
    }
    for (Batch batch : batches) {
      int hash = batch.getState().getDomain().hashCode();
      groupBatches.get(Math.floorMod(hash, groupCount)).add(batch);
    }
    runInParallel(index -> groups.get(index).addBatches(groupBatches.get(index)));
    groups.forEach(group -> acceptedStates.putAll(group.acceptedStates));
  }

  /** Runs {@code task} for each group's index, and returns or throws once all have ended. */
  private void runInParallel(IntConsumer task) {
    CompletableFuture<?>[] results = new CompletableFuture<?>[groups.size()];
    for (int i = groups.size() - 1; i >= 0; i--) {
      int index = i;
      Executor executor = index == 0 ? Runnable::run : FrameApplier.WORKERS;
      results[index] = CompletableFuture.runAsync(() -> task.accept(index), executor);
    }
    FrameApplier.getResult(CompletableFuture.allOf(results));
  }
}
