package io.sablewire.store;

/**
 * Which edge nodes have the file of an image pointer.
 *
 * @param servingCount the reachable nodes that serve
 * @param completeCount those of them that have applied the pointer and have its file
 * @param isLost whether there are such nodes, and all have applied the pointer and lack the file
 */
public record ImageAvailability(int servingCount, int completeCount, boolean isLost) {
  /** Returns whether every serving node, and at least one, has the file. */
  public boolean isComplete() {
    return servingCount > 0 && completeCount == servingCount;
  }
}
