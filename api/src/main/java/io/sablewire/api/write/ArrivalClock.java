package io.sablewire.api.write;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Dates requests. One that is read just after a pause of this process may have waited in a socket
 * buffer throughout it, and so gets the time at which the pause began. Thread-safe.
 */
public final class ArrivalClock {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The time that a resumed process needs to read its socket buffers. */
  private static final long DRAIN_NANOS = Duration.ofSeconds(2).toNanos();

  private static final ArrivalClock SHARED = startClock();

  private static final int MAX_PAUSE_COUNT = 64;

  private record Pause(long startNanos, long drainEndNanos) {}

  /** {@code pauses} are in the order of time. */
  private record State(long tickNanos, List<Pause> pauses) {
    State advance(long nowNanos) {
      long pauseNanos = nowNanos - tickNanos;
      if (pauseNanos < MIN_PAUSE_NANOS) {
        return this;
      }
      // A pause suspends the draining of earlier ones, but does not restart it.
      List<Pause> draining = new ArrayList<>();
      for (Pause pause : pauses) {
        if (tickNanos - pause.drainEndNanos() < 0) {
          draining.add(new Pause(pause.startNanos(), pause.drainEndNanos() + pauseNanos));
        }
      }
      long startNanos =
          draining.size() < MAX_PAUSE_COUNT ? tickNanos : draining.removeLast().startNanos();
      draining.add(new Pause(startNanos, nowNanos + DRAIN_NANOS));
      return new State(nowNanos, draining);
    }
  }

  private final Ticker ticker;
  private volatile State state;

  ArrivalClock(Ticker ticker) {
    this.ticker = ticker;
    long nowNanos = ticker.read();
    state = new State(nowNanos, List.of());
  }

  /** Returns the clock of this process, which detects pauses from the first call on. */
  public static ArrivalClock getShared() {
    return SHARED;
  }

  private static ArrivalClock startClock() {
    ArrivalClock clock = new ArrivalClock(Ticker.systemTicker());
    Thread.ofPlatform().daemon().name("write-clock").start(clock::runTicks);
    return clock;
  }

  private void runTicks() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(TICK_INTERVAL);
      recordTick();
    }
  }

  /** Must be called by one thread, every {@link #TICK_INTERVAL}. */
  void recordTick() {
    long nowNanos = ticker.read();
    State current = state.advance(nowNanos);
    state = new State(nowNanos, current.pauses());
  }

  /** Returns whether data that is read now may have waited in a socket buffer during a pause. */
  public boolean isDraining() {
    long nowNanos = ticker.read();
    return state.advance(nowNanos).pauses().stream()
        .anyMatch(pause -> nowNanos - pause.drainEndNanos() < 0);
  }

  /** Returns the earliest time at which a request that is read now may have arrived. */
  public long getArrivalNanos() {
    long nowNanos = ticker.read();
    State current = state.advance(nowNanos);
    for (Pause pause : current.pauses()) {
      if (nowNanos - pause.drainEndNanos() < 0) {
        return pause.startNanos();
      }
    }
    return nowNanos;
  }
}
