package io.sablewire.api.limits;

import io.sablewire.zonedb.usage.Usage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's estimate of an account's usage: the latest reading of each shard, plus the growth that
 * this node has admitted there and that the reading may lack. Thread-safe.
 */
final class AccountUsage {
  /** Marks the start of a read. The read includes all of {@code finishedGrowth} that committed. */
  record ReadStart(long nanos, Usage finishedGrowth) {}

  private static final class ShardUsage {
    // Both only grow. Their difference is the growth of the open transactions.
    Usage admittedGrowth = Usage.ZERO;
    Usage finishedGrowth = Usage.ZERO;

    Usage reading = Usage.ZERO;
    @Nullable ReadStart readStart;

    Usage estimateUsage() {
      return reading
          .add(admittedGrowth)
          .subtract(readStart == null ? Usage.ZERO : readStart.finishedGrowth());
    }
  }

  final String account;

  /** Whether a write has waited for the first readings of all shards, successful or not. */
  volatile boolean isLoaded;

  /** Whether the last write found the account close to a quota. */
  volatile boolean isNearQuota;

  private final Map<Integer, ShardUsage> shards = new HashMap<>();

  AccountUsage(String account) {
    this.account = account;
  }

  synchronized ReadStart startRead(int shardIndex, long nowNanos) {
    return new ReadStart(nowNanos, getShard(shardIndex).finishedGrowth);
  }

  /** Ignores {@code reading} if a read that started later has already finished. */
  synchronized void finishRead(int shardIndex, ReadStart start, Usage reading) {
    ShardUsage shard = getShard(shardIndex);
    if (shard.readStart == null || start.nanos() - shard.readStart.nanos() >= 0) {
      shard.readStart = start;
      shard.reading = reading;
    }
  }

  synchronized boolean hasReadingSince(int shardIndex, long nanos) {
    ReadStart start = getShard(shardIndex).readStart;
    return start != null && start.nanos() - nanos >= 0;
  }

  synchronized Usage estimateUsage() {
    Usage total = Usage.ZERO;
    for (ShardUsage shard : shards.values()) {
      total = total.add(shard.estimateUsage());
    }
    return total;
  }

  /** Call {@link #finishGrowth} once the transaction has ended, whatever its outcome. */
  synchronized void admitGrowth(int shardIndex, Usage growth) {
    ShardUsage shard = getShard(shardIndex);
    shard.admittedGrowth = shard.admittedGrowth.add(growth);
  }

  synchronized void finishGrowth(int shardIndex, Usage growth) {
    ShardUsage shard = getShard(shardIndex);
    shard.finishedGrowth = shard.finishedGrowth.add(growth);
  }

  private ShardUsage getShard(int shardIndex) {
    return shards.computeIfAbsent(shardIndex, _ -> new ShardUsage());
  }
}
