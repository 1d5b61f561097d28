package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksSettingsTest {
  private static final String SCHED_IDLE = "5";

  /** In /proc/PID/stat, counted from the field after the thread's name. */
  private static final int POLICY_INDEX = 38;

  @Test
  void runsOnlyCompactionThreadsAsIdle(@TempDir Path directory) throws IOException {
    try (Replica _ =
        new Replica(directory.resolve("replica"), new RocksSettings(1L << 30, 1 << 20, true))) {
      assertThat(listPolicies("rocksdb:low")).containsOnly(SCHED_IDLE);
      assertThat(listPolicies("rocksdb:high")).isNotEmpty().doesNotContain(SCHED_IDLE);
    }
  }

  private static List<String> listPolicies(String threadName) throws IOException {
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
}
