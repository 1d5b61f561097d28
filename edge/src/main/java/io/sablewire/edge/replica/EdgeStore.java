package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.DnsStore;
import io.sablewire.store.ThresholdWaiters;
import io.sablewire.store.proto.LogFormat.State;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's current replica, and whether it may be read. The replication thread alone opens,
 * replaces and writes it; the read methods are thread-safe.
 *
 * <p>The node's data directory has these entries, besides its lock and the operator's files:
 *
 * <pre>
 * replica/           RocksDB; see ReplicaKeys
 * replica-previous/  the replica of a lost log, while it answers queries
 * images/            image files, named by their hash in hex
 * image-downloads/   partial images, uploads in progress and recent patches
 * frames/            RocksDB; see FrameCache
 * checkpoints/       hard links to the files that peers are downloading
 * download/          a checkpoint in progress
 * log/               on a root with --edge-log roots, its copy of the edge log
 * alias-targets      the last good answers of ALIAS targets, as gzipped SavedTarget messages
 * sites              on a root, a Report message with the sites that it has seen
 * peers              the relays that the node has met most recently
 * last-current       see DataAge
 * </pre>
 */
public final class EdgeStore implements DnsStore, AutoCloseable {
  private static final int PROBE_BYTES = 8 << 20;

  /** RocksDB compacts at 4 files, slows the writes at 20 and stops them at 36. */
  private static final int MAX_LEVEL_ZERO_FILE_COUNT = 12;

  private final Path directory;
  private final RocksSettings settings;
  private final ThresholdWaiters positionWaiters = new ThresholdWaiters();
  private final Map<DnsName, ThresholdWaiters> versionWaiters = new ConcurrentHashMap<>();
  private final ImageDirectory images;
  private final PreviousReplica previous;
  // Since when the current replica could replace the previous one, but for its images.
  private @Nullable Stopwatch imageWait;
  private Runnable logChangeListener = () -> {};
  private volatile @Nullable Replica replica;
  // Either null or replica. It is set once that replica is proven not to be old.
  private volatile @Nullable Replica servingReplica;

  public EdgeStore(Path directory, RocksSettings settings) {
    this.directory = directory;
    this.settings = settings;
    images = new ImageDirectory(directory.resolveSibling("images"), this::updateImageStatus);
    previous =
        new PreviousReplica(
            directory.resolveSibling(directory.getFileName() + "-previous"), settings, images);
  }

  /** {@code listener} runs before the replica is replaced by one of another log. */
  public void setLogChangeListener(Runnable listener) {
    logChangeListener = listener;
  }

  /** Opens the replica if it is closed, and throws if a reader found it corrupt. */
  public void ensureOpen() {
    if (replica == null) {
      replica = new Replica(directory, settings, images);
      // A file may have arrived during the opening.
      updateImageStatus();
    }
    ReplicaException corruption = replica.getCorruption();
    if (corruption != null) {
      throw corruption;
    }
  }

  /** Like the other overload, for intact frames without verdicts. */
  public void applyFrames(List<byte[]> frames, Consumer<AppliedCommit> listener) {
    applyFrames(GuardedFrame.listWithoutVerdicts(frames), FrameSink.DISCARD, listener);
  }

  /** Applies {@code frames}, and calls {@code listener} as soon as each commit is visible. */
  public void applyFrames(
      List<GuardedFrame> frames, FrameSink sink, Consumer<AppliedCommit> listener) {
    Replica open = getOpenReplica();
    long endPosition = open.getCursor().position() + frames.size();
    try {
      FrameApplier.applyFrames(
          open,
          frames,
          sink,
          applied -> {
            releaseWaiters(applied);
            listener.accept(applied);
          });
    } catch (RuntimeException e) {
      // Any batch up to endPosition may be written or only prepared.
      open.failedPosition = Math.max(open.failedPosition, endPosition);
      open.recentBatches.forgetBatches(endPosition);
      // The guard must see the domains that were written, or it would write their earlier batches
      // again.
      open.refreshSnapshot();
      throw e;
    }
  }

  Replica getOpenReplica() {
    return requireNonNull(replica);
  }

  /** Returns whether the replica may hold batches of positions after its cursor. */
  public boolean isAheadOfCursor() {
    Replica current = replica;
    return current != null && current.failedPosition > current.getCursor().position();
  }

  private void releaseWaiters(AppliedCommit applied) {
    positionWaiters.releaseWaiters(getCursor().position());
    for (DomainState state : applied.states()) {
      ThresholdWaiters waiters = versionWaiters.get(state.domain());
      if (waiters != null) {
        waiters.releaseWaiters(state.version().number());
      }
    }
  }

