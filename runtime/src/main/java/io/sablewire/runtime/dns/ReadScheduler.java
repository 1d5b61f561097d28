package io.sablewire.runtime.dns;

import java.time.Duration;

/** Decides when one UDP thread reads the socket again. Only that thread calls it. */
@FunctionalInterface
public interface ReadScheduler {
  /**
   * Records a read that ended at {@code nowNanos}, and returns the minimum time from then to the
   * next read. That time does not apply if the read left datagrams in the socket's queue.
   */
  Duration recordRead(int datagramCount, long nowNanos);

  /**
   * Returns whether to drop the datagrams of a read unanswered. {@code lagNanos} is as in {@link
   * DnsExchange#getQueueLagNanos}.
   */
  default boolean shouldDiscardRead(int datagramCount, long lagNanos, long nowNanos) {
    return false;
  }
}
