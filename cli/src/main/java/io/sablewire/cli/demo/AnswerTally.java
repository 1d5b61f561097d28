package io.sablewire.cli.demo;

import java.util.List;

/** Counts one edge node's answers to consecutive queries during a rewrite. Not thread-safe. */
final class AnswerTally {
  private final String nodeName;
  private long oldCount;
  private long newCount;

  AnswerTally(String nodeName) {
    this.nodeName = nodeName;
  }

  /** Throws IllegalStateException if {@code addresses} shows that the rewrite is not atomic. */
  void addAnswer(String name, List<String> addresses, String oldAddress, String newAddress) {
    if (addresses.equals(List.of(newAddress))) {
      newCount++;
    } else if (newCount == 0 && addresses.equals(List.of(oldAddress))) {
      oldCount++;
    } else {
      throw new IllegalStateException(
          "The rewrite is not atomic: %s, and then addresses=%s for name=%s"
              .formatted(this, addresses, name));
    }
  }

  long getNewCount() {
    return newCount;
  }

  @Override
  public String toString() {
    return "%s gave %,d answers from the old zone, then %,d from the new zone"
        .formatted(nodeName, oldCount, newCount);
  }
}
