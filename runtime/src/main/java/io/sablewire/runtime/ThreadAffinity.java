package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** Sets the CPUs on which a platform thread, and those that it starts, may run. */
public final class ThreadAffinity {
  /** The most CPUs that a Linux kernel supports. */
  private static final int MASK_WORD_COUNT = 8192 / Long.SIZE;

  private static final int CURRENT_THREAD = 0;
  private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

  private ThreadAffinity() {}

  /**
   * Restricts the calling thread to partition {@code index} of {@code count} disjoint partitions of
   * the process's CPUs. Has no effect if there are fewer than {@code count} CPUs.
   */
  public static void restrictCurrentThread(int index, int count) {
    BitSet cpus = selectPartition(readProcessCpus(), index, count);
    if (!cpus.isEmpty()) {
      callFunction(SET_AFFINITY, CURRENT_THREAD, cpus);
    }
  }

  /** Lets the calling thread run on all CPUs of the process. */
  public static void resetCurrentThread() {
    restrictCurrentThread(0, 1);
  }

  static BitSet selectPartition(BitSet cpus, int index, int count) {
    int[] cpuIds = cpus.stream().toArray();
    BitSet partition = new BitSet();
    for (int i = index; i < cpuIds.length && cpuIds.length >= count; i += count) {
      partition.set(cpuIds[i]);
    }
    return partition;
  }

  private static BitSet readProcessCpus() {
    return callFunction(GET_AFFINITY, (int) ProcessHandle.current().pid(), new BitSet());
  }

  /** Returns the mask after the call. A failed call changes neither the mask nor the thread. */
  private static BitSet callFunction(MethodHandle function, int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
      var _ = (int) function.invokeExact(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    } catch (Throwable e) {
      throw new LinkageError("Cannot call function=" + function, e);
    }
  }

  private static MethodHandle linkFunction(String name) {
    return LibC.linkFunction(name, JAVA_INT, JAVA_LONG, ADDRESS);
  }
}
