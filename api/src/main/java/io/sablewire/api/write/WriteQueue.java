package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.sablewire.api.overload.Cost;
import io.sablewire.api.overload.Flow;
import io.sablewire.runtime.RateMeter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Forms the batches of one shard, round robin over accounts and then over each account's flows. A
 * flow is in at most one batch, so its writes merge while that batch commits. A transaction costs
 * as much as ten changes, so batches start at intervals that grow with the load; see
 * journal/group-commit.md. Admission bounds the content. Thread-safe.
 */
final class WriteQueue {
  static final Cost MAX_BATCH_COST = new Cost(2048, 4 << 20);

  /**
   * The limit without a backlog. Times the thread count, this is what a new write can find ahead of
   * it in the primary, the standby's replay and the change log. See journal/fairness.md.
   */
  private static final int BASE_BATCH_EVENTS = 256;

  /**
   * A batch may take this fraction of the queued writes, so that the round trips of a distant
   * standby do not limit the throughput. See journal/review-of-write-path.md.
   */
  private static final int BACKLOG_DIVISOR = 8;

  /** One domain commits one batch at a time, so this divided by the commit latency is its rate. */
  static final Cost MAX_HOT_BATCH_COST = new Cost(8192, 24 << 20);

  /** Owner locks occupy PostgreSQL's shared lock table, which has 64 entries per connection. */
  private static final Cost MAX_OWNERSHIP_BATCH_COST = new Cost(128, 4 << 20);

  private static final Cost MAX_SHARED_WRITE_COST = new Cost(512, 4 << 20);
  private static final int MIN_WRITES_PER_TURN = 32;
  private static final int HOT_FLOW_WRITES = 32;

  /** The large pool has one thread more, which is therefore free for other accounts. */
  static final int MAX_LARGE_FLOWS_PER_ACCOUNT = 2;

  /** The rate of events at which the interval between transactions is {@code commitInterval}. */
  private static final double REFERENCE_RATE = 1000;

  /** The longest interval and that of a hot flow, as multiples of {@code commitInterval}. */
  private static final int MAX_INTERVAL_FACTOR = 5;

  private static final int HOT_INTERVAL_FACTOR = 3;
  private static final int MAX_RETRY_DELAY_MS = 32;

  /** Each pool has its own threads, so that slow work in one cannot delay the others. */
  enum Pool {
    /** Many flows in a transaction that skips locked domains. */
    SHARED,
    /** Like {@link #SHARED}, for changes of a domain's owner. */
    OWNERSHIP,
    /** Like {@link #OWNERSHIP}, for the changes that depend on the shards of their ancestors. */
    ACTIVATION,
    /** One flow in a transaction that waits for its domain's exclusive owner lock. */
    OWNER_LOCK_WAIT,
    /** One hot or contended flow in a transaction that waits for the domain lock. */
    LOCK_WAIT,
    /** One request that is isolated or exceeds {@link #MAX_SHARED_WRITE_COST}. */
    LARGE
  }

  /** Why a flow leaves its batch. */
  enum Release {
    EXECUTED,
    /** Another transaction holds the domain lock. */
    SKIPPED,
    /** The lock wait timed out, or the database failed. */
    FAILED
  }

  /** The first writes of one flow. The thread that took them must release the slice. */
  record Slice(Flow flow, List<PendingWrite> writes) {}

  private static final class FlowQueue {
    final Flow flow;
    final Deque<PendingWrite> writes = new ArrayDeque<>(2);
    long takenNanos;
    int retryDelayMs;
    boolean hasFailed;
    boolean holdsLargeSlot;

    FlowQueue(Flow flow) {
      this.flow = flow;
    }
  }

  private final class PoolQueue {
    final SequencedMap<String, Deque<FlowQueue>> flowsByAccount = new LinkedHashMap<>();

    /** The last to wait is woken first, because its PostgreSQL backend is in the CPU's caches. */
    final Deque<Condition> waitingThreads = new ArrayDeque<>();

    int flowCount;
    int idleThreadCount;

    void addFlow(FlowQueue queue) {
      flowsByAccount.computeIfAbsent(queue.flow.account(), _ -> new ArrayDeque<>(2)).addLast(queue);
      // One thread takes all shared flows, and wakes the next if some remain.
      if (flowCount++ == 0) {
        wakeThread();
      }
    }

    void wakeThread() {
      Condition thread = waitingThreads.pollLast();
      if (thread != null) {
        thread.signal();
      }
    }

    void awaitWork() throws InterruptedException {
      Condition thread = lock.newCondition();
      waitingThreads.addLast(thread);
      try {
        while (waitingThreads.contains(thread)) {
          thread.await();
        }
      } finally {
        waitingThreads.removeLastOccurrence(thread);
      }
    }

