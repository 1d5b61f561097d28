package io.sablewire.launcher.node;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.failover.agent.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** File operations for a cluster directory, which holds secrets and has concurrent users. */
public final class PrivateFiles {
  // A file lock belongs to the process, so threads need a lock of their own.
  // Not striped: a cluster's lock is held while other threads take those of its nodes.
  private static final LoadingCache<Path, Lock> THREAD_LOCKS =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new ReentrantLock()));

  private PrivateFiles() {}

  /** Replaces {@code file} atomically and durably, with mode 0600, and returns it. */
  public static Path write(Path file, String content) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    if (!Files.isDirectory(directory)) {
      flushAncestors(Files.createDirectories(directory));
    }
    Path temporaryFile = Files.createTempFile(directory, ".write", null);
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    DurableFiles.moveFile(temporaryFile, file.toAbsolutePath());
    return file;
  }

  /** Writes {@code key = value} lines, which Kafka and Sablewire nodes both read. */
  public static Path writeProperties(Path file, Iterable<? extends Map.Entry<String, ?>> entries)
      throws IOException {
    StringBuilder text =
        new StringBuilder("# Generated from layout.json; edits are overwritten.\n");
    entries.forEach(entry -> text.append(entry.getKey() + " = " + entry.getValue() + "\n"));
    return write(file, text.toString());
  }

  /** Flushes the files directly in {@code directory}, and the path to them. */
  static void flushFiles(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      for (Path file : MoreFiles.listFiles(directory)) {
        // Closing a file would release this process's lock on it.
        if (Files.isRegularFile(file) && !file.toString().endsWith(".lock")) {
          flushIfReadable(file);
        }
      }
      flushAncestors(directory);
    }
  }

  /** Ends at the mount point, above which the file system may not support a flush. */
  private static void flushAncestors(Path directory) throws IOException {
    Object device = Files.getAttribute(directory, "unix:dev");
    for (Path path = directory.toRealPath();
        path != null && Files.getAttribute(path, "unix:dev").equals(device);
        path = path.getParent()) {
      flushIfReadable(path);
    }
  }

  private static void flushIfReadable(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (NoSuchFileException | AccessDeniedException _) {
      // It is another node's temporary file, or no part of this user's configuration.
    }
  }

  public static void deleteRecursively(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Runs {@code action} while no other thread or process holds {@code lockFile}. */
  public static <T> T callWithLock(Path lockFile, Callable<T> action) throws Exception {
    Lock threadLock = THREAD_LOCKS.getUnchecked(lockFile);
    threadLock.lockInterruptibly();
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      return action.call();
    } finally {
      threadLock.unlock();
    }
  }
}
