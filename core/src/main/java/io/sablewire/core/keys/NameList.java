package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Names with their RRsets in one array: each name key, and then its {@link NameValue}. Bulk work
 * uses it in place of {@link NameRecords}, which take seven objects a name. The caller adds valid
 * RRsets, in type order. Not thread-safe.
 */
public final class NameList {
  private static final int TTL_OFFSET = Short.BYTES;
  private static final int LENGTH_OFFSET = TTL_OFFSET + Integer.BYTES;

  private byte[] bytes;
  private int length;

  /** For each name, where its key and its value start. */
  private int[] offsets;

  private int nameCount;
  private int rrsetCount;

  public NameList(int expectedNameCount, int expectedBytes) {
    bytes = new byte[expectedBytes];
    offsets = new int[2 * expectedNameCount + 2];
  }

  /** Leaves out names without RRsets. For a result of {@link #asRecords}, it copies nothing. */
  public static NameList from(List<NameRecords> names) {
    if (names instanceof RecordsView view) {
      return view.names;
    }
    NameList list = new NameList(names.size(), 32 * names.size());
    names.forEach(list::addName);
    return list;
  }

  /** Does nothing if {@code records} has no RRset. */
  public void addName(NameRecords records) {
    if (!records.rrsets().isEmpty()) {
      startName(records.name().bytes().array(), 0, records.name().bytes().length());
    }
    for (RRset rrset : records.rrsets()) {
      Bytes rdata = rrset.encodedRdata();
      addRRset(rrset.type(), rrset.ttl(), rdata.array(), 0, rdata.length());
    }
  }

  /** Adds the names of {@code source} from the index {@code from} until before {@code to}. */
  public void addNames(NameList source, int from, int to) {
    for (int index = from; index < to; index++) {
      int valueStart = source.getValueStart(index);
      int end = source.getValueEnd(index);
      startName(source.bytes, source.getKeyStart(index), valueStart);
      appendBytes(source.bytes, valueStart, end);
      for (int offset = valueStart; offset < end; offset = source.getRRsetEnd(offset)) {
        rrsetCount++;
      }
    }
  }

