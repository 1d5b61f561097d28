package io.sablewire.edge.replica;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;

/**
 * Proves for batches of recently written domains that the guard accepts them, without a read of the
 * domain's state (journal/edge-throughput.md). It never rejects: without a proof the caller reads.
 *
 * <p>A domain hashes to a slot, which holds the last batch that any of its domains accepted.
 * Invariant: no domain of a slot accepted a batch after the slot's position and before the frame
 * that is being guarded. Threads may use it concurrently for different slots.
 */
final class RecentBatches {
  private static final int POSITION = 0;
  private static final int DOMAIN_HASH = 1;
  // 0 if the state has open work or is unknown.
  private static final int BATCH_ID = 2;
  private static final int VERSION = 3;
  private static final int SLOT_WORDS = 4;
  private static final long NONE = -1;
  private static final int MAX_SLOT_COUNT = 1 << 20;

  private final int slotCount;
  // Allocated at the first use, which a relay may never have.
  private long[] words = new long[0];
  // The argument of forgetBatches, until ensureCurrent has applied it.
  private long forgottenPosition = NONE;

  RecentBatches(long maxBytes, long position) {
    slotCount = Math.clamp(maxBytes / (SLOT_WORDS * Long.BYTES), 1, MAX_SLOT_COUNT);
    forgetBatches(position);
  }

  static long hashDomain(ByteString domain) {
    return Hashing.farmHashFingerprint64().hashBytes(domain.toByteArray()).asLong();
  }

  int getSlot(long domainHash) {
    return (int) (((domainHash >>> 32) * slotCount) >>> 32);
  }

  /**
   * Forgets all batches, in constant time. Domains may have been written up to {@code position}.
   */
  void forgetBatches(long position) {
    forgottenPosition = Math.max(forgottenPosition, position);
  }

  /** Must be called between {@link #forgetBatches} and the next proof or record. */
  void ensureCurrent() {
    if (forgottenPosition == NONE) {
      return;
    }
    if (words.length == 0) {
      words = new long[slotCount * SLOT_WORDS];
    }
    for (int start = 0; start < words.length; start += SLOT_WORDS) {
      words[start + POSITION] = Math.max(words[start + POSITION], forgottenPosition);
      words[start + BATCH_ID] = 0;
    }
    forgottenPosition = NONE;
  }

  /**
   * Returns true only if the domain has no open work and accepts {@code batch} in the frame that
   * ends at {@code position}. All earlier frames must have been recorded.
   */
  boolean provesAcceptance(long domainHash, EdgeBatch batch, long position) {
    int start = getSlot(domainHash) * SLOT_WORDS;
    long slotPosition = words[start + POSITION];
    if (slotPosition >= position) {
      return false;
    }
    return words[start + DOMAIN_HASH] == domainHash
        && words[start + BATCH_ID] != 0
        && BatchGuard.accepts(words[start + BATCH_ID], words[start + VERSION], batch);
  }

  /** Records that a domain has {@code state} since {@code position}. */
  void recordState(long domainHash, DomainState state, long position) {
    int start = getSlot(domainHash) * SLOT_WORDS;
    words[start + POSITION] = Math.max(words[start + POSITION], position);
    words[start + DOMAIN_HASH] = domainHash;
    words[start + BATCH_ID] = state.hasOpenWork() ? 0 : state.batchId();
    words[start + VERSION] = state.version().number();
  }
}
