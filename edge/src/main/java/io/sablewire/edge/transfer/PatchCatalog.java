package io.sablewire.edge.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImagePatch;
import io.sablewire.store.image.ImageReader;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import io.sablewire.store.proto.TransferRpc.PatchRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers which patch leads from one image to another, and keeps recent patches for peers. A node
 * with both images computes it; any other repeats what its upstream has answered. Thread-safe.
 */
final class PatchCatalog {
  static final PatchReply NO_PATCH = PatchReply.getDefaultInstance();
  static final PatchReply PENDING = PatchReply.newBuilder().setIsPending(true).build();

  private static final Logger LOG = LoggerFactory.getLogger(PatchCatalog.class);
  private static final Duration RETENTION = Duration.ofMinutes(3);
  private static final int MAX_ENTRIES = 256;
  private static final int MAX_COMPUTATIONS = 2;

  private final ImageDirectory images;
  private final WorkDirectory workDirectory;
  private final Semaphore computations = new Semaphore(MAX_COMPUTATIONS);
  private final Cache<PatchRequest, PatchReply> replies =
      CacheBuilder.newBuilder().expireAfterWrite(RETENTION).maximumSize(MAX_ENTRIES).build();
  private final Cache<ImageFile, Path> patchPaths =
      CacheBuilder.newBuilder()
          .expireAfterAccess(RETENTION.multipliedBy(2))
          .maximumSize(MAX_ENTRIES)
          .removalListener(
              (RemovalNotification<ImageFile, Path> entry) ->
                  WorkDirectory.deleteFile(Objects.requireNonNull(entry.getValue())))
          .build();

  PatchCatalog(ImageDirectory images, WorkDirectory workDirectory) {
    this.images = images;
    this.workDirectory = workDirectory;
  }

  /** Does not block. {@code isDownloadingTarget} tells whether this node fetches all of it. */
  PatchReply findPatch(PatchRequest request, boolean isDownloadingTarget) {
    ImageFile base = FileIds.decode(request.getBase());
    ImageFile target = FileIds.decode(request.getTarget());
    PatchReply known = replies.getIfPresent(request);
    if (known != null) {
      return known;
    }
    Path basePath = images.findFile(base);
    Path targetPath = images.findFile(target);
    if (basePath == null || isDownloadingTarget) {
      return NO_PATCH;
    }
    if (targetPath != null && computations.tryAcquire()) {
      if (replies.asMap().putIfAbsent(request, PENDING) == null) {
        Thread.ofPlatform()
            .name("image-diff")
            .daemon()
            .start(() -> computePatch(request, basePath, targetPath));
      } else {
        computations.release();
      }
    }
    return PENDING;
  }

  private void computePatch(PatchRequest request, Path basePath, Path targetPath) {
    ThreadPriority.lowerCurrentThread();
    ImageFile targetFile = FileIds.decode(request.getTarget());
    Path path = workDirectory.createTemporaryPath();
    ImageFile patch = null;
    try (ImageReader base = new ImageReader(basePath, FileIds.decode(request.getBase()));
        ImageReader target = new ImageReader(targetPath, targetFile);
        BulkFile output = workDirectory.openFile(path)) {
      patch = ImagePatch.writePatch(base, target, targetFile.sizeBytes(), output.openStream());
    } catch (IOException | UncheckedIOException | DamagedImageException e) {
      LOG.warn("Cannot compute a patch for hash={}: {}", targetFile.hash(), e.toString());
    }
    if (patch == null) {
      WorkDirectory.deleteFile(path);
      recordReply(request, NO_PATCH);
    } else {
      addPatchFile(patch, path);
      recordReply(request, PatchReply.newBuilder().setPatch(FileIds.encode(patch)).build());
    }
    computations.release();
  }

  void recordReply(PatchRequest request, PatchReply reply) {
    replies.put(request, reply);
  }

  @Nullable PatchReply findRecordedReply(PatchRequest request) {
    return replies.getIfPresent(request);
  }

  /** Offers the temporary file at {@code path} for some minutes, and then deletes it. */
  void addPatchFile(ImageFile patch, Path path) {
    patchPaths.put(patch, path);
  }

  @Nullable Path findPatchFile(ImageFile patch) {
    return patchPaths.getIfPresent(patch);
  }

  void deleteExpiredFiles() {
    patchPaths.cleanUp();
  }
}
