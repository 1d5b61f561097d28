package io.sablewire.edge.bound;

import io.sablewire.runtime.UsageException;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ServedBound.State} in a memory file system. It survives the process, and no restored
 * disk can replace it by an older one. One short write is atomic even if the process is killed.
 */
final class BoundFile {
  private static final int SIZE_BYTES = 2 * Long.BYTES + Integer.BYTES + 1;

  // Unlike a channel, it is not closed by an interrupt.
  private final RandomAccessFile file;

  private BoundFile(RandomAccessFile file) {
    this.file = file;
  }

  /**
   * Opens or creates {@code path} for the rest of the process's life.
   *
   * @throws IOException if the file does not exist and cannot be created in memory
   * @throws UsageException if it exists and cannot be used, since a later start would trust it
   */
  static BoundFile open(Path path, Path ownedFile) throws IOException {
    String type = Files.getFileStore(path.toAbsolutePath().getParent()).type();
    if (!type.equals("tmpfs") && !type.equals("ramfs")) {
      throw new IOException("its file system has type=%s, not tmpfs".formatted(type));
    }
    if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try (RandomAccessFile created = new RandomAccessFile(path.toFile(), "rw")) {
        // Allocates the page, so that a full file system fails no later write.
        created.write(new byte[SIZE_BYTES]);
      } catch (IOException e) {
        Files.delete(path);
        throw e;
      }
    }
    try {
      // Every user can create files in /dev/shm.
      if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
          || !Files.getOwner(path).equals(Files.getOwner(ownedFile))) {
        throw new IOException("it is not a regular file of this user");
      }
      return new BoundFile(new RandomAccessFile(path.toFile(), "rw"));
    } catch (IOException e) {
      throw new UsageException("Cannot use file=%s: %s. Delete it", path, e);
    }
  }

  /** Returns null if no state was written. */
  ServedBound.@Nullable State readState() throws IOException {
    byte[] bytes = new byte[SIZE_BYTES];
    file.seek(0);
    if (file.read(bytes) != SIZE_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    AppliedPosition bound =
        AppliedPosition.newBuilder()
            .setLogId(buffer.getLong())
            .setPosition(buffer.getLong())
            .setFrameChecksum(buffer.getInt())
            .build();
    return bound.getPosition() == 0 ? null : new ServedBound.State(bound, buffer.get() != 0);
  }

  void writeState(ServedBound.State state) {
    ByteBuffer buffer =
        ByteBuffer.allocate(SIZE_BYTES)
            .putLong(state.bound().getLogId())
            .putLong(state.bound().getPosition())
            .putInt(state.bound().getFrameChecksum())
            .put((byte) (state.isPublished() ? 1 : 0));
    try {
      file.seek(0);
      file.write(buffer.array());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot store the served bound", e);
    }
  }
}
