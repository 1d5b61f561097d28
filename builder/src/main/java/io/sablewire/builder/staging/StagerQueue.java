package io.sablewire.builder.staging;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sablewire.core.queue.FairQueue;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives zones to the stagers. A scan holds its stager for up to minutes, so an account gets another
 * one only while it holds fewer than are free. That leaves no capacity idle, because a single scan
 * can use the whole {@link FairExecutor}. Thread-safe.
 */
final class StagerQueue {
  private final int stagerCount;
  private final PriorityQueue<ZoneWork> delayed =
      new PriorityQueue<>((a, b) -> Long.signum(a.startAtNanos - b.startAtNanos));
  private final FairQueue<String, ZoneWork> ready = new FairQueue<>();
  private final Multiset<String> runningFlows = HashMultiset.create();

  /** A zone whose step runs. The stager must pass it to {@link #endTurn}. */
  record Turn(ZoneWork work, String flow, long startNanos) {}

  StagerQueue(int stagerCount) {
    this.stagerCount = stagerCount;
  }

  /** Queues {@code work} for its {@code startAtNanos}. */
  synchronized void add(ZoneWork work) {
    delayed.add(work);
    notifyAll();
  }

  synchronized Turn takeTurn() throws InterruptedException {
    while (true) {
      Turn turn = pollTurn();
      if (turn != null) {
        return turn;
      }
      ZoneWork next = delayed.peek();
      if (next == null) {
        wait();
      } else {
        TimeUnit.NANOSECONDS.timedWait(this, next.startAtNanos - System.nanoTime());
      }
    }
  }

  synchronized @Nullable Turn pollTurn() {
    long nowNanos = System.nanoTime();
    while (!delayed.isEmpty() && nowNanos - delayed.element().startAtNanos >= 0) {
      ZoneWork due = delayed.remove();
      ready.add(due.getFlow(), due);
    }
    int freeCount = stagerCount - runningFlows.size();
    ZoneWork work = ready.peek(flow -> runningFlows.count(flow) < freeCount);
    if (work == null) {
      return null;
    }
    String flow = work.getFlow();
    ready.charge(flow, 1);
    ready.remove(flow, work);
    runningFlows.add(flow);
    return new Turn(work, flow, nowNanos);
  }

  synchronized void endTurn(Turn turn) {
    runningFlows.remove(turn.flow());
    ready.charge(turn.flow(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - turn.startNanos()));
    notifyAll();
  }
}
