package io.sablewire.edge.replica;

import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.Bytes;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImageReader;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's image files, each named by its hash and mapped. They are outside the replica, which is a
 * function of the log whether or not they are present. Thread-safe.
 */
public final class ImageDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ImageDirectory.class);

  /** How long an upload waits for the pointer that announces it. */
  static final Duration UPLOAD_RETENTION = Duration.ofMinutes(5);

  /** The JVM aborts when it reaches Linux's default vm.max_map_count of 65,530. */
  private static final int MAX_FILE_COUNT = 40_000;

  private final Path directory;
  private final Runnable changeListener;
  private final Map<ImageFile, ImageReader> readers = new ConcurrentHashMap<>();
  // Those of all open snapshots of all replicas.
  private final Set<ZoneImages> openImages = ConcurrentHashMap.newKeySet();
  final Set<ImageFile> suspectFiles = ConcurrentHashMap.newKeySet();
  private final Map<ImageFile, Double> downloadProgress = new ConcurrentHashMap<>();
  // Guarded by this, like all changes of readers and of the directory.
  private final Map<ImageFile, Long> retentionEndNanos = new HashMap<>();
  // Invariant: no snapshot has named these files since markUnusedFiles.
  private final Set<ImageFile> unusedFiles = new HashSet<>();

  /** {@code changeListener} runs after a file is added, or dropped as damaged. */
  ImageDirectory(Path directory, Runnable changeListener) {
    this.directory = directory;
    this.changeListener = changeListener;
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> paths =
          Files.newDirectoryStream(directory, "[0-9a-f]".repeat(2 * ImageFile.HASH_BYTES))) {
        for (Path path : paths) {
          loadFile(path);
        }
      } catch (IOException e) {
        throw new ReplicaException("list the images in directory=" + directory, e);
      }
    }
  }

  private synchronized void loadFile(Path path) {
    try {
      ImageFile file =
          new ImageFile(Bytes.parseHex(path.getFileName().toString()), Files.size(path));
      readers.put(file, new ImageReader(path, file));
      retainFile(file);
    } catch (IOException | DamagedImageException e) {
      LOG.warn("Deleting the unreadable image path={}: {}", path, e.toString());
      deletePath(path);
    }
  }

  /** Moves in {@code source}: a verified, synced copy of {@code file} on the same file system. */
  public void installFile(Path source, ImageFile file) throws IOException {
    if (readers.size() >= MAX_FILE_COUNT && !hasFile(file)) {
      throw new IOException("The node has maxFileCount=%d images".formatted(MAX_FILE_COUNT));
    }
    Files.createDirectories(directory);
    ImageReader reader = new ImageReader(source, file);
    boolean isMoved = false;
    try {
      isMoved = tryMoveFile(source, file, reader);
    } finally {
      if (!isMoved) {
        closeReader(reader);
      }
    }
    changeListener.run();
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** Like {@link #installFile}, and keeps the file for some minutes even if no pointer names it. */
  public void installUpload(Path source, ImageFile file) throws IOException {
    retainFile(file);
    installFile(source, file);
  }

  private synchronized void retainFile(ImageFile file) {
    retentionEndNanos.put(file, System.nanoTime() + UPLOAD_RETENTION.toNanos());
    unusedFiles.remove(file);
  }

  /** Returns false, and deletes {@code source}, if the file is present: readers may be using it. */
  private synchronized boolean tryMoveFile(Path source, ImageFile file, ImageReader reader)
      throws IOException {
    if (hasFile(file)) {
      Files.delete(source);
      return false;
    }
    Files.move(source, getPath(file), StandardCopyOption.ATOMIC_MOVE);
    readers.put(file, reader);
    return true;
  }

  public boolean hasFile(ImageFile file) {
    return readers.containsKey(file);
  }

  /** Returns null if the file is absent. It may be deleted at any time; an open channel stays. */
  public @Nullable Path findFile(ImageFile file) {
    return hasFile(file) ? getPath(file) : null;
  }

  /** Has the file verified soon, and fetched again if it is damaged. */
  public void requestScrub(ImageFile file) {
    if (hasFile(file)) {
      suspectFiles.add(file);
    }
  }

  /** Records that a running download has {@code fraction} of {@code file}. */
  public void recordProgress(ImageFile file, double fraction) {
    downloadProgress.put(file, fraction);
  }

  public void clearProgress(ImageFile file) {
    downloadProgress.remove(file);
  }

  /** Returns the last fraction of {@link #recordProgress}, or 0. */
  public double getProgress(ImageFile file) {
    return downloadProgress.getOrDefault(file, 0.0);
  }

  boolean isDownloading() {
    return downloadProgress.values().stream().anyMatch(fraction -> fraction > 0);
  }

  Path getPath(ImageFile file) {
    return directory.resolve(file.hash().toHex());
  }

  Map<ImageFile, ImageReader> copyReaders() {
    return Map.copyOf(readers);
  }

  /**
   * Returns the result of {@code read}.
   *
   * @throws MissingImageException if the file is absent, or turns out to be damaged
   */
  <T extends @Nullable Object> T readImage(ImagePointer pointer, Function<ImageReader, T> read) {
    ImageReader reader = readers.get(pointer.file());
    if (reader != null) {
      try {
        return read.apply(reader);
      } catch (DamagedImageException e) {
        dropDamagedFile(pointer.file(), reader, e);
      } catch (IllegalStateException e) {
        // Unless another thread has closed the reader, the failure is not the image's.
        if (reader.equals(readers.get(pointer.file()))) {
          throw e;
        }
      }
    }
    throw createMissingException(pointer);
  }

  static MissingImageException createMissingException(ImagePointer pointer) {
    return new MissingImageException(
        "The node lacks the image hash=%s of domain=%s zoneId=%d"
            .formatted(pointer.file().hash(), pointer.domain(), pointer.zoneId()));
  }

  /** Deletes the file, unless another copy has replaced that of {@code reader}. */
  void dropDamagedFile(ImageFile file, ImageReader reader, Exception damage) {
    if (tryDeleteFile(file, reader)) {
      LOG.error("Dropped the damaged image path={}: {}", getPath(file), damage.toString());
      changeListener.run();
    }
  }

  private synchronized boolean tryDeleteFile(ImageFile file, @Nullable ImageReader reader) {
    if (reader == null || !readers.remove(file, reader)) {
      return false;
    }
    var _ = ImageDeletion.deleteFile(getPath(file), reader::close);
    return true;
  }

  private static void deletePath(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the image path={}: {}", path, e.toString());
    }
  }

  /** The kernel frees a deleted file's blocks when it is unmapped, which can take seconds. */
  private static void closeReader(ImageReader reader) {
    Thread.ofPlatform().name("image-unmap").daemon().start(reader::close);
  }

  synchronized void addOpenImages(ZoneImages images) {
    openImages.add(images);
    if (!unusedFiles.isEmpty()) {
      images.listPointers().forEach(pointer -> unusedFiles.remove(pointer.file()));
    }
  }

  void removeOpenImages(ZoneImages images) {
    openImages.remove(images);
  }

  /** Marks the files that no open snapshot names, and returns whether there are any. */
  synchronized boolean markUnusedFiles(long nowNanos) {
    retentionEndNanos.values().removeIf(endNanos -> nowNanos - endNanos > 0);
    unusedFiles.clear();
    unusedFiles.addAll(readers.keySet());
    unusedFiles.removeAll(retentionEndNanos.keySet());
    for (ZoneImages images : openImages) {
      images.listPointers().forEach(pointer -> unusedFiles.remove(pointer.file()));
    }
    return !unusedFiles.isEmpty();
  }

  /** Deletes the marked files that have stayed unused. */
  synchronized void deleteUnusedFiles() {
    unusedFiles.forEach(file -> tryDeleteFile(file, readers.get(file)));
    unusedFiles.clear();
  }
}
