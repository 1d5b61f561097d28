package io.sablewire.zonedb;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's record of the added shards, one address on each line. */
record ShardAddressFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardAddressFile.class);

  List<String> readAddresses() throws IOException {
    return Files.exists(path) ? Files.readAllLines(path) : List.of();
  }

  /** Only logs a failure, because a node with a full disk must keep serving. */
  void updateAddresses(List<String> addresses) {
    try {
      List<String> recorded = readAddresses();
      if (addresses.size() >= Math.max(2, recorded.size()) && !addresses.equals(recorded)) {
        Path temporaryFile = Path.of(path + ".new");
        MoreFiles.createParentDirectories(path);
        Files.write(
            temporaryFile,
            addresses,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC);
        Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      LOG.warn("Cannot record the shard addresses in file={}: {}", path, e.toString());
    }
  }
}
