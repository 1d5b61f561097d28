package io.sablewire.edge.replica;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Operations on the directories below {@code --data-directory}. */
public final class Directories {
  private Directories() {}

  /** Deletes {@code directory} if it exists. A crash leaves it either whole or absent. */
  public static void deleteDirectory(Path directory) {
    Path trash = directory.resolveSibling(directory.getFileName() + ".deleted");
    try {
      deleteRecursively(trash);
      if (Files.exists(directory)) {
        Files.move(directory, trash);
        deleteRecursively(trash);
      }
    } catch (IOException e) {
      throw new ReplicaException("delete directory=" + directory, e);
    }
  }

  private static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
