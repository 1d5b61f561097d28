package io.sablewire.core.simulation;

/** What a schedule may inject. */
enum Fault {
  /** Events are duplicated, reordered, or dropped until the outbox publishes them again. */
  UNRELIABLE_EVENTS,
  /** Limits so low that zones get images, and edits overflow a batch. */
  LOW_LIMITS,
  LAGGING_STANDBYS,
  LAGGING_ROOTS,
  /** Other actors run between the reads of one build. */
  INTERLEAVED_READS,
  FAILED_READS,
  /** Batches are reordered, duplicated or lost, and appends report unknown outcomes. */
  UNRELIABLE_LOG,
  /** A builder crashes, loses its partition, or keeps running after it was replaced. */
  FAILOVERS,
  RETENTION_GAPS,
  RESTORES,
  FAILING_DOMAINS,
  CORRUPT_KEYS,
  /** Every copy of an image is lost. */
  LOST_IMAGES,
  /**
   * A primary that a failover replaces shows a commit that no standby has, whose product may
   * publish its event, or lacks the commits of its successor.
   */
  DEPOSED_PRIMARIES
}
