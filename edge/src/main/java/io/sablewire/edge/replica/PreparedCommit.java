package io.sablewire.edge.replica;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consecutive frames, decoded and guarded, which readers see atomically. The result depends only on
 * the replica and the frames, so malformed content is skipped identically on every node.
 *
 * <p>Many batches are split by domain among threads, and the cursor is written last. Domains share
 * no keys, and after a crash each is either skipped or written again in order.
 */
final class PreparedCommit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedCommit.class);

  /** Bounds how long a frame of a short queue waits for later ones: about 800 edits, or 4 ms. */
  private static final int MIN_BYTE_LIMIT = 64 << 10;

  /** A node that lags commits more at once, so that slow thread wake-ups do not limit its rate. */
  private static final int MAX_BYTE_LIMIT = 512 << 10;

  /** Bounds the heap of a commit. The other limits count compressed bytes. */
  private static final int MAX_DECODED_BYTES = 2 << 20;

  private static final int COMMITS_PER_QUEUE = 4;

  private static final int MIN_BATCHES_PER_GROUP = 48;

  /** The other cores prepare the next commit, compact, forward frames and answer reads. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 6);

  /** With more groups than threads, a thread that starts late or is preempted takes fewer. */
  private static final int MAX_GROUP_COUNT = THREAD_COUNT == 1 ? 1 : 4 * THREAD_COUNT;

  private final Replica replica;
  private final ReplicaWrites cursorWrites = new ReplicaWrites();
  private final List<BatchGroup> groups = new ArrayList<>();
  private final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  private LogCursor cursor;
  private LogRecord record = LogRecord.getDefaultInstance();
  private int frameCount;
  private int malformedCount;
  private long lastRejectionPosition;

  /** Creates an empty commit that continues from {@code cursor}. */
  PreparedCommit(Replica replica, LogCursor cursor) {
    this.replica = replica;
    this.cursor = cursor;
  }

  /**
   * Prepares a prefix of the intact {@code frames}, at least one.
   *
   * @param previous the commit between {@code snapshot} and this one, if there is one; see {@link
   *     #allowsLookahead}
   */
  void prepareFrames(
      ReplicaSnapshot snapshot, @Nullable PreparedCommit previous, List<byte[]> frames) {
    checkFormatVersion(frames.getFirst());
    List<BatchGroup.Entry> entries = new ArrayList<>();
    long queuedBytes = frames.stream().mapToLong(frame -> frame.length).sum();
    int byteLimit = Math.clamp(queuedBytes / COMMITS_PER_QUEUE, MIN_BYTE_LIMIT, MAX_BYTE_LIMIT);
    long byteCount = 0;
    long decodedBytes = 0;
    for (byte[] frame : frames) {
      byteCount += frame.length;
      decodedBytes += Frames.getPayloadBytes(frame);
      if (frameCount > 0
          && (byteCount > byteLimit
              || decodedBytes > MAX_DECODED_BYTES
              || !holdsOnlyBatches(record)
              || !Frames.hasSupportedVersion(frame))) {
        break;
      }
      frameCount++;
      cursor = cursor.advance(frame);
      for (Batch batch : decodeBatches(frame, snapshot)) {
        entries.add(new BatchGroup.Entry(batch, cursor.position()));
      }
    }
    guardEntries(entries, snapshot, previous == null ? Map.of() : previous.acceptedStates, false);
  }

  /** Prepares batches of a later position. Committing them leaves the cursor unchanged. */
  void preparePriorityBatches(PriorityBatches batches) {
    guardEntries(
        Lists.transform(
            batches.batches(), batch -> new BatchGroup.Entry(batch, batches.position())),
        replica.getWriterSnapshot(),
        Map.of(),
        true);
  }

  /** Any other content acts on the replica as of its own position. */
  private static boolean holdsOnlyBatches(LogRecord record) {
    return !record.hasFragment()
        && !record.hasDigestRequest()
        && !record.hasDigestVerdict()
        && !record.getBeginsFill()
        && record.getRootsCount() == 0
        && record.getFilledPartitionsCount() == 0;
  }

  int getFrameCount() {
    return frameCount;
  }

  LogCursor getCursor() {
    return cursor;
  }

  /** Returns whether the next commit can be prepared before this one is written. */
  boolean allowsLookahead() {
    return !record.hasFragment();
  }

  AppliedCommit commit() {
    if (groups.size() > 1) {
      runInParallel(
          group -> {
            group.invalidateQueryCache();
            replica.writeBatch(group.writes);
          });
    } else {
      groups.getFirst().invalidateQueryCache();
    }
    ReplicaSnapshot.Header previous = replica.getWriterSnapshot().header;
    ListMultimap<Long, Batch> acceptedBatches =
        MultimapBuilder.treeKeys().arrayListValues().build();
    Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
    long keyCount = 0;
    int rejectedCount = 0;
    int stateReadCount = 0;
    for (BatchGroup group : groups) {
      group.acceptedEntries.forEach(
          entry -> acceptedBatches.put(entry.position(), entry.message()));
      newBuilds.addAll(group.newBuilds);
      keyCount += group.keyCount;
      rejectedCount += group.rejectedCount;
      malformedCount += group.malformedCount;
      stateReadCount += group.stateReadCount;
      lastRejectionPosition = Math.max(lastRejectionPosition, group.lastRejectionPosition);
    }
    LogIdentity log =
        cursor.position() == 1 && record.getBeginsFill()
            ? new LogIdentity(record.getLogId(), 0)
            : previous.log();
    replica.commitBatch(
        cursorWrites,
        new ReplicaSnapshot.Header(
            log,
            cursor,
            UnfilledPartitions.applyRecord(
                previous.unfilledPartitions(), record, cursor.position(), log.logId()),
            Math.max(previous.lastRejectionPosition(), lastRejectionPosition)));
    return new AppliedCommit(
        record,
        acceptedStates.values(),
        newBuilds,
        acceptedBatches,
        keyCount,
        rejectedCount,
        malformedCount,
        stateReadCount);
  }

  private void checkFormatVersion(byte[] frame) {
    if (!Frames.hasSupportedVersion(frame)) {
      // Skipping it would diverge from the nodes that can read it.
      throw new ReplicaException(
          ReplicaException.Kind.UNSUPPORTED_FORMAT,
          "Frame at position=%d has formatVersion=%d, which this program does not support: upgrade it"
              .formatted(cursor.position() + 1, Frames.getFormatVersion(frame)));
    }
  }

  private List<Batch> decodeBatches(byte[] frame, ReplicaSnapshot snapshot) {
    List<Batch> batches = new ArrayList<>();
    record = LogRecord.getDefaultInstance();
    try {
      record = Frames.decodeFrame(frame);
      batches.addAll(record.getBatchesList());
      if (record.hasFragment()) {
        // Any fragment may drop a transfer.
        lastRejectionPosition = cursor.position();
        ByteString payload =
            FragmentAssembler.addFragment(record.getFragment(), snapshot, cursorWrites);
        batches.addAll(Frames.parseRecord(payload).getBatchesList());
      }
    } catch (FormatException e) {
      malformedCount++;
      lastRejectionPosition = cursor.position();
      LOG.warn("Skipping content at position={}: {}", cursor.position(), e.getMessage());
    }
    return batches;
  }

  private void guardEntries(
      List<BatchGroup.Entry> entries,
      ReplicaSnapshot snapshot,
      Map<DnsName, DomainState> uncommittedStates,
      boolean isPriority) {
    int groupCount = Math.clamp(entries.size() / MIN_BATCHES_PER_GROUP, 1, MAX_GROUP_COUNT);
    for (int index = 0; index < groupCount; index++) {
      ReplicaWrites writes = groupCount == 1 ? cursorWrites : new ReplicaWrites();
      groups.add(new BatchGroup(replica, snapshot, uncommittedStates, isPriority, writes));
    }
    for (BatchGroup.Entry entry : entries) {
      // The domains of one slot must be guarded by one thread.
      groups.get(replica.recentBatches.getSlot(entry.domainHash()) % groupCount).entries.add(entry);
    }
    runInParallel(BatchGroup::guardEntries);
    groups.forEach(group -> group.copyAcceptedStates(acceptedStates));
  }

  /** Runs {@code task} for each group, and returns or throws once all have ended. */
  private void runInParallel(Consumer<BatchGroup> task) {
    Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
    CompletableFuture<?>[] results =
        groups.stream()
            .map(group -> CompletableFuture.runAsync(() -> task.accept(group), steps::add))
            .toArray(CompletableFuture<?>[]::new);
    Runnable worker =
        () -> {
          for (Runnable step; (step = steps.poll()) != null; ) {
            step.run();
          }
        };
    for (int i = 1; i < Math.min(THREAD_COUNT, groups.size()); i++) {
      FrameApplier.WORKERS.execute(worker);
    }
    worker.run();
    FrameApplier.getResult(CompletableFuture.allOf(results));
  }

  @Override
  public void close() {
    cursorWrites.close();
    groups.forEach(group -> group.writes.close());
  }
}
