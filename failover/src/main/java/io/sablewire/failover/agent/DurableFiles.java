package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File changes that are atomic, and that survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  static void writeFile(Path file, String content) throws IOException {
    writeFile(file, content.getBytes(UTF_8));
  }

  static void writeFile(Path file, byte[] content) throws IOException {
    Path temporaryFile =
        file.resolveSibling("failover-" + Thread.currentThread().getName() + ".tmp");
    OpenOption[] options = {CREATE, TRUNCATE_EXISTING, WRITE, SYNC};
    moveFile(Files.write(temporaryFile, content, options), file);
  }

  public static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    flushParent(target);
  }

  public static void deleteFile(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      flushParent(file);
    }
  }

  private static void flushParent(Path file) throws IOException {
    try (FileChannel directory = FileChannel.open(file.resolveSibling(""))) {
      directory.force(true);
    }
  }
}
