package io.sablewire.launcher.node;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * Chooses a node's garbage collector. A change passes through eight JVMs, so their pauses add up in
 * its p99. See journal/garbage-collector.md.
 */
final class CollectorOptions {
  private CollectorOptions() {}

  static List<String> selectOptions(Role role, boolean hasSpareCores, long maxHeapMegabytes) {
    if (!hasSpareCores) {
      return List.of("-XX:+UseSerialGC");
    }
    // Oracle's builds lack Shenandoah. ZGC needs more CPU and memory.
    boolean hasShenandoah = !System.getProperty("java.vendor").startsWith("Oracle");
    ImmutableList.Builder<String> options = ImmutableList.builder();
    if (hasShenandoah) {
      // By default the collector wakes every millisecond to check the heap.
      options.add(
          "-XX:+UseShenandoahGC",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:ShenandoahControlIntervalMin=10");
    } else {
      options.add("-XX:+UseZGC");
    }
    return options
        .add(
            // The heap grows beyond this only when live data or a peak needs it.
            "-XX:SoftMaxHeapSize=" + maxHeapMegabytes / 2 + "m",
            "-XX:ParallelGCThreads=2",
            "-XX:ConcGCThreads=" + Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 2),
            "-XX:+UseTransparentHugePages",
            // A trim blocks native allocations for up to 70 ms. Builders need it to stay small.
            "-XX:TrimNativeHeapInterval=" + (role == Role.BUILDER ? 2_000 : 120_000))
        .build();
  }
}
