package io.sablewire.edge.replica;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NameTable}s of the zones that get the most queries (journal/dns-name-tables.md). Any
 * write to a zone drops its table. Lock-free.
 *
 * <p>A zone hashes to one slot. A read that finds no table counts toward the slot's next load, and
 * a load scans at most {@link #LOAD_BYTES_PER_READ} for each counted read. So a zone that is too
 * large, changes too often or shares its slot wastes only a fraction of its reads' cost.
 */
final class NameTables {
  /** The tag and the zone id, which edge keys and overlay keys both begin with. */
  private static final int ZONE_PREFIX_BYTES = 1 + Long.BYTES;

  /** An eighth of a typical entry. */
  private static final int LOAD_BYTES_PER_READ = 4;

  // A load is tried at each power of two between these counts. The last scans up to 1 MiB, which
  // holds a typical zone just below the size of an image.
  private static final int MIN_LOAD_READ_COUNT = 128;
  private static final int MAX_LOAD_READ_COUNT = 1 << 18;

  /** After this many reads the count restarts, because the zone may have shrunk. */
  private static final int READ_COUNT_PERIOD = 1 << 22;

  private static final int BYTES_PER_SLOT = 1024;

  /**
   * Invariant: no zone of the slot was written after {@code writeSequenceNumber}, and the zone of
   * {@code table} not after the table's own sequence number.
   */
  private record Slot(long writeSequenceNumber, @Nullable NameTable table) {}

  private final long maxBytes;
  private final AtomicReferenceArray<Slot> slots;

  /** Not synchronized: a lost update only moves a load. */
  private final int[] readCounts;

  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger evictionIndex = new AtomicInteger();

  NameTables(long maxBytes) {
    this.maxBytes = maxBytes;
    Slot[] emptySlots = new Slot[Math.clamp(maxBytes / BYTES_PER_SLOT, 1, 1 << 16)];
    Arrays.fill(emptySlots, new Slot(0, null));
    slots = new AtomicReferenceArray<>(emptySlots);
    readCounts = new int[emptySlots.length];
  }

  /** Returns the table of a zone whose live image in {@code snapshot} is {@code image}, if any. */
  @Nullable NameTable findTable(
      ReplicaSnapshot snapshot, long zoneId, @Nullable ImagePointer image) {
    int index = getSlotIndex(zoneId);
    Slot slot = slots.get(index);
    NameTable table = slot.table();
    if (table != null && table.zoneId == zoneId && table.belongsTo(image)) {
      return snapshot.getSequenceNumber() >= table.sequenceNumber ? table : null;
    }
    int readCount = (readCounts[index] + 1) % READ_COUNT_PERIOD;
    readCounts[index] = readCount;
    if (readCount < MIN_LOAD_READ_COUNT
        || readCount > MAX_LOAD_READ_COUNT
        || Integer.bitCount(readCount) != 1) {
      return null;
    }
    int loadBytes = (int) Math.min((long) readCount * LOAD_BYTES_PER_READ, maxBytes / 2);
    NameTable loaded = NameTable.tryLoad(snapshot, zoneId, image, loadBytes);
    if (loaded != null) {
      readCounts[index] = 0;
      // The replacement fails if a zone of the slot was written during the load.
      if (loaded.sequenceNumber >= slot.writeSequenceNumber()
          && tryReplaceSlot(index, slot, new Slot(slot.writeSequenceNumber(), loaded))) {
        evictTables();
      }
    }
    return loaded;
  }

  /** Must precede the writes of {@code batches}; see {@link ValueCache#invalidateKey}. */
  void recordWrites(List<List<Mutation>> batches, long sequenceNumber) {
    for (List<Mutation> mutations : batches) {
      boolean hasInvalidated = false;
      long lastZoneId = 0;
      for (Mutation mutation : mutations) {
        Bytes key = mutation.key();
        if (mutation instanceof Mutation.DeleteRange(KeyRange range) && spansZones(range)) {
          for (int index = 0; index < slots.length(); index++) {
            invalidateSlot(index, null, sequenceNumber);
          }
        } else if (key.length() >= ZONE_PREFIX_BYTES && !EdgeKeys.ALL_DOMAIN_KEYS.contains(key)) {
          long zoneId = EdgeKeys.decodeZoneId(key);
          if (!hasInvalidated || zoneId != lastZoneId) {
            invalidateSlot(getSlotIndex(zoneId), zoneId, sequenceNumber);
          }
          hasInvalidated = true;
          lastZoneId = zoneId;
        }
      }
    }
  }

  private static boolean spansZones(KeyRange range) {
    return range.from().length() < ZONE_PREFIX_BYTES
        || !range.to().startsWith(range.from().slice(0, ZONE_PREFIX_BYTES));
  }

  /** Drops the table of {@code zoneId}, or of any zone if that is null. */
  private void invalidateSlot(int index, @Nullable Long zoneId, long sequenceNumber) {
    while (true) {
      Slot slot = slots.get(index);
      NameTable table = slot.table();
      boolean isKept = table != null && zoneId != null && table.zoneId != zoneId;
      if (tryReplaceSlot(index, slot, new Slot(sequenceNumber, isKept ? table : null))) {
        return;
      }
    }
  }

  private void evictTables() {
    for (int count = 0; count < slots.length() && usedBytes.get() > maxBytes; count++) {
      int index = Math.floorMod(evictionIndex.incrementAndGet(), slots.length());
      Slot slot = slots.get(index);
      if (slot.table() != null) {
        tryReplaceSlot(index, slot, new Slot(slot.writeSequenceNumber(), null));
      }
    }
  }

  private boolean tryReplaceSlot(int index, Slot previous, Slot next) {
    if (!slots.compareAndSet(index, previous, next)) {
      return false;
    }
    int addedBytes = getMemoryBytes(next) - getMemoryBytes(previous);
    if (addedBytes != 0) {
      usedBytes.addAndGet(addedBytes);
    }
    return true;
  }

  private static int getMemoryBytes(Slot slot) {
    return slot.table() == null ? 0 : slot.table().getMemoryBytes();
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  private int getSlotIndex(long zoneId) {
    // Fibonacci hashing.
    return (int) (((zoneId * 0x9e3779b97f4a7c15L) >>> 32) % slots.length());
  }
}
