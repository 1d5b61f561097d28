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
 * Applies frames in order, small ones several at a time. While one commit is written, a second
 * thread prepares the next.
 */
final class FrameApplier {
  private static final int MIN_LOOKAHEAD_FRAME_BYTES = 1024;
  static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("frame-worker").daemon().factory());

  private FrameApplier() {}

  /** Calls {@code sink} before each commit is written, and {@code listener} after it. */
  static void applyFrames(
      Replica replica,
      List<GuardedFrame> frames,
      FrameSink sink,
      Consumer<AppliedCommit> listener) {
    List<GuardedFrame> remaining = frames;
    PreparedCommit next = new PreparedCommit(replica, replica.getCursor());
    CompletableFuture<?> lookahead = null;
    try {
      while (!remaining.isEmpty()) {
        if (lookahead == null) {
          next.prepareFrames(replica.getWriterSnapshot(), null, remaining);
        } else {
          getResult(lookahead);
        }
        try (PreparedCommit current = next) {
          remaining = remaining.subList(current.getFrames().size(), remaining.size());
          next = new PreparedCommit(replica, current.getCursor());
          lookahead = startLookahead(replica, current, next, remaining);
          sink.appendFrames(replica.getCursor().position(), current.getFrames());
          listener.accept(current.commit());
        }
      }
    } finally {
      if (lookahead != null) {
        lookahead.handle((_, _) -> true).join();
      }
      next.close();
    }
  }

  /** Returns null if {@code next} cannot be prepared yet, or is too small to repay the handoff. */
  private static @Nullable CompletableFuture<?> startLookahead(
      Replica replica, PreparedCommit current, PreparedCommit next, List<GuardedFrame> frames) {
    if (frames.isEmpty()
        || !current.allowsLookahead()
        || frames.stream().limit(16).mapToInt(frame -> frame.bytes().length).sum()
            < MIN_LOOKAHEAD_FRAME_BYTES) {
      return null;
    }
    ReplicaSnapshot snapshot = requireNonNull(replica.tryOpenSnapshot());
    return CompletableFuture.runAsync(
        () -> {
          try (snapshot) {
            next.prepareFrames(snapshot, current, frames);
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
