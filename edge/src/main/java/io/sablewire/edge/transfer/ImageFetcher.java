package io.sablewire.edge.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.image.DamagedImageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the images that the replica names and the node lacks, each on a thread of its own. */
final class ImageFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(ImageFetcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(1);

  /** Live and staged images each have this many, so that lost ones do not delay replacements. */
  private static final int MAX_DOWNLOADS = 8;

  private record Task(Thread thread, boolean isLive) {}

  private static final class Retry {
    final Backoff backoff = new Backoff(Duration.ofMillis(500), Duration.ofSeconds(10));
    int attemptCount;
    long dueNanos = System.nanoTime();
  }

  private final ImageDemand demand;
  private final ImageDirectory images;
  private final FileExchange exchange;
  private final PatchFetcher patches;
  private final Map<ImageFile, Task> tasks = new HashMap<>();
  private final Map<ImageFile, Retry> retries = new HashMap<>();
  // The tasks read only this field.
  private volatile Set<ImageFile> neededFiles = Set.of();

  ImageFetcher(
      ImageDemand demand, ImageDirectory images, FileExchange exchange, PatchCatalog catalog) {
    this.demand = demand;
    this.images = images;
    this.exchange = exchange;
    patches = new PatchFetcher(images, catalog, exchange);
  }

  /** Starts and retries downloads until interrupted, and then stops them. */
  void runDownloads() throws InterruptedException {
    Stopwatch sinceCleanup = Stopwatch.createStarted();
    try {
      while (true) {
        // Read first: the demand of a replica that is closed or behind lacks files.
        boolean wasCurrent = demand.isCurrent();
        List<ImagePointer> missing = demand.listMissingImages();
        neededFiles = missing.stream().map(ImagePointer::file).collect(Collectors.toSet());
        removeEndedTasks();
        startTasks(missing);
        if (sinceCleanup.elapsed().compareTo(CLEANUP_INTERVAL) > 0) {
          sinceCleanup.reset().start();
          exchange.channels().closeIdleChannels();
          patches.catalog().deleteExpiredFiles();
          if (wasCurrent && demand.isCurrent()) {
            exchange.workDirectory().retainDownloads(Sets.union(neededFiles, tasks.keySet()));
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      tasks.values().forEach(task -> task.thread().interrupt());
      tasks.values().forEach(task -> Uninterruptibles.joinUninterruptibly(task.thread()));
      exchange.channels().close();
    }
  }

  private void removeEndedTasks() {
    for (ImageFile file : List.copyOf(tasks.keySet())) {
      if (tasks.computeIfPresent(file, (_, task) -> task.thread().isAlive() ? task : null)
          == null) {
        Retry retry = getRetry(file);
        retry.attemptCount++;
        retry.dueNanos = System.nanoTime() + retry.backoff.computeNextDelay().toNanos();
      }
    }
    retries.keySet().retainAll(neededFiles);
  }

  private Retry getRetry(ImageFile file) {
    return retries.computeIfAbsent(file, _ -> new Retry());
  }

  private void startTasks(List<ImagePointer> missing) {
    for (boolean isLive : List.of(true, false)) {
      long runningCount = tasks.values().stream().filter(task -> task.isLive() == isLive).count();
      if (runningCount < MAX_DOWNLOADS) {
        missing.stream()
            .filter(pointer -> pointer.isLive() == isLive && !tasks.containsKey(pointer.file()))
            .filter(pointer -> getRetry(pointer.file()).dueNanos - System.nanoTime() <= 0)
            .sorted(
                Comparator.comparingInt(
                        (ImagePointer pointer) -> getRetry(pointer.file()).attemptCount)
                    .thenComparingLong(pointer -> pointer.file().sizeBytes()))
            .limit(MAX_DOWNLOADS - runningCount)
            .forEachOrdered(
                pointer -> tasks.computeIfAbsent(pointer.file(), _ -> startTask(pointer)));
      }
    }
  }

  private Task startTask(ImagePointer pointer) {
    return new Task(
        Thread.ofPlatform().name("image-download").daemon().start(() -> runTask(pointer)),
        pointer.isLive());
  }

  private void runTask(ImagePointer pointer) {
    // An import waits for this download, or a pin does. Digests and compaction yield to it.
    ThreadPriority.makeCurrentThreadBatch();
    ImageFile file = pointer.file();
    BooleanSupplier isCancelled = () -> !neededFiles.contains(file);
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      if (!images.hasFile(file)) {
        boolean isPatched = fetchImage(pointer, isCancelled);
        LOG.info(
            "Fetched the image hash={} of domain={}: sizeBytes={} isPatched={} elapsed={}",
            file.hash(),
            pointer.domain(),
            file.sizeBytes(),
            isPatched,
            stopwatch);
      }
    } catch (IOException | DamagedImageException e) {
      if (!isCancelled.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
        LOG.error(
            "Cannot fetch the image hash={} of domain={}; retrying: {}",
            file.hash(),
            pointer.domain(),
            e.getMessage());
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped fetching the image hash={}", file.hash());
    } finally {
      images.clearProgress(file);
    }
  }

  /** Returns whether a patch has sufficed. */
  private boolean fetchImage(ImagePointer pointer, BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    ImageFile file = pointer.file();
    Path path = exchange.workDirectory().getDownloadPath(file);
    ImageFile base = demand.findPreviousFile(pointer);
    if (base != null && !Files.exists(path) && patches.tryInstallImage(base, file, isCancelled)) {
      return true;
    }
    exchange.downloadFile(
        file,
        path,
        isCancelled,
        fraction -> images.recordProgress(file, fraction),
        output -> {
          output.syncFile();
          images.installFile(path, file);
        });
    return false;
  }
}
