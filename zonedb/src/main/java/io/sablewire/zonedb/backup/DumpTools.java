package io.sablewire.zonedb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.sablewire.zonedb.DatabaseUrl;
import io.sablewire.zonedb.move.MovedTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Writes and reads archives with pg_dump and pg_restore, whose paths {@code locator} returns. */
public record DumpTools(UnaryOperator<String> locator) {
  private static final Pattern COPY_HEADER =
      Pattern.compile("COPY public\\.\\w+ (\\([\\w\", ]+\\)) FROM stdin;");
  private static final String COPY_END = "\\.";

  private static final int MAX_START_ATTEMPTS = 2;
  private static final int MAX_IDLE_SECONDS = 900;

  private interface OutputReader {
    void readOutput(Process process, BufferedReader output) throws IOException, SQLException;
  }

  interface ProgressListener {
    void onProgress() throws SQLException;
  }

  /** Dumps the exported snapshot {@code snapshotId} of the primary, and flushes {@code file}. */
  void writeDump(
      DatabaseUrl url, String snapshotId, String sessionName, Path file, ProgressListener listener)
      throws IOException, SQLException {
    List<String> arguments =
        List.of(
            "--dbname=service=sablewire application_name=" + sessionName,
            "--no-password",
            "--snapshot=" + snapshotId,
            "--schema=public",
            "--exclude-table-data=outbox_*|" + MovedTable.CAPTURE_PREFIX + "*",
            "--encoding=UTF8",
            "--format=custom",
            "--compress=1",
            "--file=" + file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    for (int attempt = 1; ; attempt++) {
      try {
        runProgram(
            "pg_dump",
            arguments,
            formatService(url),
            (process, _) -> watchDump(process, file, listener));
        return;
      } catch (IOException e) {
        // A pause during its login makes pg_dump exceed connect_timeout.
        if (attempt == MAX_START_ATTEMPTS
            || e instanceof InterruptedIOException
            || Files.size(file) > 0) {
          throw e;
        }
        listener.onProgress();
      }
    }
  }

  /** Counts polls instead of time, so that a pause of this process is no stall of the dump. */
  private static void watchDump(Process process, Path file, ProgressListener listener)
      throws IOException, SQLException {
    long previousSize = 0;
    try {
      for (int idleSeconds = 0; !process.waitFor(1, TimeUnit.SECONDS); idleSeconds++) {
        long size = Files.size(file);
        if (size > previousSize) {
          previousSize = size;
          idleSeconds = 0;
          listener.onProgress();
        } else if (idleSeconds > MAX_IDLE_SECONDS) {
          throw new InterruptedIOException(
              "pg_dump has written nothing to file=%s for %d s".formatted(file, MAX_IDLE_SECONDS));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The dump to file=%s was interrupted".formatted(file));
    }
  }

  /** A libpq service file, which keeps the passwords out of the process list. */
  private static String formatService(DatabaseUrl url) {
    return """
        [sablewire]
        host=%s
        port=%s
        dbname=%s
        target_session_attrs=primary
        connect_timeout=10
        keepalives_idle=10
        keepalives_interval=5
        %s
        """
        .formatted(
            url.servers().stream().map(HostAndPort::getHost).collect(joining(",")),
            url.servers().stream()
                .map(server -> String.valueOf(server.getPort()))
                .collect(joining(",")),
            url.databaseName(),
            Joiner.on('\n').withKeyValueSeparator('=').join(url.properties()));
  }

  /** Copies the rows of {@code table} in {@code file} that meet {@code condition}. */
  void loadTable(
      Connection connection, Path file, String table, String targetTable, String condition)
      throws IOException, SQLException {
    if (!loadTableIfPresent(connection, file, table, targetTable, condition)) {
      throw new IOException("file=%s has no data of table=%s".formatted(file, table));
    }
  }

  /** Like {@link #loadTable}, but returns false if the dump omits the table's data. */
  boolean loadTableIfPresent(
      Connection connection, Path file, String table, String targetTable, String condition)
      throws IOException, SQLException {
    AtomicBoolean isComplete = new AtomicBoolean();
    runProgram(
        "pg_restore",
        List.of("--data-only", "--table=" + table, "--file=-", file.toAbsolutePath().toString()),
        "",
        (_, script) -> isComplete.set(copyRows(script, connection, targetTable, condition)));
    return isComplete.get();
  }

  /** Executes no statement of {@code script}. Returns whether it has a whole COPY block. */
  private static boolean copyRows(
      BufferedReader script, Connection connection, String targetTable, String condition)
      throws IOException, SQLException {
    Matcher header = COPY_HEADER.matcher("");
    while (!header.matches()) {
      String line = script.readLine();
      if (line == null) {
        return false;
      }
      header.reset(line);
    }
    String sql =
        "COPY %s %s FROM STDIN WHERE %s".formatted(targetTable, header.group(1), condition);
    try (OutputStream rows = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql)) {
      String line = script.readLine();
      for (; line != null && !line.equals(COPY_END); line = script.readLine()) {
        rows.write(line.getBytes(UTF_8));
        rows.write('\n');
      }
      return line != null;
    }
  }

  private void runProgram(
      String name, List<String> arguments, String serviceFile, OutputReader reader)
      throws IOException, SQLException {
    ProcessBuilder builder = new ProcessBuilder(locator.apply(name));
    builder.command().addAll(arguments);
    builder.environment().put("PGSERVICEFILE", "/dev/stdin");
    Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      try (OutputStream input = process.getOutputStream()) {
        input.write(serviceFile.getBytes(UTF_8));
      }
      reader.readOutput(process, output);
      output.transferTo(Writer.nullWriter());
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new IOException(
            "%s failed with exit_code=%d; its message is above".formatted(name, exitCode));
      }
    } finally {
      process.destroyForcibly();
    }
  }
}
