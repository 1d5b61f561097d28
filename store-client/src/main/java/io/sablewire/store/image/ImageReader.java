package io.sablewire.store.image;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a memory-mapped file of {@link ImageWriter}. Each read verifies the blocks that it uses,
 * and throws {@link DamagedImageException} rather than return other bytes than were written. After
 * {@link #close} it throws {@link IllegalStateException}. Thread-safe.
 */
public final class ImageReader implements AutoCloseable {
  private static final ThreadLocal<BlockDecoder> DECODER =
      ThreadLocal.withInitial(BlockDecoder::new);

  /** A scan prefetches as many bytes as it has read, within these limits. */
  private static final int MIN_PREFETCH_BYTES = 16 << 10;

  private static final int MAX_PREFETCH_BYTES = 2 << 20;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment mapping;
  private final int levelCount;
  private final BlockAddress root;

  /** Maps the file, and verifies its size, manifest and footer. It keeps no file descriptor. */
  public ImageReader(Path path, ImageFile file) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      var _ = ImageManifest.readManifest(channel, file);
      long length = ImageManifest.getManifestOffset(file);
      mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena);
      MemoryAdvice.disableReadahead(mapping);
      BlockAddress address =
          new BlockAddress(length - ImageWriter.FOOTER_BYTES, ImageWriter.FOOTER_BYTES);
      ByteBuffer footer = address.offset() < 0 ? null : DECODER.get().loadBlock(mapping, address);
      if (footer == null || footer.getInt() != ImageWriter.MAGIC) {
        throw new IOException("path=%s is not an image of this release's format".formatted(path));
      }
      levelCount = footer.getInt();
      root = BlockAddress.decode(footer);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  /** Returns the value of {@code nameKey}, or null if it is absent. */
  public byte @Nullable [] getValue(byte[] nameKey) {
    BlockDecoder decoder = seekName(nameKey);
    return decoder != null && decoder.hasKey(nameKey) ? decoder.copyValue() : null;
  }

  public boolean containsPrefix(byte[] prefix) {
    BlockDecoder decoder = seekName(prefix);
    return decoder != null && Bytes.wrap(decoder.copyKey()).startsWith(Bytes.wrap(prefix));
  }

  /** Returns this thread's decoder at the first name at or after {@code from}, if there is one. */
  private @Nullable BlockDecoder seekName(byte[] from) {
    BlockDecoder decoder = DECODER.get();
    BlockAddress address = root;
    for (int depth = levelCount - 1; ; depth--) {
      decoder.loadBlock(mapping, address);
      if (!decoder.seekEntry(from)) {
        return null;
      }
      if (depth == 0) {
        return decoder;
      }
      address = decoder.getChildAddress();
    }
  }

  /** Returns the last name before {@code nameKey}, or null if there is none. */
  public byte @Nullable [] findPreviousKey(byte[] nameKey) {
    BlockDecoder decoder = DECODER.get();
    BlockAddress address = root;
    byte[] previous = null;
    // An index entry has the last name of its block, so only one block of each level is read.
    for (int depth = levelCount - 1; ; depth--) {
      decoder.loadBlock(mapping, address);
      boolean hasLaterEntry = false;
      while (!hasLaterEntry && decoder.advanceEntry()) {
        byte[] key = decoder.copyKey();
        hasLaterEntry = Arrays.compareUnsigned(key, nameKey) >= 0;
        previous = hasLaterEntry ? previous : key;
      }
      if (!hasLaterEntry || depth == 0) {
        return previous;
      }
      address = decoder.getChildAddress();
    }
  }

  /** Returns a cursor at the first name at or after {@code from}. */
  public Cursor openCursor(byte[] from) {
    return new Cursor(from);
  }

  /** Iterates over the names in order. Not thread-safe. */
  public final class Cursor {
    // By depth; the names are at index 0.
    private final BlockDecoder[] path = new BlockDecoder[levelCount];
    private boolean isValid = true;
    private long scannedBytes;
    private long prefetchEnd;

    private Cursor(byte[] from) {
      Arrays.setAll(path, _ -> new BlockDecoder());
      for (int depth = levelCount - 1; depth >= 0 && isValid; depth--) {
        path[depth].loadBlock(
            mapping, depth == levelCount - 1 ? root : path[depth + 1].getChildAddress());
        isValid = path[depth].seekEntry(from);
      }
    }

    /** Returns false after the last name. The other methods may then not be called. */
    public boolean isValid() {
      return isValid;
    }

    public byte[] getKey() {
      return path[0].copyKey();
    }

    public byte[] getValue() {
      return path[0].copyValue();
    }

    public void advance() {
      isValid = path[0].advanceEntry() || advanceBlock(0);
    }

    private boolean advanceBlock(int depth) {
      if (depth == levelCount - 1 || !(path[depth + 1].advanceEntry() || advanceBlock(depth + 1))) {
        return false;
      }
      BlockAddress address = path[depth + 1].getChildAddress();
      if (depth == 0) {
        prefetchBlocks(address);
      }
      path[depth].loadBlock(mapping, address);
      return path[depth].advanceEntry();
    }

    private void prefetchBlocks(BlockAddress next) {
      scannedBytes += next.length();
      long window = Math.min(scannedBytes, MAX_PREFETCH_BYTES);
      if (window >= MIN_PREFETCH_BYTES && next.offset() + window / 2 > prefetchEnd) {
        long from = Math.max(prefetchEnd, next.offset());
        prefetchEnd = Math.min(next.offset() + window, mapping.byteSize());
        MemoryAdvice.prefetchRange(mapping, from, prefetchEnd);
      }
    }
  }

  /** Unmaps the file. A concurrent read fails, and never touches the unmapped memory. */
  @Override
  public void close() {
    arena.close();
  }
}
