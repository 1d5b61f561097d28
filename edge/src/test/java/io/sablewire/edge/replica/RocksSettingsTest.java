package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.sablewire.runtime.ThreadPriority;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksSettingsTest {
  static final String SCHED_IDLE = "5";
  private static final String SCHED_OTHER = "0";

  /** In /proc/PID/stat, counted from the field after the thread's name. */
  private static final int POLICY_INDEX = 38;

  @Test
  void runsOnlyCompactionThreadsAsIdle(@TempDir Path directory) throws IOException {
    // Without CAP_SYS_NICE or RLIMIT_NICE, the process could not undo SCHED_IDLE.
    String expectedPolicy = canRaisePriority() ? SCHED_IDLE : SCHED_OTHER;
    try (Replica _ =
        new Replica(
            directory.resolve("replica"),
            new RocksSettings(1L << 30, 1 << 20, true),
            createImages(directory))) {
      assertThat(listPolicies("rocksdb:low")).containsOnly(expectedPolicy);
      assertThat(listPolicies("rocksdb:high")).isNotEmpty().doesNotContain(SCHED_IDLE);
    }
  }

  @Test
  void checksEntriesInMemoryAndKeepsTheBuildHistoryAtAnyAge(@TempDir Path directory)
      throws IOException {
    new Replica(directory, EdgeStoreTest.SETTINGS, createImages(directory)).close();
    Path file =
        MoreFiles.listFiles(directory).stream()
            .filter(path -> path.getFileName().toString().startsWith("OPTIONS-"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    String options = Files.readString(file);
    int buildsStart = options.indexOf("[CFOptions \"builds\"]");

    assertThat(options.substring(buildsStart)).contains(" ttl=0\n");
    assertThat(options.substring(0, buildsStart))
        .contains("memtable_protection_bytes_per_key=4", "block_protection_bytes_per_key=2");
  }

  static boolean canRaisePriority() {
    return CompletableFuture.supplyAsync(
            ThreadPriority::tryRaiseCurrentThread, task -> new Thread(task).start())
        .join();
  }

  static List<String> listPolicies(String threadName) throws IOException {
    String separator = "(" + threadName + ") ";
    List<String> policies = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String status = readStatus(thread);
        if (status.contains(separator)) {
          policies.add(
              status.substring(status.indexOf(separator) + separator.length())
                  .split(" ", -1)[POLICY_INDEX]);
        }
      }
    }
    return policies;
  }

  private static String readStatus(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"));
    } catch (IOException e) {
      return ""; // The thread has ended.
    }
  }

  private static ImageDirectory createImages(Path directory) {
    return new ImageDirectory(directory.resolve("images"), () -> {});
  }
}
