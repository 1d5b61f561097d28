package io.sablewire.edge.replica;

import com.google.common.io.MoreFiles;
import io.sablewire.runtime.FileTruncation;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes an image, and frees its blocks gradually, because a gigabyte of discards delays every
 * flush on the disk (journal/import-beside-edits.md). Transfers and patches open and map the file
 * themselves, so it is truncated only once this process has no other reference to it.
 */
final class ImageDeletion {
  private static final Logger LOG = LoggerFactory.getLogger(ImageDeletion.class);
  static final long MIN_TRUNCATED_BYTES = 16 << 20;
  private static final long FREED_BYTES_PER_SECOND = 64 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_POLL_COUNT = 60;

  private ImageDeletion() {}

  /** Unlinks {@code path} at once. The returned thread runs {@code unmap} and frees the blocks. */
  static Thread deleteFile(Path path, Runnable unmap) {
    FileChannel channel = tryOpenLargeFile(path);
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the image path={}: {}", path, e.toString());
    }
    return Thread.ofPlatform()
        .name("image-deletion")
        .daemon()
        .start(
            () -> {
              unmap.run();
              if (channel != null) {
                freeBlocks(channel, "/" + path.getFileName() + " (deleted)");
              }
            });
  }

  /** Returns null for a file with another hard link, whose content must stay. */
  private static @Nullable FileChannel tryOpenLargeFile(Path path) {
    try {
      return Files.size(path) >= MIN_TRUNCATED_BYTES
              && !Files.isSymbolicLink(path)
              && Files.getAttribute(path, "unix:nlink").equals(1)
          ? FileChannel.open(path, StandardOpenOption.WRITE)
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** {@code procSuffix} ends the names under which {@code /proc} lists the unlinked file. */
  private static void freeBlocks(FileChannel channel, String procSuffix) {
    try (channel) {
      for (int i = 0; i < MAX_POLL_COUNT; i++) {
        // In this order, because a reader maps the file before it closes its descriptor.
        if (countDescriptors(procSuffix) == 1 && !isMapped(procSuffix)) {
          FileTruncation.truncateGradually(channel, FREED_BYTES_PER_SECOND);
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("Freeing the image{} at once: {}", procSuffix, e.toString());
    }
  }

  private static long countDescriptors(String procSuffix) throws IOException {
    return MoreFiles.listFiles(Path.of("/proc/self/fd")).stream()
        .filter(descriptor -> readTarget(descriptor).endsWith(procSuffix))
        .count();
  }

  private static String readTarget(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException e) {
      return ""; // The descriptor was closed.
    }
  }

  private static boolean isMapped(String procSuffix) throws IOException {
    try (Stream<String> lines =
        Files.lines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
      return lines.anyMatch(line -> line.endsWith(procSuffix));
    }
  }
}
