package io.sablewire.edge.replica;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from one copy in the user's cache directory. The default loader
 * extracts a copy per process, which shares no memory and stays on disk after a kill.
 */
final class RocksLibrary {
  private static final Logger LOG = LoggerFactory.getLogger(RocksLibrary.class);

  private RocksLibrary() {}

  static void loadLibrary() {
    try {
      RocksDB.loadLibrary(List.of(extractLibrary().toString()));
    } catch (IOException | UnsatisfiedLinkError e) {
      LOG.info("Cannot cache the RocksDB library; using a temporary copy: {}", e.toString());
      RocksDB.loadLibrary();
    }
  }

  private static Path extractLibrary() throws IOException {
    ByteSource library =
        Resources.asByteSource(
            Resources.getResource(
                RocksDB.class, "/" + Environment.getJniLibraryFileName("rocksdb")));
    HashCode checksum = library.hash(Hashing.crc32c());
    Path directory =
        Path.of(System.getProperty("user.home"), ".cache", "sablewire", "rocksdb-" + checksum);
    Path file = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(file)
        || !MoreFiles.asByteSource(file).hash(Hashing.crc32c()).equals(checksum)) {
      Path temporaryFile =
          Files.createTempFile(Files.createDirectories(directory), "library", null);
      library.copyTo(MoreFiles.asByteSink(temporaryFile));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return directory;
  }
}
