package io.sablewire.builder;

import com.google.common.collect.Sets;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.zonedb.ZoneDatabase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Routes work to the queue of its shard, and knows which partitions this builder owns. Thread-safe.
 */
public final class BuildScheduler {
  private final ZoneDatabase database;
  private final List<ShardQueue> queues;
  private volatile Set<Integer> ownedPartitions = Set.of();

  /** An event on its own partition of the change log. */
  record Event(Change change, int partition, long offset) {}

  BuildScheduler(ZoneDatabase database, List<ShardQueue> queues) {
    this.database = database;
    this.queues = queues;
  }

  /** Returns the change-log partitions that this builder owns. */
  public Set<Integer> getOwnedPartitions() {
    return ownedPartitions;
  }

  /** Returns the logical partitions that map to {@link #getOwnedPartitions}. */
  public List<Integer> listOwnedLogicalPartitions() {
    Set<Integer> owned = ownedPartitions;
    return IntStream.range(0, Partitions.COUNT)
        .filter(logical -> owned.contains(logical % KafkaTopics.CHANGE_PARTITION_COUNT))
        .boxed()
        .toList();
  }

  public boolean isOwned(DnsName domain) {
    return ownedPartitions.contains(ChangeLogProducer.getPartition(domain));
  }

  /** See {@link WorkQueue#addRepair}. The result is cancelled if the domain is not owned. */
  public CompletableFuture<DomainState> addRepair(DnsName domain, Map<Long, BuildScope> scopes) {
    return addIfOwned(
        domain, queue -> queue.addRepair(domain, ChangeLogProducer.getPartition(domain), scopes));
  }

  /** See {@link WorkQueue#addRange}. The result is cancelled if the domain is not owned. */
  public CompletableFuture<DomainState> addRange(DnsName domain, SweepRange range) {
    return addIfOwned(
        domain, queue -> queue.addRange(domain, ChangeLogProducer.getPartition(domain), range));
  }

  public void addSweepFailure(DnsName domain, String reason) {
    runIfOwned(
        domain,
        queue -> queue.addSweepFailure(domain, ChangeLogProducer.getPartition(domain), reason));
  }

  void addOpenWork(DnsName domain) {
    runIfOwned(domain, queue -> queue.addOpenWork(domain, ChangeLogProducer.getPartition(domain)));
  }

  private CompletableFuture<DomainState> addIfOwned(
      DnsName domain, Function<WorkQueue, CompletableFuture<DomainState>> action) {
    return getQueue(domain)
        .call(
            queue ->
                isOwned(domain)
                    ? action.apply(queue)
                    : CompletableFuture.failedFuture(
                        new CancellationException("Not the owner of domain=" + domain)));
  }

  private void runIfOwned(DnsName domain, Consumer<WorkQueue> action) {
    getQueue(domain)
        .run(
            queue -> {
              if (isOwned(domain)) {
                action.accept(queue);
              }
            });
  }

  /** Adds events under one lock for each shard, so that a worker takes them as one group. */
  void addEvents(List<Event> events) {
    events.stream()
        .collect(Collectors.groupingBy(event -> getQueue(event.change().domain())))
        .forEach(
            (shard, added) ->
                shard.run(
                    queue ->
                        added.forEach(
                            event ->
                                queue.addEvent(
                                    event.change(), event.partition(), event.offset()))));
  }

  void addHints(List<Change> changes) {
    changes.stream()
        .collect(Collectors.groupingBy(change -> getQueue(change.domain())))
        .forEach(
            (shard, added) ->
                shard.run(
                    queue ->
                        added.stream()
                            .filter(change -> isOwned(change.domain()))
                            .forEach(
                                change ->
                                    queue.addHint(
                                        change, ChangeLogProducer.getPartition(change.domain())))));
  }

  private ShardQueue getQueue(DnsName domain) {
    return queues.get(database.getShard(domain).getIndex());
  }

  /** Called by the consumer thread alone, as is {@link #removePartitions}. */
  void addPartitions(Set<Integer> partitions) {
    ownedPartitions = Set.copyOf(Sets.union(ownedPartitions, partitions));
  }

  void removePartitions(Set<Integer> partitions) {
    ownedPartitions = Set.copyOf(Sets.difference(ownedPartitions, partitions));
    queues.forEach(shard -> shard.run(queue -> queue.removePartitions(partitions)));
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
    return queues.stream().mapToLong(shard -> shard.call(WorkQueue::getSizeBytes)).sum();
  }

  public int getDomainCount() {
    return queues.stream().mapToInt(shard -> shard.call(WorkQueue::getDomainCount)).sum();
  }
}
