package io.sablewire.core.queue;

/** Classes of ready work. Each is first in, first out, and none waits behind another. */
public enum Lane {
  /** Small record edits and purges. */
  EDITS,
  /** Setting and status changes, which a product may send for millions of zones at once. */
  SETTINGS,
  /**
   * New zones. They must not wait behind imports, nor add their range reads to a group of edits.
   */
  CREATIONS,
  /**
   * Other full builds, large edits, steps of images, repairs and retries. It has its own workers.
   */
  BULK
}
