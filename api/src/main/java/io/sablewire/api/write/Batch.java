package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteQueue.Release;
import io.sablewire.api.write.WriteQueue.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The slices that one thread has taken from a queue and not yet released. Not thread-safe. */
final class Batch {
  /**
   * No further write of a flow, or of a batch, starts after this time. The idle timeout is 1.5 s.
   */
  private static final long FLOW_BUDGET_NANOS = Duration.ofMillis(200).toNanos();

  private static final long BATCH_BUDGET_NANOS = Duration.ofMillis(600).toNanos();

  private final WriteQueue queue;
  private final List<Slice> slices;

  Batch(WriteQueue queue, List<Slice> slices) {
    this.queue = queue;
    this.slices = new ArrayList<>(slices);
  }

  List<PendingWrite> listWrites() {
    List<PendingWrite> writes = new ArrayList<>(slices.size());
    slices.forEach(slice -> writes.addAll(slice.writes()));
    return writes;
  }

  void removeFinishedWrites() {
    slices.forEach(slice -> slice.writes().removeIf(write -> write.future.isDone()));
  }

  /** A write that may be committed is kept, so that its event is published promptly. */
  void dropAbandonedWrites() {
    for (PendingWrite write : listWrites()) {
      if (write.uncertainResult == null && write.request.hasClientLeft()) {
        write.fail(Reason.UNAVAILABLE, "The client disconnected while the write was queued", null);
      }
    }
    removeFinishedWrites();
  }

  /** Hands over the writes whose partition has moved. Their uncertain changes moved with it. */
  void rerouteWrites(Function<WriteRequest, WriteQueue> router) {
    for (Slice slice : slices) {
      WriteQueue target =
          slice.writes().isEmpty() ? queue : router.apply(slice.writes().getFirst().request);
      if (!target.equals(queue)) {
        slice.writes().forEach(target::addWrite);
        slice.writes().clear();
      }
    }
  }

  /** Returns to the queue each slice with a write that {@code mustWait}. */
  void postponeSlices(Predicate<PendingWrite> mustWait) {
    var _ = releaseSlices(slice -> slice.writes().stream().anyMatch(mustWait), Release.FAILED);
  }

  /** Releases the slices that match {@code filter}, and returns their count. */
  int releaseSlices(Predicate<Slice> filter, Release release) {
    List<Slice> released = new ArrayList<>();
    slices.removeIf(slice -> filter.test(slice) && released.add(slice));
    if (!released.isEmpty()) {
      if (release == Release.SKIPPED) {
        released.forEach(slice -> slice.writes().forEach(write -> write.isBlocked = true));
      }
      queue.releaseSlices(released, release);
    }
    return released.size();
  }

  void releaseAll(Release release) {
    var _ = releaseSlices(_ -> true, release);
  }

  /** Leaves the writes for which no time remains to later transactions. */
  void executeWithinBudgets(Consumer<PendingWrite> execution) {
    long nowNanos = System.nanoTime();
    long batchStartNanos = nowNanos;
    for (Slice slice : slices) {
      long flowStartNanos = nowNanos;
      for (int index = 0; index < slice.writes().size(); index++) {
        if (nowNanos - flowStartNanos > FLOW_BUDGET_NANOS
            || nowNanos - batchStartNanos > BATCH_BUDGET_NANOS) {
          queue.deferWrites(slice, index);
          break;
        }
        PendingWrite write = slice.writes().get(index);
        long writeStartNanos = nowNanos;
        execution.accept(write);
        nowNanos = System.nanoTime();
        if (nowNanos - writeStartNanos > PendingWrite.SLOW_WRITE_NANOS) {
          write.markSlow();
        }
      }
    }
  }
}
