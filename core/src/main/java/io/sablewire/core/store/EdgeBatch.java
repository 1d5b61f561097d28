package io.sablewire.core.store;

import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An atomic write to one domain. It applies only on top of the batch {@code parentBatchId}. */
public record EdgeBatch(
    long parentBatchId, DomainState state, List<Mutation> mutations, List<BuildRecord> builds) {
  /** The limit on an encoded batch. It is part of the log format. */
  public static final int MAX_BYTES = 64 << 20;

  /** Edge keys sort below this key. A replica keeps its own records at and above it. */
  public static final Bytes EDGE_KEYS_END = Bytes.parseHex("80");

  private static final int MAX_KEY_BYTES = 1024;

  // Upper bounds on encoded sizes. A text has up to three bytes for each character.
  private static final int MUTATION_OVERHEAD_BYTES = 16;
  private static final int MAX_ZONE_ID_BYTES = 8;
  private static final int MAX_BUILD_RECORD_BYTES = 768;
  private static final int MAX_ZONE_STATE_BYTES = MAX_BUILD_RECORD_BYTES + 256;
  private static final int MAX_POINTER_WRITES_BYTES = 2048;
  private static final int STATE_OVERHEAD_BYTES = 512;

  /** An upper bound on what one zone adds to a batch beside its mutations. */
  public static final int MAX_ZONE_OVERHEAD_BYTES =
      MAX_ZONE_ID_BYTES + MAX_ZONE_STATE_BYTES + MAX_BUILD_RECORD_BYTES + MAX_POINTER_WRITES_BYTES;

  public EdgeBatch {
    mutations = List.copyOf(mutations);
    builds = List.copyOf(builds);
  }

  public DnsName domain() {
    return state.domain();
  }

  public long batchId() {
    return state.batchId();
  }

  /** Returns an upper bound on the encoded size. */
  public long estimateSizeBytes() {
    return STATE_OVERHEAD_BYTES
        + (state.failure() == null ? 0 : 3L * state.failure().reason().length())
        + (long) MAX_ZONE_ID_BYTES * state.builtZoneIds().size()
        + (long) MAX_ZONE_STATE_BYTES * state.zones().size()
        + (long) MAX_BUILD_RECORD_BYTES * builds.size()
        + estimateSizeBytes(mutations);
  }

  /** Returns whether the batch announces, switches or drops an image. */
  public boolean hasPointerWrite() {
    return mutations.stream().anyMatch(write -> ImageKeys.ALL_POINTER_KEYS.contains(write.key()));
  }

  public static long estimateSizeBytes(List<Mutation> mutations) {
    long sizeBytes = 0;
    for (Mutation mutation : mutations) {
      sizeBytes += MUTATION_OVERHEAD_BYTES + mutation.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns why no replica may apply this batch, or null if it is valid. */
  public @Nullable String findViolation() {
    if (!domain().key().isValid()) {
      return "Batch has an invalid domain key=" + domain().key().bytes();
    }
    if (batchId() == 0 || batchId() == parentBatchId) {
      return "Batch of domain=%s has batchId=%d, which must be neither 0 nor parentBatchId"
          .formatted(domain(), batchId());
    }
    for (Mutation mutation : mutations) {
      boolean isValid =
          mutation instanceof Mutation.DeleteRange(KeyRange range)
              ? isEdgeKey(range.to()) && range.from().compareTo(range.to()) <= 0
              : isEdgeKey(mutation.key());
      if (!isValid) {
        return "Batch of domain=%s has a key or range outside the edge keys".formatted(domain());
      }
    }
    return null;
  }

  private static boolean isEdgeKey(Bytes key) {
    return key.length() <= MAX_KEY_BYTES && key.compareTo(EDGE_KEYS_END) < 0;
  }
}
