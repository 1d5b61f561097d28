package io.sablewire.edge.replica;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.rocksdb.WriteBatch;

/**
 * Builds a write batch in the format of RocksDB's write-ahead log (db/write_batch.cc). A JNI call
 * for each key would take half of a frame's preparation (journal/edge-apply.md).
 */
final class WriteBatchEncoder {
  private static final int COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 12;

  /** A record's tag and three varints. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 16;

  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte PUT_IN_COLUMN_FAMILY = 0x5;
  private static final byte DELETE_RANGE = 0xF;

  private ByteBuffer buffer = ByteBuffer.allocate(1024).position(HEADER_BYTES);
  private int recordCount;

  void addPut(byte[] key, byte[] value) {
    startRecord(PUT, key.length + value.length);
    writeBytes(key);
    writeBytes(value);
  }

  void addPut(int columnFamilyId, byte[] key, byte[] value) {
    startRecord(PUT_IN_COLUMN_FAMILY, key.length + value.length);
    writeVarint(columnFamilyId);
    writeBytes(key);
    writeBytes(value);
  }

  void addDelete(byte[] key) {
    startRecord(DELETE, key.length);
    writeBytes(key);
  }

  void addDeleteRange(byte[] from, byte[] to) {
    startRecord(DELETE_RANGE, from.length + to.length);
    writeBytes(from);
    writeBytes(to);
  }

  /** Returns a batch that the caller closes. */
  WriteBatch createBatch() {
    buffer.order(ByteOrder.LITTLE_ENDIAN).putInt(COUNT_OFFSET, recordCount);
    return new WriteBatch(Arrays.copyOf(buffer.array(), buffer.position()));
  }

  private void startRecord(byte tag, int dataBytes) {
    int recordBytes = MAX_RECORD_OVERHEAD_BYTES + dataBytes;
    if (buffer.remaining() < recordBytes) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + recordBytes).put(buffer.flip());
    }
    buffer.put(tag);
    recordCount++;
  }

  private void writeBytes(byte[] bytes) {
    writeVarint(bytes.length);
    buffer.put(bytes);
  }

  private void writeVarint(int value) {
    int remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      buffer.put((byte) (remainder | 0x80));
    }
    buffer.put((byte) remainder);
  }
}
