package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SignatureCacheTest {
  private static final int SLOT_COUNT = 16_384;

  private final SignatureCache cache =
      new SignatureCache(SLOT_COUNT * (SignatureCache.DIGEST_BYTES + 4L), Integer.BYTES);

  @Test
  void keepsTheEntriesInUseThroughAFloodOfSingleQueries() {
    IntStream.range(0, 4 * SLOT_COUNT).forEach(number -> queryNumber(-1 - number));
    IntStream.range(0, 3000).forEach(index -> queryNumber(index % 1000));
    IntStream.range(1000, 20 * SLOT_COUNT).forEach(this::queryNumber);

    // Two of the 1,000 entries that share a set replace each other before either has a hit.
    assertThat(IntStream.range(0, 1000).filter(this::queryNumber).count()).isGreaterThan(750);
  }

  @Test
  void replacesTheValueOfADigest() {
    cache.putValue(computeDigest(1), Ints.toByteArray(2));
    cache.putValue(computeDigest(1), Ints.toByteArray(1));
    assertThat(queryNumber(1)).isTrue();
  }

  /** Returns whether the cache had {@code number}, and adds it otherwise. */
  private boolean queryNumber(int number) {
    byte[] value = cache.findValue(computeDigest(number));
    if (value == null) {
      cache.putValue(computeDigest(number), Ints.toByteArray(number));
      return false;
    }
    assertThat(Ints.fromByteArray(value)).isEqualTo(number);
    return true;
  }

  private static byte[] computeDigest(int number) {
    return Hashing.sha256().hashInt(number).asBytes();
  }
}
