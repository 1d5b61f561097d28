package io.sablewire.edge.replica;

import com.google.common.hash.Hashing;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.runtime.ThreadPriority;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Bloom filter of the domain keys of one snapshot and of all later ones. It spares the longest
 * match a store read for each label below the apex. It also has the absent keys of domains whose
 * owner is unknown. Thread-safe.
 */
final class DomainFilter {
  private static final Logger LOG = LoggerFactory.getLogger(DomainFilter.class);
  // All bits of a key are in one word: a test takes one cache miss and, unlike with Guava's filter,
  // allocates nothing. About 3% of absent keys pass a full filter. The highest bit makes the
  // word's parity even, because a lost bit would hide a zone and no digest reads the filter.
  private static final int KEYS_PER_WORD = 8;

  private final long capacity;
  private final AtomicLongArray words;
  private final AtomicLong addedCount = new AtomicLong();
  private final AtomicLong deletedCount = new AtomicLong();
  private final AtomicInteger maxKeyLength = new AtomicInteger();
  private volatile boolean isLoaded;

  /** Above {@code maxBytes}, more domains only let more absent keys pass. */
  DomainFilter(long capacity, long maxBytes) {
    this.capacity = capacity;
    words =
        new AtomicLongArray(
            Math.toIntExact(Math.min(capacity / KEYS_PER_WORD, maxBytes / Long.BYTES) + 1));
  }

  /** Adds the keys of {@code snapshot} in the background, and closes it. */
  void startLoading(ReplicaSnapshot snapshot) {
    Thread.ofPlatform().name("domain-filter").daemon().start(() -> loadKeys(snapshot));
  }

  private void loadKeys(ReplicaSnapshot snapshot) {
    try (snapshot) {
      // The scan starts when a node begins to serve, and takes 20 s of CPU time at 30M zones.
      ThreadPriority.lowerCurrentThread();
      snapshot.scanEdgeKeys(
          EdgeKeys.ALL_DOMAIN_KEYS,
          (key, _) -> {
            addKey(key);
            return true;
          });
      SnapshotLists.visitOpenWork(
          snapshot, domain -> addKey(EdgeKeys.getDomainKey(domain).array()));
      isLoaded = true;
    } catch (ReplicaException e) {
      LOG.info("The domain filter stays disabled until the replica reopens: {}", e.getMessage());
    }
  }

  /** Must precede each put of a domain key. */
  void addKey(byte[] key) {
    addedCount.incrementAndGet();
    maxKeyLength.accumulateAndGet(key.length, Math::max);
    long hash = hashKey(key);
    words.accumulateAndGet(getWordIndex(hash), getBits(hash), DomainFilter::addBits);
  }

  private static long addBits(long word, long bits) {
    long merged = isDamaged(word) ? Long.MAX_VALUE : (word | bits) & Long.MAX_VALUE;
    return isDamaged(merged) ? merged | Long.MIN_VALUE : merged;
  }

  private static boolean isDamaged(long word) {
    return Long.bitCount(word) % 2 != 0;
  }

  void recordDeletion() {
    deletedCount.incrementAndGet();
  }

  boolean mightContainKey(byte[] key) {
    if (!isLoaded) {
      return true;
    }
    if (key.length > maxKeyLength.get()) {
      return false;
    }
    long hash = hashKey(key);
    long word = words.get(getWordIndex(hash));
    return (getBits(hash) & ~word & Long.MAX_VALUE) == 0 || isDamaged(word);
  }

  private static long hashKey(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }

  private int getWordIndex(long hash) {
    return (int) ((hash >>> 32) % words.length());
  }

  /** A shift uses only the low six bits of its distance. */
  private static long getBits(long hash) {
    return 1L << hash | 1L << (hash >> 6) | 1L << (hash >> 12) | 1L << (hash >> 18);
  }

  /** Returns whether the filter exceeds its false positive rate and should be replaced. */
  boolean isFull() {
    return isLoaded && addedCount.get() > capacity;
  }

  long estimateDomainCount() {
    return addedCount.get() - deletedCount.get();
  }
}
