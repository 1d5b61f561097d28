package io.sablewire.edge.replica;

/** The node may not answer reads, because it has not caught up or is quarantined. */
public final class NotServingException extends RuntimeException {
  NotServingException() {
    super("The node has not caught up with the edge log", null, false, false);
  }
}
