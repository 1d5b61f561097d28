package io.sablewire.store;

import java.time.Duration;

/**
 * The outcome of a committed append.
 *
 * @param position a position at which every batch has been accepted or rejected
 * @param isAccepted whether the guard accepted every batch. If not, only the domains' states tell
 *     which it did.
 * @param applyTime how long the reply waited for the root's replica
 */
public record AppendVerdict(long position, boolean isAccepted, Duration applyTime) {
  public static final AppendVerdict UNKNOWN = new AppendVerdict(0, false, Duration.ZERO);
}
