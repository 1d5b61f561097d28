package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalReleaseTest {
  @TempDir Path directory;

  @Test
  void releasesDeletedSegmentsOneAtATime() throws IOException {
    List<Path> segments = createSegments(WalRelease.MAX_SEGMENT_COUNT + 10);
    WalRelease release = new WalRelease(directory, 0);
    release.scanSegments();
    assertThat(listOpenFiles()).hasSize(WalRelease.MAX_SEGMENT_COUNT);
    for (Path segment : segments.subList(0, 3)) {
      Files.delete(segment);
    }
    release.scanSegments();
    for (int expectedCount = 3; expectedCount >= 0; expectedCount--) {
      assertThat(listOpenFiles())
          .filteredOn(name -> name.endsWith("(deleted)"))
          .hasSize(expectedCount);
      release.releaseSegment();
    }
    assertThat(listOpenFiles()).hasSize(WalRelease.MAX_SEGMENT_COUNT);
  }

  @Test
  void keepsNoSegmentOpenOnAFullDisk() throws IOException {
    createSegments(3);
    new WalRelease(directory, Long.MAX_VALUE).scanSegments();
    assertThat(listOpenFiles()).isEmpty();
  }

  private List<Path> createSegments(int segmentCount) throws IOException {
    Path walDirectory = Files.createDirectory(directory.resolve("pg_wal"));
    List<Path> segments = new ArrayList<>();
    for (int i = 0; i < segmentCount; i++) {
      segments.add(Files.createFile(walDirectory.resolve("00000001%016X".formatted(i))));
    }
    return segments;
  }

  private List<String> listOpenFiles() throws IOException {
    String prefix = directory.toRealPath().toString();
    List<String> names = new ArrayList<>();
    for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
      try {
        names.add(Files.readSymbolicLink(descriptor).toString());
      } catch (IOException _) {
        // The descriptor was closed.
      }
    }
    names.removeIf(name -> !name.startsWith(prefix));
    return names;
  }
}