  /** Returns whether a file of {@link #PROBE_BYTES} can be written beside the replica. */
  public boolean isDiskWritable() {
    Path file = directory.resolveSibling(directory.getFileName() + "-probe");
    try {
      Files.write(
          file,
          new byte[PROBE_BYTES],
          StandardOpenOption.CREATE,
          StandardOpenOption.DELETE_ON_CLOSE);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public ImageDirectory getImages() {
    return images;
  }

  /**
   * Returns what the current replica lacks, whether or not it serves. The result is at least as new
   * as any cursor that the caller has read before.
   */
  public ImageStatus getImageStatus() {
    Replica current = replica;
    return current == null ? ImageStatus.COMPLETE : current.imageTracker.getStatus();
  }

  private void updateImageStatus() {
    Replica current = replica;
    if (current != null) {
      current.imageTracker.updateStatus();
    }
  }

  void expirePins(long nowNanos) {
    Replica current = replica;
    if (current != null) {
      current.imageTracker.expirePins(nowNanos);
    }
  }

  public void startServing() {
    getOpenReplica().imageTracker.allowPins();
    servingReplica = replica;
  }

  /**
   * Replaces the replica by the empty, unfilled one of the log {@code logId}, at {@code cursor}.
   */
  public void restartLog(long logId, LogCursor cursor) {
    retireReplica();
    ensureOpen();
    getOpenReplica().beginLog(logId, cursor);
  }

  /** Removes the replica of a previous log. If it answers queries, it continues to. */
  private void retireReplica() {
    logChangeListener.run();
    if (isReady() && isFilled()) {
      long sequenceNumber = getOpenReplica().getWriterSnapshot().getSequenceNumber();
      closeReplica();
      previous.adoptReplica(directory, sequenceNumber);
    }
    discardReplica();
  }

  /**
   * Moves queries from the previous log's replica to the current one, once that can answer for all
   * domains. It waits for images as long as a pin does.
   */
  public void releasePreviousReplica() {
    if (!isReady() || !isFilled()) {
      imageWait = null;
      return;
    }
    imageWait = imageWait == null ? Stopwatch.createStarted() : imageWait;
    if (!previous.isAnswering()
        || !getImageStatus().incompleteDomains().containsValue(ImageStatus.NO_PIN)
        || imageWait.elapsed().compareTo(ImageTracker.PIN_TIMEOUT) > 0) {
      previous.discardReplica();
    }
  }

  public boolean answersFromPreviousLog() {
    return previous.isAnswering();
  }

  /** Stops serving and deletes the replica. */
  public void discardReplica() {
    closeReplica();
    Directories.deleteDirectory(directory);
  }

  /**
   * Verifies the checkpoint in {@code source}, and moves it over the replica unless it is older.
   */
  public void installCheckpoint(Path source) {
    boolean isLaterLog;
    try (Replica checkpoint = new Replica(source, settings, images)) {
      checkpoint.verifyChecksums();
      isLaterLog = checkpoint.getLogId() > getLogId();
      if (checkpoint.getLogId() < getLogId()
          || (!isLaterLog && checkpoint.getCursor().position() < getCursor().position())) {
        throw new ReplicaException(
            ReplicaException.Kind.OTHER,
            "Checkpoint logId=%d position=%d is below the replica's logId=%d position=%d"
                .formatted(
                    checkpoint.getLogId(),
                    checkpoint.getCursor().position(),
                    getLogId(),
                    getCursor().position()));
      }
    }
    if (isLaterLog) {
      retireReplica();
    } else {
      discardReplica();
    }
    try {
      Files.move(source, directory);
    } catch (IOException e) {
      throw new ReplicaException("move the checkpoint to directory=" + directory, e);
    }
  }

  public LogCursor getCursor() {
    Replica current = replica;
    return current == null ? LogCursor.START : current.getCursor();
  }

  /** Returns whether the store is not filled yet, and its log has had no restart frame. */
  public boolean isFillingFirstLog() {
    Replica current = replica;
    return current != null && !current.isFilled() && current.getInitialSequence() == 0;
  }

  /** Returns the cursor together with its log; all 0 while the replica is closed or empty. */
  public AppliedPosition getAppliedPosition() {
    Replica current = replica;
    return current == null ? AppliedPosition.getDefaultInstance() : current.getAppliedPosition();
  }

  /**
   * Returns the id of the log that the cursor refers to; 0 while the replica is closed or empty.
   */
  public long getLogId() {
    Replica current = replica;
    return current == null ? 0 : current.getLogId();
  }

  @Override
  public boolean canAnswer() {
    return previous.isAnswering() || DnsStore.super.canAnswer();
  }

  @Override
  public boolean isFilled() {
    Replica current = replica;
    return current != null && current.isFilled();
  }

  @Override
  public boolean isReady() {
    Replica current = servingReplica;
    return current != null && current.getCorruption() == null;
  }

  @Override
  public DnsSnapshot openQuerySnapshot() {
    ReplicaSnapshot snapshot = openAnsweringSnapshot();
    return snapshot.queryCache.createView(snapshot, false);
  }

  @Override
  public DnsSnapshot openBoundedSnapshot() {
    ReplicaSnapshot snapshot = openAnsweringSnapshot();
    return snapshot.queryCache.createView(snapshot, true);
  }

  /**
   * Like {@link #openSnapshot}, for the replica that answers queries.
   *
   * @throws NotServingException unless {@link #canAnswer}
   */
  public ReplicaSnapshot openAnsweringSnapshot() {
    ReplicaSnapshot snapshot = previous.tryOpenSnapshot();
    if (snapshot == null) {
      snapshot = openSnapshot();
    }
    if (!snapshot.header.unfilledPartitions().isEmpty()) {
      snapshot.close();
      throw new NotServingException();
    }
    return snapshot;
  }

  /**
   * Returns the newest snapshot, which the caller closes. Its reads bypass the query cache.
   *
   * @throws NotServingException unless {@link #isReady}
   */
  public ReplicaSnapshot openSnapshot() {
    Replica current = servingReplica;
    ReplicaSnapshot snapshot =
        current == null || current.getCorruption() != null ? null : current.tryOpenSnapshot();
    if (snapshot == null) {
      throw new NotServingException();
    }
    return snapshot;
  }

  /** Completes, on the replication thread, once {@code position} is applied or after a timeout. */
  public CompletableFuture<Boolean> awaitPosition(long position, Duration timeout) {
    CompletableFuture<Boolean> waiter = positionWaiters.addWaiter(position, timeout);
    positionWaiters.releaseWaiters(getCursor().position());
    return waiter;
  }

  /** Like {@link #awaitPosition}, for a domain's version. */
  public CompletableFuture<Boolean> awaitVersion(DnsName domain, long version, Duration timeout) {
    return awaitVersion(domain, version, -1, timeout);
  }

  /** Also waits for the next batch, if the domain's last one has {@code knownPosition}. */
  public CompletableFuture<Boolean> awaitVersion(
      DnsName domain, long version, long knownPosition, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    ThresholdWaiters waiters =
        versionWaiters.compute(
            domain,
            (_, existing) -> {
              ThresholdWaiters updated = existing == null ? new ThresholdWaiters() : existing;
              var _ = updated.addWaiter(version, timeout).thenAccept(result::complete);
              return updated;
            });
    CompletableFuture<Boolean> cleanedResult =
        result.whenComplete(
            (_, _) ->
                versionWaiters.computeIfPresent(
                    domain, (_, existing) -> existing.isEmpty() ? null : existing));
    try (ReplicaSnapshot snapshot = openSnapshot()) {
      State state = snapshot.readState(domain);
      // Other waiters may be released too, and then ask again.
      if (state.getPosition() != knownPosition) {
        waiters.releaseWaiters(state.getVersion());
      }
    }
    return cleanedResult;
  }

  /** Returns RocksDB's estimate of pending compaction; 0 while the replica cannot be read. */
  public long estimateCompactionDebtBytes() {
    return readProperty("rocksdb.estimate-pending-compaction-bytes");
  }

  /** Returns whether RocksDB is about to slow or stop the writes for compaction. */
  boolean isCompactionBehind() {
    return readProperty("rocksdb.num-files-at-level0") >= MAX_LEVEL_ZERO_FILE_COUNT;
  }

  private long readProperty(String name) {
    try (ReplicaSnapshot snapshot = openSnapshot()) {
      return snapshot.readProperty(name);
    } catch (NotServingException | ReplicaException e) {
      return 0;
    }
  }

  @Override
  public void close() {
    closeReplica();
    previous.discardReplica();
  }

  /** Stops serving and closes the replica. {@link #ensureOpen} opens it again. */
  public void closeReplica() {
    Replica current = replica;
    servingReplica = null;
    replica = null;
    if (current != null) {
      current.close();
    }
  }
}
