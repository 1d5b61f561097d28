package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.sablewire.api.write.PendingWrite.Cost;
import io.sablewire.api.write.PendingWrite.Flow;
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

/**
 * Forms the batches of one shard, round robin over accounts and then over each account's flows. A
 * flow is in at most one batch, so its writes merge while that batch commits. {@link
 * AdmissionControl} bounds the content. Thread-safe.
 */
final class WriteQueue {
  static final Cost MAX_BATCH_COST = new Cost(512, 4 << 20);
  private static final int MIN_WRITES_PER_TURN = 32;
  static final int HOT_FLOW_WRITES = 16;
  private static final int MAX_RETRY_DELAY_MS = 32;

  /** Each lane has its own threads, so that slow work in one cannot delay the others. */
  enum Lane {
    /** Many flows in a transaction that skips locked domains. */
    SHARED,
    /** One hot or contended flow in a transaction that waits for the domain lock. */
    LOCK_WAIT,
    /** One request that is isolated or exceeds {@link #MAX_BATCH_COST}. */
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
    int retryDelayMs;
    boolean hasFailed;

    FlowQueue(Flow flow) {
      this.flow = flow;
    }
  }

  private final class LaneQueue {
    final SequencedMap<String, Deque<FlowQueue>> flowsByAccount = new LinkedHashMap<>();
    final Condition hasWork = lock.newCondition();
    int flowCount;
    int idleThreadCount;

    void addFlow(FlowQueue queue) {
      flowsByAccount.computeIfAbsent(queue.flow.account(), _ -> new ArrayDeque<>(2)).addLast(queue);
      // One thread takes all shared flows, and wakes the next if some remain.
      if (flowCount++ == 0) {
        hasWork.signal();
      }
    }

    FlowQueue peekFlow() {
      return flowsByAccount.firstEntry().getValue().getFirst();
    }

    FlowQueue removeFlow() {
      Map.Entry<String, Deque<FlowQueue>> account = flowsByAccount.pollFirstEntry();
      FlowQueue queue = account.getValue().removeFirst();
      if (!account.getValue().isEmpty()) {
        flowsByAccount.putLast(account.getKey(), account.getValue());
      }
      flowCount--;
      return queue;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Lane, LaneQueue> lanes =
      Maps.toMap(EnumSet.allOf(Lane.class), _ -> new LaneQueue());

  // Each flow here is in exactly one lane, one batch or one retry timer.
  private final Map<Flow, FlowQueue> flows = new HashMap<>();

  void addWrite(PendingWrite write) {
    lock.lock();
    try {
      boolean isNew = !flows.containsKey(write.flow);
      FlowQueue queue = flows.computeIfAbsent(write.flow, FlowQueue::new);
      queue.writes.addLast(write);
      if (isNew) {
        scheduleFlow(queue);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits for work in {@code lane}, and takes what is there without waiting for more. */
  List<Slice> takeBatch(Lane lane) throws InterruptedException {
    LaneQueue source = getLane(lane);
    lock.lockInterruptibly();
    try {
      source.idleThreadCount++;
      while (source.flowCount == 0) {
        source.hasWork.await();
      }
      source.idleThreadCount--;
      int sharingCount = lane == Lane.SHARED ? source.flowCount : 1;
      long turnSize = Math.max(MIN_WRITES_PER_TURN, MAX_BATCH_COST.eventCount() / sharingCount);
      List<Slice> batch = new ArrayList<>();
      Cost cost = Cost.ZERO;
      do {
        FlowQueue queue = source.removeFlow();
        List<PendingWrite> writes = new ArrayList<>(1);
        do {
          writes.add(queue.writes.removeFirst());
          cost = cost.add(writes.getLast().cost);
        } while (!writes.getFirst().isIsolated
            && writes.size() < turnSize
            && canAddWrite(queue, cost));
        batch.add(new Slice(queue.flow, writes));
      } while (lane == Lane.SHARED && source.flowCount > 0 && canAddWrite(source.peekFlow(), cost));
      if (source.flowCount > 0) {
        source.hasWork.signal();
      }
      return batch;
    } finally {
      lock.unlock();
    }
  }

  private static boolean canAddWrite(FlowQueue queue, Cost batchCost) {
    return !queue.writes.isEmpty()
        && !queue.writes.getFirst().isIsolated
        && batchCost.add(queue.writes.getFirst().cost).fitsWithin(MAX_BATCH_COST);
  }

  /** Returns flows to the queue, with their unfinished writes at the head. */
  void releaseSlices(List<Slice> slices, Release release) {
    lock.lock();
    try {
      for (Slice slice : slices) {
        FlowQueue queue = requireNonNull(flows.get(slice.flow()));
        if (release != Release.EXECUTED) {
          slice.writes().reversed().forEach(queue.writes::addFirst);
        }
        if (queue.writes.isEmpty()) {
          flows.remove(slice.flow());
        } else if (release == Release.EXECUTED) {
          queue.retryDelayMs = 0;
          queue.hasFailed = false;
          scheduleFlow(queue);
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
    LaneQueue waiting = getLane(Lane.LOCK_WAIT);
    if (!queue.hasFailed && waiting.idleThreadCount > waiting.flowCount) {
      waiting.addFlow(queue);
      return;
    }
    queue.retryDelayMs = Math.clamp(2L * queue.retryDelayMs, 1, MAX_RETRY_DELAY_MS);
    CompletableFuture.delayedExecutor(queue.retryDelayMs, MILLISECONDS, Runnable::run)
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
    // In a shared batch, a hot flow would slow the others and hold its lock for all of their work.
    boolean isHot = queue.writes.size() >= HOT_FLOW_WRITES && !queue.hasFailed;
    Lane lane = isHot ? Lane.LOCK_WAIT : Lane.SHARED;
    getLane(canAddWrite(queue, Cost.ZERO) ? lane : Lane.LARGE).addFlow(queue);
  }

  private LaneQueue getLane(Lane lane) {
    return requireNonNull(lanes.get(lane));
  }
}
