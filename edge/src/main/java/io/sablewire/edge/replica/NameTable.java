package io.sablewire.edge.replica;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sorted copy of all names that RocksDB stores below one zone's apex: the zone's own,
 * or the overlay of its image. An entry is a CRC-32C of the rest, the name's length (2), the name
 * and the value.
 */
final class NameTable {
  /** The result of {@link #findCeilingIndex} if an entry is damaged. No digest reads the table. */
  static final int DAMAGED = -1;

  private static final int ENTRY_HEADER_BYTES = Integer.BYTES + Character.BYTES;
  private static final int OBJECT_OVERHEAD_BYTES = 128;
  private static final int MAX_SKIPPED_TOMBSTONES = 100;

  final long zoneId;
  final long sequenceNumber;
  private final @Nullable Long imageId;
  private final byte[] entries;

  /** The start of each entry, followed by the end of the last. */
  private final int[] offsets;

  private NameTable(
      long zoneId, @Nullable Long imageId, long sequenceNumber, List<byte[]> encoded) {
    this.zoneId = zoneId;
    this.imageId = imageId;
    this.sequenceNumber = sequenceNumber;
    offsets = new int[encoded.size() + 1];
    ByteBuffer buffer = ByteBuffer.allocate(encoded.stream().mapToInt(entry -> entry.length).sum());
    for (int index = 0; index < encoded.size(); index++) {
      offsets[index + 1] = buffer.put(encoded.get(index)).position();
    }
    entries = buffer.array();
  }

  /** Returns null if the names exceed {@code maxBytes}, or are among many tombstones. */
  static @Nullable NameTable tryLoad(
      ReplicaSnapshot snapshot, long zoneId, @Nullable ImagePointer image, int maxBytes) {
    KeyRange range =
        image == null
            ? EdgeKeys.getNameRange(zoneId, ImageKeys.NAMES)
            : ImageKeys.getOverlayRange(zoneId, image.imageId(), ImageKeys.NAMES);
    int nameStart = range.from().length() - ImageKeys.NAMES.from().length();
    List<byte[]> encoded = new ArrayList<>();
    int[] byteCount = {0};
    Bytes next =
        snapshot.storedKeys.scanKeys(
            null,
            range,
            MAX_SKIPPED_TOMBSTONES,
            /* fillsCache= */ false,
            (key, value) -> {
              int nameLength = key.length - nameStart;
              ByteBuffer entry =
                  ByteBuffer.allocate(ENTRY_HEADER_BYTES + nameLength + value.length);
              entry.putInt(0).putChar((char) nameLength).put(key, nameStart, nameLength).put(value);
              encoded.add(
                  entry.putInt(0, computeChecksum(entry.array(), 0, entry.limit())).array());
              byteCount[0] += entry.limit();
              return byteCount[0] <= maxBytes;
            });
    return next.equals(range.to()) && byteCount[0] <= maxBytes
        ? new NameTable(
            zoneId, image == null ? null : image.imageId(), snapshot.getSequenceNumber(), encoded)
        : null;
  }

  /** Returns whether this is the overlay of {@code image}, or of no image if that is null. */
  boolean belongsTo(@Nullable ImagePointer image) {
    return image == null ? imageId == null : imageId != null && imageId == image.imageId();
  }

  int getMemoryBytes() {
    return OBJECT_OVERHEAD_BYTES + entries.length + offsets.length * Integer.BYTES;
  }

  /** Returns the index of the first name at or after {@code name}, or the count of names. */
  int findCeilingIndex(byte[] name) {
    int low = 0;
    int high = offsets.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int nameEnd = getNameEnd(middle);
      if (nameEnd > offsets[middle + 1]) {
        return DAMAGED;
      }
      if (Arrays.compareUnsigned(entries, getNameStart(middle), nameEnd, name, 0, name.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    // The search has compared both neighbors, so they prove its result.
    return isIntact(low - 1) && isIntact(low) ? low : DAMAGED;
  }

  /** Returns whether {@code index} has an entry whose name starts with {@code prefix}. */
  boolean hasPrefix(int index, byte[] prefix) {
    int start = getNameStart(index);
    return index < offsets.length - 1
        && start + prefix.length <= getNameEnd(index)
        && Arrays.equals(entries, start, start + prefix.length, prefix, 0, prefix.length);
  }

  boolean hasName(int index, byte[] name) {
    return hasPrefix(index, name) && getNameStart(index) + name.length == getNameEnd(index);
  }

  /** Returns null for a tombstone of an overlay. */
  byte @Nullable [] copyValue(int index) {
    byte[] value = Arrays.copyOfRange(entries, getNameEnd(index), offsets[index + 1]);
    return imageId != null && Bytes.wrap(value).equals(ImageKeys.TOMBSTONE) ? null : value;
  }

  private int getNameStart(int index) {
    return offsets[index] + ENTRY_HEADER_BYTES;
  }

  private int getNameEnd(int index) {
    return getNameStart(index) + ByteBuffer.wrap(entries).getChar(offsets[index] + Integer.BYTES);
  }

  private boolean isIntact(int index) {
    return index < 0
        || index == offsets.length - 1
        || ByteBuffer.wrap(entries).getInt(offsets[index])
            == computeChecksum(entries, offsets[index], offsets[index + 1]);
  }

  private static int computeChecksum(byte[] bytes, int entryStart, int entryEnd) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, entryStart + Integer.BYTES, entryEnd - entryStart - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
