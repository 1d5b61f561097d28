package io.sablewire.edge.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.sablewire.runtime.UsageException;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BoundFileTest {
  private final Path path = Path.of("/dev/shm", "sablewire-test-" + UUID.randomUUID());

  @AfterEach
  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }

  @Test
  void returnsTheLastStateToTheNextProcess(@TempDir Path directory) throws IOException {
    BoundFile file = BoundFile.open(path, directory);
    assertThat(file.readState()).isNull();
    AppliedPosition.Builder bound = AppliedPosition.newBuilder().setLogId(3).setFrameChecksum(-5);
    file.writeState(new ServedBound.State(bound.setPosition(1).build(), false));
    ServedBound.State last = new ServedBound.State(bound.setPosition(1L << 40).build(), true);
    file.writeState(last);

    assertThat(BoundFile.open(path, directory).readState()).isEqualTo(last);
  }

  @Test
  void refusesASymbolicLink(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(path, Files.createFile(directory.resolve("target")));

    assertThatThrownBy(() -> BoundFile.open(path, directory)).isInstanceOf(UsageException.class);
  }

  @Test
  void refusesADirectoryOnADisk(@TempDir Path directory) throws IOException {
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"));

    assertThatThrownBy(() -> BoundFile.open(directory.resolve("bound"), directory))
        .hasMessageContaining("not tmpfs");
  }
}
