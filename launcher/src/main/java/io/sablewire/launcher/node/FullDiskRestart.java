package io.sablewire.launcher.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Splitter;
import io.sablewire.runtime.LibC;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.utils.internals.Exit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a broker again, in the same process, when Kafka exits on a full disk. It then returns with
 * the free space, whether or not a service manager watches it.
 */
final class FullDiskRestart {
  private static final Logger LOG = LoggerFactory.getLogger(FullDiskRestart.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A failure with less free space than this is taken for a full disk. */
  private static final long FULL_DISK_BYTES = 16 << 20;

  /** Low, because only a running broker deletes its expired segments. */
  private static final long MIN_START_BYTES = 1 << 20;

  private static final int FIRST_PRIVATE_DESCRIPTOR = 3;
  private static final int CLOSE_RANGE_CLOEXEC = 4;

  private final Path directory;
  private volatile boolean isStopping;

  FullDiskRestart(Path directory) {
    this.directory = directory;
  }

  /** Must precede the start of Kafka. */
  void installExitProcedures() {
    Runtime runtime = Runtime.getRuntime();
    runtime.addShutdownHook(new Thread(() -> isStopping = true));
    Exit.setHaltProcedure(
        (exitCode, _) -> {
          restartIfFull(exitCode);
          runtime.halt(exitCode);
        });
    Exit.setExitProcedure(
        (exitCode, _) -> {
          restartIfFull(exitCode);
          runtime.exit(exitCode);
        });
  }

  void waitForFreeSpace() throws InterruptedException {
    if (hasLessSpace(MIN_START_BYTES)) {
      LOG.error("Waiting for free space in directory={}", directory);
    }
    while (hasLessSpace(MIN_START_BYTES)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean hasLessSpace(long byteCount) {
    return Files.exists(directory) && directory.toFile().getUsableSpace() < byteCount;
  }

  private void restartIfFull(int exitCode) {
    if (exitCode == 0 || isStopping || !hasLessSpace(FULL_DISK_BYTES)) {
      return;
    }
    LOG.error(
        "Restarting: Kafka failed with exitCode={}, and directory={} is full", exitCode, directory);
    try (Arena arena = Arena.ofConfined()) {
      List<String> arguments =
          Splitter.on('\0')
              .omitEmptyStrings()
              .splitToList(Files.readString(Path.of("/proc/self/cmdline")));
      MemorySegment pointers = arena.allocate(ADDRESS, arguments.size() + 1L);
      for (int index = 0; index < arguments.size(); index++) {
        pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(arguments.get(index)));
      }
      // Otherwise the new program would inherit the listening sockets.
      if ((int)
              LibC.linkFunction("close_range", JAVA_INT, JAVA_INT, JAVA_INT)
                  .invokeExact(FIRST_PRIVATE_DESCRIPTOR, -1, CLOSE_RANGE_CLOEXEC)
          == 0) {
        var _ =
            (int)
                LibC.linkFunction("execvp", ADDRESS, ADDRESS)
                    .invokeExact(pointers.getAtIndex(ADDRESS, 0), pointers);
      }
      LOG.error("Cannot restart: close_range or execvp failed");
    } catch (Throwable e) {
      LOG.error("Cannot restart", e);
    }
  }
}
