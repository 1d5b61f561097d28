package io.sablewire.store;

import java.util.Map;
import java.util.Set;

/**
 * Which edge nodes have the file of an image pointer.
 *
 * @param servingCount the reachable nodes that serve
 * @param completeSites those of them that have applied the pointer and have its file
 * @param progressBySite for each of the others, how much of a staged file it has, from 0 to 1
 * @param isLost whether there are such nodes, and all have applied the pointer and lack the file
 */
public record ImageAvailability(
    int servingCount,
    Set<String> completeSites,
    Map<String, Double> progressBySite,
    boolean isLost) {
  public int completeCount() {
    return completeSites.size();
  }

  /** Returns whether every serving node, and at least one, has the file. */
  public boolean isComplete() {
    return servingCount > 0 && completeCount() == servingCount;
  }
}
