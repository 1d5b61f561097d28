package io.sablewire.runtime;

import java.time.Duration;

/**
 * Scales failure timeouts, and the heartbeats that they watch, where nodes share cores. Such nodes
 * stall for longer, and frequent heartbeats take a large part of their CPU time. The launcher sets
 * the factor. See journal/two-cores.md.
 */
public final class Timeouts {
  public static final String FACTOR_PROPERTY = "sablewire.timeoutFactor";

  private static final int FACTOR = Math.max(1, Integer.getInteger(FACTOR_PROPERTY, 1));

  private Timeouts() {}

  public static Duration scaleMillis(long millis) {
    return Duration.ofMillis(millis * FACTOR);
  }
}
