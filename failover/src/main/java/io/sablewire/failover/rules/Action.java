package io.sablewire.failover.rules;

/** One step of an agent. */
public sealed interface Action {
  /** Replaces the record, unless it has changed since it was read. */
  record Update(ShardState state) implements Action {}

  /** Streams through the slot that {@code source} has for this run. */
  record Stream(Run source) implements Action {}

  /** Stops the server, and replaces its data if the copy reaches {@code minLsn}. */
  record Copy(Run source, long minLsn) implements Action {}

  record CreateSlot(String runId) implements Action {}

  /** Returns once the slot's standby can acknowledge no further commit. */
  record DropSlot(String runId) implements Action {}

  /** Deletes the force file. */
  record DiscardForce(String reason) implements Action {}

  /** The actions without parameters. */
  enum Command implements Action {
    WAIT,
    /** Starts a new run: a standby without a source, slots or clients. */
    START,
    /** Ends the run or the copy at once. */
    STOP,
    /** Removes the source. */
    FENCE,
    PROMOTE,
    ACCEPT_CLIENTS,
    REFUSE_CLIENTS,
    /** Starts the time in which other nodes can prevent a forced promotion. */
    ACCEPT_FORCE,
    /** Removes the donor mark. */
    TRUST_PAGES
  }
}
