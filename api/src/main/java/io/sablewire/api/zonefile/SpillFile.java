package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.zonefile.SpillSpace.BlockBuffer;
import io.sablewire.api.zonefile.SpillSpace.BlockFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sorted runs of an external merge sort. Runs may be added from several threads. */
final class SpillFile implements AutoCloseable {
  /** The merge holds one block of each run in memory. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int MAX_RECORD_BYTES = 128 << 10;
  private static final int MAX_RUN_COUNT = 8_192;

  private final BlockFile file;
  // Guarded by this.
  private final List<RunReader> runs = new ArrayList<>();
  private long recordCount;

  SpillFile(SpillSpace space) throws IOException {
    file = space.createFile();
  }

  /** Sorts {@code records} and stores them as one run. */
  void addRun(List<ParsedRecord> records) {
    ParsedRecord[] sorted = records.toArray(ParsedRecord[]::new);
    RunSorter.sortRecords(sorted);
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES + MAX_RECORD_BYTES);
    try (BlockBuffer blocks = new BlockBuffer()) {
      for (int i = 0; i < sorted.length; i++) {
        byte[] record = sorted[i].getBytes();
        block.putInt(record.length).put(record);
        if (block.position() >= BLOCK_BYTES || i == sorted.length - 1) {
          blocks.addBlock(block.array(), 0, block.position());
          block.clear();
        }
      }
      registerRun(new RunReader(file.appendBlocks(blocks)), sorted.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void registerRun(RunReader run, int runRecordCount) {
    if (runs.size() == MAX_RUN_COUNT) {
      throw new ApiException(
          413,
          "The zone file is too large: it needs more than %d sorted runs".formatted(MAX_RUN_COUNT));
    }
    runs.add(run);
    recordCount += runRecordCount;
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  long getByteCount() {
    return file.getByteCount();
  }

  /** Returns all records in order. Call it once, after the last {@link #addRun} has returned. */
  synchronized RunMerger mergeRuns() {
    return new RunMerger(List.copyOf(runs));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static final class RunReader implements Supplier<@Nullable ParsedRecord> {
    private final BlockFile.BlockReader blocks;
    private ByteBuffer block = ByteBuffer.allocate(0);

    RunReader(BlockFile.BlockReader blocks) {
      this.blocks = blocks;
    }

    @Override
    public @Nullable ParsedRecord get() {
      if (!block.hasRemaining()) {
        if (!blocks.hasNextBlock()) {
          return null;
        }
        try {
          block = ByteBuffer.wrap(blocks.readBlock());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      byte[] record = new byte[block.getInt()];
      block.get(record);
      return new ParsedRecord(record);
    }
  }
}
