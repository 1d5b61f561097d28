package io.sablewire.api.zonefile;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one incoming zone transfer. All but the first are on disk, so a slow primary
 * holds no memory and no import slot. One thread adds messages; afterward, any may read them.
 */
public final class TransferSpool implements AutoCloseable {
  /** The records of one chunk make a sorted run of about the size that a zone file's chunk does. */
  private static final int CHUNK_BYTES = 2 << 20;

  private static final long MAX_WIRE_BYTES = 12L << 30;

  /** Adjacent messages, which follow {@code precedingRecordCount} records. */
  record Chunk(Iterable<byte[]> messages, long precedingRecordCount) {}

  private final SpillSpace space;
  private final LongConsumer reserveBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private SpillSpace.@Nullable BlockFile file;
  private long reservedBytes;
  private long wireBytes;
  private long chunkStartOffset;
  private int chunkBytes = CHUNK_BYTES;

  /**
   * {@code reserveBytes} gets each change of the file's size, and throws after a forbidden growth.
   */
  TransferSpool(SpillSpace space, LongConsumer reserveBytes) {
    this.space = space;
    this.reserveBytes = reserveBytes;
  }

  /** Appends {@code message}, which follows {@code precedingRecordCount} records. */
  public void addMessage(byte[] message, long precedingRecordCount) throws IOException {
    wireBytes += message.length;
    if (wireBytes > MAX_WIRE_BYTES) {
      throw new ApiException(413, "The transfer exceeds %d bytes".formatted(MAX_WIRE_BYTES));
    }
    if (chunks.isEmpty()) {
      chunks.add(new Chunk(List.of(message), 0));
      return;
    }
    if (file == null) {
      file = space.createFile();
    }
    SpillSpace.BlockRange block;
    try (SpillSpace.BlockBuffer buffer = new SpillSpace.BlockBuffer()) {
      buffer.addBlock(message, 0, message.length);
      reservedBytes += buffer.getByteCount();
      reserveBytes.accept(buffer.getByteCount());
      block = file.appendBlocks(buffer);
    }
    long chunkRecordCount = precedingRecordCount;
    if (chunkBytes < CHUNK_BYTES) {
      chunkRecordCount = chunks.removeLast().precedingRecordCount();
    } else {
      chunkStartOffset = block.start();
      chunkBytes = 0;
    }
    chunkBytes += message.length;
    chunks.add(
        new Chunk(
            new SpillSpace.BlockRange(block.channel(), chunkStartOffset, block.end()),
            chunkRecordCount));
  }

  public long getWireBytes() {
    return wireBytes;
  }

  public Iterable<byte[]> getMessages() {
    return Iterables.concat(Lists.transform(chunks, Chunk::messages));
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  /** May be called again. */
  @Override
  public void close() throws IOException {
    reserveBytes.accept(-reservedBytes);
    reservedBytes = 0;
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
