package io.sablewire.builder;

import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Timeouts;
import io.sablewire.zonedb.ZoneDatabase;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This builder's part in the consumer group: what it announces, and when it needs a rebalance. Only
 * {@link #isReady} is thread-safe.
 */
final class GroupMember implements PartitionAssignor.LocalMember {
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(50);

  /** Partitions move between shards in series, and one rebalance follows the whole series. */
  private static final Duration MAP_SETTLE_TIME = Duration.ofSeconds(10);

  private final ZoneDatabase database;
  private final BuildScheduler scheduler;
  private final StallDetector stalls;
  private final SlowStart slowStart = new SlowStart();
  private MemberStatus announcedStatus;
  private int partitionCount = KafkaTopics.CHANGE_PARTITION_COUNT;
  private long checkAtNanos = System.nanoTime();
  // Set from a change of the partition map until the next join.
  private @Nullable Long mapSettledAtNanos;
  private boolean hasJoined;
  private boolean isJoining;
  private volatile boolean isReady;

  GroupMember(ZoneDatabase database, BuildScheduler scheduler, StallDetector stalls) {
    this.database = database;
    this.scheduler = scheduler;
    this.stalls = stalls;
    announcedStatus = getStatus();
  }

  /** Returns whether this builder has joined the group and accepts a full share of partitions. */
  boolean isReady() {
    return isReady;
  }

  /** Returns whether a request to join has been sent, and no assignment has followed yet. */
  boolean isJoining() {
    return isJoining;
  }

  /**
   * Follows the partition map and the stalls, and returns whether to request a rebalance. The
   * request repeats until the next join, because Kafka ignores one during a rebalance.
   */
  boolean recordPoll(int recordCount) {
    long nowNanos = System.nanoTime();
    if (hasJoined) {
      int ownedShare =
          scheduler.getOwnedPartitions().size() * SlowStart.SHARE_COUNT / partitionCount;
      slowStart.recordPoll(recordCount, ownedShare, nowNanos);
    }
    if (nowNanos - checkAtNanos < 0) {
      return false;
    }
    checkAtNanos = nowNanos + CHECK_INTERVAL.toNanos();
    PartitionMap map = database.getPartitionMap();
    if (!map.equals(scheduler.getMap())) {
      scheduler.updateMap(map);
      mapSettledAtNanos = nowNanos + MAP_SETTLE_TIME.toNanos();
    }
    stalls.updateAvailability();
    return getStatus().needsRebalance(announcedStatus)
        || (mapSettledAtNanos != null && nowNanos - mapSettledAtNanos > 0);
  }

  void addPartitions(Set<Integer> partitions) {
    scheduler.addPartitions(partitions, partitionCount);
    hasJoined = true;
    isJoining = false;
    isReady |= slowStart.isFinished();
  }

  private MemberStatus getStatus() {
    BitSet distantPartitions = new BitSet();
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      distantPartitions.set(partition, database.getShardOfPartition(partition).isPrimaryDistant());
    }
    return new MemberStatus(
        slowStart.getShareLimit(),
        stalls.listAvailability(),
        scheduler.getPartitionCount(),
        distantPartitions);
  }

  @Override
  public MemberStatus announceStatus() {
    isJoining = true;
    mapSettledAtNanos = null;
    announcedStatus = getStatus();
    return announcedStatus;
  }

  @Override
  public PartitionMap getPartitionMap() {
    return database.getPartitionMap();
  }

  @Override
  public void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }
}
