package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies frames in order. While one is written, a second thread prepares the next, if that is
 * large enough to repay the handoff.
 */
final class FrameApplier {
  private static final int MIN_LOOKAHEAD_FRAME_BYTES = 1024;
  static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("frame-worker").daemon().factory());

  private FrameApplier() {}

  /** Calls {@code listener} after each frame, before the next one is committed. */
  static void applyFrames(Replica replica, List<byte[]> frames, Consumer<AppliedFrame> listener) {
    CompletableFuture<PreparedFrame> next = null;
    for (int i = 0; i < frames.size(); i++) {
      PreparedFrame current =
          next != null
              ? getResult(next)
              : new PreparedFrame(replica, replica.getWriterSnapshot(), null, frames.get(i));
      next = i + 1 < frames.size() ? startLookahead(replica, current, frames.get(i + 1)) : null;
      listener.accept(current.commitFrame());
    }
  }

  private static @Nullable CompletableFuture<PreparedFrame> startLookahead(
      Replica replica, PreparedFrame current, byte[] frame) {
    if (frame.length < MIN_LOOKAHEAD_FRAME_BYTES || !current.allowsLookahead()) {
      return null;
    }
    ReplicaSnapshot snapshot = requireNonNull(replica.tryOpenSnapshot());
    return CompletableFuture.supplyAsync(
        () -> {
          try (snapshot) {
            return new PreparedFrame(replica, snapshot, current, frame);
          }
        },
        WORKERS);
  }

  static <T> T getResult(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }
}
