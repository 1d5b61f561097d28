package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageDeletionTest {
  private static final int SIZE_BYTES = (int) ImageDeletion.MIN_TRUNCATED_BYTES;
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  /** Longer than the truncation of {@link #SIZE_BYTES} takes. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);

  @TempDir Path directory;

  @Test
  void keepsTheContentWhileAChannelIsOpen() throws Exception {
    Path path = createFile();
    Thread deletion;
    try (FileChannel channel = FileChannel.open(path)) {
      deletion = ImageDeletion.deleteFile(path, () -> {});
      assertThat(path).doesNotExist();
      assertThat(deletion.join(OBSERVATION_TIME)).isFalse();
      assertThat(channel.size()).isEqualTo(SIZE_BYTES);
    }
    assertThat(deletion.join(TIMEOUT)).isTrue();
  }

  @Test
  void keepsTheContentWhileItIsMapped() throws Exception {
    Path path = createFile();
    Thread deletion;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mapping;
      try (FileChannel channel = FileChannel.open(path)) {
        mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, SIZE_BYTES, arena);
      }
      deletion = ImageDeletion.deleteFile(path, () -> {});
      assertThat(deletion.join(OBSERVATION_TIME)).isFalse();
      assertThat(mapping.get(ValueLayout.JAVA_BYTE, SIZE_BYTES - 1)).isZero();
    }
    assertThat(deletion.join(TIMEOUT)).isTrue();
  }

  @Test
  void keepsTheContentOfAnotherHardLink() throws Exception {
    Path path = createFile();
    Path link = Files.createLink(directory.resolve("link"), path);
    assertThat(ImageDeletion.deleteFile(path, () -> {}).join(TIMEOUT)).isTrue();
    assertThat(path).doesNotExist();
    assertThat(link).hasSize(SIZE_BYTES);
  }

  private Path createFile() throws IOException {
    return Files.write(directory.resolve(UUID.randomUUID().toString()), new byte[SIZE_BYTES]);
  }
}
