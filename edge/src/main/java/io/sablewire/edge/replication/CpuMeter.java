package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Measures how much of its cores the node has used recently. Thread-safe. */
public final class CpuMeter {
  /** The process's CPU clock advances in steps of 10 ms, so a shorter period would be noise. */
  static final Duration MIN_PERIOD = Duration.ofMillis(90);

  /** Percentages of all cores, used by the whole process and by its UDP threads. */
  record Usage(int totalPercent, int queryPercent) {}

  private record Sample(long timeNanos, long totalCpuNanos, long queryCpuNanos) {}

  private final Ticker ticker;
  private final LongSupplier totalCpuClock;
  private final LongSupplier queryCpuClock;
  private final int coreCount;
  private Sample periodStart;
  private Usage usage = new Usage(0, 0);

  /** {@code queryCpuClock} returns the UDP threads' total CPU time in nanoseconds. */
  public CpuMeter(LongSupplier queryCpuClock) {
    this(
        Ticker.systemTicker(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
        queryCpuClock,
        Runtime.getRuntime().availableProcessors());
  }

  CpuMeter(Ticker ticker, LongSupplier totalCpuClock, LongSupplier queryCpuClock, int coreCount) {
    this.ticker = ticker;
    this.totalCpuClock = totalCpuClock;
    this.queryCpuClock = queryCpuClock;
    this.coreCount = coreCount;
    periodStart = readSample();
  }

  /** Ends the current period if it is long enough, and returns the usage of the last ended one. */
  synchronized Usage measureUsage() {
    if (ticker.read() - periodStart.timeNanos() >= MIN_PERIOD.toNanos()) {
      Sample end = readSample();
      long capacityNanos = coreCount * (end.timeNanos() - periodStart.timeNanos());
      usage =
          new Usage(
              computePercent(end.totalCpuNanos() - periodStart.totalCpuNanos(), capacityNanos),
              computePercent(end.queryCpuNanos() - periodStart.queryCpuNanos(), capacityNanos));
      periodStart = end;
    }
    return usage;
  }

  private Sample readSample() {
    return new Sample(ticker.read(), totalCpuClock.getAsLong(), queryCpuClock.getAsLong());
  }

  private static int computePercent(long usedNanos, long capacityNanos) {
    return Math.clamp(100 * usedNanos / capacityNanos, 0, 100);
  }
}
