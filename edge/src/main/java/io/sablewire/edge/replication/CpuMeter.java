package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Measures the share of the node's cores that some threads have used recently. Thread-safe. */
public final class CpuMeter {
  /** A shorter period would be noise. */
  private static final Duration MIN_PERIOD = Duration.ofMillis(90);

  private final Ticker ticker;
  private final LongSupplier cpuClock;
  private final int coreCount;
  private long startNanos;
  private long startCpuNanos;
  private double ratio;

  /** {@code cpuClock} returns the threads' total CPU time in nanoseconds. */
  public CpuMeter(LongSupplier cpuClock) {
    this(Ticker.systemTicker(), cpuClock, Runtime.getRuntime().availableProcessors());
  }

  CpuMeter(Ticker ticker, LongSupplier cpuClock, int coreCount) {
    this.ticker = ticker;
    this.cpuClock = cpuClock;
    this.coreCount = coreCount;
    startNanos = ticker.read();
    startCpuNanos = cpuClock.getAsLong();
  }

  /** Ends the current period if it is long enough, and returns the share in the last ended one. */
  synchronized double measureRatio() {
    long nowNanos = ticker.read();
    if (nowNanos - startNanos >= MIN_PERIOD.toNanos()) {
      long cpuNanos = cpuClock.getAsLong();
      double capacityNanos = (double) coreCount * (nowNanos - startNanos);
      ratio = Math.clamp((cpuNanos - startCpuNanos) / capacityNanos, 0, 1);
      startNanos = nowNanos;
      startCpuNanos = cpuNanos;
    }
    return ratio;
  }
}
