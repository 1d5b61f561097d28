package io.sablewire.core.model;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import java.util.Arrays;

/**
 * A name relative to a zone's apex, encoded so that byte order is DNS canonical order (RFC 4034
 * section 6.1) and every descendant has its ancestors as prefixes.
 *
 * <p>Labels are in reverse order and lower case, each followed by 0x00. Inside a label, 0x00 is
 * written as 0x01 0x01 and 0x01 as 0x01 0x02.
 */
public record NameKey(Bytes bytes) implements Comparable<NameKey> {
  public static final NameKey APEX = new NameKey(Bytes.EMPTY);

  /** The label {@code *}. */
  public static final NameKey WILDCARD = new NameKey(Bytes.wrap(new byte[] {'*', 0}));

  /** Greater than every name key, because a label has at most 63 bytes. */
  public static final Bytes UPPER_BOUND = Bytes.parseHex("ff".repeat(64));

  private static final int ESCAPE = 1;

  /**
   * Encodes the uncompressed wire-format name that starts at {@code offset}, in any letter case.
   */
  public static NameKey fromWire(byte[] wire, int offset) {
    int keyLength = 0;
    for (int start = offset; wire[start] != 0; start += wire[start] + 1) {
      keyLength += getEncodedLength(wire, start);
    }
    byte[] key = new byte[keyLength];
    int labelEnd = keyLength;
    for (int start = offset; wire[start] != 0; start += wire[start] + 1) {
      labelEnd -= getEncodedLength(wire, start);
      int index = labelEnd;
      for (int i = start + 1; i <= start + wire[start]; i++) {
        int value = wire[i] & 0xff;
        if (value <= ESCAPE) {
          key[index++] = ESCAPE;
          value++;
        }
        key[index++] = (byte) Ascii.toLowerCase((char) value);
      }
    }
    return new NameKey(Bytes.wrap(key));
  }

  private static int getEncodedLength(byte[] wire, int labelStart) {
    int length = wire[labelStart] + 1;
    for (int i = labelStart + 1; i <= labelStart + wire[labelStart]; i++) {
      length += (wire[i] & 0xff) <= ESCAPE ? 1 : 0;
    }
    return length;
  }

  /** Returns the labels in wire format, followed by the root label. */
  public byte[] toWire() {
    byte[] key = bytes.array();
    byte[] wire = new byte[key.length + 1];
    int length = 0;
    for (int end = key.length; end > 0; ) {
      int start = findLabelStart(end);
      int lengthIndex = length++;
      for (int i = start; i < end - 1; i++) {
        wire[length++] = key[i] == ESCAPE ? (byte) (key[++i] - 1) : key[i];
      }
      wire[lengthIndex] = (byte) (length - lengthIndex - 1);
      end = start;
    }
    return length == key.length ? wire : Arrays.copyOf(wire, length + 1);
  }

  private int findLabelStart(int labelEnd) {
    int start = labelEnd - 1;
    while (start > 0 && bytes.array()[start - 1] != 0) {
      start--;
    }
    return start;
  }

  /** Returns whether the bytes are the encoding of a name of at most 255 bytes in wire format. */
  public boolean isValid() {
    byte[] key = bytes.array();
    int wireLength = 1;
    int labelLength = 0;
    for (int i = 0; i < key.length; i++, wireLength++) {
      if (key[i] == 0 ? labelLength == 0 : Ascii.isUpperCase((char) key[i])) {
        return false;
      }
      labelLength = key[i] == 0 ? 0 : labelLength + 1;
      if (labelLength > 63
          || (key[i] == ESCAPE && (++i == key.length || (key[i] != 1 && key[i] != 2)))) {
        return false;
      }
    }
    return labelLength == 0 && wireLength <= 255;
  }

  public boolean isApex() {
    return bytes.isEmpty();
  }

  public NameKey getParent() {
    checkState(!isApex(), "The apex has no parent");
    return new NameKey(bytes.slice(0, findLabelStart(bytes.length())));
  }

  /** Returns the ancestor directly below the apex, or this name if it has at most one label. */
  public NameKey getTopAncestor() {
    int end = com.google.common.primitives.Bytes.indexOf(bytes.array(), (byte) 0) + 1;
    return end == bytes.length() ? this : new NameKey(bytes.slice(0, end));
  }

  /** Returns the name that is {@code relative} below this one. */
  public NameKey resolve(NameKey relative) {
    return new NameKey(bytes.concat(relative.bytes));
  }

  /** Returns whether this name is {@code ancestor} or one of its descendants. */
  public boolean isWithin(NameKey ancestor) {
    return bytes.startsWith(ancestor.bytes);
  }

  /** Returns whether the leftmost label is {@code *}. */
  public boolean isWildcard() {
    int start = bytes.length() - WILDCARD.bytes.length();
    return start >= 0 && bytes.array()[start] == '*' && findLabelStart(bytes.length()) == start;
  }

  /** Returns whether any label is {@code *}: {@code a.*} makes {@code *} exist (RFC 4592). */
  public boolean hasWildcardLabel() {
    return hasWildcardLabel(bytes.array(), 0, bytes.length());
  }

  /** As {@link #hasWildcardLabel()}, for the key between two offsets of an array. */
  public static boolean hasWildcardLabel(byte[] key, int from, int to) {
    for (int i = from; i + 1 < to; i++) {
      if (key[i] == '*' && key[i + 1] == 0 && (i == from || key[i - 1] == 0)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public int compareTo(NameKey other) {
    return bytes.compareTo(other.bytes);
  }

  @Override
  public String toString() {
    return isApex() ? "@" : new DnsName(this).toName().toString(true);
  }
}
