package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.VotersRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerRankTest {
  private static final String SEGMENT = "00000000000000000000.log";

  @TempDir private Path directory;
  private final Uuid directoryId = Uuid.randomUuid();

  @BeforeEach
  void formatDirectory() throws IOException {
    Files.writeString(directory.resolve("meta.properties"), "directory.id=" + directoryId);
  }

  @Test
  void continuesFromTheNewestSnapshotUpToADamagedBatch() throws IOException {
    appendBytes("00000000000000000000-0000000000.checkpoint", encodeVoter(0, Uuid.randomUuid()));
    appendBytes("00000000000000000007-0000000002.checkpoint", encodeVoter(0, directoryId));
    appendBytes(SEGMENT, encodeVoter(5, Uuid.randomUuid()));
    assertThat(ControllerRank.read(directory, 1)).isEqualTo(new ControllerRank(true, 2, 7, 1));

    appendBytes(SEGMENT, encodeRecord(7, 3));
    ByteBuffer damaged = encodeRecord(8, 4);
    appendBytes(SEGMENT, damaged.put(damaged.limit() - 2, (byte) 1));
    appendBytes(SEGMENT, encodeRecord(9, 4));
    assertThat(ControllerRank.read(directory, 1)).isEqualTo(new ControllerRank(true, 3, 8, 1));
  }

  @Test
  void ranksAnObserverBelowEveryVoter() throws IOException {
    ControllerRank empty = ControllerRank.read(directory, 1);
    appendBytes(SEGMENT, encodeVoter(0, directoryId));
    ControllerRank voter = ControllerRank.read(directory, 2);
    appendBytes(SEGMENT, encodeVoter(1, Uuid.randomUuid()));
    ControllerRank observer = ControllerRank.read(directory, 3);

    assertThat(List.of(empty, observer)).allMatch(voter::isAbove).noneMatch(observer::isAbove);
  }

  private static ByteBuffer encodeRecord(long offset, int epoch) {
    return MemoryRecords.withRecords(offset, Compression.NONE, epoch, new SimpleRecord(new byte[8]))
        .buffer();
  }

  private static ByteBuffer encodeVoter(long offset, Uuid voterDirectoryId) {
    var voters =
        new VotersRecord()
            .setVoters(List.of(new VotersRecord.Voter().setVoterDirectoryId(voterDirectoryId)));
    return MemoryRecords.withVotersRecord(offset, 0, 2, ByteBuffer.allocate(256), voters).buffer();
  }

  private void appendBytes(String name, ByteBuffer bytes) throws IOException {
    Path file = Files.createDirectories(directory.resolve("__cluster_metadata-0")).resolve(name);
    Files.write(file, Utils.toArray(bytes), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
