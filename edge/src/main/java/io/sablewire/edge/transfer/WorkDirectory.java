package io.sablewire.edge.transfer;

import com.google.common.io.MoreFiles;
import io.sablewire.core.keys.ImageFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that are not installed images: partial downloads, which are named by their hash and
 * survive a restart, and temporary files, which do not. Thread-safe.
 */
final class WorkDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(WorkDirectory.class);
  private static final String TEMPORARY_PREFIX = "temporary-";

  final DiskReserve reserve;

  private final Path directory;

  WorkDirectory(Path directory, DiskReserve reserve) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.reserve = reserve;
    MoreFiles.listFiles(directory).stream()
        .filter(WorkDirectory::isTemporary)
        .forEach(WorkDirectory::deleteFile);
  }

  Path createTemporaryPath() {
    return directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
  }

  Path getDownloadPath(ImageFile file) {
    return directory.resolve(file.hash().toHex());
  }

  BulkFile openFile(Path path) throws IOException {
    return new BulkFile(path, reserve);
  }

  /** Deletes the partial downloads of all other files. */
  void retainDownloads(Set<ImageFile> files) {
    Set<Path> retained = files.stream().map(this::getDownloadPath).collect(Collectors.toSet());
    try {
      MoreFiles.listFiles(directory).stream()
          .filter(path -> !isTemporary(path) && !retained.contains(path))
          .forEach(WorkDirectory::deleteFile);
    } catch (IOException e) {
      LOG.warn("Cannot list directory={}: {}", directory, e.toString());
    }
  }

  static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete path={}: {}", path, e.toString());
    }
  }

  private static boolean isTemporary(Path path) {
    return path.getFileName().toString().startsWith(TEMPORARY_PREFIX);
  }
}
