package io.sablewire.failover.agent;

import io.sablewire.failover.rules.History.Position;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the replayed part of the current WAL segment. A stream starts at the beginning of a
 * segment, and overwrites that part with the source's bytes, which nothing verifies. Thread-safe.
 */
final class ReplayedPrefix {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayedPrefix.class);
  private static final String SUFFIX = ".replayed";
  private static final int TIMELINE_DIGIT_COUNT = 8;
  private static final int SEGMENT_NAME_LENGTH = 24;
  private static final long NOT_SAVED = Long.MAX_VALUE;

  interface Verifier {
    /** Returns whether consecutive valid records of {@code segment} span both offsets. */
    boolean isRangeValid(Path segment, int firstOffset, int lastOffset) throws IOException;
  }

  private final TimelineFiles files;
  private final Verifier verifier;
  private final int segmentBytes;
  private long savedLsn = NOT_SAVED;
  private boolean isClosed;

  ReplayedPrefix(TimelineFiles files, int segmentBytes, Verifier verifier) {
    this.verifier = verifier;
    this.files = files;
    this.segmentBytes = segmentBytes;
  }

  /**
   * Returns whether the copy is new. Requires that replay waits at {@code replayed} for a receiver
   * to connect.
   */
  synchronized boolean savePrefix(Position replayed) throws IOException {
    if (isClosed || replayed.lsn() == savedLsn) {
      return false;
    }
    restorePrefix();
    int length = (int) (replayed.lsn() % segmentBytes);
    Path segment = files.resolveSegment(replayed.timelineId(), replayed.lsn(), segmentBytes);
    if (length > 0 && Files.exists(segment)) {
      DurableFiles.writeFile(
          segment.resolveSibling(segment.getFileName() + SUFFIX),
          TimelineFiles.readPrefix(segment, length));
      savedLsn = replayed.lsn();
    }
    return savedLsn != NOT_SAVED;
  }

  /** Replay beyond the saved part shows that the receiver has finished overwriting it. */
  synchronized void restoreIfPassed(long replayedLsn) throws IOException {
    if (replayedLsn > savedLsn) {
      restorePrefix();
    }
  }

  /** Writes the copy back, and deletes it. Requires that no receiver will overwrite that part. */
  synchronized void restorePrefix() throws IOException {
    try (DirectoryStream<Path> copies =
        Files.newDirectoryStream(files.walDirectory(), "*" + SUFFIX)) {
      for (Path copy : copies) {
        restoreSegments(copy);
        savedLsn = NOT_SAVED;
        DurableFiles.deleteFile(copy);
      }
    }
  }

  /** Ends the saves of a run, whose data directory may be replaced afterward. */
  synchronized void close() {
    isClosed = true;
  }

  /** A later timeline's file of the same segment begins with the same bytes. */
  private void restoreSegments(Path copy) throws IOException {
    byte[] prefix = Files.readAllBytes(copy);
    String name = copy.getFileName().toString().substring(0, SEGMENT_NAME_LENGTH);
    String pattern = "?".repeat(TIMELINE_DIGIT_COUNT) + name.substring(TIMELINE_DIGIT_COUNT);
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(files.walDirectory(), pattern)) {
      for (Path segment : segments) {
        try {
          if (segment.getFileName().toString().compareTo(name) >= 0) {
            restoreSegment(segment, prefix);
          }
        } catch (NoSuchFileException _) {
          // A restartpoint has recycled the segment.
        }
      }
    }
  }

  private void restoreSegment(Path segment, byte[] prefix) throws IOException {
    byte[] actual = Arrays.copyOf(TimelineFiles.readPrefix(segment, prefix.length), prefix.length);
    int firstOffset = Arrays.mismatch(prefix, actual);
    if (firstOffset < 0) {
      return;
    }
    int lastOffset = prefix.length - 1;
    while (prefix[lastOffset] == actual[lastOffset]) {
      lastOffset--;
    }
    // Other valid records show that this node has diverged. Its peers may need the source's.
    if (!verifier.isRangeValid(segment, firstOffset, lastOffset)) {
      TimelineFiles.writePrefix(segment, prefix);
      LOG.warn("Restored the replayed WAL in segment={}, which a stream had damaged", segment);
    }
  }
}
