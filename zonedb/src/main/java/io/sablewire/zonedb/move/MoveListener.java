package io.sablewire.zonedb.move;

/** Receives the progress of moves, on the threads that run them. */
@FunctionalInterface
public interface MoveListener {
  /** What has just been committed, in the order of a move that is not aborted. */
  enum Event {
    REGISTERED,
    CAPTURING,
    COPIED_ROWS,
    /** The target has committed the last rows, and the source still holds the writers' lock. */
    DRAINED,
    SWITCHED,
    ACTIVATED,
    DELETED_ROWS,
    FINISHED,
    ABORTED,
    /** A step failed with a transient error and is repeated. */
    RETRYING
  }

  void onEvent(Move move, Event event, String detail);
}
