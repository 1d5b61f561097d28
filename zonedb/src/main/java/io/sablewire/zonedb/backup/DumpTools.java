package io.sablewire.zonedb.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import io.sablewire.zonedb.DatabaseUrl;
import io.sablewire.zonedb.move.MovedTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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

  private interface OutputReader {
    void readOutput(BufferedReader output) throws IOException, SQLException;
  }

  /** Dumps the exported snapshot {@code snapshotId} of the primary, and flushes {@code file}. */
  void writeDump(DatabaseUrl url, String snapshotId, Path file) throws IOException, SQLException {
    List<String> arguments =
        List.of(
            "--dbname=service=sablewire",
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
    runProgram("pg_dump", arguments, formatService(url), _ -> {});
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
        script -> isComplete.set(copyRows(script, connection, targetTable, condition)));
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
      reader.readOutput(output);
      output.transferTo(Writer.nullWriter());
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new IOException(
            "%s failed with exit_code=%d; its message is above".formatted(name, exitCode));
      }
    } finally {
      process.destroy();
    }
  }
}
