package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.History.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimelineFilesTest {
  /** Timeline 2 is skipped, and timeline 3 is empty. */
  private static final History HISTORY =
      History.INITIAL.fork(3, new Position(1, 0x14)).fork(4, new Position(1, 0x14));

  @TempDir private Path directory;

  @Test
  void writesHistoryWithoutGapsAndReadsItBack() throws IOException {
    TimelineFiles files = new TimelineFiles(directory);
    Files.writeString(directory.resolve("00000002.history"), "1\t0/8\tabandoned\n");

    files.writeFiles(HISTORY, 5);

    assertThat(directory.resolve("00000002.history")).isEmptyFile();
    assertThat(directory.resolve("00000004.history")).hasContent("1\t0/14\n3\t0/14\n");
    assertThat(directory.resolve("00000005.history")).isEmptyFile();
    assertThat(files.readNewestHistory()).isEqualTo(HISTORY);
  }

  @Test
  void writesEmptySegmentOnlyBeyondTheForkWithinARecord() throws IOException {
    Files.write(directory.resolve("000000010000000000000000"), new byte[64]);
    Path next = directory.resolve("000000010000000000000001");
    TimelineFiles files = new TimelineFiles(directory);

    files.abandonPartialRecord(HISTORY, 0x10, 88, 64);
    files.abandonPartialRecord(HISTORY, 0x14, 64, 64);
    assertThat(next).doesNotExist();
    files.abandonPartialRecord(HISTORY, 0x14, 88, 64);
    assertThat(next).hasSize(64);
  }

  @Test
  void completesFirstSegmentOnlyOfATimelineAfterTheLastCheckpoint() throws IOException {
    Files.writeString(directory.resolve("000000010000000000000001"), "parent-parent---");
    Path child = Files.writeString(directory.resolve("000000040000000000000001"), "pa______");
    TimelineFiles files = new TimelineFiles(directory);

    files.completeFirstSegments(HISTORY, 4, 16);
    assertThat(child).hasContent("pa______");
    files.completeFirstSegments(HISTORY, 1, 16);
    assertThat(child).hasContent("pare____");
  }
}
