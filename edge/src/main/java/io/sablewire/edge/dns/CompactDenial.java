package io.sablewire.edge.dns;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.xbill.DNS.Type;

/** Creates the NSEC record that covers one name and nothing else (RFC 9824 section 3). */
final class CompactDenial {
  /** The meta type that marks a name as absent. */
  static final int NXNAME = 128;

  private static final int MAX_LABEL_BYTES = 63;
  private static final int WINDOW_BYTES = 32;

  private CompactDenial() {}

  /**
   * @param name the owner, in canonical wire format
   * @param types the types at {@code name}, without RRSIG and NSEC
   */
  static RRset createNsec(byte[] name, int apexLength, List<Integer> types, int ttl) {
    SortedSet<Integer> bitmapTypes = new TreeSet<>(types);
    boolean isCut = bitmapTypes.contains(Type.NS) && name.length > apexLength;
    if (isCut) {
      // The parent is not authoritative for glue at the cut (RFC 4034 section 4.1.2).
      bitmapTypes.removeIf(type -> type != Type.NS && type != Type.DS);
    }
    bitmapTypes.add(Type.RRSIG);
    bitmapTypes.add(Type.NSEC);
    ByteArrayOutputStream rdata = new ByteArrayOutputStream();
    rdata.writeBytes(computeSuccessor(name, apexLength, isCut));
    writeBitmap(rdata, bitmapTypes);
    return new RRset(Type.NSEC, ttl, List.of(Bytes.wrap(rdata.toByteArray())));
  }

  /**
   * Returns the first possible name after {@code name} in canonical order, or the apex if the zone
   * can have none (RFC 4471 section 3.1.2).
   */
  static byte[] computeSuccessor(byte[] name, int apexLength, boolean skipsDescendants) {
    if (!skipsDescendants && name.length + 2 <= Query.MAX_NAME_BYTES) {
      return prependLabel(new byte[1], name, 0);
    }
    for (int start = 0; name.length - start > apexLength; start += name[start] + 1) {
      int length = name[start];
      int end = start + 1 + length;
      if (length < MAX_LABEL_BYTES && name.length - start < Query.MAX_NAME_BYTES) {
        return prependLabel(
            Arrays.copyOf(Arrays.copyOfRange(name, start + 1, end), length + 1), name, end);
      }
      while (length > 0 && name[start + length] == (byte) 0xff) {
        length--;
      }
      if (length > 0) {
        byte[] label = Arrays.copyOfRange(name, start + 1, start + 1 + length);
        // Canonical names have no upper-case letters.
        label[length - 1] = (byte) (label[length - 1] == 'A' - 1 ? 'Z' + 1 : label[length - 1] + 1);
        return prependLabel(label, name, end);
      }
    }
    return Arrays.copyOfRange(name, name.length - apexLength, name.length);
  }

  private static byte[] prependLabel(byte[] label, byte[] name, int suffixStart) {
    byte[] joined = new byte[1 + label.length + name.length - suffixStart];
    joined[0] = (byte) label.length;
    System.arraycopy(label, 0, joined, 1, label.length);
    System.arraycopy(name, suffixStart, joined, 1 + label.length, name.length - suffixStart);
    return joined;
  }

  private static void writeBitmap(ByteArrayOutputStream output, SortedSet<Integer> types) {
    SortedSet<Integer> remaining = types;
    while (!remaining.isEmpty()) {
      int window = remaining.first() >> 8;
      int windowEnd = (window + 1) << 8;
      byte[] bitmap = new byte[WINDOW_BYTES];
      int length = 0;
      for (int type : remaining.headSet(windowEnd)) {
        length = (type & 0xff) / Byte.SIZE + 1;
        bitmap[length - 1] |= (byte) (0x80 >> (type % Byte.SIZE));
      }
      output.write(window);
      output.write(length);
      output.write(bitmap, 0, length);
      remaining = remaining.tailSet(windowEnd);
    }
  }
}
