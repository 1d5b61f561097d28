package io.sablewire.core.queue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares a resource between flows by cost, with start-time fair queueing (Goyal, Vin and Cheng,
 * 1996). The next item is the oldest one of the flow that has been charged least. A flow earns no
 * credit while it is idle, and a single flow gets everything. Not thread-safe.
 *
 * @param <K> what identifies a flow, such as an account
 * @param <T> the items, each of which is in a flow at most once
 */
public final class FairQueue<K, T> {
  private final class Flow {
    final K key;
    final SequencedSet<T> items = new LinkedHashSet<>();
    long startTag = virtualTime;
    long sequence;

    Flow(K key) {
      this.key = key;
    }
  }

  private final Comparator<Flow> order =
      (a, b) ->
          a.startTag == b.startTag
              ? Long.compare(a.sequence, b.sequence)
              : Long.compare(a.startTag, b.startTag);
  // Invariant: each flow is in activeFlows if it has items, and otherwise in idleFlows.
  private final Map<K, Flow> flows = new HashMap<>();
  private final NavigableSet<Flow> activeFlows = new TreeSet<>(order);
  // Kept until virtualTime passes their start tags, so that leaving the queue cancels no charge.
  private final NavigableSet<Flow> idleFlows = new TreeSet<>(order);
  private long virtualTime;
  private long nextSequence;
  private int size;

  public void add(K key, T item) {
    Flow flow = flows.computeIfAbsent(key, Flow::new);
    if (flow.items.isEmpty()) {
      // A new flow has sequence 0, which no listed flow has.
      idleFlows.remove(flow);
      flow.startTag = Math.max(flow.startTag, virtualTime);
      flow.sequence = ++nextSequence;
      activeFlows.add(flow);
    }
    size += flow.items.add(item) ? 1 : 0;
  }

  public void remove(K key, T item) {
    Flow flow = flows.get(key);
    if (flow == null || !flow.items.remove(item)) {
      return;
    }
    if (--size == 0) {
      // Without competition, past charges no longer matter.
      flows.remove(key);
      activeFlows.clear();
      removeIdleFlows(Long.MAX_VALUE);
    } else if (flow.items.isEmpty()) {
      activeFlows.remove(flow);
      idleFlows.add(flow);
    }
  }

  /** Returns the next item. The caller charges its flow and removes it. */
  public @Nullable T peek() {
    return activeFlows.isEmpty() ? null : activeFlows.first().items.getFirst();
  }

  /** Like {@link #peek()}, in time proportional to the number of flows that it skips. */
  public @Nullable T peek(Predicate<K> isEligible) {
    for (Flow flow : activeFlows) {
      if (isEligible.test(flow.key)) {
        return flow.items.getFirst();
      }
    }
    return null;
  }

  /** Delays a flow's items by {@code cost}, which may also become known after an item has run. */
  public void charge(K key, long cost) {
    if (size == 0) {
      return;
    }
    virtualTime = Math.max(virtualTime, activeFlows.first().startTag);
    Flow flow = flows.computeIfAbsent(key, Flow::new);
    NavigableSet<Flow> listing = flow.items.isEmpty() ? idleFlows : activeFlows;
    listing.remove(flow);
    flow.startTag += cost;
    flow.sequence = ++nextSequence;
    listing.add(flow);
    removeIdleFlows(virtualTime);
  }

  private void removeIdleFlows(long maxStartTag) {
    while (!idleFlows.isEmpty() && idleFlows.first().startTag <= maxStartTag) {
      flows.remove(idleFlows.removeFirst().key);
    }
  }

  public int size() {
    return size;
  }

  int countFlows() {
    return flows.size();
  }
}
