package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.http.ApiException;
import io.sablewire.core.model.DnsName;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merge holds a block and a record of each run, so large records allow fewer runs. */
class SpillFileTest {
  private static final DnsName DOMAIN = DnsName.parse("large.test");

  @TempDir Path directory;

  @Test
  void boundsTheMemoryOfMergingLargeRecords() throws Exception {
    try (SpillFile file = new SpillFile(new SpillSpace(directory, 1 << 30))) {
      ParsedRecord record = parseLargeRecord(file);
      addRuns(file, record, 1000);
      assertThatThrownBy(() -> addRuns(file, record, 2000))
          .isInstanceOf(ApiException.class)
          .hasMessageContaining("too large");
    }
  }

  /** Adds one run to {@code file}, and returns its only record. */
  private static ParsedRecord parseLargeRecord(SpillFile file)
      throws IOException, InterruptedException {
    String text = "www 60 TXT" + (" " + "a".repeat(250)).repeat(250);
    try (ZoneFileSorter sorter = new ZoneFileSorter(1, 1 << 20)) {
      sorter.sortRecords(
          DOMAIN,
          new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII)),
          new ImportReport(DOMAIN, false),
          file);
    }
    return file.mergeRuns().peekRecord();
  }

  private static void addRuns(SpillFile file, ParsedRecord record, int runCount) {
    RunBuffer run = new RunBuffer(0);
    for (int i = 0; i < runCount; i++) {
      run.addRecord(record);
      file.addRun(run);
    }
  }
}
