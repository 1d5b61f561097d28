package io.sablewire.edge.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.net.HostAndPort;
import io.sablewire.core.KnownBug;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BoundFileTest {
  private final Path path = Path.of("/dev/shm", "sablewire-test-" + UUID.randomUUID());

  @AfterEach
  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }

  @Test
  void returnsTheLastStateToTheNextProcess(@TempDir Path directory) throws IOException {
    BoundFile file = BoundFile.open(path, directory);
    assertThat(file.getState()).isNull();
    AppliedPosition.Builder bound = AppliedPosition.newBuilder().setLogId(3).setFrameChecksum(-5);
    file.writeState(new ServedBound.State(bound.setPosition(1).build(), false));
    ServedBound.State last = new ServedBound.State(bound.setPosition(1L << 40).build(), true);
    file.writeState(last);

    assertThat(BoundFile.open(path, directory).getState()).isEqualTo(last);
  }

  @ParameterizedTest
  @ValueSource(ints = {-6, 6})
  void discardsAStateThatWasNotRenewed(int offsetMinutes, @TempDir Path directory)
      throws IOException {
    BoundFile.open(path, directory).writeState(createState(7));
    shiftModificationTime(offsetMinutes);

    assertThat(BoundFile.open(path, directory).getState()).isNull();
    assertThat(BoundFile.open(path, directory).getState()).as("the next start").isNull();
  }

  @Test
  @KnownBug("stale-bound")
  void returnsNoBoundBelowARunOnAnotherMachine(@TempDir Path directory) throws IOException {
    Path otherMachinePath = Path.of(path + "-other");
    BoundFile.open(path, directory).writeState(createState(7));
    try {
      BoundFile.open(otherMachinePath, directory).writeState(createState(8));
    } finally {
      Files.delete(otherMachinePath);
    }

    assertThat(BoundFile.open(path, directory).getState()).isIn(null, createState(8));
  }

  @Test
  void keepsARenewedState(@TempDir Path directory) throws IOException {
    BoundFile file = BoundFile.open(path, directory);
    file.writeState(createState(7));
    shiftModificationTime(-6);

    file.renewFile();

    assertThat(BoundFile.open(path, directory).getState()).isEqualTo(createState(7));
  }

  @Test
  void restoresADeletedFile(@TempDir Path directory) throws IOException {
    BoundFile file = BoundFile.open(path, directory);
    file.writeState(createState(7));
    Files.delete(path);

    file.renewFile();
    assertThat(BoundFile.open(path, directory).getState()).isEqualTo(createState(7));

    file.writeState(createState(8));
    assertThat(BoundFile.open(path, directory).getState()).isEqualTo(createState(8));
  }

  @Test
  void separatesClustersThatShareNamesAndAToken() {
    assertThat(BoundOptions.formatFileName("edge-1", HostAndPort.fromString("a:1"), "token"))
        .isNotEqualTo(
            BoundOptions.formatFileName("edge-1", HostAndPort.fromString("a:2"), "token"));
  }

  private static ServedBound.State createState(long position) {
    return new ServedBound.State(AppliedPosition.newBuilder().setPosition(position).build(), false);
  }

  private void shiftModificationTime(int offsetMinutes) throws IOException {
    Files.setLastModifiedTime(
        path, FileTime.from(Instant.now().plus(Duration.ofMinutes(offsetMinutes))));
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
