package io.sablewire.core.queue;

/** Classes of ready work. Accounts share each by weight, and none waits behind another. */
public enum Lane {
  /** Small record edits and purges. */
  EDITS,
  /** Setting and status changes, which a product may send for millions of zones at once. */
  SETTINGS,
  /**
   * New zones. They must not wait behind imports, nor add their range reads to a group of edits.
   */
  CREATIONS,
  /** Edits and settings whose last event is old. New ones go ahead, as after an outage. */
  BACKLOG,
  /**
   * Other full builds, large edits, steps of images, repairs and retries. It has its own workers.
   */
  BULK
}
