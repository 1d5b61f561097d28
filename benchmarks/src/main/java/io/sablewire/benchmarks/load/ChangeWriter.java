package io.sablewire.benchmarks.load;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Submits changes to the system under test. Each writer has its own connections. */
public interface ChangeWriter extends AutoCloseable {
  /**
   * The result of one write.
   *
   * @param refusal why the write was not confirmed as saved, or null if it was
   * @param mayApplyLate whether an attempt with an unknown outcome may still take effect
   */
  record Outcome(@Nullable String refusal, boolean mayApplyLate) {
    boolean isSaved() {
      return refusal == null;
    }
  }

  /** Never blocks. A failed future means that the outcome is unknown. */
  CompletableFuture<Outcome> writeValue(Register register, long value);

  @Override
  void close();
}
