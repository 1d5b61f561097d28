package io.sablewire.edge.dns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps SHA-256 digests to values of one size, in arrays that the garbage collector need not trace
 * (journal/dnssec.md). A digest selects a set of four slots. A new entry replaces only the last,
 * and each hit moves an entry forward by one, so names that are queried once do not displace those
 * in use. Thread-safe.
 */
final class SignatureCache {
  static final int DIGEST_BYTES = 32;
  private static final int SLOTS_PER_SET = 4;
  private static final int SEGMENT_COUNT = 256;

  private final int slotBytes;
  private final int setsPerSegment;
  private final Segment[] segments = new Segment[SEGMENT_COUNT];

  /** Its monitor guards {@code slots}, which stay unallocated on a node without signed zones. */
  private static final class Segment {
    byte @Nullable [] slots;
  }

  SignatureCache(long maxBytes, int valueBytes) {
    slotBytes = DIGEST_BYTES + valueBytes;
    setsPerSegment = (int) Math.max(1, maxBytes / SEGMENT_COUNT / SLOTS_PER_SET / slotBytes);
    Arrays.setAll(segments, _ -> new Segment());
  }

  byte @Nullable [] findValue(byte[] digest) {
    Segment segment = getSegment(digest);
    int setStart = getSetStart(digest);
    synchronized (segment) {
      byte[] slots = segment.slots;
      int slot = slots == null ? -1 : findSlot(slots, setStart, digest);
      if (slots == null || slot < 0) {
        return null;
      }
      byte[] value = Arrays.copyOfRange(slots, slot + DIGEST_BYTES, slot + slotBytes);
      if (slot > setStart) {
        System.arraycopy(slots, slot - slotBytes, slots, slot, slotBytes);
        writeSlot(slots, slot - slotBytes, digest, value);
      }
      return value;
    }
  }

  void putValue(byte[] digest, byte[] value) {
    Segment segment = getSegment(digest);
    int setStart = getSetStart(digest);
    synchronized (segment) {
      if (segment.slots == null) {
        segment.slots = new byte[setsPerSegment * SLOTS_PER_SET * slotBytes];
      }
      int slot = findSlot(segment.slots, setStart, digest);
      if (slot < 0) {
        slot = findSlot(segment.slots, setStart, new byte[DIGEST_BYTES]);
      }
      writeSlot(
          segment.slots,
          slot < 0 ? setStart + (SLOTS_PER_SET - 1) * slotBytes : slot,
          digest,
          value);
    }
  }

  private Segment getSegment(byte[] digest) {
    return segments[Byte.toUnsignedInt(digest[0])];
  }

  private int getSetStart(byte[] digest) {
    int setIndex = Math.floorMod(ByteBuffer.wrap(digest).getInt(1), setsPerSegment);
    return setIndex * SLOTS_PER_SET * slotBytes;
  }

  /** Returns the offset of the slot with {@code digest}, or -1. */
  private int findSlot(byte[] slots, int setStart, byte[] digest) {
    for (int slot = setStart; slot < setStart + SLOTS_PER_SET * slotBytes; slot += slotBytes) {
      if (Arrays.equals(slots, slot, slot + DIGEST_BYTES, digest, 0, DIGEST_BYTES)) {
        return slot;
      }
    }
    return -1;
  }

  private void writeSlot(byte[] slots, int slot, byte[] digest, byte[] value) {
    System.arraycopy(digest, 0, slots, slot, DIGEST_BYTES);
    System.arraycopy(value, 0, slots, slot + DIGEST_BYTES, slotBytes - DIGEST_BYTES);
  }
}
