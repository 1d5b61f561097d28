package io.sablewire.failover.agent;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time during which this process was able to run. A pause of the process or of the machine
 * counts as one step, so that the agent does not blame its peers for it.
 */
final class AwakeClock extends Ticker {
  private static final Duration STEP = Duration.ofMillis(100);

  private final AtomicLong nanos = new AtomicLong();

  void runSteps() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(STEP);
      advanceTime(STEP);
    }
  }

  void advanceTime(Duration duration) {
    nanos.addAndGet(duration.toNanos());
  }

  @Override
  public long read() {
    return nanos.get();
  }

  boolean hasElapsed(long startNanos, Duration duration) {
    return read() - startNanos >= duration.toNanos();
  }
}
