package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Parses, without allocating, the entries that make up most large files: one line with a common
 * type, and no escape, comment or cause for a warning. It declines every other entry, and reports
 * no error: {@link ChunkParser} defines the syntax. See journal/import-pipeline.md.
 */
final class PlainEntryParser {
  static final int DECLINED = -1;

  private static final int MAX_LABEL_BYTES = 63;
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_STRING_BYTES = 255;
  private static final int MAX_NUMBER_DIGITS = 9;
  private static final int IPV6_BYTES = 16;
  private static final int MAX_RDATA_BYTES = 1024;
  private static final int[] TYPES = {
    Type.A, Type.NS, Type.AAAA, Type.CNAME, Type.TXT, Type.MX, Type.SRV, Type.PTR
  };
  private static final long[] MNEMONICS =
      Arrays.stream(TYPES).mapToLong(type -> packWord(Type.string(type))).toArray();
  private static final long CLASS_MNEMONIC = packWord("IN");

  /** The lower case of each character that a plain label may have; 0 for the others. */
  private static final byte[] LABEL_CHARACTERS = new byte[256];

  static {
    for (char character : "abcdefghijklmnopqrstuvwxyz0123456789-_*".toCharArray()) {
      LABEL_CHARACTERS[character] = (byte) character;
      LABEL_CHARACTERS[Character.toUpperCase(character)] = (byte) character;
    }
  }

  private final byte[] text;
  private final int end;
  private final byte[] domainKey;
  private final RunBuffer run;
  private byte[] originKey = {};
  private byte[] originWire = {};
  private int defaultTtl;

  private int offset;
  private int lastTtl = Directives.NO_TTL;
  private final byte[] wire = new byte[MAX_NAME_BYTES + MAX_LABEL_BYTES + 2];
  private final ByteBuffer rdata = ByteBuffer.allocate(MAX_RDATA_BYTES);

  // Each buffer has an absolute key, and its position is the end of the domain's key.
  private ByteBuffer owner = ByteBuffer.allocate(2 * MAX_NAME_BYTES);
  private ByteBuffer lastOwner = ByteBuffer.allocate(2 * MAX_NAME_BYTES);
  private boolean hasLastOwner;

  PlainEntryParser(byte[] text, int end, DnsName domain, RunBuffer run) {
    this.text = text;
    this.end = end;
    this.run = run;
    domainKey = domain.key().bytes().array();
  }

  void setDirectives(Directives directives) {
    originWire = directives.origin().toWireCanonical();
    originKey = NameKey.fromWire(originWire, 0).bytes().array();
    defaultTtl = directives.defaultTtl();
  }

  /** Returns and forgets the last owner. Indented entries are declined until there is another. */
  @Nullable DnsName takeLastOwner() {
    if (!hasLastOwner) {
      return null;
    }
    hasLastOwner = false;
    return new DnsName(
        new NameKey(Bytes.wrap(Arrays.copyOf(lastOwner.array(), lastOwner.limit()))));
  }

  /** Returns and forgets the last explicit TTL, or {@link Directives#NO_TTL}. */
  int takeLastTtl() {
    int ttl = lastTtl;
    lastTtl = Directives.NO_TTL;
    return ttl;
  }

  /** Adds the record at {@code start} to the run, and returns the start of the next line. */
  int parseEntry(int start, long line) {
    offset = start;
    boolean isIndented = isBlank(peekByte());
    if (!(isIndented ? hasLastOwner : readOwner()) || !skipBlanks()) {
      return DECLINED;
    }
    int explicitTtl = Directives.NO_TTL;
    if (isDigit(peekByte())) {
      explicitTtl = readNumber();
      if (explicitTtl < 0 || !skipBlanks()) {
        return DECLINED;
      }
    }
    int ttl = explicitTtl == Directives.NO_TTL ? defaultTtl : explicitTtl;
    int type = readType();
    if (ttl == Directives.NO_TTL
        || ttl == ChunkParser.AUTOMATIC_TTL
        || !readRdata(type)
        || !skipLineEnd()) {
      return DECLINED;
    }
    if (!isIndented) {
      ByteBuffer unused = lastOwner;
      lastOwner = owner;
      owner = unused;
      hasLastOwner = true;
    }
    lastTtl = explicitTtl == Directives.NO_TTL ? lastTtl : explicitTtl;
    run.addRecord(lastOwner, type, line, ttl, rdata.flip());
    return offset;
  }

