package io.sablewire.api.write;

import com.google.common.base.Ticker;
import io.sablewire.api.overload.AccountWindows;
import io.sablewire.api.overload.AccountWindows.Slot;
import io.sablewire.api.overload.Flow;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes edits and zone updates through the {@link AccountWindows} of their shard. Queued writes
 * have their own admission, so a lasting excess gets 429 while other accounts are still fast.
 * Thread-safe.
 */
public final class WindowedWriter implements ZoneWriter {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private static final class Write {
    final WriteRequest request;
    final CompletableFuture<WriteResult> reply = new CompletableFuture<>();
    final @Nullable Context eventLoop = Vertx.currentContext();
    // Set if the write was queued.
    OverloadPolicy.@Nullable Completion admission;

    Write(WriteRequest request) {
      this.request = request;
    }
  }

  private final ZoneWriter delegate;
  private final OverloadPolicy overload;
  private final LongToIntFunction shardIndexOfZone;
  private final Map<Integer, AccountWindows<Write>> windowsByShard = new ConcurrentHashMap<>();
  private final Semaphore wakeUps = new Semaphore(0);

  /** The caller runs {@link #runQueuedWrites} on a thread. */
  public WindowedWriter(
      ZoneWriter delegate, OverloadPolicy overload, LongToIntFunction shardIndexOfZone) {
    this.delegate = delegate;
    this.overload = overload;
    this.shardIndexOfZone = shardIndexOfZone;
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    // Without an arrival time, the wait would not count toward the request's timeout.
    if (!isTargeted(request) || request.guard().arrivalNanos() == null) {
      return delegate.submit(request);
    }
    long zoneId = ((ZoneWrite) request).target().zoneId();
    Flow flow = new Flow(overload.findPayingAccount(request.getFlow()), zoneId);
    // The operator's writes to zones of unknown accounts stand for many accounts.
    if (flow.account().equals(Flow.OPERATOR)) {
      return delegate.submit(request);
    }
    int shardIndex = shardIndexOfZone.applyAsInt(zoneId);
    AccountWindows<Write> windows =
        windowsByShard.computeIfAbsent(
            shardIndex, _ -> new AccountWindows<>(Ticker.systemTicker()));
    Write write = new Write(request);
    Slot<Write> slot = new Slot<>(write, flow);
    switch (windows.addWrite(slot, () -> tryReserveQueue(write, shardIndex, flow))) {
      case STARTED -> startWrite(windows, slot);
      case QUEUED -> {}
      case REFUSED ->
          write.reply.completeExceptionally(
              new WriteException(
                  WriteException.Reason.OVERLOADED,
                  "This account has too many writes in progress; retry after a second"));
    }
    return write.reply;
  }

  /** Returns whether {@code request} is an edit or a zone update. */
  public static boolean isTargeted(WriteRequest request) {
    return request instanceof WriteRequest.PatchRRsets
        || request instanceof WriteRequest.EditNames
        || request instanceof WriteRequest.UpdateZone;
  }

  private boolean tryReserveQueue(Write write, int shardIndex, Flow flow) {
    write.admission =
        overload.tryQueueWrite(shardIndex, flow, new PendingWrite(write.request).cost);
    return write.admission != null;
  }

  private void startWrite(AccountWindows<Write> windows, Slot<Write> slot) {
    Write write = slot.getWrite();
    CompletableFuture<WriteResult> result;
    try {
      result = delegate.submit(write.request);
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    var _ =
        result.whenComplete(
            (saved, error) -> {
              // The window must also close when the event loops are the bottleneck.
              if (write.admission != null && write.eventLoop != null) {
                write.eventLoop.runOnContext(_ -> finishWrite(windows, slot, saved, error));
              } else {
                finishWrite(windows, slot, saved, error);
              }
            });
  }

  private void finishWrite(
      AccountWindows<Write> windows,
      Slot<Write> slot,
      WriteResult saved,
      @Nullable Throwable error) {
    Write write = slot.getWrite();
    if (windows.finishWrite(slot, error == null) && wakeUps.availablePermits() == 0) {
      wakeUps.release();
    }
    if (write.admission != null) {
      write.admission.reportOutcome(error == null);
    }
    if (error == null) {
      write.reply.complete(saved);
    } else {
      write.reply.completeExceptionally(error);
    }
  }

  /** Starts queued writes as their windows open, until the thread is interrupted. */
  public void runQueuedWrites() throws InterruptedException {
    while (true) {
      boolean _ = wakeUps.tryAcquire(CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      for (AccountWindows<Write> windows : windowsByShard.values()) {
        windows.startQueuedWrites().forEach(slot -> startWrite(windows, slot));
      }
    }
  }
}
