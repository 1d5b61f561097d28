package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTruncatorTest {
  @Test
  void emptiesOnlyExpiredSegments(@TempDir Path topicDirectory) throws Exception {
    Path partition = Files.createDirectory(topicDirectory.resolve("topic-0"));
    byte[] content = new byte[2_500_000];
    Path expired = Files.write(partition.resolve("0.log.deleted"), content);
    Path mappedIndex = Files.write(partition.resolve("0.index.deleted"), content);
    Path active = Files.write(partition.resolve("9.log"), content);
    Path metadata = Files.write(topicDirectory.resolve("meta.properties"), content);

    new SegmentTruncator(topicDirectory, Duration.ZERO).truncateSegments();

    assertThat(expired).isEmptyFile();
    assertThat(new Path[] {mappedIndex, active, metadata})
        .allSatisfy(path -> assertThat(path).hasSize(content.length));
  }
}