    /**
     * Removes the first flow of the first account whose flow {@code fits}. The accounts before it
     * keep their turn, so a large write begins the next batch and does not end this one.
     */
    @Nullable FlowQueue removeFlow(Predicate<FlowQueue> fits) {
      for (Deque<FlowQueue> accountFlows : flowsByAccount.values()) {
        if (fits.test(accountFlows.getFirst())) {
          FlowQueue queue = accountFlows.removeFirst();
          flowsByAccount.remove(queue.flow.account());
          if (!accountFlows.isEmpty()) {
            flowsByAccount.putLast(queue.flow.account(), accountFlows);
          }
          flowCount--;
          return queue;
        }
      }
      return null;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Pool, PoolQueue> pools =
      Maps.toMap(EnumSet.allOf(Pool.class), _ -> new PoolQueue());

  // Each flow here is in exactly one pool, one batch, one timer or waitingLargeFlows.
  private final Map<Flow, FlowQueue> flows = new HashMap<>();
  private final Multiset<String> largeSlotAccounts = HashMultiset.create();
  private final ListMultimap<String, FlowQueue> waitingLargeFlows = LinkedListMultimap.create();

  private final long commitIntervalNanos;
  private final Condition intervalTimer = lock.newCondition();
  private final RateMeter sharedRate = new RateMeter(System.nanoTime());
  private long nextSharedNanos = System.nanoTime();
  private boolean isIntervalAwaited;
  private int queuedWriteCount;

  WriteQueue(Duration commitInterval) {
    commitIntervalNanos = commitInterval.toNanos();
  }

  void addWrite(PendingWrite write) {
    lock.lock();
    try {
      boolean isNew = !flows.containsKey(write.flow);
      FlowQueue queue = flows.computeIfAbsent(write.flow, FlowQueue::new);
      queue.writes.addLast(write);
      queuedWriteCount++;
      if (isNew) {
        scheduleFlow(queue);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits for work in {@code pool}, and for the end of the pool's interval. */
  List<Slice> takeBatch(Pool pool) throws InterruptedException {
    PoolQueue source = getPool(pool);
    lock.lockInterruptibly();
    try {
      source.idleThreadCount++;
      while (source.flowCount == 0 || (pool == Pool.SHARED && isIntervalAwaited)) {
        source.awaitWork();
      }
      if (pool == Pool.SHARED) {
        awaitInterval();
      }
      long nowNanos = System.nanoTime();
      source.idleThreadCount--;
      int sharingCount = pool == Pool.SHARED ? source.flowCount : 1;
      Cost limit =
          switch (pool) {
            case LOCK_WAIT -> MAX_HOT_BATCH_COST;
            case OWNERSHIP, ACTIVATION, OWNER_LOCK_WAIT -> MAX_OWNERSHIP_BATCH_COST;
            case SHARED, LARGE -> computeSharedLimit();
          };
      long turnSize = Math.max(MIN_WRITES_PER_TURN, limit.eventCount() / sharingCount);
      List<Slice> batch = new ArrayList<>();
      Cost cost = Cost.ZERO;
      boolean takesOneFlow =
          pool == Pool.LOCK_WAIT || pool == Pool.OWNER_LOCK_WAIT || pool == Pool.LARGE;
      for (FlowQueue queue = source.removeFlow(_ -> true); queue != null; ) {
        queue.takenNanos = nowNanos;
        List<PendingWrite> writes = new ArrayList<>(1);
        do {
          writes.add(queue.writes.removeFirst());
          cost = cost.add(writes.getLast().cost);
        } while (pool != Pool.LARGE
            && !writes.getFirst().isIsolated
            && writes.size() < turnSize
            && canAddWrite(pool, queue, cost, limit));
        queuedWriteCount -= writes.size();
        batch.add(new Slice(queue.flow, writes));
        Cost batchCost = cost;
        queue =
            takesOneFlow || cost.eventCount() >= limit.eventCount()
                ? null
                : source.removeFlow(next -> canAddWrite(pool, next, batchCost, limit));
      }
      if (source.flowCount > 0) {
        source.wakeThread();
      }
      if (pool == Pool.SHARED) {
        double rate = sharedRate.recordEvents(cost.eventCount(), nowNanos);
        double factor = Math.min(MAX_INTERVAL_FACTOR, Math.sqrt(rate / REFERENCE_RATE));
        boolean isFull = source.flowCount > 0;
        nextSharedNanos = nowNanos + (isFull ? 0 : (long) (commitIntervalNanos * factor));
      }
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private Cost computeSharedLimit() {
    return new Cost(
        Math.clamp(
            queuedWriteCount / BACKLOG_DIVISOR, BASE_BATCH_EVENTS, MAX_BATCH_COST.eventCount()),
        MAX_BATCH_COST.byteCount());
  }

  /** No other thread takes shared flows meanwhile. */
  private void awaitInterval() throws InterruptedException {
    isIntervalAwaited = true;
    try {
      for (long nanos = nextSharedNanos - System.nanoTime(); nanos > 0; ) {
        nanos = intervalTimer.awaitNanos(nanos);
      }
    } finally {
      isIntervalAwaited = false;
    }
  }

  private static boolean canAddWrite(Pool pool, FlowQueue queue, Cost batchCost, Cost limit) {
    PendingWrite write = queue.writes.peekFirst();
    return write != null
        && (pool == Pool.LOCK_WAIT ? !isLarge(write) : selectPool(write) == pool)
        && batchCost.add(write.cost).fitsWithin(limit);
  }

  /** Returns the pool of a write whose flow is neither hot nor contended. */
  private static Pool selectPool(PendingWrite write) {
    if (isLarge(write)) {
      return Pool.LARGE;
    }
    if (write.awaitsOwnerLock) {
      return Pool.OWNER_LOCK_WAIT;
    }
    if (write.locksAncestors) {
      return Pool.ACTIVATION;
    }
    return write.request.mayChangeOwner() ? Pool.OWNERSHIP : Pool.SHARED;
  }

  static boolean isLarge(PendingWrite write) {
    return write.isIsolated || !write.cost.fitsWithin(MAX_SHARED_WRITE_COST);
  }

  /** Moves the writes from {@code fromIndex} on out of a slice that is not yet released. */
  void deferWrites(Slice slice, int fromIndex) {
    List<PendingWrite> deferred = slice.writes().subList(fromIndex, slice.writes().size());
    lock.lock();
    try {
      deferred.reversed().forEach(requireNonNull(flows.get(slice.flow())).writes::addFirst);
      queuedWriteCount += deferred.size();
    } finally {
      lock.unlock();
    }
    deferred.clear();
  }

  /** Returns flows to the queue, with their unfinished writes at the head. */
  void releaseSlices(List<Slice> slices, Release release) {
    long nowNanos = System.nanoTime();
    lock.lock();
    try {
      for (Slice slice : slices) {
        FlowQueue queue = requireNonNull(flows.get(slice.flow()));
        releaseLargeSlot(queue);
        if (release != Release.EXECUTED) {
          slice.writes().reversed().forEach(queue.writes::addFirst);
          queuedWriteCount += slice.writes().size();
        }
        if (release == Release.EXECUTED || queue.writes.isEmpty()) {
          queue.retryDelayMs = 0;
          queue.hasFailed = false;
          long intervalNanos =
              slice.writes().size() >= HOT_FLOW_WRITES
                  ? HOT_INTERVAL_FACTOR * commitIntervalNanos
                  : 0;
          scheduleFlowAfter(queue, queue.takenNanos + intervalNanos - nowNanos);
        } else {
          queue.hasFailed |= release == Release.FAILED;
          scheduleRetry(queue);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits for the lock if a thread is idle. A domain that stays locked is polled instead. */
  private void scheduleRetry(FlowQueue queue) {
    PoolQueue waiting = getPool(Pool.LOCK_WAIT);
    if (!queue.hasFailed && waiting.idleThreadCount > waiting.flowCount) {
      waiting.addFlow(queue);
      return;
    }
    queue.retryDelayMs = Math.clamp(2L * queue.retryDelayMs, 1, MAX_RETRY_DELAY_MS);
    scheduleFlowAfter(queue, MILLISECONDS.toNanos(queue.retryDelayMs));
  }

  private void scheduleFlowAfter(FlowQueue queue, long delayNanos) {
    if (delayNanos <= 0) {
      scheduleFlow(queue);
      return;
    }
    CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, Runnable::run)
        .execute(
            () -> {
              lock.lock();
              try {
                scheduleFlow(queue);
              } finally {
                lock.unlock();
              }
            });
  }

  private void scheduleFlow(FlowQueue queue) {
    if (queue.writes.isEmpty()) {
      flows.remove(queue.flow);
      return;
    }
    // In a shared batch, a hot flow would slow the others and hold its lock for all of their work.
    boolean isHot = queue.writes.size() >= HOT_FLOW_WRITES && !queue.hasFailed;
    Pool pool = selectPool(queue.writes.getFirst());
    if (pool != Pool.LARGE) {
      getPool(isHot ? Pool.LOCK_WAIT : pool).addFlow(queue);
    } else if (largeSlotAccounts.count(queue.flow.account()) < MAX_LARGE_FLOWS_PER_ACCOUNT) {
      largeSlotAccounts.add(queue.flow.account());
      queue.holdsLargeSlot = true;
      getPool(pool).addFlow(queue);
    } else {
      waitingLargeFlows.put(queue.flow.account(), queue);
    }
  }

  private void releaseLargeSlot(FlowQueue queue) {
    if (queue.holdsLargeSlot) {
      queue.holdsLargeSlot = false;
      largeSlotAccounts.remove(queue.flow.account());
      List<FlowQueue> waiting = waitingLargeFlows.get(queue.flow.account());
      if (!waiting.isEmpty()) {
        scheduleFlow(waiting.removeFirst());
      }
    }
  }

  private PoolQueue getPool(Pool pool) {
    return requireNonNull(pools.get(pool));
  }
}
