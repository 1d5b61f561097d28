package io.sablewire.launcher.node;

import com.google.common.collect.ImmutableList;
import io.sablewire.runtime.FileTruncation;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties a broker's expired segments between their renaming and their deletion, which would
 * otherwise block the disk (journal/disk-stalls.md).
 *
 * @param readerTimeout how long a fetch may still read a segment after its renaming
 */
record SegmentTruncator(Path topicDirectory, Duration readerTimeout) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentTruncator.class);
  private static final long BYTES_PER_SECOND = 32 << 20;
  private static final String EXPIRED_SUFFIX =
      LogFileUtils.LOG_FILE_SUFFIX + LogFileUtils.DELETED_FILE_SUFFIX;

  @Override
  public void run() {
    try {
      while (true) {
        truncateSegments();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void truncateSegments() throws InterruptedException {
    List<Path> segments = listExpiredSegments();
    Thread.sleep(readerTimeout);
    for (Path segment : segments) {
      try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        // Otherwise a power loss could bring the shortened segment back under its old name.
        Utils.flushDir(segment.resolveSibling(""));
        FileTruncation.truncateGradually(file, BYTES_PER_SECOND);
      } catch (NoSuchFileException e) {
        // Kafka has deleted it.
      } catch (IOException e) {
        LOG.warn("Cannot truncate segment={}: {}", segment, e.toString());
      }
    }
  }

  private List<Path> listExpiredSegments() {
    List<Path> segments = new ArrayList<>();
    try {
      for (Path partition : listEntries(topicDirectory, Files::isDirectory)) {
        segments.addAll(listEntries(partition, path -> path.toString().endsWith(EXPIRED_SUFFIX)));
      }
    } catch (IOException | DirectoryIteratorException e) {
      LOG.warn("Cannot list topicDirectory={}: {}", topicDirectory, e.toString());
    }
    return segments;
  }

  private static List<Path> listEntries(Path directory, DirectoryStream.Filter<Path> filter)
      throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, filter)) {
      return ImmutableList.copyOf(entries);
    }
  }
}
