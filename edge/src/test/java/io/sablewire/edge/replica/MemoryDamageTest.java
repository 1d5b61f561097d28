package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** One flipped bit in the caches, which no digest reads, changes no answer. */
final class MemoryDamageTest {
  private static final byte[] KEY = {1, 'a', 0};

  @Test
  void readsTheStoreInsteadOfADamagedCacheBucket() throws Exception {
    byte[] value = {1, 2, 3};
    ValueCache cache = new ValueCache(1);
    cache.getValue(KEY, 1, _ -> value);
    byte[] bucket = (byte[]) ((AtomicReferenceArray<?>) readField(cache, "buckets")).get(0);

    for (int bitIndex = 0; bitIndex < Byte.SIZE * bucket.length; bitIndex++) {
      bucket[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
      assertThat(cache.getValue(KEY, 1, _ -> value)).as("bitIndex=%d", bitIndex).isEqualTo(value);
      bucket[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
    }
  }

  @Test
  void hidesNoDomainBehindADamagedFilterWord() throws Exception {
    for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
      DomainFilter filter = new DomainFilter(1, 1);
      ReflectionSupport.makeAccessible(DomainFilter.class.getDeclaredField("isLoaded"))
          .set(filter, true);
      filter.addKey(KEY);
      AtomicLongArray words = (AtomicLongArray) readField(filter, "words");
      words.set(0, words.get(0) ^ (1L << bitIndex));

      assertThat(filter.mightContainKey(KEY)).as("bitIndex=%d", bitIndex).isTrue();
      filter.addKey(new byte[] {1, 'b', 0});
      assertThat(filter.mightContainKey(KEY)).as("bitIndex=%d", bitIndex).isTrue();
    }
  }

  @Test
  void limitsTheFilterToMaxBytesWhateverItsCapacity() throws Exception {
    AtomicLongArray words = (AtomicLongArray) readField(new DomainFilter(1 << 20, 1024), "words");

    assertThat(words.length()).isLessThanOrEqualTo(1024 / Long.BYTES + 1);
  }

  private static Object readField(Object owner, String name) throws Exception {
    return ReflectionSupport.tryToReadFieldValue(owner.getClass().getDeclaredField(name), owner)
        .get();
  }
}
