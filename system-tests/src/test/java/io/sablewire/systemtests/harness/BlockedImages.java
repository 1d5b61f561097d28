package io.sablewire.systemtests.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Keeps edge nodes from storing images, as a failed disk would. Open images stay readable. */
public final class BlockedImages implements AutoCloseable {
  private final List<Path> directories = new ArrayList<>();

  public BlockedImages(TestCluster cluster, String... nodeNames) throws IOException {
    for (String name : nodeNames) {
      Path directory = cluster.getDataDirectory(name).resolve("images");
      Files.move(Files.createDirectories(directory), getMovedPath(directory));
      Files.createFile(directory);
      directories.add(directory);
    }
  }

  private static Path getMovedPath(Path directory) {
    return directory.resolveSibling("images-moved");
  }

  @Override
  public void close() throws IOException {
    for (Path directory : directories) {
      Files.delete(directory);
      Files.move(getMovedPath(directory), directory);
    }
  }
}
