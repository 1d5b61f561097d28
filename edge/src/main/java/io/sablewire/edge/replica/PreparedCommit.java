package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.edge.replica.Verdict.Outcome;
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
  private final List<GuardedFrame> guardedFrames = new ArrayList<>();
  private final List<BatchGroup> groups = new ArrayList<>();
  private final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  private LogCursor cursor;
  private LogRecord record = LogRecord.getDefaultInstance();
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
      ReplicaSnapshot snapshot, @Nullable PreparedCommit previous, List<GuardedFrame> frames) {
    checkFormatVersion(frames.getFirst().bytes());
    long firstPosition = cursor.position() + 1;
    boolean usesVerdicts = findVerdict(frames.getFirst()) != null;
    List<List<BatchGroup.Entry>> entriesByFrame = new ArrayList<>();
    int byteLimit = computeByteLimit(frames);
    long byteCount = 0;
    long decodedBytes = 0;
    for (GuardedFrame frame : frames) {
      byteCount += frame.bytes().length;
      decodedBytes += Frames.getPayloadBytes(frame.bytes());
      Verdict verdict = findVerdict(frame);
      if (!entriesByFrame.isEmpty()
          && (byteCount > byteLimit
              || decodedBytes > MAX_DECODED_BYTES
              || usesVerdicts != (verdict != null)
              || !holdsOnlyBatches(record)
              || !Frames.hasSupportedVersion(frame.bytes()))) {
        break;
      }
      cursor = cursor.advance(frame.bytes());
      List<BatchGroup.Entry> entries = new ArrayList<>();
      for (Batch batch : decodeBatches(frame.bytes(), snapshot)) {
        Outcome outcome = verdict == null ? null : verdict.getOutcome(entries.size());
        entries.add(new BatchGroup.Entry(batch, cursor.position(), outcome));
      }
      entriesByFrame.add(entries);
    }
    if (usesVerdicts) {
      replica.recentBatches.forgetBatches(cursor.position());
    } else {
      replica.recentBatches.ensureCurrent();
    }
    guardEntries(entriesByFrame, snapshot, previous == null ? Map.of() : previous.acceptedStates);
    for (int index = 0; index < entriesByFrame.size(); index++) {
      guardedFrames.add(
          addVerdict(frames.get(index), firstPosition + index, entriesByFrame.get(index)));
    }
  }

  private static int computeByteLimit(List<GuardedFrame> frames) {
    long queuedBytes = 0;
    for (GuardedFrame frame : frames) {
      queuedBytes += frame.bytes().length;
    }
    return Math.clamp(queuedBytes / COMMITS_PER_QUEUE, MIN_BYTE_LIMIT, MAX_BYTE_LIMIT);
  }

  /**
   * Returns the verdict of the frame after the cursor, if it may be used. After a failed commit,
   * readers have seen later batches of some domains, and only the guard skips those domains.
   */
  private @Nullable Verdict findVerdict(GuardedFrame frame) {
    return cursor.position() < replica.failedPosition ? null : frame.verdict();
  }

  private static GuardedFrame addVerdict(
      GuardedFrame frame, long position, List<BatchGroup.Entry> entries) {
    if (frame.verdict() != null) {
      return frame;
    }
    List<Outcome> outcomes = Lists.transform(entries, entry -> requireNonNull(entry.outcome));
    return outcomes.contains(Outcome.UNKNOWN)
        ? frame
        : new GuardedFrame(frame.bytes(), Verdict.create(position, frame.bytes(), outcomes));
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

  /** Returns the prepared frames, with the verdicts that they had or that the guard has found. */
  List<GuardedFrame> getFrames() {
    return guardedFrames;
  }

  LogCursor getCursor() {
    return cursor;
  }

  /** Returns whether the next commit can be prepared before this one is written. */
  boolean allowsLookahead() {
    return !record.hasFragment();
  }

  /** Writes the batches, unless they are few enough to be written with the cursor. */
  void writeGroups() {
    if (groups.size() > 1) {
      replica.beginSplitCommit(cursor.position());
      runInParallel(
          group -> {
            group.invalidateQueryCache();
            replica.writeBatch(group.writes);
          });
    } else {
      groups.getFirst().invalidateQueryCache();
    }
  }

  AppliedCommit commit() {
    writeGroups();
    ReplicaSnapshot.Header previous = replica.getWriterSnapshot().header;
    Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
    long keyCount = 0;
    int acceptedCount = 0;
    int rejectedCount = 0;
    int stateReadCount = 0;
    for (BatchGroup group : groups) {
      acceptedCount += group.acceptedCount;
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
        keyCount,
        acceptedCount,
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
      List<List<BatchGroup.Entry>> entriesByFrame,
      ReplicaSnapshot snapshot,
      Map<DnsName, DomainState> uncommittedStates) {
    int entryCount = 0;
    for (List<BatchGroup.Entry> entries : entriesByFrame) {
      entryCount += entries.size();
    }
    int groupCount = Math.clamp(entryCount / MIN_BATCHES_PER_GROUP, 1, MAX_GROUP_COUNT);
    for (int index = 0; index < groupCount; index++) {
      ReplicaWrites writes = groupCount == 1 ? cursorWrites : new ReplicaWrites();
      groups.add(new BatchGroup(replica, snapshot, uncommittedStates, writes));
    }
    for (List<BatchGroup.Entry> entries : entriesByFrame) {
      for (BatchGroup.Entry entry : entries) {
        // The domains of one slot must be guarded by one thread.
        groups.get(replica.recentBatches.getSlot(entry.domainHash) % groupCount).entries.add(entry);
      }
    }
    runInParallel(BatchGroup::guardEntries);
    groups.forEach(group -> group.copyAcceptedStates(acceptedStates));
  }

  /** Runs {@code task} for each group, and returns or throws once all have ended. */
  private void runInParallel(Consumer<BatchGroup> task) {
    if (groups.size() == 1) {
      task.accept(groups.getFirst());
      return;
    }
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
