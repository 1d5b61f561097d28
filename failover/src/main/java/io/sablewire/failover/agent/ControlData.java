package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.postgresql.replication.LogSequenceNumber;

/** The output of pg_controldata. */
record ControlData(Map<String, String> fields) {
  private static final int CONTROL_FILE_BYTES = 8192;

  /** Returns nothing if the control file is missing or damaged. */
  static Optional<ControlData> readFrom(AgentConfig config, Path dataDirectory)
      throws IOException, InterruptedException {
    Path file = dataDirectory.resolve("global/pg_control");
    if (Files.notExists(file) || Files.size(file) < CONTROL_FILE_BYTES) {
      return Optional.empty();
    }
    Process process =
        Processes.startProgram(config, "pg_controldata", List.of(dataDirectory.toString()));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("pg_controldata failed: " + output);
    }
    Map<String, String> fields = new HashMap<>();
    output
        .lines()
        .map(line -> line.split(": *", 2))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> fields.put(parts[0], parts[1]));
    return output.contains("CRC checksum does not match")
        ? Optional.empty()
        : Optional.of(new ControlData(fields));
  }

  boolean isCleanlyShutDown() {
    return getField("Database cluster state").equals("shut down");
  }

  String getSystemId() {
    return getField("Database system identifier");
  }

  long getMinRecoveryLsn() {
    return LogSequenceNumber.valueOf(getField("Minimum recovery ending location")).asLong();
  }

  /** Returns the newest timeline of which a record is known to have been replayed. */
  int getTimelineId() {
    return Math.max(getCheckpointTimelineId(), getNumber("Min recovery ending loc's timeline"));
  }

  int getCheckpointTimelineId() {
    return getNumber("Latest checkpoint's TimeLineID");
  }

  int getSegmentBytes() {
    return getNumber("Bytes per WAL segment");
  }

  /** Returns the parameters that a standby must set at least as high as the writer of its WAL. */
  Map<String, Integer> getMinimumLimits() {
    return Map.of(
        "max_connections", getNumber("max_connections setting"),
        "max_worker_processes", getNumber("max_worker_processes setting"),
        "max_wal_senders", getNumber("max_wal_senders setting"),
        "max_prepared_transactions", getNumber("max_prepared_xacts setting"),
        "max_locks_per_transaction", getNumber("max_locks_per_xact setting"));
  }

  private int getNumber(String name) {
    return Integer.parseInt(getField(name));
  }

  private String getField(String name) {
    return requireNonNull(fields.get(name), name);
  }
}