  /** Declines the apex, names outside the zone, and relative names that repeat the zone's name. */
  private boolean readOwner() {
    int length = readLabels();
    boolean isRelative = length > 0 && text[offset - 1] != '.';
    if (length <= 0 || length + (isRelative ? originWire.length : 1) > MAX_NAME_BYTES) {
      return false;
    }
    byte[] key = owner.array();
    int keyStart = isRelative ? originKey.length : 0;
    System.arraycopy(originKey, 0, key, 0, keyStart);
    int keyEnd = keyStart + length;
    for (int index = 0, labelEnd = keyEnd; index < length; index += wire[index] + 1) {
      key[labelEnd - 1] = 0;
      labelEnd -= wire[index] + 1;
      System.arraycopy(wire, index + 1, key, labelEnd, wire[index]);
    }
    if (keyEnd <= domainKey.length
        || !hasDomainKey(key, 0, keyEnd)
        || (isRelative
            && domainKey.length > 0
            && (hasDomainKey(key, keyStart, keyEnd)
                || hasDomainKey(key, domainKey.length, keyEnd)))) {
      return false;
    }
    owner.limit(keyEnd).position(domainKey.length);
    return true;
  }

  private boolean hasDomainKey(byte[] key, int from, int to) {
    return to - from >= domainKey.length
        && Arrays.equals(key, from, from + domainKey.length, domainKey, 0, domainKey.length);
  }

  /** Reads labels into {@code wire}, without the root label, and returns their length. */
  private int readLabels() {
    int length = 0;
    while (length < MAX_NAME_BYTES) {
      int limit = Math.min(end, offset + MAX_LABEL_BYTES + 1);
      int index = offset;
      for (byte value; index < limit && (value = LABEL_CHARACTERS[text[index] & 0xff]) != 0; ) {
        wire[length + 1 + index++ - offset] = value;
      }
      int labelLength = index - offset;
      if (labelLength == 0 || labelLength > MAX_LABEL_BYTES) {
        return labelLength == 0 ? length : DECLINED;
      }
      wire[length] = (byte) labelLength;
      length += labelLength + 1;
      offset = index;
      if (!skipByte('.')) {
        return length;
      }
    }
    return DECLINED;
  }

  /** Reads {@code [IN] TYPE} and the blanks after it. */
  private int readType() {
    long word = readWord();
    word = word == CLASS_MNEMONIC ? readWord() : word;
    for (int i = 0; i < TYPES.length; i++) {
      if (word == MNEMONICS[i]) {
        return TYPES[i];
      }
    }
    return DECLINED;
  }

  /** Returns up to seven letters as {@link #packWord} does, if blanks follow them. */
  private long readWord() {
    long word = 0;
    for (int count = 0; count < Long.BYTES - 1; count++, offset++) {
      int letter = peekByte() & ~0x20;
      if (letter < 'A' || letter > 'Z') {
        break;
      }
      word = word << 8 | letter;
    }
    return skipBlanks() ? word : DECLINED;
  }

  private static long packWord(String upperCase) {
    long word = 0;
    for (byte letter : upperCase.getBytes(ISO_8859_1)) {
      word = word << 8 | letter;
    }
    return word;
  }

  private boolean readRdata(int type) {
    rdata.clear();
    return switch (type) {
      case Type.A -> readIpv4Address();
      case Type.AAAA -> readIpv6Address();
      case Type.NS, Type.CNAME, Type.PTR -> readTarget();
      case Type.MX -> readShorts(1) && readTarget();
      case Type.SRV -> readShorts(3) && readTarget();
      case Type.TXT -> readString();
      default -> false;
    };
  }

