package io.sablewire.failover.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the oldest WAL segments open, so that those which a checkpoint deletes are freed one at a
 * time. It deletes up to a third of {@code max_wal_size} when the WAL rate has risen, and where the
 * file system discards freed blocks, commits wait behind that (journal/import-beside-edits.md).
 */
final class WalRelease {
  private static final Logger LOG = LoggerFactory.getLogger(WalRelease.class);
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9A-F]{24}");
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(3);
  private static final int RELEASES_PER_SCAN = 60;

  /** For the segments in the directory, and likewise for those that wait for their release. */
  static final int MAX_SEGMENT_COUNT = 512;

  private static final long MIN_FREE_BYTES = 4L << 30;

  private final File directory;
  private final long minFreeBytes;
  private final Map<String, FileChannel> channelsByName = new HashMap<>();

  /** These segments were deleted, or renamed for reuse. */
  private final Deque<FileChannel> removedChannels = new ArrayDeque<>();

  WalRelease(Path dataDirectory) {
    this(dataDirectory, MIN_FREE_BYTES);
  }

  /** With less than {@code minFreeBytes} of usable space, no segment stays open. */
  WalRelease(Path dataDirectory, long minFreeBytes) {
    directory = dataDirectory.resolve("pg_wal").toFile();
    this.minFreeBytes = minFreeBytes;
  }

  void runReleases() {
    while (true) {
      scanSegments();
      int releaseCount = Math.clamp(removedChannels.size(), 1, RELEASES_PER_SCAN);
      for (int i = 0; i < releaseCount; i++) {
        releaseSegment();
        Uninterruptibles.sleepUninterruptibly(SCAN_INTERVAL.dividedBy(releaseCount));
      }
    }
  }

  void scanSegments() {
    boolean hasSpace = directory.getUsableSpace() >= minFreeBytes;
    String[] names = directory.list((_, name) -> SEGMENT_NAME.matcher(name).matches());
    Set<String> oldestNames =
        hasSpace && names != null
            ? Set.copyOf(Arrays.stream(names).sorted().limit(MAX_SEGMENT_COUNT).toList())
            : Set.of();
    for (String name : List.copyOf(channelsByName.keySet())) {
      if (!oldestNames.contains(name)) {
        removedChannels.add(requireNonNull(channelsByName.remove(name)));
      }
    }
    while (removedChannels.size() > (hasSpace ? MAX_SEGMENT_COUNT : 0)) {
      releaseSegment();
    }
    for (String name : oldestNames) {
      try {
        if (!channelsByName.containsKey(name)) {
          channelsByName.put(name, FileChannel.open(new File(directory, name).toPath()));
        }
      } catch (IOException e) {
        LOG.debug("Cannot open the WAL segment name={}: {}", name, e.toString());
      }
    }
  }

  void releaseSegment() {
    FileChannel channel = removedChannels.poll();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      LOG.debug("Cannot close a WAL segment: {}", e.toString());
    }
  }
}
