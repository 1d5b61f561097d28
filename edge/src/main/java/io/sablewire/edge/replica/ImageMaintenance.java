package io.sablewire.edge.replica;

import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.image.ImageReader;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends expired pins, deletes unused images, and verifies the others. */
public final class ImageMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(ImageMaintenance.class);

  /** Each round that deletes a file flushes the replica, which adds to the work of compaction. */
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  private static final Duration SCRUB_POLL_INTERVAL = Duration.ofSeconds(1);
  static final Duration SCRUB_PERIOD = Duration.ofHours(6);
  private static final int SCRUB_BYTES_PER_SECOND = 32 << 20;

  private final EdgeStore store;
  private final ImageDirectory images;
  private final BooleanSupplier isLagging;
  private final RateLimiter scrubLimiter = RateLimiter.create(SCRUB_BYTES_PER_SECOND);
  // Used by the scrubbing thread alone.
  private final Map<ImageFile, Long> scrubDueNanos = new HashMap<>();

  public ImageMaintenance(EdgeStore store, BooleanSupplier isLagging) {
    this.store = store;
    this.isLagging = isLagging;
    images = store.getImages();
  }

  /** Runs until interrupted. */
  public void runCleanup() throws InterruptedException {
    while (true) {
      Thread.sleep(CLEANUP_INTERVAL);
      cleanUp(System.nanoTime());
    }
  }

  void cleanUp(long nowNanos) {
    store.expirePins(nowNanos);
    // A node that is not current may yet get a pointer to any of its files.
    if (isLagging.getAsBoolean() || !store.isFilled() || store.answersFromPreviousLog()) {
      return;
    }
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      // After the flush, no crash can bring back a pointer to a marked file.
      if (images.markUnusedFiles(nowNanos) && snapshot.tryFlushReplica()) {
        images.deleteUnusedFiles();
      }
    } catch (NotServingException e) {
      LOG.debug("Keeping all images: {}", e.getMessage());
    }
  }

  /** Runs until interrupted. */
  public void runScrub() throws InterruptedException {
    ThreadPriority.lowerCurrentThread();
    while (true) {
      Thread.sleep(SCRUB_POLL_INTERVAL);
      scrubFiles(System.nanoTime());
    }
  }

  /** Verifies the suspect files, and those that are due. */
  void scrubFiles(long nowNanos) {
    Map<ImageFile, ImageReader> readers = images.copyReaders();
    scrubDueNanos.keySet().retainAll(readers.keySet());
    for (ImageFile file : readers.keySet()) {
      // A random start spreads the reads of all nodes, and of a node's files, over the period.
      long dueNanos =
          scrubDueNanos.computeIfAbsent(
              file, _ -> nowNanos + ThreadLocalRandom.current().nextLong(SCRUB_PERIOD.toNanos()));
      // A download needs the disk, but defers a scrub by at most one period.
      if (nowNanos - dueNanos > (images.isDownloading() ? SCRUB_PERIOD.toNanos() : 0)) {
        scrubDueNanos.put(file, nowNanos + SCRUB_PERIOD.toNanos());
        images.suspectFiles.add(file);
      }
    }
    for (ImageFile file : List.copyOf(images.suspectFiles)) {
      ImageReader reader = readers.get(file);
      if (reader != null) {
        scrubFile(file, reader);
      }
      images.suspectFiles.remove(file);
    }
  }

  private void scrubFile(ImageFile file, ImageReader reader) {
    try {
      ImageManifest.verifyFile(images.getPath(file), file, scrubLimiter::acquire);
    } catch (ClosedByInterruptException e) {
      LOG.debug("The scrub of hash={} was interrupted", file.hash());
    } catch (IOException | DamagedImageException e) {
      images.dropDamagedFile(file, reader, e);
    }
  }
}