  public void startName(byte[] key, int from, int to) {
    if (2 * nameCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[2 * nameCount] = length;
    appendBytes(key, from, to);
    offsets[2 * nameCount++ + 1] = length;
  }

  /** Adds an RRset to the last name. {@code rdata} has its {@link RRset#encodedRdata}. */
  public void addRRset(int type, int ttl, byte[] rdata, int from, int to) {
    appendHeader(type, ttl, to - from);
    appendBytes(rdata, from, to);
  }

  /** Adds an RRset of one record to the last name. */
  public void addSingleRecord(int type, int ttl, byte[] rdata, int from, int to) {
    appendHeader(type, ttl, Short.BYTES + to - from);
    appendShort(to - from);
    appendBytes(rdata, from, to);
  }

  private void appendHeader(int type, int ttl, int rdataLength) {
    reserveBytes(NameValue.RRSET_HEADER_BYTES + rdataLength);
    appendShort(type);
    appendShort(ttl >>> Short.SIZE);
    appendShort(ttl);
    appendShort(rdataLength);
    rrsetCount++;
  }

  private void appendShort(int value) {
    bytes[length++] = (byte) (value >>> Byte.SIZE);
    bytes[length++] = (byte) value;
  }

  private void appendBytes(byte[] source, int from, int to) {
    reserveBytes(to - from);
    System.arraycopy(source, from, bytes, length, to - from);
    length += to - from;
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + byteCount, 2 * bytes.length));
    }
  }

  public void clearNames() {
    length = 0;
    nameCount = 0;
    rrsetCount = 0;
  }

  public boolean isEmpty() {
    return nameCount == 0;
  }

  public int getNameCount() {
    return nameCount;
  }

  public int getRRsetCount() {
    return rrsetCount;
  }

  public int getByteCount() {
    return length;
  }

  /** Returns the array that all offsets refer to, until the next addition. Do not modify it. */
  public byte[] getArray() {
    return bytes;
  }

  public int getKeyStart(int index) {
    return offsets[2 * index];
  }

  /** Returns the end of the name's key, which is also the offset of its first RRset. */
  public int getValueStart(int index) {
    return offsets[2 * index + 1];
  }

  public int getValueEnd(int index) {
    return index + 1 < nameCount ? offsets[2 * index + 2] : length;
  }

  public int getType(int rrsetOffset) {
    return readShort(rrsetOffset);
  }

  public int getTtl(int rrsetOffset) {
    return readShort(rrsetOffset + TTL_OFFSET) << Short.SIZE
        | readShort(rrsetOffset + TTL_OFFSET + Short.BYTES);
  }

  public int getRdataStart(int rrsetOffset) {
    return rrsetOffset + NameValue.RRSET_HEADER_BYTES;
  }

  /** Returns the offset of the name's next RRset, or the end of its value. */
  public int getRRsetEnd(int rrsetOffset) {
    return getRdataStart(rrsetOffset) + readShort(rrsetOffset + LENGTH_OFFSET);
  }

  public int countRecords() {
    int recordCount = 0;
    for (int index = 0; index < nameCount; index++) {
      for (int offset = getValueStart(index); offset < getValueEnd(index); ) {
        int rrsetEnd = getRRsetEnd(offset);
        for (offset = getRdataStart(offset); offset < rrsetEnd; recordCount++) {
          offset += Short.BYTES + readShort(offset);
        }
      }
    }
    return recordCount;
  }

  /** Returns the index of the first name from {@code key} on, if the names are in key order. */
  public int findCeiling(Bytes key) {
    int low = 0;
    int high = nameCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int start = getKeyStart(middle);
      if (Arrays.compareUnsigned(bytes, start, getValueStart(middle), key.array(), 0, key.length())
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int readShort(int offset) {
    return (bytes[offset] & 0xff) << Byte.SIZE | (bytes[offset + 1] & 0xff);
  }

  public int compareKeys(int index, NameList other, int otherIndex) {
    return Arrays.compareUnsigned(
        bytes,
        getKeyStart(index),
        getValueStart(index),
        other.bytes,
        other.getKeyStart(otherIndex),
        other.getValueStart(otherIndex));
  }

  public boolean hasEqualRRset(int rrsetOffset, NameList other, int otherOffset) {
    return Arrays.equals(
        bytes,
        rrsetOffset,
        getRRsetEnd(rrsetOffset),
        other.bytes,
        otherOffset,
        other.getRRsetEnd(otherOffset));
  }

  public NameKey getName(int index) {
    return new NameKey(copyRange(getKeyStart(index), getValueStart(index)));
  }

  public Bytes getValue(int index) {
    return copyRange(getValueStart(index), getValueEnd(index));
  }

  public RRset getRRset(int rrsetOffset) {
    return new RRset(
        getType(rrsetOffset),
        getTtl(rrsetOffset),
        copyRange(getRdataStart(rrsetOffset), getRRsetEnd(rrsetOffset)));
  }

  public NameRecords getRecords(int index) {
    List<RRset> rrsets = new ArrayList<>(2);
    for (int offset = getValueStart(index); offset < getValueEnd(index); ) {
      rrsets.add(getRRset(offset));
      offset = getRRsetEnd(offset);
    }
    return new NameRecords(getName(index), rrsets);
  }

  /** Returns a view that decodes a name at each access. */
  public List<NameRecords> asRecords() {
    return new RecordsView(this);
  }

  private static final class RecordsView extends AbstractList<NameRecords> implements RandomAccess {
    private final NameList names;

    RecordsView(NameList names) {
      this.names = names;
    }

    @Override
    public NameRecords get(int index) {
      return names.getRecords(Objects.checkIndex(index, size()));
    }

    @Override
    public int size() {
      return names.getNameCount();
    }
  }

  private Bytes copyRange(int from, int to) {
    return Bytes.wrap(Arrays.copyOfRange(bytes, from, to));
  }
}
