package io.sablewire.builder;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Routes work to the queue of its shard, and knows which partitions this builder owns. Thread-safe,
 * but only the consumer's thread may add events, read offsets or change the routes.
 */
public final class BuildScheduler {
  private final List<ShardQueue> queues = new CopyOnWriteArrayList<>();
  private volatile Routes routes;
  private volatile Set<Integer> ownedShardIndexes = Set.of();

  /** An event on its own partition of the change log. */
  record Event(Change change, int partition, long offset, boolean isBacklog) {
    private void addTo(WorkQueue queue) {
      if (isBacklog) {
        queue.addBacklogEvent(change, partition, offset);
      } else {
        queue.addEvent(change, partition, offset);
      }
    }
  }

  /** {@code ownedPartitions} are partitions of the change log, which has {@code partitionCount}. */
  private record Routes(PartitionMap map, int partitionCount, Set<Integer> ownedPartitions) {
    boolean isOwned(int logicalPartition) {
      return ownedPartitions.contains(logicalPartition % partitionCount);
    }

    int getShardIndex(DnsName domain) {
      return map.getShardIndex(Partitions.getPartition(domain));
    }
  }

  BuildScheduler(PartitionMap map) {
    routes = new Routes(map, KafkaTopics.CHANGE_PARTITION_COUNT, Set.of());
  }

  /** Adds the queue of the next shard. */
  void addQueue(ShardQueue queue) {
    queues.add(queue);
  }

  /** Returns the change-log partitions that this builder owns. */
  Set<Integer> getOwnedPartitions() {
    return routes.ownedPartitions();
  }

  /** Returns the partition count of the change log, on which the group has agreed. */
  int getPartitionCount() {
    return routes.partitionCount();
  }

  /** Returns the logical partitions that map to {@link #getOwnedPartitions}. */
  public List<Integer> listOwnedLogicalPartitions() {
    return IntStream.range(0, Partitions.COUNT).filter(routes::isOwned).boxed().toList();
  }

  /** Returns those of {@link #listOwnedLogicalPartitions} that are on one shard. */
  public List<Integer> listOwnedLogicalPartitions(int shardIndex) {
    Routes current = routes;
    return current.map().listPartitions(shardIndex).stream().filter(current::isOwned).toList();
  }

  public boolean ownsPartitionOf(int shardIndex) {
    return ownedShardIndexes.contains(shardIndex);
  }

  /** Waits until {@link #ownsPartitionOf} the shard. */
  public synchronized void awaitOwnership(int shardIndex) throws InterruptedException {
    while (!ownsPartitionOf(shardIndex)) {
      wait();
    }
  }

  /** Returns {@link #listOwnedLogicalPartitions} as a set. */
  BitSet getLogicalPartitions() {
    BitSet partitions = new BitSet();
    listOwnedLogicalPartitions().forEach(partitions::set);
    return partitions;
  }

  /** Returns {@link #getLogicalPartitions} once it may differ from {@code known}, or on timeout. */
  @SuppressWarnings("WaitNotInLoop") // An early return is harmless.
  synchronized BitSet awaitLogicalPartitions(BitSet known, Duration timeout)
      throws InterruptedException {
    if (getLogicalPartitions().equals(known)) {
      wait(timeout.toMillis());
    }
    return getLogicalPartitions();
  }

  public boolean isOwned(DnsName domain) {
    return routes.isOwned(Partitions.getPartition(domain));
  }

  /** See {@link WorkQueue#addRepair}. The result is cancelled if the domain is not owned. */
  public CompletableFuture<DomainState> addRepair(DnsName domain, Map<Long, BuildScope> scopes) {
    return addWork(domain, true, (queue, partition) -> queue.addRepair(domain, partition, scopes));
  }

  /** Adds a repair of any domain. The batch guard resolves a race with the domain's owner. */
  public CompletableFuture<DomainState> addRepairOfAnyDomain(
      DnsName domain, Map<Long, BuildScope> scopes) {
    return addWork(domain, false, (queue, partition) -> queue.addRepair(domain, partition, scopes));
  }

  /** See {@link WorkQueue#addStep}. The result is cancelled if the domain is not owned. */
  public CompletableFuture<DomainState> addStep(DnsName domain, ZoneStep step) {
    return addWork(domain, true, (queue, partition) -> queue.addStep(domain, partition, step));
  }

  public void addScanFailure(DnsName domain, String reason) {
    runIfOwned(domain, (queue, partition) -> queue.addScanFailure(domain, partition, reason));
  }

  public void addOpenWork(DnsName domain) {
    runIfOwned(domain, (queue, partition) -> queue.addOpenWork(domain, partition));
  }

