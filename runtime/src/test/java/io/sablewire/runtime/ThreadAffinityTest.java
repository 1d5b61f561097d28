package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadAffinityTest {
  @Test
  void splitsTheCpusIntoDisjointPartitions() {
    BitSet cpus = new BitSet();
    List.of(2, 3, 5, 64, 70).forEach(cpus::set);
    assertThat(ThreadAffinity.selectPartition(cpus, 0, 2).stream()).containsExactly(2, 5, 70);
    assertThat(ThreadAffinity.selectPartition(cpus, 1, 2).stream()).containsExactly(3, 64);
    assertThat(ThreadAffinity.selectPartition(cpus, 0, 6).stream()).isEmpty();
  }

  @Test
  void restrictsAndResetsOnlyTheCallingThread() throws Exception {
    int cpuCount = readAllowedCpuCount();
    FutureTask<List<Integer>> counts =
        new FutureTask<>(
            () -> {
              ThreadAffinity.restrictCurrentThread(cpuCount - 1, cpuCount);
              int restrictedCount = readAllowedCpuCount();
              ThreadAffinity.resetCurrentThread();
              return List.of(restrictedCount, readAllowedCpuCount());
            });
    Thread.ofPlatform().start(counts);
    assertThat(counts.get()).containsExactly(1, cpuCount);
  }

  private static int readAllowedCpuCount() throws IOException {
    String prefix = "Cpus_allowed:";
    return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()).strip().replace(",", ""))
        .mapToInt(mask -> new BigInteger(mask, 16).bitCount())
        .sum();
  }
}
