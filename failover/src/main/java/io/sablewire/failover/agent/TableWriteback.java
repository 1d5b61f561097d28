package io.sablewire.failover.agent;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.LibC;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts the write-back of the pages that PostgreSQL appends to large tables. A standby extends a
 * table with zeros that no setting flushes before its next restartpoint. After an import that flush
 * is a gigabyte, and every commit waits behind it (journal/disk-stalls.md).
 */
record TableWriteback(Path dataDirectory) {
  private static final long STEP_BYTES = 1 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN = LibC.linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = LibC.linkFunction("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      LibC.linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  void runWriteback() {
    Map<File, Long> offsets = readLargeFileSizes();
    while (true) {
      Map<File, Long> previousOffsets = offsets;
      offsets = readLargeFileSizes();
      List<File> growingFiles = new ArrayList<>();
      offsets.replaceAll(
          (file, size) -> {
            long offset = Math.min(previousOffsets.getOrDefault(file, 0L), size);
            if (size - offset >= STEP_BYTES) {
              growingFiles.add(file);
            }
            return offset;
          });
      if (growingFiles.isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(SCAN_INTERVAL);
        continue;
      }
      for (long count = SCAN_INTERVAL.dividedBy(POLL_INTERVAL); count > 0; count--) {
        for (File file : growingFiles) {
          offsets.computeIfPresent(file, TableWriteback::startWriteback);
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /** The databases and tables that initdb creates have ids of fewer than five digits. */
  private Map<File, Long> readLargeFileSizes() {
    Map<File, Long> sizes = new HashMap<>();
    for (File database : listUserObjects(dataDirectory.resolve("base").toFile())) {
      for (File file : listUserObjects(database)) {
        sizes.put(file, file.length());
      }
    }
    sizes.values().removeIf(size -> size < STEP_BYTES);
    return sizes;
  }

  private static File[] listUserObjects(File directory) {
    File[] files =
        directory.listFiles((_, name) -> name.length() > 4 && Character.isDigit(name.charAt(4)));
    return files == null ? new File[0] : files;
  }

  /** Returns the next offset. Unlike fsync, this consumes no error that PostgreSQL must see. */
  private static long startWriteback(File file, long offset) {
    long size = file.length();
    if (size - offset < STEP_BYTES) {
      return offset;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.getPath()), O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        var _ = (int) FADVISE.invokeExact(descriptor, offset, size - offset, POSIX_FADV_DONTNEED);
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
      return size;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot start the write-back of file=" + file, e);
    }
  }
}
