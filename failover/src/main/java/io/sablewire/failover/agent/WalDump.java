package io.sablewire.failover.agent;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/** Verifies WAL with pg_waldump, which lists a segment's records up to the first invalid one. */
record WalDump(AgentConfig config, int segmentBytes) implements ReplayedPrefix.Verifier {
  private static final Pattern RECORD_LINE =
      Pattern.compile(
          "rmgr: \\w+ +len \\(rec/tot\\): +\\d+/ *(?<length>\\d{1,10}), tx: +\\d+,"
              + " lsn: (?<lsn>\\p{XDigit}{1,8}/\\p{XDigit}{1,8}),");

  @Override
  public boolean isRangeValid(Path segment, int firstOffset, int lastOffset) throws IOException {
    Process process = Processes.startProgram(config, "pg_waldump", List.of(segment.toString()));
    try (BufferedReader output = process.inputReader()) {
      boolean coversFirst = false;
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        Matcher fields = RECORD_LINE.matcher(line);
        if (fields.lookingAt()) {
          long offset = LogSequenceNumber.valueOf(fields.group("lsn")).asLong() % segmentBytes;
          coversFirst |= offset <= firstOffset;
          if (offset + Long.parseLong(fields.group("length")) > lastOffset) {
            return coversFirst;
          }
        }
      }
      return false;
    } finally {
      process.destroyForcibly();
    }
  }
}
