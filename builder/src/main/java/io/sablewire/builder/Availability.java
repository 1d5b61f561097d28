package io.sablewire.builder;

/** Whether a builder can do the work of a partition, from best to worst. */
enum Availability {
  /** It may receive the partition. */
  AVAILABLE,
  /**
   * It keeps the partition, and receives it only if no builder is available. Builders that share an
   * outage enter and leave it at slightly different times, and this state covers the difference.
   */
  SUSPECT,
  /** It hands the partition over if another builder is available. */
  STALLED
}
