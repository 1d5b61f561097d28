package io.sablewire.failover.agent;

import io.sablewire.failover.rules.Action.Copy;
import io.sablewire.failover.rules.Observation.Copying;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of pg_basebackup, in a thread of its own. */
final class BaseBackup {
  private static final Logger LOG = LoggerFactory.getLogger(BaseBackup.class);
  private static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(2000);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(2);

  private final AgentConfig config;
  private final AwakeClock clock;
  private final Copy request;
  private final Path directory;
  private @Nullable Process process; // Guarded by this.
  private boolean isAborted; // Guarded by this.
  private volatile long lastProgressNanos;
  private volatile boolean isFinished;
  private volatile boolean isComplete;

  BaseBackup(AgentConfig config, AwakeClock clock, Copy request, Path directory) {
    this.config = config;
    this.clock = clock;
    this.request = request;
    this.directory = directory;
    lastProgressNanos = clock.read();
  }

  Path getDirectory() {
    return directory;
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isComplete() {
    return isComplete;
  }

  Copying observeProgress() {
    return new Copying(request.source(), clock.hasElapsed(lastProgressNanos, STALL_TIMEOUT));
  }

  synchronized void abortCopy() {
    isAborted = true;
    if (process != null) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.toHandle().destroyForcibly();
    }
  }

  void runCopy() {
    try {
      boolean isStandby = checkSource(true);
      runProgram();
      // A later run on the same address could have been a donor, or have had an old disk.
      checkSource(false);
      // A primary's backup ends at its current LSN, and a standby's at its minimum recovery point.
      long lsn =
          ControlData.readFrom(config, directory)
              .orElseThrow(() -> new IOException("its pg_control is damaged"))
              .getMinRecoveryLsn();
      if (isStandby && lsn < request.minLsn()) {
        throw new IOException("it ends at lsn=" + lsn);
      }
      isComplete = true;
    } catch (IOException | SQLException | InterruptedException e) {
      LOG.warn("{} failed: {}", request, e.getMessage());
    } finally {
      isFinished = true;
    }
  }

  /** Returns whether the source is a standby. Throws if it is not the requested run. */
  private boolean checkSource(boolean isBeforeCopy) throws SQLException {
    try (Connection connection =
            config.openConnection(request.source().address(), CHECKPOINT_TIMEOUT, false);
        Statement statement = connection.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "SELECT current_setting('%s'), pg_is_in_recovery()"
                  .formatted(ServerSettings.RUN_ID_PARAMETER));
      if (!row.next() || !request.source().id().equals(row.getString(1))) {
        throw new SQLException("the source has restarted");
      }
      boolean isStandby = row.getBoolean(2);
      if (isBeforeCopy) {
        statement.execute(CopySlots.formatDropStatement(CopySlots.formatSlotName(config.node())));
      }
      if (isStandby && isBeforeCopy) {
        // The backup's own restartpoint moves the minimum recovery point to the end of replay only
        // if it has no checkpoint left to process.
        statement.execute("CHECKPOINT");
      }
      return isStandby;
    }
  }

  private void runProgram() throws IOException, InterruptedException {
    Process started = startProgram();
    String lastMessage = "";
    try (var output = started.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        lastProgressNanos = clock.read();
        lastMessage = line.contains("error") ? line : lastMessage;
      }
    }
    if (started.waitFor() != 0) {
      throw new IOException("exitCode=" + started.exitValue() + " " + lastMessage);
    }
  }

  private synchronized Process startProgram() throws IOException {
    if (isAborted) {
      throw new IOException("aborted");
    }
    process =
        Processes.startProgram(
            config,
            "pg_basebackup",
            List.of(
                "--dbname=" + config.formatConnectionString(request.source().address()),
                "--pgdata=" + directory,
                "--checkpoint=fast",
                "--create-slot",
                "--slot=" + CopySlots.formatSlotName(config.node()),
                "--no-manifest",
                "--progress"));
    return process;
  }
}
