package io.sablewire.api.zonefile;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.sablewire.api.http.ApiException;
import io.sablewire.runtime.FileTruncation;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bounded disk space that all transfers of a node share. Thread-safe. */
public final class SpillSpace {
  private static final Logger LOG = LoggerFactory.getLogger(SpillSpace.class);
  private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * Files are flushed in steps of this size. A gigabyte at once delays the commits of a database on
   * the same disk by hundreds of milliseconds (journal/disk-stalls.md).
   */
  private static final int STEP_BYTES = 2 << 20;

  private static final long FREED_BYTES_PER_SECOND = 64 << 20;

  private final Path directory;
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public SpillSpace(Path directory, long maxBytes) {
    this.directory = directory;
    this.maxBytes = maxBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Creates a file that is unlinked at once, so that a crash leaves nothing behind. */
  BlockFile createFile() throws IOException {
    Path path = directory.resolve("spill-" + UUID.randomUUID());
    try {
      return new BlockFile(FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
    } catch (FileSystemException e) {
      throw reportDiskError(e);
    }
  }

  private ApiException reportDiskError(IOException error) {
    LOG.warn("Cannot write to directory={}: {}", directory, error.toString());
    return new ApiException(503, "This API node cannot write to its disk; use another one");
  }

  /** Compressed blocks that will be adjacent in a file. Not thread-safe. */
  static final class BlockBuffer implements AutoCloseable {
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true);
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private ByteBuffer block = ByteBuffer.allocate(0);

    /** Returns the offset of the next block. */
    int getByteCount() {
      return output.size();
    }

    void addBlock(byte[] bytes, int offset, int length) {
      // Above zstd's bound for incompressible input.
      int capacity = length + length / 8 + 1024;
      if (block.capacity() < BLOCK_HEADER_BYTES + capacity) {
        block = ByteBuffer.allocate(2 * capacity);
      }
      int compressedLength =
          compressor.compressByteArray(
              block.array(), BLOCK_HEADER_BYTES, capacity, bytes, offset, length);
      block.putInt(0, compressedLength).putInt(Integer.BYTES, length);
      output.write(block.array(), 0, BLOCK_HEADER_BYTES + compressedLength);
    }

    @Override
    public void close() {
      compressor.close();
    }
  }

  /** A temporary file of blocks. Several threads may append and read. */
  final class BlockFile implements AutoCloseable {
    private final FileChannel channel;
    private final AtomicLong byteCount = new AtomicLong();

    private BlockFile(FileChannel channel) {
      this.channel = channel;
    }

    long getByteCount() {
      return byteCount.get();
    }

    /** Writes {@code blocks} and returns their location. */
    BlockRange appendBlocks(BlockBuffer blocks) throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(blocks.output.toByteArray());
      long start = byteCount.getAndAdd(bytes.limit());
      if (usedBytes.addAndGet(bytes.limit()) > maxBytes) {
        throw start + bytes.limit() > maxBytes
            ? new ApiException(
                413, "The zone file needs more than %d bytes of disk".formatted(maxBytes))
            : new ApiException(429, "Other transfers use this node's disk space; retry later");
      }
      try {
        while (bytes.hasRemaining()) {
          channel.write(bytes, start + bytes.position());
        }
        if (start / STEP_BYTES != (start + bytes.limit()) / STEP_BYTES) {
          channel.force(false);
        }
      } catch (IOException e) {
        // An interrupt or a cancelled transfer closes the channel.
        if (channel.isOpen()) {
          throw reportDiskError(e);
        }
        throw e;
      }
      return new BlockRange(channel, start, start + bytes.limit());
    }

    @Override
    public void close() throws IOException {
      long sizeBytes = byteCount.getAndSet(0);
      usedBytes.addAndGet(-sizeBytes);
      if (sizeBytes > STEP_BYTES) {
        Thread.ofVirtual().name("spill-truncation").start(this::truncateAndClose);
      } else {
        channel.close();
      }
    }

    private void truncateAndClose() {
      try (channel) {
        FileTruncation.truncateGradually(channel, FREED_BYTES_PER_SECOND);
      } catch (IOException | InterruptedException e) {
        // Closing the channel has freed the rest.
      }
    }
  }

  /** Adjacent blocks of a file. An iterator decompresses them one at a time. */
  record BlockRange(FileChannel channel, long start, long end) implements Iterable<byte[]> {
    /** Returns the blocks from an offset that {@link BlockBuffer#getByteCount} returned. */
    BlockRange skipBytes(int offset) {
      return new BlockRange(channel, start + offset, end);
    }

    @Override
    public Iterator<byte[]> iterator() {
      return new Iterator<>() {
        private long position = start;

        @Override
        public boolean hasNext() {
          return position < end;
        }

        @Override
        public byte[] next() {
          ByteBuffer header = readBytes(position, BLOCK_HEADER_BYTES);
          byte[] compressed = readBytes(position + BLOCK_HEADER_BYTES, header.getInt()).array();
          position += BLOCK_HEADER_BYTES + compressed.length;
          return Zstd.decompress(compressed, header.getInt());
        }
      };
    }

    private ByteBuffer readBytes(long position, int length) {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      try {
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, position + buffer.position()) < 0) {
            throw new EOFException("The spill file ends before position=" + end);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return buffer.flip();
    }
  }
}
