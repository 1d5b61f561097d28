package io.sablewire.edge.replica;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.sablewire.core.keys.EdgeKeys;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Bloom filter of the domain keys of one snapshot and of all later ones. It spares the longest
 * match a store read for each label below the apex. Thread-safe.
 */
final class DomainFilter {
  private static final Logger LOG = LoggerFactory.getLogger(DomainFilter.class);
  private static final double FALSE_POSITIVE_RATE = 0.03;

  private final long capacity;
  private final BloomFilter<byte[]> keys;
  private final AtomicLong addedCount = new AtomicLong();
  private final AtomicLong deletedCount = new AtomicLong();
  private final AtomicInteger maxKeyLength = new AtomicInteger();
  private volatile boolean isLoaded;

  DomainFilter(long capacity) {
    this.capacity = capacity;
    keys = BloomFilter.create(Funnels.byteArrayFunnel(), capacity, FALSE_POSITIVE_RATE);
  }

  /** Adds the keys of {@code snapshot} in the background, and closes it. */
  void startLoading(ReplicaSnapshot snapshot) {
    Thread.ofPlatform().name("domain-filter").daemon().start(() -> loadKeys(snapshot));
  }

  private void loadKeys(ReplicaSnapshot snapshot) {
    try (snapshot) {
      snapshot.scanEdgeKeys(
          EdgeKeys.ALL_DOMAIN_KEYS,
          (key, _) -> {
            addKey(key);
            return true;
          });
      isLoaded = true;
    } catch (ReplicaException e) {
      LOG.info("The domain filter stays disabled until the replica reopens: {}", e.getMessage());
    }
  }

  /** Must precede each put of a domain key. */
  void addKey(byte[] key) {
    addedCount.incrementAndGet();
    maxKeyLength.accumulateAndGet(key.length, Math::max);
    keys.put(key);
  }

  void recordDeletion() {
    deletedCount.incrementAndGet();
  }

  boolean mightContainKey(byte[] key) {
    return !isLoaded || (key.length <= maxKeyLength.get() && keys.mightContain(key));
  }

  /** Returns whether the filter exceeds its false positive rate and should be replaced. */
  boolean isFull() {
    return isLoaded && addedCount.get() > capacity;
  }

  long estimateDomainCount() {
    return addedCount.get() - deletedCount.get();
  }
}
