package io.sablewire.core.queue;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The number and size of the unconfirmed batches that a sweep may have. A wide window hides the
 * round trip through the edge log, but edits queue behind it, so it is used only while no events
 * arrive (journal/sweep-pipelining.md). Not thread-safe.
 */
public final class SweepWindow {
  public static final int MAX_BATCHES_WHEN_IDLE = 8;
  static final int MAX_BATCHES_BESIDE_EVENTS = 2;
  static final int STEP_DIVISOR_BESIDE_EVENTS = 2;
  static final Duration IDLE_DELAY = Duration.ofMillis(250);

  private final LongSupplier nanoClock;
  private long idleAtNanos;

  SweepWindow(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    idleAtNanos = nanoClock.getAsLong();
  }

  void recordEvent() {
    idleAtNanos = nanoClock.getAsLong() + IDLE_DELAY.toNanos();
  }

  int getMaxBatches() {
    return isBesideEvents() ? MAX_BATCHES_BESIDE_EVENTS : MAX_BATCHES_WHEN_IDLE;
  }

  int limitStepKeys(int idleStepKeys) {
    return isBesideEvents() ? Math.ceilDiv(idleStepKeys, STEP_DIVISOR_BESIDE_EVENTS) : idleStepKeys;
  }

  private boolean isBesideEvents() {
    return nanoClock.getAsLong() - idleAtNanos < 0;
  }
}