  private void runIfOwned(DnsName domain, BiConsumer<WorkQueue, Integer> action) {
    var _ =
        addWork(
            domain,
            true,
            (queue, partition) -> {
              action.accept(queue, partition);
              return new CompletableFuture<>();
            });
  }

  /** Reads the routes again under the queue's lock, so that no work stays in a former queue. */
  private CompletableFuture<DomainState> addWork(
      DnsName domain,
      boolean needsOwnership,
      BiFunction<WorkQueue, Integer, CompletableFuture<DomainState>> action) {
    int logical = Partitions.getPartition(domain);
    int shardIndex = routes.map().getShardIndex(logical);
    return queues
        .get(shardIndex)
        .call(
            queue -> {
              Routes current = routes;
              return current.map().getShardIndex(logical) == shardIndex
                      && (!needsOwnership || current.isOwned(logical))
                  ? action.apply(queue, logical % current.partitionCount())
                  : CompletableFuture.failedFuture(
                      new CancellationException("Not the owner of domain=" + domain));
            });
  }

  /** Adds events under one lock for each shard, so that a worker takes them as one group. */
  void addEvents(List<Event> events) {
    events.stream()
        .collect(Collectors.groupingBy(event -> routes.getShardIndex(event.change().domain())))
        .forEach(
            (shardIndex, added) ->
                queues.get(shardIndex).run(queue -> added.forEach(event -> event.addTo(queue))));
  }

  /** Adds the hints that are for owned domains, under one lock for each shard. */
  void addHints(List<Change> changes) {
    changes.stream()
        .collect(Collectors.groupingBy(change -> routes.getShardIndex(change.domain())))
        .forEach(this::addShardHints);
  }

  private void addShardHints(int shardIndex, List<Change> changes) {
    queues
        .get(shardIndex)
        .addGroup(
            queue -> {
              Routes current = routes;
              for (Change change : changes) {
                int logical = Partitions.getPartition(change.domain());
                if (current.isOwned(logical)
                    && current.map().getShardIndex(logical) == shardIndex) {
                  queue.addHint(change, logical % current.partitionCount());
                }
              }
            });
  }

  /** {@code partitionCount} may change only while no partition is owned. */
  void addPartitions(Set<Integer> partitions, int partitionCount) {
    Routes previous = routes;
    if (partitionCount != previous.partitionCount()) {
      checkState(
          previous.ownedPartitions().isEmpty(),
          "Cannot change to partitionCount=%s while owning partitions=%s",
          partitionCount,
          previous.ownedPartitions());
      setRoutes(new Routes(previous.map(), partitionCount, Set.of()));
      removePartitions(Set.of());
    }
    setRoutes(
        new Routes(
            previous.map(),
            partitionCount,
            Set.copyOf(Sets.union(previous.ownedPartitions(), partitions))));
  }

  /** Drops the work of every partition that is not owned afterward. */
  void removePartitions(Set<Integer> partitions) {
    Set<Integer> owned = Set.copyOf(Sets.difference(routes.ownedPartitions(), partitions));
    setRoutes(new Routes(routes.map(), routes.partitionCount(), owned));
    queues.forEach(shard -> shard.run(queue -> queue.retainPartitions(owned)));
  }

  /** Moves the work of moved partitions, with its offsets, to the queues of their new shards. */
  void updateMap(PartitionMap map) {
    Routes next = new Routes(map, routes.partitionCount(), routes.ownedPartitions());
    setRoutes(next);
    for (int index = 0; index < queues.size(); index++) {
      int shardIndex = index;
      for (WorkQueue.DetachedWork work :
          queues
              .get(shardIndex)
              .call(
                  queue -> queue.detachWork(domain -> next.getShardIndex(domain) != shardIndex))) {
        queues.get(next.getShardIndex(work.getDomain())).run(queue -> queue.attachWork(work));
      }
    }
  }

  PartitionMap getMap() {
    return routes.map();
  }

  private synchronized void setRoutes(Routes next) {
    routes = next;
    ownedShardIndexes =
        listOwnedLogicalPartitions().stream()
            .map(next.map()::getShardIndex)
            .collect(Collectors.toUnmodifiableSet());
    notifyAll();
  }

  Map<Integer, Long> findOldestOffsets() {
    Map<Integer, Long> offsets = new HashMap<>();
    queues.forEach(
        shard ->
            shard
                .call(WorkQueue::findOldestOffsets)
                .forEach((partition, offset) -> offsets.merge(partition, offset, Math::min)));
    return offsets;
  }

  long getSizeBytes() {
    return queues.stream().mapToLong(ShardQueue::getSizeBytes).sum();
  }

  public int getDomainCount() {
    return queues.stream().mapToInt(ShardQueue::getDomainCount).sum();
  }
}
