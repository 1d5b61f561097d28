package io.sablewire.api.zonefile;

import static java.util.Comparator.comparing;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.zonefile.SpillSpace.BlockBuffer;
import io.sablewire.api.zonefile.SpillSpace.BlockFile;
import io.sablewire.api.zonefile.SpillSpace.BlockRange;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sorted runs of an external merge sort. Runs may be added from several threads. */
final class SpillFile implements AutoCloseable {
  /** The merge holds one block of each run in memory. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int MAX_RECORD_BYTES = 128 << 10;
  private static final int MAX_RUN_COUNT = 8_192;

  /** For all merges of one file. It admits {@link #MAX_RUN_COUNT} runs of records up to 4 KiB. */
  private static final long MAX_MERGE_BYTES = 192 << 20;

  private static final int MIN_SLICE_LENGTH = 256;
  private static final int MAX_SLICES_PER_RUN = 64;

  /** An index entry of a run. {@code blocks} extend to the end of the run. */
  private record RunSlice(Bytes firstKey, int recordCount, BlockRange blocks) {}

  private record Run(List<RunSlice> slices, Bytes lastKey) {}

  private final BlockFile file;
  // Guarded by this.
  private final List<Run> runs = new ArrayList<>();
  private long recordCount;
  private long dataBytes;
  // What one merge holds at most: the largest block and the largest record of each run.
  private long mergeBytes;

  SpillFile(SpillSpace space) throws IOException {
    file = space.createFile();
  }

  /** Moves {@code records} into one sorted run. */
  void addRun(RunBuffer records) {
    int runLength = records.getRecordCount();
    if (runLength == 0) {
      return;
    }
    records.sortRecords();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES + MAX_RECORD_BYTES);
    int sliceLength = Math.max(MIN_SLICE_LENGTH, Math.ceilDiv(runLength, MAX_SLICES_PER_RUN));
    int[] offsets = new int[Math.ceilDiv(runLength, sliceLength)];
    int maxBlockBytes = 0;
    int maxRecordBytes = 0;
    try (BlockBuffer blocks = new BlockBuffer()) {
      for (int i = 0; i < offsets.length; i++) {
        offsets[i] = blocks.getByteCount();
        int end = Math.min(runLength, (i + 1) * sliceLength);
        for (int index = i * sliceLength; index < end; index++) {
          int start = block.position();
          records.copyRecord(index, block);
          maxRecordBytes = Math.max(maxRecordBytes, block.position() - start);
          maxBlockBytes = Math.max(maxBlockBytes, block.position());
          if (block.position() >= BLOCK_BYTES || index == end - 1) {
            blocks.addBlock(block.array(), 0, block.position());
            block.clear();
          }
        }
      }
      BlockRange range = file.appendBlocks(blocks);
      List<RunSlice> slices = new ArrayList<>();
      for (int i = 0; i < offsets.length; i++) {
        int start = i * sliceLength;
        slices.add(
            new RunSlice(
                records.getRecord(start).getName().bytes(),
                Math.min(sliceLength, runLength - start),
                range.skipBytes(offsets[i])));
      }
      registerRun(
          new Run(slices, records.getRecord(runLength - 1).getName().bytes()),
          records,
          maxBlockBytes + maxRecordBytes);
      records.clearRecords();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void registerRun(Run run, RunBuffer records, int runMergeBytes) {
    if (runs.size() == MAX_RUN_COUNT) {
      throw new ApiException(
          413,
          "The zone file is too large: it needs more than %d sorted runs".formatted(MAX_RUN_COUNT));
    }
    if (mergeBytes + runMergeBytes > MAX_MERGE_BYTES) {
      throw new ApiException(
          413,
          "The zone file is too large: merging its %d sorted runs of large records needs more than %d MiB"
              .formatted(runs.size() + 1, MAX_MERGE_BYTES >> 20));
    }
    mergeBytes += runMergeBytes;
    runs.add(run);
    recordCount += records.getRecordCount();
    dataBytes += records.getDataBytes();
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  /** Returns the length of all keys and RDATA, which is about the size of their image. */
  synchronized long getDataBytes() {
    return dataBytes;
  }

  long getByteCount() {
    return file.getByteCount();
  }

  /** Returns how many merges may run at once within {@link #MAX_MERGE_BYTES}. */
  synchronized long getMaxMergeCount() {
    return MAX_MERGE_BYTES / Math.max(1, mergeBytes);
  }

  /** Divides all name keys into at most {@code rangeCount} ranges of similar record counts. */
  synchronized List<KeyRange> splitKeys(int rangeCount) {
    List<KeyRange> ranges = new ArrayList<>();
    Bytes from = Bytes.EMPTY;
    long precedingCount = 0;
    for (RunSlice slice :
        runs.stream()
            .flatMap(run -> run.slices().stream())
            .sorted(comparing(RunSlice::firstKey))
            .toList()) {
      if (precedingCount * rangeCount >= (ranges.size() + 1) * recordCount
          && !slice.firstKey().equals(from)) {
        ranges.add(new KeyRange(from, slice.firstKey()));
        from = slice.firstKey();
      }
      precedingCount += slice.recordCount();
    }
    ranges.add(new KeyRange(from, NameKey.UPPER_BOUND));
    return ranges;
  }

  /** Returns all records in order. Call it after the last {@link #addRun} has returned. */
  RunMerger mergeRuns() {
    return mergeRuns(new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND));
  }

  /** Returns the records whose names are in {@code range}, in order. */
  RunMerger mergeRuns(KeyRange range) {
    List<RunReader> readers = new ArrayList<>();
    synchronized (this) {
      for (Run run : runs) {
        if (run.lastKey().compareTo(range.from()) >= 0
            && run.slices().getFirst().firstKey().compareTo(range.to()) < 0) {
          readers.add(new RunReader(run.slices(), range));
        }
      }
    }
    return new RunMerger(readers);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static final class RunReader implements Supplier<@Nullable ParsedRecord> {
    private final Iterator<byte[]> blocks;
    private final KeyRange range;
    private ByteBuffer block = ByteBuffer.allocate(0);
    private boolean isInRange;

    RunReader(List<RunSlice> run, KeyRange range) {
      this.range = range;
      // The records of one name may begin in the slice before the one that has it as firstKey.
      int index = 0;
      while (index + 1 < run.size() && run.get(index + 1).firstKey().compareTo(range.from()) < 0) {
        index++;
      }
      blocks = run.get(index).blocks().iterator();
    }

    @Override
    public @Nullable ParsedRecord get() {
      while (block.hasRemaining() || blocks.hasNext()) {
        if (!block.hasRemaining()) {
          block = ByteBuffer.wrap(blocks.next());
        }
        int start = block.position() + Integer.BYTES;
        int end = start + block.getInt();
        block.position(end);
        ParsedRecord record = new ParsedRecord(block.array(), start, end);
        isInRange = isInRange || !record.isNameBefore(range.from());
        if (isInRange) {
          return record.isNameBefore(range.to()) ? record : null;
        }
      }
      return null;
    }
  }
}
