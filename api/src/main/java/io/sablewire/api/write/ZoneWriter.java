package io.sablewire.api.write;

import java.util.concurrent.CompletableFuture;

/** The one path by which an API node changes zones. */
public interface ZoneWriter {
  /**
   * Queues {@code request} without blocking. The future completes on an internal thread, which
   * callbacks must not block. It fails with {@link WriteException}, or with what a {@link
   * NameEditor} threw.
   */
  CompletableFuture<WriteResult> submit(WriteRequest request);
}
