package io.sablewire.store;

import com.google.common.base.Ticker;

/** Stands still unless a test advances it, so that a busy machine makes no root look silent. */
final class PausedTicker extends Ticker {
  private long nanos;
  private boolean isResumed;

  synchronized void resumeTicks() {
    isResumed = true;
  }

  /** Called with each report of a scripted root, so that time passes only while reports flow. */
  synchronized void countReport() {
    nanos += isResumed ? 10_000_000 : 0;
  }

  @Override
  public synchronized long read() {
    return nanos;
  }
}
