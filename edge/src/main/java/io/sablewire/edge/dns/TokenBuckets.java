package io.sablewire.edge.dns;

import com.google.common.base.Ticker;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A fixed number of token buckets, each with a burst of one second. Keys that collide share a
 * bucket, and the hash has a random key so that a client cannot choose collisions. Thread-safe.
 */
final class TokenBuckets {
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final HashFunction hash = Hashing.sipHash24(RANDOM.nextLong(), RANDOM.nextLong());
  private final double nanosPerToken;
  private final Ticker ticker;
  private final long startNanos;

  /** For each bucket, the time after {@code startNanos} at which it is full again. */
  private final AtomicLongArray refillNanos;

  TokenBuckets(int bucketCount, long tokensPerSecond, Ticker ticker) {
    refillNanos = new AtomicLongArray(bucketCount);
    nanosPerToken = 1e9 / tokensPerSecond;
    this.ticker = ticker;
    startNanos = ticker.read();
  }

  /** Takes {@code tokenCount} tokens unless the bucket is empty. It may go into debt for them. */
  boolean tryAcquire(long key, int tokenCount) {
    int index = Math.floorMod(hash.hashLong(key).asInt(), refillNanos.length());
    long nowNanos = ticker.read() - startNanos;
    long costNanos = (long) (tokenCount * nanosPerToken);
    while (true) {
      long previous = refillNanos.get(index);
      if (previous - nowNanos >= BURST_NANOS) {
        return false;
      }
      if (refillNanos.compareAndSet(index, previous, Math.max(previous, nowNanos) + costNanos)) {
        return true;
      }
    }
  }
}
