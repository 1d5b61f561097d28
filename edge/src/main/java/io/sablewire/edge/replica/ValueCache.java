package io.sablewire.edge.replica;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A lock-free cache of small values that is exact for every snapshot of one replica.
 *
 * <p>A key hashes to a bucket: an immutable array of a CRC-32C of the rest and a sequence number,
 * followed by entries of key length (1), value length (1), key and value, newest first. Invariant:
 * no key of the bucket was written after that sequence number. So all snapshots at or above it hold
 * the same values, and only they read or extend the bucket. One array for several entries keeps the
 * cost of garbage collection low. No digest reads the cache, so a damaged bucket is bypassed until
 * it is invalidated.
 */
final class ValueCache {
  private static final int MAX_BUCKET_BYTES = 512;
  private static final int BUCKET_HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_ENTRY_BYTES = 255;
  private static final int ENTRY_HEADER_BYTES = 2;
  // A value length that exceeds MAX_ENTRY_BYTES together with the header.
  private static final byte ABSENT = (byte) 255;

  /** A full bucket admits one of this many entries, so that rare keys seldom evict common ones. */
  private static final int ADMISSION_INTERVAL = 8;

  private final AtomicReferenceArray<byte[]> buckets;

  ValueCache(long maxBytes) {
    buckets = new AtomicReferenceArray<>(Math.clamp(maxBytes / MAX_BUCKET_BYTES, 1, 1 << 20));
    invalidateAll(0);
  }

  /**
   * Returns the value of {@code key} in the snapshot at {@code sequenceNumber}, which {@code
   * reader} reads. Absence is cached too.
   */
  byte @Nullable [] getValue(
      byte[] key, long sequenceNumber, Function<byte[], byte @Nullable []> reader) {
    int index = getBucketIndex(key);
    byte[] bucket = buckets.get(index);
    ByteBuffer header = ByteBuffer.wrap(bucket);
    if (header.getInt() != computeChecksum(bucket) || sequenceNumber < header.getLong()) {
      return reader.apply(key);
    }
    for (int entry = BUCKET_HEADER_BYTES;
        entry < bucket.length;
        entry = getEntryEnd(bucket, entry)) {
      int keyStart = entry + ENTRY_HEADER_BYTES;
      int keyEnd = keyStart + Byte.toUnsignedInt(bucket[entry]);
      if (Arrays.equals(bucket, keyStart, keyEnd, key, 0, key.length)) {
        return bucket[entry + 1] == ABSENT
            ? null
            : Arrays.copyOfRange(bucket, keyEnd, getEntryEnd(bucket, entry));
      }
    }
    byte[] value = reader.apply(key);
    addEntry(index, bucket, key, value);
    return value;
  }

  private void addEntry(int index, byte[] bucket, byte[] key, byte @Nullable [] value) {
    int entryBytes = ENTRY_HEADER_BYTES + key.length + (value == null ? 0 : value.length);
    if (entryBytes > MAX_ENTRY_BYTES
        || (bucket.length + entryBytes > MAX_BUCKET_BYTES
            && ThreadLocalRandom.current().nextInt(ADMISSION_INTERVAL) != 0)) {
      return;
    }
    int keptEnd = BUCKET_HEADER_BYTES;
    while (keptEnd < bucket.length
        && getEntryEnd(bucket, keptEnd) + entryBytes <= MAX_BUCKET_BYTES) {
      keptEnd = getEntryEnd(bucket, keptEnd);
    }
    ByteBuffer extended =
        ByteBuffer.allocate(keptEnd + entryBytes).put(bucket, 0, BUCKET_HEADER_BYTES);
    extended.put((byte) key.length).put(value == null ? ABSENT : (byte) value.length).put(key);
    if (value != null) {
      extended.put(value);
    }
    extended.put(bucket, BUCKET_HEADER_BYTES, keptEnd - BUCKET_HEADER_BYTES);
    // Fails if the bucket was invalidated during the read.
    buckets.compareAndSet(index, bucket, addChecksum(extended.array()));
  }

  /**
   * Must precede each write of {@code key}.
   *
   * @param sequenceNumber above that of every existing snapshot, and at most that of the next
   */
  void invalidateKey(byte[] key, long sequenceNumber) {
    buckets.set(getBucketIndex(key), createEmptyBucket(sequenceNumber));
  }

  /** Like {@link #invalidateKey}, for every key. */
  void invalidateAll(long sequenceNumber) {
    byte[] emptyBucket = createEmptyBucket(sequenceNumber);
    for (int index = 0; index < buckets.length(); index++) {
      buckets.set(index, emptyBucket);
    }
  }

  private int getBucketIndex(byte[] key) {
    return Math.floorMod(Hashing.farmHashFingerprint64().hashBytes(key).asInt(), buckets.length());
  }

  private static byte[] createEmptyBucket(long sequenceNumber) {
    return addChecksum(
        ByteBuffer.allocate(BUCKET_HEADER_BYTES).putLong(Integer.BYTES, sequenceNumber).array());
  }

  private static byte[] addChecksum(byte[] bucket) {
    return ByteBuffer.wrap(bucket).putInt(0, computeChecksum(bucket)).array();
  }

  private static int computeChecksum(byte[] bucket) {
    CRC32C checksum = new CRC32C();
    checksum.update(bucket, Integer.BYTES, bucket.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private static int getEntryEnd(byte[] bucket, int entry) {
    return entry
        + ENTRY_HEADER_BYTES
        + Byte.toUnsignedInt(bucket[entry])
        + (bucket[entry + 1] == ABSENT ? 0 : Byte.toUnsignedInt(bucket[entry + 1]));
  }
}
