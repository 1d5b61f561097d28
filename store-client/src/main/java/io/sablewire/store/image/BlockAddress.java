package io.sablewire.store.image;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Where a block is in its file. Encoded, it is the value of an index entry. */
record BlockAddress(long offset, int length) {
  static final int ENCODED_BYTES = Long.BYTES + Integer.BYTES;

  static BlockAddress decode(ByteBuffer input) {
    return new BlockAddress(input.getLong(), input.getInt());
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES).putLong(offset).putInt(length).array();
  }

  /**
   * Returns the checksum of this block, which begins at {@code start} of {@code buffer}. It depends
   * on the offset, so that a block that a disk wrote elsewhere fails too.
   */
  int computeChecksum(byte[] buffer, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, start, length - BlockEncoder.CHECKSUM_BYTES);
    return (int) checksum.getValue() ^ Long.hashCode(offset);
  }
}
