package io.sablewire.edge.transfer;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps bulk files from taking the disk space that the replica needs. */
@FunctionalInterface
public interface DiskReserve {
  long MAX_RESERVED_BYTES = 4L << 30;

  /** A write would use the reserve. */
  final class DiskFullException extends IOException {
    DiskFullException(String message) {
      super(message);
    }
  }

  /** Throws unless {@code byteCount} more bytes may be written. */
  void checkSpace(long byteCount) throws IOException;

  /** Reserves a tenth of the disk of {@code directory}, up to {@link #MAX_RESERVED_BYTES}. */
  static DiskReserve create(Path directory) throws IOException {
    FileStore disk = Files.getFileStore(directory);
    return byteCount -> {
      long reservedBytes = Math.min(MAX_RESERVED_BYTES, disk.getTotalSpace() / 10);
      long usableBytes = disk.getUsableSpace();
      if (usableBytes - byteCount < reservedBytes) {
        throw new DiskFullException(
            "The disk of directory=%s is too full: usableBytes=%d must cover neededBytes=%d and the replica's reservedBytes=%d"
                .formatted(directory, usableBytes, byteCount, reservedBytes));
      }
    };
  }
}
