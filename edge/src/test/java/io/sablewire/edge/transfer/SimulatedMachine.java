package io.sablewire.edge.transfer;

import java.time.Duration;
import java.util.SplittableRandom;

/**
 * The cores and the link of a simulated node. Each is a FIFO queue, whose methods add a job and
 * return the time at which it ends. The host steals the cores in random slots.
 */
final class SimulatedMachine {
  /**
   * @param cpuSpeed 1 for a typical relay
   * @param stealRatio the usual share of stolen time
   * @param burstProbability of each period in which 70% is stolen instead
   */
  record Hardware(
      double cpuSpeed, double linkBytesPerSecond, double stealRatio, double burstProbability) {}

  static final int RECEIVING_CORE = 0;
  static final int SENDING_CORE = 1;

  private static final long SLOT_NANOS = Duration.ofMillis(15).toNanos();
  private static final long BURST_PERIOD_NANOS = Duration.ofSeconds(8).toNanos();
  private static final double BURST_STEAL_RATIO = 0.7;
  private static final long MESSAGE_CPU_NANOS = 60_000;
  private static final double CPU_NANOS_PER_BYTE = 7;

  private final Hardware hardware;
  private final long seed;
  private final long[] coreFreeNanos = new long[2];
  private long uplinkFreeNanos;
  private long downlinkFreeNanos;

  SimulatedMachine(Hardware hardware, long seed) {
    this.hardware = hardware;
    this.seed = seed;
  }

  long processMessage(int core, long nowNanos, int byteCount) {
    long nanos = Math.max(nowNanos, coreFreeNanos[core]);
    long remainingNanos =
        (long) ((MESSAGE_CPU_NANOS + CPU_NANOS_PER_BYTE * byteCount) / hardware.cpuSpeed());
    while (remainingNanos > 0) {
      nanos = waitForCore(core, nanos);
      long stepNanos =
          Math.min(remainingNanos, SLOT_NANOS - (nanos + getPhaseNanos()) % SLOT_NANOS);
      nanos += stepNanos;
      remainingNanos -= stepNanos;
    }
    coreFreeNanos[core] = nanos;
    return nanos;
  }

  /** Returns when a thread that precedes the transfers would run. */
  long waitForCore(int core, long nowNanos) {
    long nanos = nowNanos + getPhaseNanos();
    while (isStolen(core, nanos)) {
      nanos += SLOT_NANOS - nanos % SLOT_NANOS;
    }
    return nanos - getPhaseNanos();
  }

  private long getPhaseNanos() {
    return Math.floorMod(seed, BURST_PERIOD_NANOS);
  }

  private boolean isStolen(int core, long nanos) {
    boolean isBurst = drawUniform(-1 - nanos / BURST_PERIOD_NANOS) < hardware.burstProbability();
    return drawUniform(nanos / SLOT_NANOS * 2 + core)
        < (isBurst ? BURST_STEAL_RATIO : hardware.stealRatio());
  }

  private double drawUniform(long key) {
    return new SplittableRandom(seed + 31 * key).nextDouble();
  }

  long transmitBytes(long nowNanos, int byteCount) {
    uplinkFreeNanos = Math.max(nowNanos, uplinkFreeNanos) + computeLinkNanos(byteCount);
    return uplinkFreeNanos;
  }

  long receiveBytes(long nowNanos, int byteCount) {
    downlinkFreeNanos = Math.max(nowNanos, downlinkFreeNanos) + computeLinkNanos(byteCount);
    return downlinkFreeNanos;
  }

  private long computeLinkNanos(int byteCount) {
    return (long) (byteCount * 1e9 / hardware.linkBytesPerSecond());
  }
}
