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
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ServedBound.State} in a memory file system. It survives the process, and no restored
 * disk can replace it by an older one. One short write is atomic even if the process is killed.
 * Thread-safe.
 */
final class BoundFile {
  /** A node that has not run here for longer may have run elsewhere, or on an older release. */
  static final Duration MAX_AGE = WitnessTable.LEASE_DURATION;

  private static final Logger LOG = LoggerFactory.getLogger(BoundFile.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);
  private static final int SIZE_BYTES = 2 * Long.BYTES + Integer.BYTES + 1;

  private final Path path;
  private final UserPrincipal owner;
  private byte[] content = new byte[SIZE_BYTES];
  // Unlike a channel, it is not closed by an interrupt.
  private RandomAccessFile file;

  private BoundFile(Path path, UserPrincipal owner) throws IOException {
    this.path = path;
    this.owner = owner;
    if (!Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      createFile();
    }
    try {
      file = openFile();
      Duration age = Duration.between(Files.getLastModifiedTime(path).toInstant(), Instant.now());
      if (age.abs().compareTo(MAX_AGE) > 0) {
        LOG.info("Ignoring file={}, because its age={} exceeds {}", path, age, MAX_AGE);
      } else if (file.length() == SIZE_BYTES) {
        file.readFully(content);
      }
      writeContent();
    } catch (IOException e) {
      throw new UsageException("Cannot use file=%s: %s. Delete it", path, e);
    }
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
    return new BoundFile(path, Files.getOwner(ownedFile));
  }

  private void createFile() throws IOException {
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (RandomAccessFile created = new RandomAccessFile(path.toFile(), "rw")) {
      // Allocates the page, so that a full file system fails no later write.
      created.write(content);
    } catch (IOException e) {
      Files.delete(path);
      throw e;
    }
  }

  private RandomAccessFile openFile() throws IOException {
    // Every user can create files in /dev/shm.
    if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
        || !Files.getOwner(path).equals(owner)) {
      throw new IOException("it is not a regular file of this user");
    }
    return new RandomAccessFile(path.toFile(), "rw");
  }

  /** Keeps the file from expiring, until interrupted. */
  void runRenewals() throws InterruptedException {
    while (true) {
      Thread.sleep(RENEWAL_INTERVAL);
      renewFile();
    }
  }

  /** Also restores a deleted file: systemd's RemoveIPC empties /dev/shm at a user's logout. */
  synchronized void renewFile() {
    if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      try {
        createFile();
      } catch (IOException e) {
        LOG.debug("Cannot restore file={}", path, e);
        return;
      }
      // A failure from here on ends the process, because the new file would fall behind.
      try (RandomAccessFile _ = file) {
        file = openFile();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot open file=" + path, e);
      }
    }
    writeContent();
  }

  /** Returns null if no state was written, or if it has expired. */
  synchronized ServedBound.@Nullable State getState() {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    AppliedPosition bound =
        AppliedPosition.newBuilder()
            .setLogId(buffer.getLong())
            .setPosition(buffer.getLong())
            .setFrameChecksum(buffer.getInt())
            .build();
    return bound.getPosition() == 0 ? null : new ServedBound.State(bound, buffer.get() != 0);
  }

  synchronized void writeState(ServedBound.State state) {
    content =
        ByteBuffer.allocate(SIZE_BYTES)
            .putLong(state.bound().getLogId())
            .putLong(state.bound().getPosition())
            .putInt(state.bound().getFrameChecksum())
            .put((byte) (state.isPublished() ? 1 : 0))
            .array();
    writeContent();
  }

  private void writeContent() {
    try {
      file.seek(0);
      file.write(content);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot store the served bound in file=" + path, e);
    }
  }
}
