package io.sablewire.builder.audit;

import io.sablewire.builder.BulkPacer;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.store.StoreLoad;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Appends the batches of a {@link Prefill} and waits until a root has applied them, which bounds
 * those in the log. Only beside edits that are being served does it take small steps. Thread-safe.
 */
final class FillAppender {
  private static final int STEP_KEYS_BESIDE_EDITS = 4096;
  private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

  /** Without edits, the roots may lag by this much more than the pacer otherwise allows. */
  private static final Duration TOLERATED_ROOT_LAG = Duration.ofSeconds(1);

  private final StoreFill fill;
  private final LongSupplier eventCounts;
  private final BulkPacer quietPacer;
  // Also the lock of the one step that may be in the log beside edits.
  private final BulkPacer pacer;
  private long lastEventCount;
  private long lastEventNanos = System.nanoTime() - QUIET_NANOS;

  /** {@code eventCounts} returns the number of events that this builder has consumed. */
  FillAppender(StoreFill fill, Supplier<StoreLoad> loads, LongSupplier eventCounts) {
    this.fill = fill;
    this.eventCounts = eventCounts;
    pacer = new BulkPacer(loads);
    quietPacer = new BulkPacer(() -> discountRootLag(loads.get()));
  }

  private static StoreLoad discountRootLag(StoreLoad load) {
    return new StoreLoad(
        load.maxRootLag().minus(TOLERATED_ROOT_LAG),
        load.commonSiteLag(),
        load.compactionDebtBytes());
  }

  /** {@code isServing} is false while the store is unfilled, so that no query sees an edit. */
  void appendBatches(List<EdgeBatch> batches, boolean isServing) throws InterruptedException {
    for (int start = 0, end = 0; start < batches.size(); start = end) {
      boolean isBesideEdits = hasRecentEvents() && isServing;
      int keyCount = 0;
      do {
        keyCount += batches.get(end++).mutations().size();
      } while (end < batches.size() && (!isBesideEdits || keyCount < STEP_KEYS_BESIDE_EDITS));
      if (isBesideEdits) {
        synchronized (pacer) {
          pacer.acquireKeys(keyCount);
          appendStep(batches.subList(start, end));
        }
      } else {
        quietPacer.acquireKeys(keyCount);
        appendStep(batches.subList(start, end));
      }
    }
  }

  private void appendStep(List<EdgeBatch> batches) {
    fill.store().read(StoreReader.Query.ofDomains(fill.log().append(batches).join(), List.of()));
  }

  private synchronized boolean hasRecentEvents() {
    long eventCount = eventCounts.getAsLong();
    if (eventCount != lastEventCount) {
      lastEventCount = eventCount;
      lastEventNanos = System.nanoTime();
    }
    return System.nanoTime() - lastEventNanos < QUIET_NANOS;
  }
}
