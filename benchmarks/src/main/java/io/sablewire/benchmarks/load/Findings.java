package io.sablewire.benchmarks.load;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the anomalies of a run and keeps the first examples of each kind. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 3;

  /** A run with a finding of a kind that {@code isViolation} has no result. */
  public enum Kind {
    WRONG_ANSWER(true),
    REGRESSION(true),
    LOST_CHANGE(true),
    FAILED_CHECK(true),
    REFUSED_CHANGE(false),
    VISIBILITY_TIMEOUT(false),
    NODE_NOT_ANSWERING(false);

    private final boolean isViolation;

    Kind(boolean isViolation) {
      this.isViolation = isViolation;
    }
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(Kind kind, String description) {
    if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(kind + " " + description);
    }
  }

  public synchronized boolean hasViolation() {
    return counts.keySet().stream().anyMatch(kind -> kind.isViolation);
  }

  public synchronized Map<Kind, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
