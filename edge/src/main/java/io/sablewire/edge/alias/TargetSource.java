package io.sablewire.edge.alias;

/** Answers for the targets that are not hosted. It never blocks. */
@FunctionalInterface
public interface TargetSource {
  /**
   * Returns the current answer for {@code key}.
   *
   * @throws PendingLookupException if {@code mayWait} and a running lookup may give a better one
   */
  TargetAnswer findAnswer(TargetKey key, boolean mayWait);
}
