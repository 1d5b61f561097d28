package io.sablewire.launcher.node;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * How current the metadata log of a stopped controller is. A voter has all committed records of any
 * voter that ranks below it, as in a Raft election.
 */
record ControllerRank(boolean isVoter, int epoch, long endOffset, int nodeId) {
  private static final Comparator<ControllerRank> ORDER =
      Comparator.comparing(ControllerRank::isVoter)
          .thenComparingInt(ControllerRank::epoch)
          .thenComparingLong(ControllerRank::endOffset)
          .thenComparingInt(ControllerRank::nodeId);

  boolean isAbove(ControllerRank other) {
    return isVoter && ORDER.compare(this, other) > 0;
  }

  /** Reads what Kafka will load from {@code metadataDirectory}, without changing it. */
  static ControllerRank read(Path metadataDirectory, int nodeId) throws IOException {
    LogScan scan = new LogScan(Files.readString(metadataDirectory.resolve("meta.properties")));
    Path logDirectory = metadataDirectory.resolve("__cluster_metadata-0");
    if (Files.exists(logDirectory)) {
      scan.readFiles(MoreFiles.listFiles(logDirectory).stream().sorted().toList());
    }
    return new ControllerRank(scan.isVoter, scan.epoch, scan.endOffset, nodeId);
  }

  private static final class LogScan {
    private final String directoryProperties;
    private boolean isVoter;
    private int epoch;
    private long endOffset;

    LogScan(String directoryProperties) {
      this.directoryProperties = directoryProperties;
    }

    /** Reads the newest snapshot, OFFSET-EPOCH.checkpoint, and the intact batches after it. */
    void readFiles(List<Path> sortedFiles) throws IOException {
      List<Path> snapshots = selectFiles(sortedFiles, "checkpoint");
      if (!snapshots.isEmpty()) {
        String[] id = MoreFiles.getNameWithoutExtension(snapshots.getLast()).split("-", 2);
        endOffset = Long.parseLong(id[0]);
        epoch = Integer.parseInt(id[1]);
        readBatches(snapshots.getLast(), this::readVoters);
      }
      for (Path segment : selectFiles(sortedFiles, "log")) {
        if (!readBatches(segment, this::appendBatch)) {
          return;
        }
      }
    }

    private void appendBatch(RecordBatch batch) {
      if (batch.baseOffset() == endOffset && batch.partitionLeaderEpoch() >= epoch) {
        epoch = batch.partitionLeaderEpoch();
        endOffset = batch.nextOffset();
        readVoters(batch);
      }
    }

    private void readVoters(RecordBatch batch) {
      if (!batch.isControlBatch()) {
        return;
      }
      for (var record : batch) {
        if (ControlRecordType.parse(record.key()) == ControlRecordType.KRAFT_VOTERS) {
          isVoter =
              ControlRecordUtils.deserializeVotersRecord(record).voters().stream()
                  .map(voter -> "directory.id=" + voter.voterDirectoryId())
                  .anyMatch(directoryProperties::contains);
        }
      }
    }

    private static List<Path> selectFiles(List<Path> files, String extension) {
      return files.stream().filter(f -> MoreFiles.getFileExtension(f).equals(extension)).toList();
    }

    /** Returns false at a torn or damaged batch, where Kafka truncates the log. */
    private static boolean readBatches(Path file, Consumer<RecordBatch> action) throws IOException {
      try (FileChannel channel = FileChannel.open(file);
          Arena arena = Arena.ofConfined()) {
        long remainingBytes = channel.size();
        var content = channel.map(FileChannel.MapMode.READ_ONLY, 0, remainingBytes, arena);
        for (RecordBatch batch : MemoryRecords.readableRecords(content.asByteBuffer()).batches()) {
          batch.ensureValid();
          action.accept(batch);
          remainingBytes -= batch.sizeInBytes();
        }
        return remainingBytes == 0;
      } catch (CorruptRecordException e) {
        return false;
      }
    }
  }
}
