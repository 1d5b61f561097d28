package io.sablewire.edge.transfer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates checkpoints of the replica, and tells the nodes that download one about each other. They
 * exchange its chunks, so this node sends about one copy however many join. Thread-safe.
 */
final class CheckpointSource implements SharedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSource.class);
  private static final int MAX_LISTED_PEERS = 24;
  private static final int MAX_KNOWN_PEERS = 4096;

  /** A node counts as downloading for this long after its last request. */
  static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

  /** A node that joins later gets a new checkpoint, so that the frames after it are retained. */
  private static final Duration MAX_SHARED_AGE = Duration.ofMinutes(5);

  /** A checkpoint pins table files, so it is deleted when nobody has used it for this long. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final EdgeStore store;
  private final Executor creator =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("checkpoint").daemon().factory());
  private final ExecutorService hashExecutor =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 2),
          task ->
              Thread.ofPlatform()
                  .name("checkpoint-hash")
                  .daemon()
                  .unstarted(
                      () -> {
                        ThreadPriority.lowerCurrentThread();
                        task.run();
                      }));
  private final Map<String, Checkpoint> checkpoints = new ConcurrentHashMap<>();
  private final AtomicLong hashedChunkCount = new AtomicLong();

  CheckpointSource(Path directory, EdgeStore store) {
    this.directory = directory;
    this.store = store;
    Directories.deleteDirectory(directory);
  }

  CompletableFuture<CheckpointReply> openCheckpoint(CheckpointRequest request) {
    if (request.getCheckpointId().isEmpty()) {
      return CompletableFuture.supplyAsync(
          () -> getOrCreateCheckpoint(request).createReply(request), creator);
    }
    Checkpoint checkpoint = checkpoints.get(request.getCheckpointId());
    if (checkpoint == null) {
      throw Status.NOT_FOUND.withDescription("The checkpoint has expired").asRuntimeException();
    }
    return CompletableFuture.completedFuture(checkpoint.createReply(request));
  }

  private Checkpoint getOrCreateCheckpoint(CheckpointRequest request) {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      long position = snapshot.getCursor().position();
      long logId = snapshot.getLogId();
      checkState(
          logId >= request.getLogId(),
          "logId=%s is below the caller's logId=%s",
          logId,
          request.getLogId());
      long minPosition = logId == request.getLogId() ? request.getMinPosition() : 0;
      checkState(
          position >= minPosition, "position=%s is below minPosition=%s", position, minPosition);
      for (Checkpoint checkpoint : checkpoints.values()) {
        if (checkpoint.canBeShared(snapshot.getInstanceId(), logId, minPosition)) {
          return checkpoint;
        }
      }
      String id = UUID.randomUUID().toString();
      Path path = Files.createDirectories(directory).resolve(id);
      String sourceId = snapshot.createCheckpoint(path);
      CheckpointFiles files = CheckpointFiles.listDirectory(path);
      CheckpointReply description =
          CheckpointReply.newBuilder()
              .setCheckpointId(id)
              .setSourceId(sourceId)
              .setPosition(position)
              .addAllFiles(files.listFiles())
              .build();
      FutureTask<ImageFile> hashing =
          new FutureTask<>(() -> files.writeManifest(hashExecutor, hashedChunkCount));
      Thread.startVirtualThread(hashing);
      Checkpoint checkpoint = new Checkpoint(description, logId, files, hashing);
      checkpoints.put(id, checkpoint);
      return checkpoint;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps serving a downloaded checkpoint, so that slower nodes do not lose their near peers. */
  void addDownload(ImageFile file, CheckpointFiles files) {
    String id = UUID.randomUUID().toString();
    try {
      CheckpointFiles copy = files.copyFiles(directory.resolve(id));
      files.copyManifest(directory.resolve(id));
      Checkpoint checkpoint =
          new Checkpoint(
              CheckpointReply.getDefaultInstance(),
              0,
              copy,
              CompletableFuture.completedFuture(file));
      checkpoint.takesNewPeers = false;
      checkpoints.put(id, checkpoint);
    } catch (IOException e) {
      LOG.warn("Cannot keep the downloaded checkpoint for peers: {}", e.toString());
      deleteCheckpoint(id);
    }
  }

  @Override
  public @Nullable SliceReader tryOpenFile(ImageFile file) {
    return checkpoints.values().stream()
        .filter(checkpoint -> checkpoint.hasId(file))
        .map(checkpoint -> checkpoint.files)
        .findAny()
        .orElse(null);
  }

  /** A new checkpoint is hashed again, and its receiver finds damage by the blocks' checksums. */
  @Override
  public void requestScrub(ImageFile file) {
    checkpoints.values().stream()
        .filter(checkpoint -> checkpoint.hasId(file))
        .forEach(checkpoint -> checkpoint.takesNewPeers = false);
  }

  void deleteIdleCheckpoints() {
    checkpoints.forEach(
        (id, checkpoint) -> {
          if (checkpoint.files.isIdleFor(IDLE_TIMEOUT)) {
            deleteCheckpoint(id);
          }
        });
  }

  private void deleteCheckpoint(String id) {
    try {
      Directories.deleteDirectory(directory.resolve(id));
      checkpoints.remove(id);
    } catch (ReplicaException e) {
      LOG.warn("{}", e.getMessage());
    }
  }

  private final class Checkpoint {
    final CheckpointFiles files;
    volatile boolean takesNewPeers = true;

    private final CheckpointReply description;
    private final long logId;
    private final Future<ImageFile> hashing;
    private final Stopwatch age = Stopwatch.createStarted();
    private final Map<String, Integer> peerDelayMicros =
        CacheBuilder.newBuilder()
            .expireAfterWrite(PEER_TIMEOUT)
            .maximumSize(MAX_KNOWN_PEERS)
            .<String, Integer>build()
            .asMap();

    Checkpoint(
        CheckpointReply description, long logId, CheckpointFiles files, Future<ImageFile> hashing) {
      this.description = description;
      this.logId = logId;
      this.files = files;
      this.hashing = hashing;
    }

    boolean hasId(ImageFile file) {
      return hashing.state() == Future.State.SUCCESS && hashing.resultNow().equals(file);
    }

    /** A replica with another {@code instanceId} may have been discarded as corrupt. */
    boolean canBeShared(String instanceId, long requiredLogId, long minPosition) {
      return description.getSourceId().equals(instanceId)
          && logId == requiredLogId
          && description.getPosition() >= minPosition
          && takesNewPeers
          && hashing.state() != Future.State.FAILED
          && !files.isIdleFor(PEER_TIMEOUT)
          && age.elapsed().compareTo(MAX_SHARED_AGE) < 0;
    }

    CheckpointReply createReply(CheckpointRequest request) {
      if (hashing.state() == Future.State.FAILED) {
        throw new IllegalStateException("Cannot hash the checkpoint", hashing.exceptionNow());
      }
      files.recordUse();
      peerDelayMicros.put(request.getAddress(), request.getLinkDelayMicros());
      CheckpointReply.Builder reply =
          description.toBuilder()
              .setHashedChunkCount(hashedChunkCount.get())
              .addAllPeerAddresses(
                  Topology.selectSimilarPeers(
                      peerDelayMicros,
                      request.getLinkDelayMicros(),
                      MAX_LISTED_PEERS,
                      ThreadLocalRandom.current()));
      if (hashing.state() == Future.State.SUCCESS) {
        reply.setId(FileIds.encode(hashing.resultNow()));
      }
      return reply.build();
    }
  }
}
