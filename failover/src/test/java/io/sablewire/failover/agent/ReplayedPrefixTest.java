package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.History.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayedPrefixTest {
  private static final int SEGMENT_BYTES = 8;

  @TempDir private Path directory;

  @Test
  void restoresOnlyAfterReplayHasPassedTheCopy() throws IOException {
    ReplayedPrefix prefix = createPrefix();
    Path segment = writeSegment(2, "abcd____");
    prefix.savePrefix(new Position(2, 12));
    writeSegment(2, "aXcdef__");

    prefix.restoreIfPassed(12);
    assertThat(segment).hasContent("aXcdef__");
    prefix.restoreIfPassed(14);
    assertThat(segment).hasContent("abcdef__");
    assertThat(directory.toFile().list()).hasSize(1);
  }

  @Test
  void copiesNoDamageThatAnEarlierStreamBrought() throws IOException {
    ReplayedPrefix prefix = createPrefix();
    Path segment = writeSegment(2, "abcd____");
    prefix.savePrefix(new Position(2, 12));
    writeSegment(2, "aXcdef__");
    prefix.savePrefix(new Position(2, 14));
    writeSegment(2, "aXcdXfg_");

    prefix.restorePrefix();

    assertThat(segment).hasContent("abcdefg_");
  }

  @Test
  void restoresLaterTimelinesAfterACrash() throws IOException {
    Path earlier = writeSegment(1, "recycled");
    writeSegment(2, "abcd____");
    createPrefix().savePrefix(new Position(2, 12));
    Path later = writeSegment(10, "aXcdef__");

    createPrefix().restorePrefix();

    assertThat(earlier).hasContent("recycled");
    assertThat(later).hasContent("abcdef__");
  }

  @Test
  void keepsOtherValidRecordsOfTheSource() throws IOException {
    Path segment = writeSegment(2, "abyz____");
    createPrefix().savePrefix(new Position(2, 12));
    writeSegment(2, "abcdef__");

    createPrefix().restorePrefix();

    assertThat(segment).hasContent("abcdef__");
  }

  private ReplayedPrefix createPrefix() {
    return new ReplayedPrefix(
        new TimelineFiles(directory),
        SEGMENT_BYTES,
        (segment, first, last) ->
            !Files.readString(segment).substring(first, last + 1).contains("X"));
  }

  private Path writeSegment(int timelineId, String content) throws IOException {
    return Files.writeString(directory.resolve("%08X%016X".formatted(timelineId, 1)), content);
  }
}
