package io.sablewire.edge.transfer;

import static io.sablewire.store.image.ImageManifest.CHUNK_BYTES;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import io.sablewire.store.proto.TransferRpc.CheckpointFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * A checkpoint's directory, seen as one file that ends with a manifest. Each of its files is padded
 * with zeros to whole chunks, so a table file has the same chunks in every checkpoint. It keeps no
 * file open. Thread-safe.
 */
final class CheckpointFiles implements DownloadTarget {
  private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,63}");
  private static final String MANIFEST_NAME = "_chunk-hashes";

  private final Path directory;
  private final List<CheckpointFile> files;
  private final NavigableMap<Long, CheckpointFile> filesByOffset = new TreeMap<>();
  private final int chunkCount;
  private volatile long useNanos = System.nanoTime();

  /** Throws if {@code files}, which may come from a peer, has an invalid name or size. */
  CheckpointFiles(Path directory, List<CheckpointFile> files) throws IOException {
    this.directory = directory;
    this.files = files;
    long offset = 0;
    for (CheckpointFile file : files) {
      checkName(file.getName());
      if (file.getSizeBytes() < 0 || file.getSizeBytes() > (1L << 40) - offset) {
        throw new IOException("The checkpoint has an invalid sizeBytes=" + file.getSizeBytes());
      }
      filesByOffset.put(offset, file);
      offset += Math.ceilDiv(file.getSizeBytes(), CHUNK_BYTES) * CHUNK_BYTES;
    }
    chunkCount = (int) (offset / CHUNK_BYTES);
    filesByOffset.put(offset, describeFile(MANIFEST_NAME, getManifestLength()));
  }

  static CheckpointFiles listDirectory(Path directory) throws IOException {
    List<CheckpointFile> files = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(directory)) {
      files.add(describeFile(path.getFileName().toString(), Files.size(path)));
    }
    return new CheckpointFiles(directory, files);
  }

  static String checkName(String name) throws IOException {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new IOException("The checkpoint has an invalid name=" + name);
    }
    return name;
  }

  private static CheckpointFile describeFile(String name, long sizeBytes) {
    return CheckpointFile.newBuilder().setName(name).setSizeBytes(sizeBytes).build();
  }

  List<CheckpointFile> listFiles() {
    return files;
  }

  long getSizeBytes() {
    return (long) chunkCount * CHUNK_BYTES + getManifestLength();
  }

  private int getManifestLength() {
    return chunkCount * ImageFile.HASH_BYTES;
  }

  void recordUse() {
    useNanos = System.nanoTime();
  }

  /** Returns whether there has been no read and no other use for {@code duration}. */
  boolean isIdleFor(Duration duration) {
    return System.nanoTime() - useNanos > duration.toNanos();
  }

  /** Hashes the files on {@code executor}, counts their chunks, and stores the manifest. */
  ImageFile writeManifest(ExecutorService executor, AtomicLong hashedChunkCount)
      throws IOException, InterruptedException, ExecutionException {
    byte[] manifest = new byte[getManifestLength()];
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (var entry : filesByOffset.headMap(filesByOffset.lastKey()).entrySet()) {
      long end = entry.getKey() + entry.getValue().getSizeBytes();
      tasks.add(
          () -> {
            for (long offset = entry.getKey(); offset < end; offset += CHUNK_BYTES) {
              Hashing.sha256()
                  .hashBytes(readBytes(offset, CHUNK_BYTES))
                  .writeBytesTo(
                      manifest,
                      (int) (offset / CHUNK_BYTES) * ImageFile.HASH_BYTES,
                      ImageFile.HASH_BYTES);
              hashedChunkCount.incrementAndGet();
            }
            return true;
          });
    }
    for (Future<Boolean> task : executor.invokeAll(tasks)) {
      task.get();
    }
    Files.write(directory.resolve(MANIFEST_NAME), manifest);
    return new ImageFile(
        Bytes.wrap(Hashing.sha256().hashBytes(manifest).asBytes()), getSizeBytes());
  }

  /** Creates the files, and deletes what only an earlier checkpoint had. */
  void prepareDownload() throws IOException {
    Set<Path> obsoletePaths = new HashSet<>(MoreFiles.listFiles(directory));
    for (CheckpointFile file : files) {
      Path path = directory.resolve(file.getName());
      obsoletePaths.remove(path);
      // A truncation would also damage the replica, which may share the table.
      if (Files.exists(path) && Files.size(path) > file.getSizeBytes()) {
        Files.delete(path);
      }
      Files.write(path, new byte[0], CREATE, WRITE);
    }
    for (Path path : obsoletePaths) {
      Files.delete(path);
    }
    Files.createFile(directory.resolve(MANIFEST_NAME));
  }

  /** Returns a lower bound of the disk space that the rest of the download needs. */
  long estimateMissingBytes() throws IOException {
    long missingBytes = 0;
    for (CheckpointFile file : files) {
      missingBytes += file.getSizeBytes() - Files.size(directory.resolve(file.getName()));
    }
    return missingBytes;
  }

  /** Makes a durable copy in {@code target}. Table files are immutable, and so are only linked. */
  CheckpointFiles copyFiles(Path target) throws IOException {
    Files.createDirectories(target);
    for (CheckpointFile file : files) {
      Path source = directory.resolve(file.getName());
      Path copy = target.resolve(file.getName());
      if (file.getName().endsWith(".sst")) {
        Files.createLink(copy, source);
      } else {
        Files.copy(source, copy);
      }
      try (FileChannel channel = FileChannel.open(copy, WRITE)) {
        channel.force(true);
      }
    }
    return new CheckpointFiles(target, files);
  }

  void copyManifest(Path target) throws IOException {
    Files.copy(directory.resolve(MANIFEST_NAME), target.resolve(MANIFEST_NAME));
  }

  @Override
  public byte[] readBytes(long offset, int length) throws IOException {
    Map.Entry<Long, CheckpointFile> entry = filesByOffset.floorEntry(offset);
    ByteBuffer bytes = ByteBuffer.allocate(length);
    recordUse();
    try (var reader = new ChannelReader(FileChannel.open(getPath(entry)))) {
      reader.fillBuffer(offset - entry.getKey(), excludePadding(bytes, offset, entry));
    }
    return bytes.array();
  }

  @Override
  public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
    Map.Entry<Long, CheckpointFile> entry = filesByOffset.floorEntry(offset);
    ByteBuffer content = excludePadding(bytes, offset, entry);
    if (!Files.getAttribute(getPath(entry), "unix:nlink").equals(1)) {
      // The replica shares the table, and its copy may be the intact one.
      Path copy = Files.copy(getPath(entry), directory.resolve("_copy"), REPLACE_EXISTING);
      Files.move(copy, getPath(entry), ATOMIC_MOVE);
    }
    try (FileChannel channel = FileChannel.open(getPath(entry), WRITE)) {
      while (content.hasRemaining()) {
        channel.write(content, offset - entry.getKey() + content.position());
      }
    }
  }

  private static ByteBuffer excludePadding(
      ByteBuffer bytes, long offset, Map.Entry<Long, CheckpointFile> entry) {
    long endOffset = entry.getKey() + entry.getValue().getSizeBytes();
    return bytes.slice(bytes.position(), Math.clamp(endOffset - offset, 0, bytes.remaining()));
  }

  private Path getPath(Map.Entry<Long, CheckpointFile> entry) {
    return directory.resolve(entry.getValue().getName());
  }

  @Override
  public SliceReader tryOpenReader() {
    return this;
  }

  @Override
  public boolean isCheckpoint() {
    return true;
  }

  @Override
  public void close() {}
}
