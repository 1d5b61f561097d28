package io.sablewire.launcher.node;

import static io.sablewire.launcher.node.FlushRecorder.listFlushedPaths;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.agent.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rename or a deletion survives a power loss only after a flush of its directory. */
class DirectoryFlushTest {
  @TempDir private Path directory;

  @Test
  void flushesTheDirectoryOfAWrittenAndOfADeletedFile() throws Throwable {
    Path file = directory.resolve("layout.json");

    assertThat(listFlushedPaths(directory, () -> PrivateFiles.write(file, "{}")))
        .contains(directory);
    assertThat(listFlushedPaths(directory, () -> DurableFiles.deleteFile(file)))
        .contains(directory);
  }

  @Test
  void flushesTheParentOfARenamedDirectory() throws Throwable {
    Path source = Files.createDirectory(directory.resolve("data.new"));
    Path target = directory.resolve("data");

    assertThat(listFlushedPaths(directory, () -> DurableFiles.moveFile(source, target)))
        .contains(directory);
  }
}
