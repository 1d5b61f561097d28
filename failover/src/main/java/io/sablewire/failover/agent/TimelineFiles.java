package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Iterables;
import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.History.Timeline;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/**
 * The timeline history files of a WAL directory. PostgreSQL follows, and promotes to, the highest
 * id that it reaches without a gap, so an id outside the history has an empty file.
 */
record TimelineFiles(Path walDirectory) {
  private static final Pattern HISTORY_LINE =
      Pattern.compile("(\\d{1,9})\t(\\p{XDigit}{1,8}/\\p{XDigit}{1,8})(\t|$)");

  /** The size and the field offsets of PostgreSQL's XLogLongPageHeaderData. */
  private static final int HEADER_BYTES = 40;

  private static final int FLAGS_OFFSET = 2;
  private static final int TIMELINE_OFFSET = 4;
  private static final int ADDRESS_OFFSET = 8;
  private static final short LONG_HEADER_FLAG = 2;

  /** Skips damaged files, which the next start rewrites from the shard's record. */
  History readNewestHistory() throws IOException {
    for (var entry : listFiles().descendingMap().entrySet()) {
      List<Timeline> timelines = parseFile(entry.getKey(), entry.getValue());
      if (timelines.size() > 1) {
        return new History(timelines);
      }
    }
    return History.INITIAL;
  }

  private static List<Timeline> parseFile(int timelineId, Path file) throws IOException {
    List<Timeline> timelines = new ArrayList<>();
    long startLsn = 0;
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      Matcher fields = HISTORY_LINE.matcher(line);
      if (fields.lookingAt()) {
        timelines.add(new Timeline(Integer.parseInt(fields.group(1)), startLsn));
        startLsn = LogSequenceNumber.valueOf(fields.group(2)).asLong();
      } else if (!line.isBlank() && !line.startsWith("#")) {
        return List.of();
      }
    }
    timelines.add(new Timeline(timelineId, startLsn));
    return List.copyOf(timelines);
  }

  /** Makes the files up to {@code lastId} match {@code history}. */
  void writeFiles(History history, int lastId) throws IOException {
    List<Timeline> timelines = history.timelines();
    StringBuilder ancestors = new StringBuilder();
    int index = 1;
    for (int id = 2; id <= lastId; id++) {
      String content = "";
      if (index < timelines.size() && timelines.get(index).id() == id) {
        String lsn = LogSequenceNumber.valueOf(timelines.get(index).startLsn()).asString();
        content = ancestors.append(timelines.get(index - 1).id() + "\t" + lsn + "\n").toString();
        index++;
      }
      Path file = walDirectory.resolve("%08X.history".formatted(id));
      if (!Files.exists(file) || !Files.readString(file, ISO_8859_1).equals(content)) {
        DurableFiles.writeFile(file, content);
      }
    }
  }

  void deleteFilesAfter(int lastId) throws IOException {
    for (Path file : listFiles().tailMap(lastId, false).values()) {
      DurableFiles.deleteFile(file);
    }
  }

  /**
   * A timeline's first segment begins with a copy of its parent's WAL, and hides the parent's file
   * from recovery. A standby that received only some of that part, or a damaged one, would lose
   * replayed commits in a crash.
   */
  void completeFirstSegments(History history, int checkpointTimelineId, int segmentBytes)
      throws IOException {
    List<Timeline> timelines = history.timelines();
    for (int index = 1; index < timelines.size(); index++) {
      long forkLsn = timelines.get(index).startLsn();
      Path child = resolveSegment(timelines.get(index).id(), forkLsn, segmentBytes);
      int parentIndex = index - 1;
      while (timelines.get(parentIndex).startLsn() == forkLsn) {
        parentIndex--;
      }
      Path parent = resolveSegment(timelines.get(parentIndex).id(), forkLsn, segmentBytes);
      if (timelines.get(index).id() > checkpointTimelineId
          && Files.exists(child)
          && Files.exists(parent)) {
        writePrefix(child, readPrefix(parent, (int) (forkLsn % segmentBytes)));
      }
    }
  }

  /**
   * Replay that waits for the next segment within a record does not return to that record's start
   * when a timeline forks there. An empty segment, beyond the end of the old timeline, makes it do
   * so. Does nothing unless {@code history} forks at {@code replayedLsn}, and {@code awaitedLsn} is
   * in a later segment. See journal/failover-agent.md.
   */
  void abandonPartialRecord(History history, long replayedLsn, long awaitedLsn, int segmentBytes)
      throws IOException {
    long boundaryLsn = (awaitedLsn - 1) / segmentBytes * segmentBytes;
    int childIndex =
        Iterables.indexOf(history.timelines(), timeline -> timeline.startLsn() == replayedLsn);
    if (childIndex < 1 || boundaryLsn <= replayedLsn) {
      return;
    }
    int parentId = history.timelines().get(childIndex - 1).id();
    Path previousSegment = resolveSegment(parentId, boundaryLsn - 1, segmentBytes);
    if (Files.exists(previousSegment)) {
      ByteBuffer segment =
          ByteBuffer.allocate(segmentBytes)
              .order(ByteOrder.nativeOrder())
              .put(readPrefix(previousSegment, HEADER_BYTES))
              .putShort(FLAGS_OFFSET, LONG_HEADER_FLAG)
              .putInt(TIMELINE_OFFSET, parentId)
              .putLong(ADDRESS_OFFSET, boundaryLsn);
      DurableFiles.writeFile(resolveSegment(parentId, boundaryLsn, segmentBytes), segment.array());
    }
  }

  /** Makes {@code file} begin with {@code prefix}. */
  static void writePrefix(Path file, byte[] prefix) throws IOException {
    if (!Arrays.equals(prefix, readPrefix(file, prefix.length))) {
      Files.write(file, prefix, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
  }

  static byte[] readPrefix(Path file, int length) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(length);
    }
  }

  Path resolveSegment(int timelineId, long lsn, int segmentBytes) {
    return walDirectory.resolve(
        "%08X%08X%08X".formatted(timelineId, lsn >>> 32, (lsn & 0xFFFFFFFFL) / segmentBytes));
  }

  private TreeMap<Integer, Path> listFiles() throws IOException {
    TreeMap<Integer, Path> files = new TreeMap<>();
    if (Files.isDirectory(walDirectory)) {
      try (DirectoryStream<Path> entries =
          Files.newDirectoryStream(walDirectory, "????????.history")) {
        entries.forEach(
            file -> files.put(Integer.parseInt(file.getFileName().toString(), 0, 8, 16), file));
      }
    }
    return files;
  }
}
