package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class KafkaPatchesTest {
  @TempDir private Path directory;

  @Test
  void flushesRecordsOnEachAppendAndIndexesAtTheEndOfTheSegment() throws Throwable {
    KafkaPatches.deferIndexFlushes();
    try (LogSegment segment =
        LogSegment.open(directory.toFile(), 0, new LogConfig(Map.of()), Time.SYSTEM, 0, false)) {
      for (long offset = 0; offset < 3; offset++) {
        SimpleRecord record = new SimpleRecord(offset + 1, new byte[8192]);
        segment.append(offset, MemoryRecords.withRecords(offset, Compression.NONE, record));
        assertThat(listFlushedExtensions(segment::flush)).containsExactly("log");
      }
      assertThat(segment.offsetIndex().entries()).isEqualTo(2);

      assertThat(listFlushedExtensions(segment::onBecomeInactiveSegment))
          .contains("index", "timeindex");
    }
  }

  private List<String> listFlushedExtensions(Executable action) throws Throwable {
    return FlushRecorder.listFlushedPaths(directory, action).stream()
        .map(path -> Files.getFileExtension(path.toString()))
        .toList();
  }
}
