package io.sablewire.edge.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.proto.ReplicationRpc.CheckpointManifest;
import io.sablewire.store.proto.ReplicationRpc.CheckpointRequest;
import io.sablewire.store.proto.ReplicationRpc.FileChunk;
import io.sablewire.store.proto.ReplicationRpc.FileRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates checkpoints of the replica and streams their files under one rate limit. Thread-safe. */
public final class CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSource.class);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_TRANSFERS = 128;
  private static final int LAGGING_RATE_DIVISOR = 8;

  /**
   * After an idle time, uploads start at a third of the rate and without a burst, which would
   * saturate the cores and delay frames (journal/joining-nodes.md).
   */
  private static final Duration RAMP_UP_PERIOD = Duration.ofSeconds(5);

  /** Nodes that join within this time share a checkpoint, and so one memtable flush. */
  private static final Duration REUSE_PERIOD = Duration.ofSeconds(5);

  /** A checkpoint pins table files, so it is deleted when nobody has read it for this long. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** An upload is large if it takes longer than this at the full rate. */
  private static final Duration LARGE_UPLOAD_DURATION = Duration.ofSeconds(5);

  /** An upload counts as ended when it has sent no chunk for this long. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final EdgeStore store;
  private final BooleanSupplier isLagging;
  private final RateLimiter bytesLimiter;
  private final Semaphore transfers = new Semaphore(MAX_TRANSFERS);
  private final Executor creator =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("checkpoint").daemon().factory());
  private final Map<String, Long> lastUseNanos = new ConcurrentHashMap<>();
  private final long largeUploadBytes;
  private final Cache<Long, Boolean> largeUploadIds =
      CacheBuilder.newBuilder().expireAfterWrite(UPLOAD_TIMEOUT).maximumSize(MAX_TRANSFERS).build();
  // Confined to creator.
  private long lastUploadId;
  private @Nullable CheckpointManifest newest;
  private long newestNanos;

  /** Uploads slow down while {@code isLagging}, because they compete with frames. */
  public CheckpointSource(
      Path directory, EdgeStore store, long bytesPerSecond, BooleanSupplier isLagging) {
    this.isLagging = isLagging;
    this.directory = directory;
    this.store = store;
    bytesLimiter = RateLimiter.create((double) bytesPerSecond, RAMP_UP_PERIOD);
    largeUploadBytes = bytesPerSecond * LARGE_UPLOAD_DURATION.toSeconds();
    Directories.deleteDirectory(directory);
  }

  /** Returns the number of large uploads in progress. */
  int countUploads() {
    largeUploadIds.cleanUp();
    return (int) largeUploadIds.size();
  }

  CompletableFuture<CheckpointManifest> openCheckpoint(CheckpointRequest request) {
    return CompletableFuture.supplyAsync(() -> admitUpload(request), creator);
  }

  /**
   * A caller passes the count that it has probed. So it is refused only if another has been
   * admitted since, and none starves when all sources are busy.
   */
  private CheckpointManifest admitUpload(CheckpointRequest request) {
    int uploadCount = countUploads();
    if (request.hasMaxUploadCount() && uploadCount > request.getMaxUploadCount()) {
      throw Status.ABORTED
          .withDescription(
              "uploadCount=%d exceeds maxUploadCount=%d"
                  .formatted(uploadCount, request.getMaxUploadCount()))
          .asRuntimeException();
    }
    CheckpointManifest manifest = getOrCreateCheckpoint(request);
    lastUploadId++;
    if (computeSizeBytes(manifest) > largeUploadBytes) {
      largeUploadIds.put(lastUploadId, true);
    }
    return manifest.toBuilder().setUploadId(lastUploadId).build();
  }

  static long computeSizeBytes(CheckpointManifest manifest) {
    return manifest.getFilesList().stream().mapToLong(CheckpointManifest.File::getSizeBytes).sum();
  }

  private CheckpointManifest getOrCreateCheckpoint(CheckpointRequest request) {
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
      if (newest != null
          && newest.getLogId() == logId
          && newest.getPosition() >= minPosition
          && System.nanoTime() - newestNanos < REUSE_PERIOD.toNanos()) {
        return newest;
      }
      String id = UUID.randomUUID().toString();
      Path checkpoint = Files.createDirectories(directory).resolve(id);
      CheckpointManifest.Builder manifest =
          CheckpointManifest.newBuilder()
              .setCheckpointId(id)
              .setLogId(logId)
              .setPosition(position)
              .setSourceId(snapshot.createCheckpoint(checkpoint));
      newestNanos = System.nanoTime();
      lastUseNanos.put(id, newestNanos);
      for (Path file : MoreFiles.listFiles(checkpoint)) {
        manifest
            .addFilesBuilder()
            .setName(file.getFileName().toString())
            .setSizeBytes(Files.size(file));
      }
      newest = manifest.build();
      return newest;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void startTransfer(FileRequest request, ServerStream<FileChunk> stream) {
    if (!lastUseNanos.containsKey(request.getCheckpointId())
        || !CheckpointInstaller.isValidFileName(request.getName())
        || request.getOffset() < 0) {
      stream.closeStream(Status.NOT_FOUND.withDescription("No such checkpoint, file or offset"));
    } else if (!transfers.tryAcquire()) {
      stream.closeStream(
          Status.UNAVAILABLE.withDescription("maxTransfers=" + MAX_TRANSFERS + " reached"));
    } else {
      Thread.ofPlatform()
          .name("checkpoint-transfer")
          .daemon()
          .start(() -> sendFile(request, stream));
    }
  }

  private void sendFile(FileRequest request, ServerStream<FileChunk> stream) {
    ThreadPriority.lowerCurrentThread();
    String id = request.getCheckpointId();
    try (InputStream input =
        Files.newInputStream(directory.resolve(id).resolve(request.getName()))) {
      input.skipNBytes(request.getOffset());
      byte[] buffer = new byte[CHUNK_BYTES];
      int length;
      while ((length = input.readNBytes(buffer, 0, buffer.length)) > 0) {
        bytesLimiter.acquire(isLagging.getAsBoolean() ? LAGGING_RATE_DIVISOR * length : length);
        lastUseNanos.replace(id, System.nanoTime());
        largeUploadIds.asMap().replace(request.getUploadId(), true);
        ByteString data = ByteString.copyFrom(buffer, 0, length);
        if (!stream.sendMessage(
            FileChunk.newBuilder().setData(data).setChecksum(computeChecksum(data)).build())) {
          break;
        }
      }
      stream.closeStream(Status.OK);
    } catch (IOException | InterruptedException e) {
      stream.closeStream(Status.UNAVAILABLE.withDescription(e.toString()));
    } finally {
      transfers.release();
    }
  }

  static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  /** Deletes idle checkpoints, until interrupted. */
  public void runExpiry() throws InterruptedException {
    while (true) {
      Thread.sleep(REUSE_PERIOD);
      lastUseNanos.forEach(
          (id, useNanos) -> {
            if (System.nanoTime() - useNanos > IDLE_TIMEOUT.toNanos()) {
              deleteCheckpoint(id);
            }
          });
    }
  }

  private void deleteCheckpoint(String id) {
    try {
      Directories.deleteDirectory(directory.resolve(id));
      lastUseNanos.remove(id);
    } catch (ReplicaException e) {
      LOG.warn("{}", e.getMessage());
    }
  }
}
