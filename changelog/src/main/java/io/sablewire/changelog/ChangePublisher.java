package io.sablewire.changelog;

import io.sablewire.core.model.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends events to the change log. */
@FunctionalInterface
public interface ChangePublisher {
  /**
   * Returns, for each change, a future that completes when the log has acknowledged it. The call
   * blocks only briefly, even while the log is unavailable.
   */
  List<CompletableFuture<Void>> publishChanges(List<Change> changes);
}