  private boolean readIpv4Address() {
    int address = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      int octet = i == 0 || skipByte('.') ? readNumber() : DECLINED;
      if (octet < 0 || octet > 0xff) {
        return false;
      }
      address = address << 8 | octet;
    }
    rdata.putInt(address);
    return true;
  }

  /** Declines an address that starts or ends with {@code ::}, or has a dotted part. */
  private boolean readIpv6Address() {
    int gapStart = -1;
    while (true) {
      int start = offset;
      int group = 0;
      for (int digit; offset - start < 4 && (digit = Character.digit(peekByte(), 16)) >= 0; ) {
        group = group << 4 | digit;
        offset++;
      }
      if (offset == start || rdata.position() == IPV6_BYTES) {
        return false;
      }
      rdata.putShort((short) group);
      if (!skipByte(':')) {
        break;
      }
      if (gapStart < 0 && skipByte(':')) {
        gapStart = rdata.position();
      }
    }
    int gapLength = IPV6_BYTES - rdata.position();
    if (gapStart >= 0) {
      byte[] address = rdata.array();
      System.arraycopy(
          address, gapStart, address, gapStart + gapLength, rdata.position() - gapStart);
      Arrays.fill(address, gapStart, gapStart + gapLength, (byte) 0);
      rdata.position(IPV6_BYTES);
    }
    return (gapStart >= 0) == (gapLength > 0);
  }

  private boolean readShorts(int count) {
    for (int i = 0; i < count; i++) {
      int number = readNumber();
      if (number < 0 || number > 0xffff || !skipBlanks()) {
        return false;
      }
      rdata.putShort((short) number);
    }
    return true;
  }

  /** A relative name may lack its final dot if it has several labels or is the zone's name. */
  private boolean readTarget() {
    int length = readLabels();
    if (length <= 0) {
      return false;
    }
    rdata.put(wire, 0, length);
    if (text[offset - 1] == '.') {
      rdata.put((byte) 0);
      return length < MAX_NAME_BYTES;
    }
    rdata.put(originWire);
    return length == wire[0] + 1
        && length + originWire.length <= MAX_NAME_BYTES
        && !(length == domainKey.length
            && Arrays.equals(wire, 1, length, domainKey, 0, length - 1));
  }

  private boolean readString() {
    if (!skipByte('"')) {
      return false;
    }
    int start = offset;
    for (int value;
        (value = peekByte()) >= ' ' && value <= '~' && value != '"' && value != '\\'; ) {
      offset++;
    }
    int length = offset - start;
    if (length > MAX_STRING_BYTES || !skipByte('"')) {
      return false;
    }
    rdata.put((byte) length).put(text, start, length);
    return true;
  }

  /** Declines a leading zero. A further digit is left for the caller to decline. */
  private int readNumber() {
    int start = offset;
    int number = 0;
    while (offset - start < MAX_NUMBER_DIGITS && isDigit(peekByte())) {
      number = 10 * number + text[offset++] - '0';
    }
    return offset == start || (text[start] == '0' && offset > start + 1) ? DECLINED : number;
  }

  private boolean skipLineEnd() {
    var _ = skipBlanks();
    boolean hasCarriageReturn = skipByte('\r');
    return skipByte('\n') || hasCarriageReturn || offset == end;
  }

  /** Returns whether there was a blank. */
  private boolean skipBlanks() {
    int start = offset;
    while (isBlank(peekByte())) {
      offset++;
    }
    return offset > start;
  }

  private boolean skipByte(char expected) {
    boolean isFound = peekByte() == expected;
    offset += isFound ? 1 : 0;
    return isFound;
  }

  /** Returns 0, which no plain entry has, at the end of the text. */
  private int peekByte() {
    return offset < end ? text[offset] & 0xff : 0;
  }

  private static boolean isBlank(int value) {
    return value == ' ' || value == '\t';
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }
}
