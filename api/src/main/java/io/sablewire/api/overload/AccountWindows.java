package io.sablewire.api.overload;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.sablewire.core.queue.FairQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the writes that one account has in progress on one shard while other accounts write. More
 * than its rate times an unloaded write's latency adds no throughput, but lengthens transactions
 * and the queues of event loops, which all accounts share. The excess waits here, shared between
 * the account's zones. Thread-safe. See journal/fairness.md.
 *
 * @param <T> the writes
 */
public final class AccountWindows<T> {
  static final int MIN_WINDOW_WRITES = 1024;

  private static final long EXTRA_LATENCY_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MIN_RATE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LATENCY_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long COMPETITION_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  /** An older write waits for a lock or a failover, and leaves the window. */
  private static final long SLOT_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** A write as its account's window counts it. */
  public static final class Slot<T> {
    private final T write;
    private final Flow flow;
    private long startNanos;

    public Slot(T write, Flow flow) {
      this.write = write;
      this.flow = flow;
    }

    public T getWrite() {
      return write;
    }
  }

  /** What {@link #addWrite} did. */
  public enum Admission {
    STARTED,
    QUEUED,
    REFUSED
  }

  private final class Window {
    // In the order of their start.
    final SequencedSet<Slot<T>> running = new LinkedHashSet<>();
    @Nullable FairQueue<Object, Slot<T>> queued;
    long maxWriteCount = MIN_WINDOW_WRITES;
    long periodStartNanos;
    long savedWriteCount;

    Window(long nowNanos) {
      periodStartNanos = nowNanos;
    }

    boolean hasQueuedWrites() {
      return queued != null && queued.size() > 0;
    }

    void startSlot(Slot<T> slot, long nowNanos) {
      slot.startNanos = nowNanos;
      running.add(slot);
    }
  }

  private final Ticker ticker;
  // Each window has a running or a queued write.
  private final Map<String, Window> windows = new HashMap<>();
  private final Set<String> accountsWithQueues = new HashSet<>();
  private String lastAccount = "";
  private long competitionEndNanos;
  // The least latency of a saved write in this period and in the previous one.
  private long minLatencyNanos = SLOT_TIMEOUT_NANOS;
  private long previousMinLatencyNanos = SLOT_TIMEOUT_NANOS;
  private long latencyPeriodStartNanos;
  private long lastSaveNanos;

  public AccountWindows(Ticker ticker) {
    this.ticker = ticker;
    competitionEndNanos = ticker.read();
    latencyPeriodStartNanos = competitionEndNanos;
    lastSaveNanos = competitionEndNanos;
  }

  /** Queues a write that exceeds its window, if {@code tryReserveQueue} then returns true. */
  public synchronized Admission addWrite(Slot<T> slot, BooleanSupplier tryReserveQueue) {
    long nowNanos = ticker.read();
    String account = slot.flow.account();
    if (!lastAccount.isEmpty() && !account.equals(lastAccount)) {
      competitionEndNanos = nowNanos + COMPETITION_MEMORY_NANOS;
    }
    lastAccount = account;
    Window window = windows.computeIfAbsent(account, _ -> new Window(nowNanos));
    if (!window.hasQueuedWrites() && isOpen(window, nowNanos)) {
      window.startSlot(slot, nowNanos);
      return Admission.STARTED;
    }
    if (!tryReserveQueue.getAsBoolean()) {
      return Admission.REFUSED;
    }
    if (window.queued == null) {
      window.queued = new FairQueue<>();
    }
    window.queued.add(slot.flow.target(), slot);
    accountsWithQueues.add(account);
    return Admission.QUEUED;
  }

  private boolean isOpen(Window window, long nowNanos) {
    return window.running.size() < window.maxWriteCount || nowNanos - competitionEndNanos >= 0;
  }

  /** Ends a started write, and returns whether to call {@link #startQueuedWrites} now. */
  public synchronized boolean finishWrite(Slot<T> slot, boolean isSaved) {
    long nowNanos = ticker.read();
    if (nowNanos - latencyPeriodStartNanos > LATENCY_PERIOD_NANOS) {
      latencyPeriodStartNanos = nowNanos;
      previousMinLatencyNanos = minLatencyNanos;
      minLatencyNanos = SLOT_TIMEOUT_NANOS;
    }
    if (isSaved) {
      // A stall may be a failover to a more distant primary or standby.
      if (nowNanos - lastSaveNanos > SLOT_TIMEOUT_NANOS) {
        minLatencyNanos = SLOT_TIMEOUT_NANOS;
        previousMinLatencyNanos = SLOT_TIMEOUT_NANOS;
      }
      lastSaveNanos = nowNanos;
      minLatencyNanos = Math.min(minLatencyNanos, nowNanos - slot.startNanos);
    }
    Window window = windows.get(slot.flow.account());
    if (window == null) {
      return false;
    }
    window.running.remove(slot);
    window.savedWriteCount += isSaved ? 1 : 0;
    resizeWindow(window, nowNanos);
    if (window.running.isEmpty() && !window.hasQueuedWrites()) {
      windows.remove(slot.flow.account());
    }
    // Waking a thread for each write would slow the one that finishes the writes of all accounts.
    return window.hasQueuedWrites() && window.running.size() <= window.maxWriteCount / 8 * 7;
  }

  /** By Little's law, the window grows while writes take less than the target latency. */
  private void resizeWindow(Window window, long nowNanos) {
    long targetNanos = 2 * Math.min(minLatencyNanos, previousMinLatencyNanos) + EXTRA_LATENCY_NANOS;
    long periodNanos = nowNanos - window.periodStartNanos;
    if (periodNanos >= Math.max(MIN_RATE_PERIOD_NANOS, targetNanos)) {
      window.maxWriteCount =
          Math.max(MIN_WINDOW_WRITES, window.savedWriteCount * targetNanos / periodNanos);
      window.periodStartNanos = nowNanos;
      window.savedWriteCount = 0;
    }
  }

  /** Returns the queued writes that now fit their windows. It must also be called periodically. */
  public synchronized List<Slot<T>> startQueuedWrites() {
    List<Slot<T>> started = new ArrayList<>();
    long nowNanos = ticker.read();
    accountsWithQueues.removeIf(
        account -> !startWrites(requireNonNull(windows.get(account)), nowNanos, started));
    return started;
  }

  /** Returns whether writes remain queued. */
  private boolean startWrites(Window window, long nowNanos, List<Slot<T>> started) {
    while (!window.running.isEmpty()
        && nowNanos - window.running.getFirst().startNanos > SLOT_TIMEOUT_NANOS) {
      window.running.removeFirst();
    }
    FairQueue<Object, Slot<T>> queued = requireNonNull(window.queued);
    while (queued.size() > 0 && isOpen(window, nowNanos)) {
      Slot<T> slot = requireNonNull(queued.peek());
      queued.charge(slot.flow.target(), 1);
      queued.remove(slot.flow.target(), slot);
      window.startSlot(slot, nowNanos);
      started.add(slot);
    }
    return queued.size() > 0;
  }
}
