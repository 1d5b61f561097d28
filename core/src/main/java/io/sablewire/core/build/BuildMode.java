package io.sablewire.core.build;

/**
 * The resources of one attempt to build a domain. A build that needs more runs in the next mode.
 */
public enum BuildMode {
  /** In a group or a latency-sensitive lane: one short read of each kind. */
  SHARED,
  /**
   * Alone on a bulk worker: any number of reads, and {@link BuildLimits#maxReadBytes} of writes.
   */
  ISOLATED,
  /**
   * Up to {@link BuildLimits#maxBatchBytes} of writes. A builder runs few such builds at a time.
   */
  LARGE;

  public BuildMode getNext() {
    return this == SHARED ? ISOLATED : LARGE;
  }
}
