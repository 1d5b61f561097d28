package io.sablewire.api.zonefile;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.sablewire.api.http.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort: sorted runs of compressed blocks in one file. The file is unlinked when
 * it is opened, so a crash leaves nothing behind. Runs may be added from several threads.
 */
final class SpillFile implements AutoCloseable {
  /** The merge holds one block of each run in memory. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int MAX_RUN_COUNT = 8_192;
  private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  private final FileChannel channel;
  private final AtomicLong availableBytes;
  private final long maxBytes;
  private final ZstdDecompressCtx decompressor;
  // Guarded by this.
  private final List<RunReader> runs = new ArrayList<>();
  private long byteCount;
  private long recordCount;

  /** Creates a file that takes its space from {@code availableBytes}, which all imports share. */
  SpillFile(Path directory, AtomicLong availableBytes, long maxBytes) throws IOException {
    this.availableBytes = availableBytes;
    this.maxBytes = maxBytes;
    Path path = directory.resolve("import-" + UUID.randomUUID());
    channel = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    decompressor = new ZstdDecompressCtx();
  }

  /** Sorts {@code records} and stores them as one run. */
  void addRun(List<ParsedRecord> records) {
    ParsedRecord[] sorted = records.toArray(ParsedRecord[]::new);
    RunSorter.sortRecords(sorted);
    try {
      ByteBuffer run = ByteBuffer.wrap(compressRun(Arrays.asList(sorted)));
      long start = reserveRun(run.remaining(), records.size());
      while (run.hasRemaining()) {
        channel.write(run, start + run.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  /** Returns all records in order. Call it once, after the last {@link #addRun} has returned. */
  synchronized RunMerger mergeRuns() {
    return new RunMerger(List.copyOf(runs));
  }

  private static byte[] compressRun(List<ParsedRecord> records) throws IOException {
    ByteArrayOutputStream run = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(run);
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES + (128 << 10));
    byte[] compressed = new byte[2 * block.capacity()];
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true)) {
      for (int i = 0; i < records.size(); i++) {
        byte[] record = records.get(i).getBytes();
        block.putInt(record.length).put(record);
        if (block.position() >= BLOCK_BYTES || i == records.size() - 1) {
          int length =
              compressor.compressByteArray(
                  compressed, 0, compressed.length, block.array(), 0, block.position());
          output.writeInt(length);
          output.writeInt(block.position());
          output.write(compressed, 0, length);
          block.clear();
        }
      }
    }
    return run.toByteArray();
  }

  private synchronized long reserveRun(int length, int runRecordCount) {
    if (byteCount + length > maxBytes || runs.size() == MAX_RUN_COUNT) {
      throw new ApiException(
          413,
          "The zone file is too large: sorting it needs more than %d bytes of disk or %d runs"
              .formatted(maxBytes, MAX_RUN_COUNT));
    }
    long start = byteCount;
    byteCount += length;
    if (availableBytes.addAndGet(-length) < 0) {
      throw new ApiException(429, "Other imports use this node's sort space; retry later");
    }
    recordCount += runRecordCount;
    runs.add(new RunReader(start, byteCount));
    return start;
  }

  @Override
  public synchronized void close() throws IOException {
    availableBytes.addAndGet(byteCount);
    decompressor.close();
    channel.close();
  }

  private final class RunReader implements Supplier<@Nullable ParsedRecord> {
    private final long end;
    private long position;
    private ByteBuffer block = ByteBuffer.allocate(0);

    RunReader(long start, long end) {
      this.position = start;
      this.end = end;
    }

    @Override
    public @Nullable ParsedRecord get() {
      if (!block.hasRemaining()) {
        if (position == end) {
          return null;
        }
        ByteBuffer header = readBytes(BLOCK_HEADER_BYTES);
        byte[] compressed = readBytes(header.getInt()).array();
        block = ByteBuffer.wrap(decompressor.decompress(compressed, header.getInt()));
      }
      byte[] record = new byte[block.getInt()];
      block.get(record);
      return new ParsedRecord(record);
    }

    private ByteBuffer readBytes(int length) {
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
      position += length;
      return buffer.flip();
    }
  }
}
