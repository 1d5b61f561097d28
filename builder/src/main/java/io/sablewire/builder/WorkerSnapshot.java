package io.sablewire.builder;

import io.sablewire.core.build.ZoneSnapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the one snapshot that a worker has open, until its batches are appended. */
public final class WorkerSnapshot implements AutoCloseable {
  private @Nullable ZoneSnapshot current;

  /** Closes the current snapshot first, because the pool has one connection for each worker. */
  public ZoneSnapshot openSnapshot(Supplier<? extends ZoneSnapshot> source) {
    close();
    current = source.get();
    return current;
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
      current = null;
    }
  }
}
