package io.sablewire.store.image;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * Streams an image: a tree of blocks, a footer and an {@link ImageManifest}. Equal names give equal
 * bytes. A failure of the output is an {@link UncheckedIOException}. Not thread-safe.
 *
 * <pre>
 * block     entries (see BlockEncoder), their CRC-32C XOR both halves of the block's offset (4)
 * index     a block whose entries have the last key, offset (8) and length (4) of a block below
 * footer    a block of MAGIC (4), level count (4), the root block's offset (8) and length (4)
 * manifest  the SHA-256 of each 256 KiB before it
 * </pre>
 */
public final class ImageWriter {
  /** "SWI" and the format version. */
  static final int MAGIC = 0x53574901;

  /** The magic number, the level count, the root's address and a checksum. */
  static final int FOOTER_BYTES = 3 * Integer.BYTES + BlockAddress.ENCODED_BYTES;

  private static final int TARGET_BLOCK_BYTES = 1024;

  /** Bounds the level count when keys are long. */
  private static final int MIN_INDEX_ENTRY_COUNT = 8;

  /** Each level is written in runs of this length, so that the index is dense in the page cache. */
  private static final int RUN_BYTES = 256 << 10;

  private record ClosedBlock(Bytes lastKey, int length) {}

  /** {@code closedBlocks} are in the buffer of {@code encoder}. */
  private record Level(BlockEncoder encoder, List<ClosedBlock> closedBlocks) {}

  private final OutputStream output;
  private final List<Level> levels = new ArrayList<>();
  private final MessageDigest chunkDigest = ImageManifest.createDigest();
  private final ByteArrayOutputStream manifest = new ByteArrayOutputStream();
  private Bytes lastName = Bytes.EMPTY;
  private long offset;

  /** {@code output} needs no buffer, and stays open. */
  public ImageWriter(OutputStream output) {
    this.output = output;
    addLevel();
  }

  /** Adds a name below the apex, which must sort after the previous one. */
  public void addName(Bytes nameKey, Bytes value) {
    checkArgument(
        nameKey.compareTo(lastName) > 0, "nameKey=%s is not after nameKey=%s", nameKey, lastName);
    checkArgument(!value.isEmpty(), "nameKey=%s has an empty value", nameKey);
    lastName = nameKey;
    addEntry(0, nameKey, value.array());
  }

  /** As {@link #addName}, for each of {@code names}. */
  public void addNames(NameList names) {
    if (names.isEmpty()) {
      return;
    }
    addName(names.getName(0).bytes(), names.getValue(0));
    for (int i = 1; i < names.getNameCount(); i++) {
      int valueStart = names.getValueStart(i);
      int end = names.getValueEnd(i);
      if (valueStart == end || names.compareKeys(i - 1, names, i) >= 0) {
        throw new IllegalArgumentException(
            "nameKey=%s is out of order or has an empty value".formatted(names.getName(i).bytes()));
      }
      addEntry(0, names.getArray(), names.getKeyStart(i), valueStart, end);
    }
    lastName = names.getName(names.getNameCount() - 1).bytes();
  }

  /** Writes the rest of the file and flushes the output. */
  public ImageFile finish() {
    int depth = 0;
    for (; depth < levels.size() - 1 || !levels.get(depth).closedBlocks().isEmpty(); depth++) {
      closeBlock(depth);
      writeRun(depth);
    }
    BlockEncoder top = levels.get(depth).encoder();
    BlockAddress root = new BlockAddress(offset, top.closeBlock());
    writeChecksum(root, top.buffer, 0);
    writeChunks(top.buffer, root.length());
    byte[] footer =
        ByteBuffer.allocate(FOOTER_BYTES)
            .putInt(MAGIC)
            .putInt(depth + 1)
            .put(root.encode())
            .array();
    writeChecksum(new BlockAddress(offset, FOOTER_BYTES), footer, 0);
    writeChunks(footer, FOOTER_BYTES);
    if (offset % ImageManifest.CHUNK_BYTES != 0) {
      manifest.writeBytes(chunkDigest.digest());
    }
    try {
      manifest.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the image's manifest", e);
    }
    return new ImageFile(
        Bytes.wrap(chunkDigest.digest(manifest.toByteArray())), offset + manifest.size());
  }

  private void addLevel() {
    levels.add(new Level(new BlockEncoder(), new ArrayList<>()));
  }

  private void addEntry(int depth, Bytes key, byte[] value) {
    byte[] entry = key.concat(Bytes.wrap(value)).array();
    addEntry(depth, entry, 0, key.length(), entry.length);
  }

  private void addEntry(int depth, byte[] entry, int start, int valueStart, int end) {
    BlockEncoder encoder = levels.get(depth).encoder();
    encoder.addEntry(entry, start, valueStart, end);
    if (encoder.getOpenBlockLength() >= TARGET_BLOCK_BYTES
        && (depth == 0 || encoder.entryCount >= MIN_INDEX_ENTRY_COUNT)) {
      closeBlock(depth);
      if (encoder.length >= RUN_BYTES) {
        writeRun(depth);
      }
    }
  }

  private void closeBlock(int depth) {
    BlockEncoder encoder = levels.get(depth).encoder();
    if (encoder.entryCount > 0) {
      levels
          .get(depth)
          .closedBlocks()
          .add(new ClosedBlock(encoder.getLastKey(), encoder.closeBlock()));
    }
  }

  /** Writes the closed blocks of a level, and adds them to the level above. */
  private void writeRun(int depth) {
    Level level = levels.get(depth);
    List<BlockAddress> addresses = new ArrayList<>();
    int start = 0;
    for (ClosedBlock block : level.closedBlocks()) {
      addresses.add(new BlockAddress(offset + start, block.length()));
      writeChecksum(addresses.getLast(), level.encoder().buffer, start);
      start += block.length();
    }
    writeChunks(level.encoder().buffer, start);
    if (depth == levels.size() - 1) {
      addLevel();
    }
    for (int i = 0; i < addresses.size(); i++) {
      addEntry(depth + 1, level.closedBlocks().get(i).lastKey(), addresses.get(i).encode());
    }
    level.closedBlocks().clear();
    level.encoder().clearBuffer();
  }

  private static void writeChecksum(BlockAddress block, byte[] buffer, int start) {
    ByteBuffer.wrap(buffer)
        .putInt(
            start + block.length() - BlockEncoder.CHECKSUM_BYTES,
            block.computeChecksum(buffer, start));
  }

  private void writeChunks(byte[] bytes, int length) {
    try {
      output.write(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the image at offset=" + offset, e);
    }
    for (int start = 0; start < length; ) {
      int chunkRemainder = ImageManifest.CHUNK_BYTES - (int) (offset % ImageManifest.CHUNK_BYTES);
      int count = Math.min(length - start, chunkRemainder);
      chunkDigest.update(bytes, start, count);
      start += count;
      offset += count;
      if (count == chunkRemainder) {
        manifest.writeBytes(chunkDigest.digest());
      }
    }
  }
}
