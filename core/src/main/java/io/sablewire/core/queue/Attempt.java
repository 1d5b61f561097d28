package io.sablewire.core.queue;

import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import org.jspecify.annotations.Nullable;

/**
 * How the next build of a domain runs, given the outcomes of the previous ones.
 *
 * @param failureCount failed builds and failure flags since the last success
 * @param failureToRecord if set, the attempt records this reason in the store instead of building
 */
record Attempt(
    ReadMode readMode, BuildMode mode, int failureCount, @Nullable String failureToRecord) {
  static final Attempt FIRST = new Attempt(ReadMode.ANY_SERVER, BuildMode.SHARED, 0, null);
  private static final int FAILURES_BEFORE_FLAG = 3;

  /** Each lagging snapshot selects the next, slower and safer mode. */
  enum ReadMode {
    ANY_SERVER,
    PRIMARY,
    STORE_THEN_PRIMARY
  }

  Attempt applyOutcome(BuildOutcome outcome) {
    return switch (outcome) {
      case BuildOutcome.Built _, BuildOutcome.Unchanged _ -> FIRST.withFailureCount(failureCount);
      case BuildOutcome.Lagging _ ->
          new Attempt(
              readMode == ReadMode.ANY_SERVER ? ReadMode.PRIMARY : ReadMode.STORE_THEN_PRIMARY,
              mode,
              failureCount,
              failureToRecord);
      case BuildOutcome.NeedsIsolation _ ->
          new Attempt(readMode, mode.getNext(), failureCount, null);
      case BuildOutcome.Failed(RuntimeException cause) ->
          new Attempt(
              ReadMode.ANY_SERVER,
              isIsolated() ? mode : BuildMode.ISOLATED,
              failureCount + 1,
              failureCount + 1 >= FAILURES_BEFORE_FLAG ? String.valueOf(cause.getMessage()) : null);
    };
  }

  boolean isIsolated() {
    return mode != BuildMode.SHARED;
  }

  Attempt withFailureCount(int count) {
    return new Attempt(readMode, mode, count, failureToRecord);
  }
}
