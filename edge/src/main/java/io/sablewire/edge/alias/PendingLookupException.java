package io.sablewire.edge.alias;

import java.util.concurrent.CompletableFuture;

/** The query should be repeated, without waiting again, when a target's lookup has ended. */
public final class PendingLookupException extends RuntimeException {
  private final transient CompletableFuture<?> waitEnd;

  public PendingLookupException(CompletableFuture<?> waitEnd) {
    super("The query waits for the lookup of an ALIAS target", null, false, false);
    this.waitEnd = waitEnd;
  }

  /** Runs {@code action}, which must not block, after the lookup or the wait's timeout. */
  public void runAfterWait(Runnable action) {
    var _ = waitEnd.thenRun(action);
  }
}
