package io.sablewire.zonedb.bulk;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A row of {@code name_segments}: consecutive names of a packed generation.
 *
 * @param names for each name, the length of the prefix shared with the previous key, the length and
 *     bytes of the rest of the key, the RRset count, and for each RRset its type, TTL, and the
 *     length and bytes of {@link RRset#encodedRdata}. Numbers are unsigned LEB128.
 */
public record Segment(NameKey lastKey, int rrsetCount, ZoneTraits traits, Bytes names) {
  /** Four such rows fit in a page, and each stays below the TOAST threshold of 2,032 bytes. */
  static final int TARGET_BYTES = 1_900;

  public static List<NameRecords> decodeNames(byte[] encoded) {
    List<NameRecords> names = new ArrayList<>(96);
    ByteBuffer input = ByteBuffer.wrap(encoded);
    byte[] key = new byte[0];
    while (input.hasRemaining()) {
      int sharedLength = readNumber(input);
      key = Arrays.copyOf(key, sharedLength + readNumber(input));
      input.get(key, sharedLength, key.length - sharedLength);
      RRset[] rrsets = new RRset[readNumber(input)];
      for (int i = 0; i < rrsets.length; i++) {
        int type = readNumber(input);
        int ttl = readNumber(input);
        byte[] rdata = new byte[readNumber(input)];
        input.get(rdata);
        rrsets[i] = new RRset(type, ttl, Bytes.wrap(rdata));
      }
      names.add(new NameRecords(new NameKey(Bytes.wrap(key)), List.of(rrsets)));
    }
    return names;
  }

  private static int readNumber(ByteBuffer input) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Encodes names that are added in key order. */
  static final class Builder {
    private static final int MAX_NUMBER_BYTES = 5;
    private ByteBuffer output = ByteBuffer.allocate(2 * TARGET_BYTES);
    private NameKey lastKey = NameKey.APEX;
    private ZoneTraits traits = ZoneTraits.NONE;
    private int rrsetCount;

    boolean isEmpty() {
      return rrsetCount == 0;
    }

    /** Returns whether {@code records} fit. An empty segment takes a name of any size. */
    boolean hasCapacity(NameRecords records) {
      int keyLength = Math.max(lastKey.bytes().length(), records.name().bytes().length());
      // The row stores the last key a second time.
      return isEmpty() || output.position() + getMaxBytes(records) + keyLength <= TARGET_BYTES;
    }

    void addName(NameRecords records) {
      int maxBytes = getMaxBytes(records);
      if (output.remaining() < maxBytes) {
        output = ByteBuffer.allocate(2 * output.position() + maxBytes).put(output.flip());
      }
      byte[] key = records.name().bytes().array();
      int sharedLength = Math.max(0, Arrays.mismatch(lastKey.bytes().array(), key));
      writeNumber(sharedLength);
      writeNumber(key.length - sharedLength);
      output.put(key, sharedLength, key.length - sharedLength);
      writeNumber(records.rrsets().size());
      for (RRset rrset : records.rrsets()) {
        writeNumber(rrset.type());
        writeNumber(rrset.ttl());
        writeNumber(rrset.encodedRdata().length());
        output.put(rrset.encodedRdata().array());
      }
      lastKey = records.name();
      traits = traits.include(records);
      rrsetCount += records.rrsets().size();
    }

    Segment build() {
      Bytes names = Bytes.wrap(Arrays.copyOf(output.array(), output.position()));
      return new Segment(lastKey, rrsetCount, traits, names);
    }

    private static int getMaxBytes(NameRecords records) {
      return 3 * MAX_NUMBER_BYTES * (1 + records.rrsets().size())
          + records.name().bytes().length()
          + records.getRdataBytes();
    }

    private void writeNumber(int value) {
      for (; value >= 0x80; value >>>= 7) {
        output.put((byte) (value | 0x80));
      }
      output.put((byte) value);
    }
  }
}
